//go:build !amd64 || purego

package deltacodec

func listVectorKernels() []*kernelSet { return nil }
