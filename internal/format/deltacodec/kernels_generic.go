//go:build !amd64 || purego

package deltacodec

var fastestKernels = &portableKernels
