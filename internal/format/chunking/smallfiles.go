package chunking

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

const (
	// A file of up to smallFileSize bytes is read whole.
	smallFileSize = 16 << 10
	// maxBatchFileCount small files share one job, since the goroutines of a job cost more than a cached read.
	maxBatchFileCount = 16
	// minBatchCountPerWorker keeps every worker reading, as a cold disk needs.
	minBatchCountPerWorker = 4
)

var smallFileBuffers = sync.Pool{New: func() any { return new([smallFileSize]byte) }}

// planBatches divides items, whose files are in the order of the listing, into the arguments of useFiles.
func planBatches[T any](l *Listing, items []T, getFileIndex func(T) int) (batches [][]T) {
	maxCount := min(len(items)/(minBatchCountPerWorker*l.getWorkerCount()), maxBatchFileCount)
	isBatched := func(item T) bool {
		file := &l.files[getFileIndex(item)]
		return file.version.size <= smallFileSize && file.storage.isLocal()
	}
	for len(items) > 0 {
		count := 1
		for count < min(len(items), maxCount) && isBatched(items[0]) && isBatched(items[count]) {
			count++
		}
		batches, items = append(batches, items[:count]), items[count:]
	}
	return batches
}

// useFiles is useFile for one batch of planBatches. It passes use the position of each file in fileIndexes.
func (l *Listing) useFiles(ctx context.Context, fileIndexes []int, use func(position int, file *openFile) error) error {
	if listed := &l.files[fileIndexes[0]]; listed.version.size > smallFileSize {
		return listed.explainError(TrackRetries(ctx, func(ctx context.Context) error {
			return l.useHandle(ctx, listed, func(file *openFile) error { return use(0, file) })
		}))
	}
	var buffers [maxBatchFileCount]*[smallFileSize]byte
	var current atomic.Pointer[sourceFile]
	current.Store(&l.files[fileIndexes[0]])
	err := TrackRetries(ctx, func(ctx context.Context) error {
		return callBlocking(ctx, func(restartTimeout func()) error {
			for position, fileIndex := range fileIndexes {
				current.Store(&l.files[fileIndex])
				buffers[position] = smallFileBuffers.Get().(*[smallFileSize]byte)
				if err := l.readSmallFile(ctx, &l.files[fileIndex], buffers[position]); err != nil {
					return err
				}
				restartTimeout()
			}
			return nil
		})
	})
	if err != nil {
		return current.Load().explainError(err)
	}
	for position, fileIndex := range fileIndexes {
		listed, buffer := &l.files[fileIndex], buffers[position]
		err := use(position, &openFile{sourceFile: listed, checkRead: l.options.CheckRead, readFull: func(data []byte, offset int64) error {
			copy(data, buffer[offset:])
			return nil
		}})
		if smallFileBuffers.Put(buffer); err != nil {
			return listed.explainError(err)
		}
	}
	return nil
}

func (l *Listing) readSmallFile(ctx context.Context, listed *sourceFile, buffer *[smallFileSize]byte) error {
	handle, err := l.tree.openFile(ctx, listed)
	if err != nil {
		return err
	}
	if listed.version.size > 0 {
		_, err = handle.ReadAt(buffer[:listed.version.size], 0)
	}
	return errors.Join(err, handle.Close())
}
