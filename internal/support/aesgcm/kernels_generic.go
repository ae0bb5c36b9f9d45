//go:build !amd64 || purego

package aesgcm

var kernels []*kernel
