//go:build !amd64 || purego

package fastblock

func listVectorKernels() []*kernelSet { return nil }
