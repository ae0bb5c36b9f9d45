package upload

import (
	"slices"
	"sync"
)

// buffers holds the *[]byte of pieces and payloads.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// takeBuffer returns sizeBytes of unspecified content from buffers.
func takeBuffer(sizeBytes int) *[]byte {
	buffer := buffers.Get().(*[]byte) //nolint:forcetypeassert // The pool holds no other type.
	*buffer = resizeBuffer(*buffer, sizeBytes)
	return buffer
}

// resizeBuffer returns size bytes of unspecified content, reusing buffer if possible.
func resizeBuffer(buffer []byte, size int) []byte {
	return slices.Grow(buffer[:0], size)[:size]
}
