package storage

import (
	"context"
	"iter"
	"runtime"
	"slices"

	"rackswarm/internal/support/directio"
	"rackswarm/internal/support/parallel"
)

const (
	// maxRunBytes bounds the size of one read or write, unless a piece is larger.
	maxRunBytes = 1 << 20
	// maxBufferBytes bounds the buffers of one parallel pass.
	maxBufferBytes = 32 << 20
	// minWorkerCount keeps the disk busy even on one core, since direct reads have no readahead.
	minWorkerCount = 8
	// maxHashWorkers is enough for the fastest disks.
	maxHashWorkers = 32
)

// run is a range of consecutive extents of one file.
type run struct{ first, end int }

func newSingleRun(index int) run { return run{index, index + 1} }

func (r run) getLength() int { return r.end - r.first }

func (r run) listExtents() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := r.first; index < r.end && yield(index); {
			index++
		}
	}
}

func (l *layout) getRunOffset(extents run) int64 { return l.getExtentOffset(extents.first) }

func (l *layout) getRunSize(extents run) int64 {
	return l.getExtentEnd(extents.end-1) - l.getRunOffset(extents)
}

// sliceExtent returns the part of a run's data that belongs to one of its extents.
func (l *layout) sliceExtent(extents run, index int, data []byte) []byte {
	return data[l.getExtentOffset(index)-l.getRunOffset(extents):][:l.getExtentSize(index)]
}

// groupRuns joins consecutive extents into runs of at most maxBytes. canJoin, if it is not
// nil, says whether extents[position] may follow its predecessor in a run.
func (l *layout) groupRuns(extents []int32, maxBytes int64, canJoin func(position int) bool) []run {
	var runs []run
	for position, index := range extents {
		if position > 0 {
			last := &runs[len(runs)-1]
			isAdjacent := last.end == int(index) && l.getExtentOffset(int(index)) > 0
			if isAdjacent && l.getRunSize(run{last.first, last.end + 1}) <= maxBytes && (canJoin == nil || canJoin(position)) {
				last.end++
				continue
			}
		}
		runs = append(runs, newSingleRun(int(index)))
	}
	return runs
}

// runBufferedJobs calls runJob for each job on at most workerLimit goroutines, with a buffer
// that can hold any run of up to maxRunBytes. It stops at the first error.
func (l *layout) runBufferedJobs(ctx context.Context, workerLimit, jobCount int, runJob func(job int, buffer *directio.Buffer) error) error {
	bufferLimit := max(2, maxBufferBytes/max(maxRunBytes, l.largestPieceSize))
	workerCount := min(workerLimit, bufferLimit, max(minWorkerCount, runtime.GOMAXPROCS(0)))
	buffers := make([]directio.Buffer, workerCount)
	return parallel.RunJobs(ctx, workerCount, jobCount, func(worker, job int) error { return runJob(job, &buffers[worker]) })
}

// resizeBuffer returns size bytes of buffer, which it replaces if the capacity is too small.
func resizeBuffer(buffer *[]byte, size int64) []byte {
	*buffer = slices.Grow((*buffer)[:0], int(size))[:size]
	return *buffer
}
