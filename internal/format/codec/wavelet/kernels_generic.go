//go:build !amd64 || purego

package wavelet

func listVectorKernels() []*kernelSet { return nil }
