package directio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Definitions of linux/fiemap.h, which x/sys lacks.
const (
	fiemapRequest      = 0xC020660B
	fiemapExtentLast   = 0x1
	fiemapExtentMerged = 0x1000
	fiemapExtentShared = 0x2000
)

// Extent maps a range of a file to one of its device, in bytes.
type Extent struct {
	Logical, Physical, Length uint64
	_                         [2]uint64
	flags                     uint32
	_                         [3]uint32
}

// IsShared reports whether another file or a snapshot has the same blocks.
func (e Extent) IsShared() bool { return e.flags&fiemapExtentShared != 0 }

// IsPlain reports whether the device has the bytes of the range at Physical, neither compressed nor inline.
func (e Extent) IsPlain() bool {
	return e.flags&^(fiemapExtentLast|fiemapExtentMerged|fiemapExtentShared) == 0
}

type fiemap struct {
	start, length                  uint64
	_, mappedCount, extentCount, _ uint32
	extents                        [64]Extent
}

// ListExtents returns those that overlap the range of file from start up to end, as far as it has found them before any error.
func ListExtents(file *os.File, start, end uint64) (extents []Extent) {
	for query := (fiemap{start: start}); query.start < end; {
		query.length, query.extentCount = end-query.start, uint32(len(query.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemapRequest, uintptr(unsafe.Pointer(&query))); errno != 0 {
			break
		}
		for _, extent := range query.extents[:query.mappedCount] {
			query.start, extents = extent.Logical+extent.Length, append(extents, extent)
		}
		if query.mappedCount < query.extentCount {
			break
		}
	}
	return extents
}
