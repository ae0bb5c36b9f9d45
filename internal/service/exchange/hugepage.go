package exchange

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// minHugeBufferBytes excludes the pieces of small releases, whose few buffers would not fill a huge page.
	minHugeBufferBytes = 256 << 10
)

// allocateBuffer returns sizeBytes of zeros, on huge pages if the buffer is large. A rollout on a fast link would
// otherwise spend its first 0.2 s on page faults. The advice ends at once, or the kernel would refill the heap of an idle process.
func allocateBuffer(sizeBytes int) []byte {
	buffer := make([]byte, sizeBytes)
	if sizeBytes >= minHugeBufferBytes {
		adviseHugePages(buffer, unix.MADV_HUGEPAGE)
		for offset := 0; offset < sizeBytes+hugePageBytes; offset += hugePageBytes {
			buffer[min(offset, sizeBytes-1)] = 0
		}
		adviseHugePages(buffer, unix.MADV_NOHUGEPAGE)
	}
	return buffer
}

// adviseHugePages applies advice to every huge page that overlaps buffer. A failure costs only time.
func adviseHugePages(buffer []byte, advice uintptr) {
	address := uintptr(unsafe.Pointer(&buffer[0]))
	start, end := address&^(hugePageBytes-1), (address+uintptr(len(buffer))+hugePageBytes-1)&^(hugePageBytes-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, advice)
}
