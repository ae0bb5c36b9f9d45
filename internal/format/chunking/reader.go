package chunking

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

// runOverlapBlockCount blocks before the end of a run the next one starts, which hides the opening of its file.
const runOverlapBlockCount = 4

// Reader reads a source once, in order and on all cores, and hashes it. It divides the pieces
// into segments, and keeps a segment's bytes in memory until it is released, so that they can be
// sent without a second read. Reading pauses while the window is full.
//
// A Reader is safe for concurrent use.
type Reader struct {
	source   *Source
	segments []*segment
	// hashes are by piece index, and valid in the segments that are hashed.
	hashes []manifest.Digest
	// contentHashers are by the index of a listed file.
	contentHashers []contentHasher
	// checksumVerifiers is nil in a rereader.
	checksumVerifiers map[int]*checksumVerifier
	// isRereading is set if hashes are those of an earlier Reader, and each piece must match them.
	isRereading bool

	isDiscarding atomic.Bool
	readBytes    atomic.Int64
}

// NewReader returns a Reader that is idle until Run.
func (s *Source) NewReader() *Reader {
	hashes := make([]manifest.Digest, len(s.locations))
	for index, piece := range s.Layout.Pieces {
		hashes[index] = piece.Hash
	}
	segments := s.planSegments(func(int) bool { return true }, s.windowSize)
	s.planDigestSteps(segments)
	return &Reader{source: s, segments: segments, hashes: hashes, contentHashers: make([]contentHasher, len(s.listing.files)), checksumVerifiers: s.newChecksumVerifiers()}
}

// NewRereader returns a Reader of only the pieces at indexes, which are ascending and hashed.
// Its Run fails with ErrSourceChanged if one of them differs from the first read.
func (r *Reader) NewRereader(indexes []int) (*Reader, error) {
	for _, index := range indexes {
		if r.source.locations[index].fileIndex == baseFileIndex {
			files := r.source.Layout.Files
			fileIndex := slices.IndexFunc(files, func(file manifest.File) bool { return slices.Contains(file.Pieces, int32(index)) })
			return nil, fmt.Errorf("piece %d %w, %q", index, ErrBasePiece, files[fileIndex].Path)
		}
	}
	return r.newRereader(func(index int) bool {
		_, isFound := slices.BinarySearch(indexes, index)
		return isFound
	}), nil
}

func (r *Reader) newRereader(isRead func(index int) bool) *Reader {
	return &Reader{source: r.source, segments: r.source.planSegments(isRead, r.source.windowSize), hashes: r.hashes, isRereading: true}
}

// Run returns nil once every segment is hashed. The last segment of a file that differs from its ObjectDigest never is.
func (r *Reader) Run(ctx context.Context) error {
	type readSample struct {
		size     int
		duration time.Duration
	}
	group, groupCtx := errgroup.WithContext(ctx)
	var stallErr atomic.Pointer[error] // of the first read that has stalled
	verifyBlock := func(hashed *block) {
		if hashed.digestStep == nil {
			r.finishBlock(hashed)
			return
		}
		// The wait for earlier blocks counts as no read, so a slow response stops no other. The window bounds the blocks that wait.
		group.Go(func() error {
			err := hashed.digestStep.hashData(groupCtx, hashed.data)
			if err == nil {
				r.finishBlock(hashed)
			}
			return err
		})
	}
	limit, samples, runningCount := readLimit{count: minReadCount, maxCount: r.source.listing.getWorkerCount()}, make(chan readSample, maxReadCount), 0
	for _, batch := range planBatches(r.source.listing, r.source.planRuns(r.segments), r.source.getRunFileIndex) {
		run := batch[0]
		for ; runningCount >= limit.count; runningCount-- {
			sample := <-samples
			limit.addSample(sample.size, sample.duration)
		}
		if run[0].segment.waitForWindow(groupCtx) != nil {
			break
		}
		runningCount++
		nearlyRead := make(chan struct{})
		group.Go(func() error {
			startNextRun, startTime := sync.OnceFunc(func() { close(nearlyRead) }), time.Now()
			defer startNextRun()
			defer func() { samples <- readSample{run[0].size, time.Since(startTime) / time.Duration(len(batch)*len(run))} }()
			err := r.readBatch(groupCtx, batch, startNextRun, verifyBlock)
			if errors.Is(err, ErrStalled) {
				stallErr.CompareAndSwap(nil, &err)
			}
			return err
		})
		if len(run) > runOverlapBlockCount {
			<-nearlyRead
		}
	}
	err := group.Wait()
	if stalled := stallErr.Load(); stalled != nil && ctx.Err() != nil { // The other blocks have only waited for it.
		return *stalled
	}
	return cmp.Or(err, context.Cause(ctx))
}

func (s *segment) waitForWindow(ctx context.Context) error {
	if s.predecessor != nil && !wakeup.IsClosed(s.predecessor.released) {
		select {
		case <-s.predecessor.released:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (r *Reader) readBatch(ctx context.Context, runs [][]*block, startNextRun func(), onHashed func(*block)) error {
	ctx, cancel := context.WithCancel(ctx) // The contexts of its runs then contend for no shared parent.
	defer cancel()
	fileIndexes := make([]int, len(runs))
	for position, run := range runs {
		fileIndexes[position] = r.source.getRunFileIndex(run)
	}
	return r.source.listing.useFiles(ctx, fileIndexes, func(position int, file *openFile) error {
		return r.readRun(ctx, file, runs[position], startNextRun, onHashed)
	})
}

// readRun reads the blocks of run in order, and hashes each while it reads the next.
func (r *Reader) readRun(ctx context.Context, file *openFile, run []*block, startNextRun func(), onHashed func(*block)) error {
	if r.isRereading {
		file.checkRead = nil // The bytes must equal those that it has accepted.
	}
	hashers, ctx := errgroup.WithContext(ctx)
	for position, next := range run {
		if len(run)-position <= runOverlapBlockCount {
			startNextRun()
		}
		var read fileRange
		err := next.segment.waitForWindow(ctx)
		if err == nil {
			read, err = file.readRange(r.source.takeBuffer(next), r.source.locations[next.start].offset, next.size)
		}
		if err == nil && position == len(run)-1 {
			err = r.hashBlock(next, read, onHashed)
		} else if err == nil {
			hashers.Go(func() error { return r.hashBlock(next, read, onHashed) })
		}
		if err != nil {
			hashers.Go(func() error { return err })
			break
		}
	}
	return hashers.Wait()
}

func (r *Reader) hashBlock(hashed *block, read fileRange, onHashed func(*block)) error {
	data, err := read.getChecked(r.source.locations[hashed.start].offset, hashed.size)
	if err != nil {
		return err
	}
	for index, rest := hashed.start, data; index < hashed.end; index++ {
		piece := rest[:r.source.Layout.Pieces[index].Size]
		if !r.isRereading {
			r.hashes[index] = r.source.hashAlgorithms[r.source.locations[index].fileIndex].HashPiece(piece)
		} else if !r.hashes[index].MatchesPiece(piece) {
			return ErrSourceChanged
		}
		rest = rest[len(piece):]
	}
	if location := r.source.locations[hashed.start]; !r.isRereading {
		r.contentHashers[location.fileIndex].addRange(r.source.FingerprintAlgorithm, r.source.listing.files[location.fileIndex].version.size, location.offset, data[:hashed.size])
		if err := r.checksumVerifiers[location.fileIndex].addRange(location.offset, data[:hashed.size]); err != nil {
			return err
		}
	}
	hashed.data, hashed.buffer = data, read.data
	onHashed(hashed)
	return nil
}

// finishBlock counts hashed, and marks its segment as hashed after the last block.
func (r *Reader) finishBlock(hashed *block) {
	r.readBytes.Add(int64(hashed.size))
	if r.isDiscarding.Load() {
		r.source.returnBuffer(hashed)
	}
	if hashed.segment.remainingBlockCount.Add(-1) == 0 {
		close(hashed.segment.hashed)
		if r.isDiscarding.Load() {
			r.releaseSegment(hashed.segment)
		}
	}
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
func (r *Reader) ReleaseSegment(index int) { r.releaseSegment(r.segments[index]) }

func (r *Reader) releaseSegment(released *segment) {
	released.mutex.Lock()
	defer released.mutex.Unlock()
	if !wakeup.IsClosed(released.released) {
		for _, member := range released.blocks {
			r.source.returnBuffer(member)
		}
		close(released.released)
	}
}

// DiscardPieces releases every segment, now or as soon as it is hashed, so that reading never pauses.
func (r *Reader) DiscardPieces() {
	r.isDiscarding.Store(true)
	for _, discarded := range r.segments {
		if wakeup.IsClosed(discarded.hashed) {
			r.releaseSegment(discarded)
		}
	}
}

// BorrowPiece returns a piece of a hashed segment, or nil if that is not in memory. data is read-only,
// and valid until release is called, once, even if its segment is released before.
func (r *Reader) BorrowPiece(index int) (data []byte, release func()) {
	segmentIndex, _ := slices.BinarySearchFunc(r.segments, index, func(candidate *segment, index int) int { return candidate.end - 1 - index })
	holder := r.segments[segmentIndex]
	holder.mutex.RLock()
	defer holder.mutex.RUnlock()
	blockIndex, _ := slices.BinarySearchFunc(holder.blocks, index, func(candidate *block, index int) int { return candidate.end - 1 - index })
	if blockIndex == len(holder.blocks) || holder.blocks[blockIndex].start > index || holder.blocks[blockIndex].data == nil {
		return nil, func() {}
	}
	found, size := holder.blocks[blockIndex], r.source.Layout.Pieces[index].Size
	found.borrowCount.Add(1)
	return found.data[r.source.locations[index].offset-r.source.locations[found.start].offset:][:size:size], func() { r.source.releaseBuffer(found) }
}

// HashAll is Run for a caller that needs no bytes before it has every hash.
func (r *Reader) HashAll(ctx context.Context) error {
	if !r.source.FitsInWindow() {
		r.DiscardPieces()
	}
	return r.Run(ctx)
}

// BuildManifest returns the manifest of a source whose segments are all hashed.
func (r *Reader) BuildManifest() (*manifest.Manifest, error) {
	return manifest.Build(r.source.Layout, r.hashes)
}

// CheckUnchanged returns nil only if the hashed files were all at the source at one time, when the call began.
// Otherwise the error names a differing path and wraps ErrSourceChanged. Every segment must be hashed.
func (r *Reader) CheckUnchanged(ctx context.Context) error {
	if err := r.source.waitForWriters(ctx); err != nil {
		return err
	}
	isUncertain, err := r.source.listing.listUncertainFiles(ctx)
	if err != nil {
		return err
	}
	rereader := r.newRereader(func(index int) bool { return isUncertain[r.source.locations[index].fileIndex] })
	rereader.DiscardPieces()
	return rereader.Run(ctx)
}
