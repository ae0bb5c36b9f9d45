package chunking

import (
	"context"
	"iter"
	"slices"

	"rackswarm/internal/support/wakeup"
)

const (
	// lookaheadFileCount files share the second window. With the file in the first, three digests are computed at once.
	lookaheadFileCount = 2
	// A digest is the bottleneck if digestBacklogBlockCount blocks wait for its hasher, while
	// fewer than uploadBacklogSegmentCount hashed segments wait for their release.
	digestBacklogBlockCount   = 4
	uploadBacklogSegmentCount = 3
)

// lookahead selects segments beyond the window while the sequential digests of the earlier files are the bottleneck.
// Servers use only the leading hashed segments, so it selects none while the source or the upload is.
type lookahead struct {
	windowSize int
	// files are ascending, and have segments of their own.
	files []*fileDigest
	// selected has the selected segments, until they are released.
	selected []*segment
}

// iterateLookahead yields each block of the selected segments as a batch, until no file is left or ctx ends.
func (r *Reader) iterateLookahead(ctx context.Context) iter.Seq[[][]*block] {
	return func(yield func([][]*block) bool) {
		l := lookahead{windowSize: r.source.windowSize, files: slices.Clone(r.largeFileDigests)}
		for l.hasCandidates() && r.digestAdvanced.Wait(ctx) {
			for next := l.selectSegment(); next != nil; next = l.selectSegment() {
				for _, member := range next.blocks {
					if !yield([][]*block{{member}}) {
						return
					}
				}
			}
		}
	}
}

// hasCandidates reports whether a file after the first has an unclaimed segment.
func (l *lookahead) hasCandidates() bool {
	return len(l.files) > 1 && slices.ContainsFunc(l.files[1:], func(file *fileDigest) bool { return file.findUnclaimedSegment() != nil })
}

// selectSegment claims the next segment to read, or returns nil if none is due.
func (l *lookahead) selectSegment() *segment {
	l.selected = slices.DeleteFunc(l.selected, func(candidate *segment) bool { return wakeup.IsClosed(candidate.released) })
	for len(l.files) > 0 && l.files[0].hashedCount.Load() == int64(len(l.files[0].blocks)) {
		l.files = l.files[1:]
	}
	if len(l.files) == 0 || !l.files[0].isBottleneck() {
		return nil
	}
	for _, file := range l.files[1:] {
		next := file.findUnclaimedSegment()
		if next == nil {
			continue
		}
		if l.hasMemory(file, next) && next.claimSegment(claimedByLookahead) {
			l.selected = append(l.selected, next)
			return next
		}
		if !file.isBottleneck() {
			break
		}
	}
	return nil
}

// hasMemory reports whether next, a segment of file, fits in the second window and in the share of file.
func (l *lookahead) hasMemory(file *fileDigest, next *segment) bool {
	totalBytes, fileBytes := next.size, next.size
	for _, held := range l.selected {
		if totalBytes += held.size; held.blocks[0].digestStep.digest == file {
			fileBytes += held.size
		}
	}
	return totalBytes <= l.windowSize && fileBytes <= l.windowSize/lookaheadFileCount
}

// findUnclaimedSegment returns nil once every segment is claimed. Only the lookahead calls it.
func (d *fileDigest) findUnclaimedSegment() *segment {
	for ; d.claimedCount < len(d.segments); d.claimedCount++ {
		if next := d.segments[d.claimedCount]; next.claim.Load() == unclaimed {
			return next
		}
	}
	return nil
}

// isBottleneck is false in the first window of a source, which socket buffers absorb whatever the upload's rate.
func (d *fileDigest) isBottleneck() bool {
	unhashed := d.blocks[d.hashedCount.Load():]
	if len(unhashed) < digestBacklogBlockCount || unhashed[0].segment.predecessor == nil {
		return false
	}
	earlierIndex := unhashed[0].segment.index - d.segments[0].index - uploadBacklogSegmentCount
	return earlierIndex >= 0 && wakeup.IsClosed(d.segments[earlierIndex].released) &&
		!slices.ContainsFunc(unhashed[:digestBacklogBlockCount], func(next *block) bool { return !next.digestStep.isRead.Load() })
}

// ListLookaheadSegments returns the indexes of the hashed segments that were read beyond the window. A later result extends
// an earlier one. Releasing these before the earlier segments are hashed lets the digests of several files proceed at once.
func (r *Reader) ListLookaheadSegments() []int {
	r.lookaheadMutex.Lock()
	defer r.lookaheadMutex.Unlock()
	return slices.Clip(r.lookaheadIndexes)
}

// WatchLookahead returns a channel that wakes one receiver once the result of ListLookaheadSegments has grown.
func (r *Reader) WatchLookahead() <-chan struct{} { return r.lookaheadHashed }

func (r *Reader) addLookaheadSegment(index int) {
	r.lookaheadMutex.Lock()
	defer r.lookaheadMutex.Unlock()
	r.lookaheadIndexes = append(r.lookaheadIndexes, index)
	r.lookaheadHashed.Notify()
}
