package chunking

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"rackswarm/internal/support/directio"
)

const (
	// minDirectReadSize leaves headers and small files to the page cache and its readahead.
	minDirectReadSize = 256 << 10
	// directAlignment is a multiple of the logical block size of common devices.
	directAlignment = 4 << 10
)

// uncachedReader reads large ranges that are not in the page cache directly from the disk.
// A source is read once, so caching it would only evict other files, and in a virtual machine
// cost more CPU time than hashing (journal/streaming-publication.md). It is not safe for concurrent use.
type uncachedReader struct{ file *os.File }

func (r uncachedReader) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) >= minDirectReadSize && !directio.IsCached(r.file, offset, len(data)) && r.setFlags(unix.O_DIRECT) == nil {
		readErr := r.readDirectly(data, offset)
		if err := r.setFlags(0); err != nil {
			return 0, err
		}
		if readErr == nil {
			return len(data), nil
		}
	}
	// This read also reports a short file, and serves a file system without direct I/O.
	return r.file.ReadAt(data, offset)
}

func (r uncachedReader) readDirectly(data []byte, offset int64) error {
	if (uintptr(unsafe.Pointer(&data[0]))|uintptr(len(data))|uintptr(offset))%directAlignment != 0 {
		return directio.ReadAt(r.file, data, offset)
	}
	_, err := r.file.ReadAt(data, offset)
	return err
}

func (r uncachedReader) setFlags(flags int) error {
	_, err := unix.FcntlInt(r.file.Fd(), unix.F_SETFL, flags)
	return err
}
