// Package directio reads files without the page cache. Such a read evicts nothing, and
// returns what is on the disk: Linux keeps a page cached after its writeback has failed.
package directio

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// alignment is a multiple of the logical block size of common devices.
	alignment = 4 << 10
	// maxCopySize bounds the buffers of ReadAt.
	maxCopySize = 1 << 20
)

var buffers = sync.Pool{New: func() any { return new(Buffer) }}

// Buffer is aligned memory that receives direct reads without a copy. The zero value is empty.
type Buffer struct{ aligned []byte }

// Resize returns size bytes of the buffer, with arbitrary content.
func (b *Buffer) Resize(size int) []byte {
	if len(b.aligned) < size {
		memory := make([]byte, size+3*alignment) // The slack lets the offset vary without another allocation.
		// Btrfs falls back to the page cache if the buffer's pages are not mapped yet.
		for offset := 0; offset < len(memory); offset += alignment {
			memory[offset] = 1
		}
		b.aligned = memory[-uintptr(unsafe.Pointer(&memory[0]))%alignment:]
	}
	return b.aligned[:size]
}

// Read returns size bytes of a file that Open returned. They are valid until the buffer's next use. The
// offset needs no alignment. The error matches errors.ErrUnsupported if the device needs larger blocks.
func (b *Buffer) Read(file *os.File, offset int64, size int) ([]byte, error) {
	skippedCount := int(offset % alignment)
	blocks := b.Resize((skippedCount + size + alignment - 1) / alignment * alignment)
	for filledCount := 0; filledCount < skippedCount+size; {
		// File.ReadAt would continue a short read at an unaligned offset.
		start := filledCount - filledCount%alignment
		readCount, err := unix.Pread(int(file.Fd()), blocks[start:], offset+int64(start-skippedCount))
		switch {
		case errors.Is(err, syscall.EINTR):
		case err != nil:
			return nil, convertError(&fs.PathError{Op: "read", Path: file.Name(), Err: err})
		case start+readCount <= filledCount:
			return nil, io.ErrUnexpectedEOF
		default:
			filledCount = start + readCount
		}
	}
	return blocks[skippedCount:][:size], nil
}

// Open opens path for ReadAt, with additional flags for open(2). The error matches
// errors.ErrUnsupported if the file system has no direct I/O.
func Open(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT|flags, 0)
	return file, convertError(err)
}

// ReadAt is Buffer.Read into the caller's memory.
func ReadAt(file *os.File, data []byte, offset int64) error {
	buffer := buffers.Get().(*Buffer)
	defer buffers.Put(buffer)
	for chunk := range slices.Chunk(data, maxCopySize) {
		read, err := buffer.Read(file, offset, len(chunk))
		if err != nil {
			return err
		}
		offset += int64(copy(chunk, read))
	}
	return nil
}

// ReadFileAt is ReadAt for the file at path. Without real direct I/O, it evicts the range first.
func ReadFileAt(path string, data []byte, offset int64) error {
	file, err := Open(path, 0)
	if err == nil {
		defer file.Close()
		err = ReadFromDevice(file, offset, len(data), func() error { return ReadAt(file, data, offset) })
	}
	if !errors.Is(err, errors.ErrUnsupported) {
		return err
	}
	if file, err = os.Open(path); err != nil {
		return err
	}
	defer file.Close()
	return ReadBufferedAt(file, data, offset)
}

func convertError(err error) error {
	if errors.Is(err, syscall.EINVAL) {
		return errors.Join(err, errors.ErrUnsupported)
	}
	return err
}

// IsCached reports whether every page of a range of file is in the page cache. RWF_NOWAIT would start a
// readahead. cachestat(2) needs no mapping, but needs Linux 6.5 and may not see through overlayfs, so mincore(2) checks its negative answers.
func IsCached(file *os.File, offset int64, size int) bool {
	var status unix.Cachestat_t
	pageSize := int64(os.Getpagesize())
	err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{Off: uint64(offset), Len: uint64(size)}, &status, 0)
	if err == nil && size > 0 && int64(status.Cache) == (offset%pageSize+int64(size)+pageSize-1)/pageSize {
		return true
	}
	pageFlags, isKnown := readResidency(file, offset, size)
	return isKnown && !slices.ContainsFunc(pageFlags, func(flags byte) bool { return flags&1 == 0 }) && revealsResidency(file)
}

// readResidency returns the result of mincore(2) for a range of file.
func readResidency(file *os.File, offset int64, size int) (pageFlags []byte, isKnown bool) {
	pageSize := os.Getpagesize()
	skippedCount := int(offset % int64(pageSize))
	length := uintptr(skippedCount + size)
	address, err := unix.MmapPtr(int(file.Fd()), offset-int64(skippedCount), nil, length, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, false
	}
	defer unix.MunmapPtr(address, length) //nolint:errcheck // Only invalid arguments fail.
	pageFlags = make([]byte, (int(length)+pageSize-1)/pageSize)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(address), length, uintptr(unsafe.Pointer(&pageFlags[0])))
	return pageFlags, errno == 0
}

// revealsResidency is false for a file that the process neither owns nor may write, of which mincore(2) reports every page.
func revealsResidency(file *os.File) bool {
	var status unix.Stat_t
	userID := os.Geteuid()
	return userID == 0 || unix.Fstat(int(file.Fd()), &status) == nil && int(status.Uid) == userID ||
		unix.Faccessat(unix.AT_FDCWD, file.Name(), unix.W_OK, unix.AT_EACCESS) == nil
}
