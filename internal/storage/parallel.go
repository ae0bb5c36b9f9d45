package storage

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

const (
	// maxBufferBytes bounds the piece buffers of one parallel pass.
	maxBufferBytes = 32 << 20
	// minWorkerCount overlaps disk reads with hashing even on one core.
	minWorkerCount = 2
	// maxHashWorkers keeps the open files of a pass below maxCachedHandles.
	maxHashWorkers = 64
	// maxCopyWorkers is lower because writers to one file spin on its inode lock. See
	// journal/local-reuse.md.
	maxCopyWorkers = 8
)

// processExtents calls process for each extent, on all cores up to workerLimit, with a
// buffer of the extent's size. It stops at the first error.
func (l *layout) processExtents(ctx context.Context, workerLimit int, extents []int32, process func(index int, buffer []byte) error) error {
	workerCount := max(minWorkerCount, min(workerLimit, runtime.GOMAXPROCS(0), maxBufferBytes/max(1, l.largestPieceSize)))
	buffers := make([][]byte, workerCount)
	return runParallel(ctx, workerCount, extents, func(worker int, index int32) error {
		size := int(l.getExtentSize(int(index)))
		buffers[worker] = slices.Grow(buffers[worker][:0], size)[:size]
		return process(int(index), buffers[worker])
	})
}

// runParallel calls process for each item, roughly in order, on at most workerCount
// goroutines. It stops at the first error.
func runParallel[T any](ctx context.Context, workerCount int, items []T, process func(worker int, item T) error) error {
	var startedCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(workerCount, len(items)) {
		group.Go(func() error {
			for ctx.Err() == nil {
				index := startedCount.Add(1) - 1
				if index >= int64(len(items)) {
					return nil
				}
				if err := process(worker, items[index]); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// signal wakes one goroutine. Notifications coalesce and never block.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// wait reports whether a notification arrived before ctx was cancelled.
func (s signal) wait(ctx context.Context) bool {
	select {
	case <-s:
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
