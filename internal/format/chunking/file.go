package chunking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// ReadMargin is the context, in bytes, that is read on either side of a range for ListOptions.CheckRead.
	ReadMargin = 4 << 10

	// StallTimeout fails a source whose file system or store has stopped answering.
	StallTimeout = 2 * time.Minute
	// minReportedStall is how long a call must have blocked to be named as a cause when its context ends.
	minReportedStall = time.Second

	// A request to a bucket reads at least minReadahead bytes, and up to maxReadahead while reads are sequential.
	minReadahead = 64 << 10
	maxReadahead = 16 << 20
	// totalReadahead is divided among the large files that are inspected at once.
	totalReadahead = 96 << 20

	// rangeReadTimeout ends the use of a range reader, since its caller can do without it.
	rangeReadTimeout = 5 * time.Second
)

// callBlocking returns the result of call, unless ctx ends first, or has no deadline and StallTimeout expires. A system
// call on a hung file system cannot be interrupted, so call then keeps running, and the caller must abandon what it uses.
func callBlocking(ctx context.Context, call func(restartTimeout func()) error) error {
	var progressTime atomic.Pointer[time.Time]
	progressTime.Store(new(time.Now()))
	result := make(chan error, 1)
	go func() { result <- call(func() { progressTime.Store(new(time.Now())) }) }()
	getBlockedTime := func() time.Duration { return min(time.Since(*progressTime.Load()), time.Since(getRetryTime(ctx))) }
	for {
		var timeout <-chan time.Time
		if _, hasDeadline := ctx.Deadline(); !hasDeadline {
			timeout = time.After(StallTimeout - getBlockedTime())
		}
		select {
		case err := <-result:
			return err
		case <-timeout:
		case <-ctx.Done():
		}
		switch blockedTime := getBlockedTime(); {
		case ctx.Err() != nil && blockedTime >= minReportedStall:
			return fmt.Errorf("%w for %s: %w", ErrStalled, blockedTime.Round(time.Second), context.Cause(ctx))
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case blockedTime >= StallTimeout:
			return fmt.Errorf("%w for %s", ErrStalled, StallTimeout)
		}
	}
}

// fileHandle is an open file of a fileTree. Close returns ErrSourceChanged if it is no longer the listed version.
type fileHandle interface {
	io.ReaderAt
	io.Closer
}

// openFile is a listed file whose reads return when the context of Listing.useFile ends.
type openFile struct {
	*sourceFile

	readFull  func(data []byte, offset int64) error
	checkRead func(path string, file io.ReaderAt, offset int64, data []byte) error
	// tail is the end of the last readRange, at tailOffset, so that a sequence of them never seeks backwards.
	tail       []byte
	tailOffset int64
}

// useFile calls use with the open file, and then checks that the file is still the listed
// version. A change takes precedence over the error of use, which it probably caused.
func (l *Listing) useFile(ctx context.Context, fileIndex int, use func(*openFile) error) error {
	return l.useFiles(ctx, []int{fileIndex}, func(_ int, file *openFile) error { return use(file) })
}

// explainError adds the path of the file to the error of a read, which may be nil.
func (listed *sourceFile) explainError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrSourceChanged):
		return newChangedError(listed.path, "modified")
	case errors.Is(err, fs.ErrNotExist):
		return newChangedError(listed.path, "removed")
	default:
		return fmt.Errorf("read source file %q: %w", listed.path, err)
	}
}

func (l *Listing) useHandle(ctx context.Context, listed *sourceFile, use func(*openFile) error) error {
	var handle fileHandle
	err := callBlocking(ctx, func(func()) (err error) {
		handle, err = l.tree.openFile(ctx, listed)
		return err
	})
	if err == nil {
		var handleMutex sync.RWMutex // keeps the handle open during an abandoned read
		err = use(&openFile{sourceFile: listed, checkRead: l.options.CheckRead, readFull: func(data []byte, offset int64) error {
			return callBlocking(ctx, func(func()) error {
				handleMutex.RLock()
				defer handleMutex.RUnlock()
				_, err := handle.ReadAt(data, offset)
				return err
			})
		}})
		closeCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		if errors.Is(err, ErrStalled) {
			cancel()
		}
		closeErr := callBlocking(closeCtx, func(func()) error {
			handleMutex.Lock()
			defer handleMutex.Unlock()
			return handle.Close()
		})
		if err = cmp.Or(err, closeErr); errors.Is(closeErr, ErrSourceChanged) {
			err = closeErr
		}
	}
	return err
}

// fileRange is a range of a file in memory, with its margins.
type fileRange struct {
	file   *openFile
	offset int64
	data   []byte
}

// readRange reads size bytes at offset and their margins, as far as the file extends, into buffer
// if its capacity suffices. It is not safe for concurrent use.
func (f *openFile) readRange(buffer []byte, offset int64, size int) (fileRange, error) {
	start, end := max(offset-ReadMargin, 0), min(offset+int64(size)+ReadMargin, f.version.size)
	if f.storage.isLocal() && size >= minDirectReadSize { // A direct read of whole blocks needs no copy.
		start, end = start&-directAlignment, min((end+directAlignment-1)&-directAlignment, f.version.size)
	}
	data, copiedCount := slices.Grow(buffer[:0], int(end-start))[:end-start], 0
	if skippedCount := start - f.tailOffset; skippedCount >= 0 && skippedCount < int64(len(f.tail)) {
		copiedCount = copy(data, f.tail[skippedCount:])
	}
	if copiedCount < len(data) {
		if err := f.readFull(data[copiedCount:], start+int64(copiedCount)); err != nil {
			return fileRange{}, err
		}
	}
	if end < f.version.size {
		f.tail = append(f.tail[:0], data[max(len(data)-2*ReadMargin, 0):]...)
		f.tailOffset = end - int64(len(f.tail))
	}
	return fileRange{file: f, offset: start, data: data}, nil
}

// clipRead returns the part of data that a read at offset fills, and io.EOF if that is not all of it.
func (f *openFile) clipRead(data []byte, offset int64) ([]byte, error) {
	if remaining := max(f.version.size-offset, 0); remaining < int64(len(data)) {
		return data[:remaining], io.EOF
	}
	return data, nil
}

func (r fileRange) containsRange(start, end int64) bool {
	return start >= r.offset && end <= r.offset+int64(len(r.data))
}

// ReadAt reads from memory if it can, and applies no check.
func (r fileRange) ReadAt(data []byte, offset int64) (int, error) {
	data, eof := r.file.clipRead(data, offset)
	switch {
	case len(data) == 0:
	case r.containsRange(offset, offset+int64(len(data))):
		copy(data, r.data[offset-r.offset:])
	default:
		if err := r.file.readFull(data, offset); err != nil {
			return 0, err
		}
	}
	return len(data), eof
}

// getChecked returns size bytes of the range, from offset in the file, if ListOptions.CheckRead accepts them.
func (r fileRange) getChecked(offset int64, size int) ([]byte, error) {
	data := r.data[offset-r.offset:][:size]
	if r.file.checkRead != nil {
		if err := r.file.checkRead(r.file.path, r, offset, data); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// readFile is useFile for reads of headers and samples. The reader is not safe for concurrent use.
func (l *Listing) readFile(ctx context.Context, fileIndex int, read func(*bufferedReader) error) error {
	return l.readFiles(ctx, []int{fileIndex}, func(_ int, reader *bufferedReader) error { return read(reader) })
}

// readFiles is readFile for one batch of planBatches.
func (l *Listing) readFiles(ctx context.Context, fileIndexes []int, read func(fileIndex int, reader *bufferedReader) error) error {
	largeFileCount := sort.Search(min(len(l.files), maxReadCount), func(index int) bool { return l.files[index].version.size < totalReadahead/maxReadCount })
	var buffer []byte
	return l.useFiles(ctx, fileIndexes, func(position int, file *openFile) error {
		reader := &bufferedReader{buffered: fileRange{file: file, data: buffer[:0]}, readaheadLimit: min(totalReadahead/max(largeFileCount, 1), maxReadahead)}
		err := read(fileIndexes[position], reader)
		buffer = reader.buffered.data
		return cmp.Or(reader.err, err)
	})
}

// NewRangeReader returns a function that fills data from the listed file at path, until ctx ends or a read stalls.
// It applies no check, and refuses the files of a mount, where a random read costs many times its size.
func (l *Listing) NewRangeReader(ctx context.Context) func(path string, offset int64, data []byte) error {
	indexByPath := make(map[string]int, len(l.files))
	for index, file := range l.files {
		if file.storage != storageMount {
			indexByPath[file.path] = index
		}
	}
	// An abandoned read may still write to its buffer, so that is never the caller's.
	buffers := sync.Pool{New: func() any { return new([]byte) }}
	var hasStalled atomic.Bool
	return func(path string, offset int64, data []byte) error {
		if hasStalled.Load() {
			return ErrStalled
		}
		readCtx, cancel := context.WithTimeout(ctx, rangeReadTimeout)
		defer cancel()
		index, isListed := indexByPath[path]
		if !isListed {
			return fmt.Errorf("%s has no file %q that can be read in any order", l.tree, path)
		}
		if size := l.files[index].version.size; offset+int64(len(data)) > size {
			return fmt.Errorf("file %q of %s has %d bytes, expected at least %d", path, l.tree, size, offset+int64(len(data)))
		}
		buffer := buffers.Get().(*[]byte)
		*buffer = slices.Grow((*buffer)[:0], len(data))[:len(data)]
		if err := l.useFile(readCtx, index, func(file *openFile) error { return file.readFull(*buffer, offset) }); err != nil {
			hasStalled.CompareAndSwap(false, readCtx.Err() != nil)
			return err
		}
		copy(data, *buffer)
		buffers.Put(buffer)
		return nil
	}
}

// bufferedReader applies ListOptions.CheckRead, and keeps the last range that it has read.
type bufferedReader struct {
	readaheadLimit int

	buffered   fileRange
	prefetched []fileRange // in ascending order
	err        error       // of the first failed read, which may still be writing to buffered
}

func (r *bufferedReader) ReadAt(data []byte, offset int64) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	file := r.buffered.file
	data, eof := file.clipRead(data, offset)
	if len(data) == 0 {
		return 0, eof
	}
	start, end := max(offset-ReadMargin, 0), min(offset+int64(len(data))+ReadMargin, file.version.size)
	next, _ := slices.BinarySearchFunc(r.prefetched, start+1, func(candidate fileRange, offset int64) int { return cmp.Compare(candidate.offset, offset) })
	if next > 0 && r.prefetched[next-1].containsRange(start, end) {
		checked, err := r.prefetched[next-1].getChecked(offset, len(data))
		return copy(data, checked), cmp.Or(err, eof)
	}
	if !r.buffered.containsRange(start, end) {
		if r.err = r.fillBuffer(offset, len(data)); r.err != nil {
			return 0, r.err
		}
	}
	return copy(data, r.buffered.data[offset-r.buffered.offset:]), eof
}

// fillBuffer reads at least size bytes at offset, and checks every byte whose margins it has read too.
func (r *bufferedReader) fillBuffer(offset int64, size int) (err error) {
	file := r.buffered.file
	if size = max(size, prefixSize); file.storage == storageBucket {
		if size = max(size, minReadahead); r.buffered.containsRange(offset, offset) {
			size = max(size, min(2*len(r.buffered.data), r.readaheadLimit))
		}
	}
	if r.buffered, err = file.readRange(r.buffered.data, offset, size); err != nil {
		return err
	}
	start, end := r.buffered.offset, r.buffered.offset+int64(len(r.buffered.data))
	if start > 0 {
		start += ReadMargin
	}
	if end < file.version.size {
		end -= ReadMargin
	}
	_, err = r.buffered.getChecked(start, int(end-start))
	return err
}
