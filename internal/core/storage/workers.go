package storage

import (
	"context"
	"runtime"
	"slices"

	"rackswarm/internal/support/parallel"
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
	return parallel.RunJobs(ctx, workerCount, len(extents), func(worker, job int) error {
		index := int(extents[job])
		size := int(l.getExtentSize(index))
		buffers[worker] = slices.Grow(buffers[worker][:0], size)[:size]
		return process(index, buffers[worker])
	})
}
