package chunking

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/parallel"
	"rackswarm/internal/support/wakeup"
)

const (
	// WindowSize is the amount of a source that a Reader keeps in memory. At a round trip of
	// 80 ms, over which the origin says which pieces it lacks, it allows about 2 GB/s.
	WindowSize = 256 << 20
	// windowSegmentCount full segments fill the window.
	windowSegmentCount = 4
	// minWindowBlockCount keeps the workers busy if pieces are larger than blockSize.
	minWindowBlockCount = 16

	// A block is the work of one worker. It is small enough to spread one file of 100 MB,
	// or a few thousand small files, over dozens of cores.
	blockSize          = 2 << 20
	maxBlockFileCount  = 64
	maxBlockPieceCount = manifest.MaxSegmentPieceCount / (WindowSize / blockSize / windowSegmentCount)
)

// Reader reads a source once, in order and on all cores, and hashes it. It divides the pieces
// into segments, and keeps a segment's bytes in memory until it is released, so that they can be
// sent without a second read. Reading pauses while the window is full.
//
// A Reader is safe for concurrent use.
type Reader struct {
	source   *Source
	blocks   []block
	segments []*segment
	buffers  [][]byte          // a ring, by block index
	hashes   []manifest.Digest // by piece index; valid in segments that are hashed

	readBytes atomic.Int64
}

// block is a range of pieces that is read into one buffer.
type block struct {
	start, end int
	size       int // of the pieces that are not in base files
	segment    *segment
}

// segment is a range of pieces that consists of whole blocks.
type segment struct {
	start, end          int
	remainingBlockCount atomic.Int64
	hashed, released    chan struct{}
	release             func()
}

// NewReader returns a Reader that is idle until Run.
func (s *Source) NewReader() *Reader {
	windowBlockCount := max(WindowSize/max(blockSize, s.PieceSize), minWindowBlockCount)
	r := &Reader{source: s, blocks: s.planBlocks(), buffers: make([][]byte, windowBlockCount), hashes: make([]manifest.Digest, len(s.locations))}
	// The first segments are short, so that the first pieces leave at once.
	for rest, blockCount := r.blocks, 1; len(rest) > 0; blockCount = min(2*blockCount, windowBlockCount/windowSegmentCount) {
		members := rest[:min(blockCount, len(rest))]
		added := &segment{start: members[0].start, end: members[len(members)-1].end, hashed: make(chan struct{}), released: make(chan struct{})}
		added.release = sync.OnceFunc(func() { close(added.released) })
		added.remainingBlockCount.Store(int64(len(members)))
		for index := range members {
			members[index].segment = added
		}
		r.segments, rest = append(r.segments, added), rest[len(members):]
	}
	return r
}

func (s *Source) planBlocks() []block {
	var blocks []block
	var fileCount int
	for index, location := range s.locations {
		size := s.getListedSize(index)
		if size > 0 && location.offset == 0 {
			fileCount++
		}
		last := len(blocks) - 1
		if last < 0 || blocks[last].size+size > max(blockSize, blocks[last].size, size) ||
			index-blocks[last].start == maxBlockPieceCount || fileCount > maxBlockFileCount {
			blocks, last, fileCount = append(blocks, block{start: index}), last+1, 1
		}
		blocks[last].end, blocks[last].size = index+1, blocks[last].size+size
	}
	return blocks
}

// getListedSize returns the size of the piece at index, or 0 if it is in a base file.
func (s *Source) getListedSize(index int) int {
	if s.locations[index].fileIndex == baseFileIndex {
		return 0
	}
	return s.Layout.Pieces[index].Size
}

// Run returns nil once every segment is hashed.
func (r *Reader) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := parallel.RunJobs(ctx, getWorkerCount(), len(r.blocks), func(_, index int) error {
		if previous := index - len(r.buffers); previous >= 0 {
			select {
			case <-r.blocks[previous].segment.released:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		err := r.hashBlock(index)
		if err != nil {
			cancel(err) // wakes the workers that wait for this block's buffer
		}
		return err
	})
	if err != nil {
		return context.Cause(ctx)
	}
	return nil
}

func (r *Reader) hashBlock(blockIndex int) error {
	hashed, buffer := &r.blocks[blockIndex], &r.buffers[blockIndex%len(r.buffers)]
	*buffer = slices.Grow((*buffer)[:0], hashed.size)[:hashed.size]
	rest := *buffer
	for start := hashed.start; start < hashed.end; {
		// The pieces of one file are read with one call.
		end, size := start, 0
		for ; end < hashed.end && r.source.locations[end].fileIndex == r.source.locations[start].fileIndex; end++ {
			size += r.source.getListedSize(end)
		}
		if size > 0 {
			if err := r.source.readRange(r.source.locations[start], rest[:size]); err != nil {
				return err
			}
		}
		for ; start < end; start++ {
			r.hashes[start] = r.source.Layout.Pieces[start].Hash
			if size := r.source.getListedSize(start); size > 0 {
				r.hashes[start], rest = manifest.ComputeDigest(rest[:size]), rest[size:]
			}
		}
	}
	r.readBytes.Add(int64(hashed.size))
	if hashed.segment.remainingBlockCount.Add(-1) == 0 {
		close(hashed.segment.hashed)
	}
	return nil
}

// GetReadBytes returns how much of Source.ListedBytes is hashed.
func (r *Reader) GetReadBytes() int64 { return r.readBytes.Load() }

// ListSegmentPieceCounts returns the argument of manifest.MarshalDraft.
func (r *Reader) ListSegmentPieceCounts() []int {
	counts := make([]int, len(r.segments))
	for index, listed := range r.segments {
		counts[index] = listed.end - listed.start
	}
	return counts
}

// WatchSegment returns a channel that is closed once the segment at index is hashed.
func (r *Reader) WatchSegment(index int) <-chan struct{} { return r.segments[index].hashed }

// GetHashes returns the hashes of the segment at index, which must be hashed.
func (r *Reader) GetHashes(index int) []manifest.Digest {
	return r.hashes[r.segments[index].start:r.segments[index].end]
}

// ReleaseSegment lets the memory of a hashed segment be reused. It may be repeated.
func (r *Reader) ReleaseSegment(index int) { r.segments[index].release() }

// ReadPiece returns a piece of a hashed segment. Until the segment is released, the result
// is the Reader's memory, and is valid only that long. Afterwards it is Source.ReadPiece.
func (r *Reader) ReadPiece(index int, buffer []byte) ([]byte, error) {
	blockIndex, _ := slices.BinarySearchFunc(r.blocks, index, func(candidate block, index int) int { return candidate.end - 1 - index })
	size := r.source.getListedSize(index)
	if size == 0 || wakeup.IsClosed(r.blocks[blockIndex].segment.released) {
		return r.source.ReadPiece(index, buffer)
	}
	offset := 0
	for earlier := r.blocks[blockIndex].start; earlier < index; earlier++ {
		offset += r.source.getListedSize(earlier)
	}
	return r.buffers[blockIndex%len(r.buffers)][offset : offset+size : offset+size], nil
}

// HashAll is Run for a caller that needs no bytes before it has every hash.
func (r *Reader) HashAll(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var releaser sync.WaitGroup
	defer releaser.Wait()
	defer cancel()
	releaser.Go(func() {
		// The last window stays in memory.
		for _, reused := range r.blocks[:max(len(r.blocks)-len(r.buffers), 0)] {
			select {
			case <-reused.segment.hashed:
				reused.segment.release()
			case <-ctx.Done():
				return
			}
		}
	})
	return r.Run(ctx)
}

// BuildManifest returns the manifest of a source whose segments are all hashed.
func (r *Reader) BuildManifest() (*manifest.Manifest, error) {
	return manifest.Build(r.source.Layout, r.hashes)
}
