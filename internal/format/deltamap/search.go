package deltamap

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"rackswarm/internal/support/parallel"
	"rackswarm/internal/support/sampling"
)

const (
	// checkCount is the number of positions at which the matches by name are checked. They
	// miss wrong matches in 7% of the bytes with a probability below 1%.
	checkCount = 64
	// maxProbeCount bounds the searches that decide whether failed checks are moved or new weights.
	maxProbeCount = 16

	// regionSpacings is the size of the parts of an item that are searched concurrently, in anchor spacings.
	regionSpacings = 128
	// maxStepCount bounds the checks along unchanged shifts, in the whole release.
	maxStepCount = 1024
	// firstBlockSize is the first read of a search. It finds a shift of a few KiB, and a tensor's first anchor.
	firstBlockSize = 8 << 10
	maxBlockSize   = 1 << 20
)

// alignment relates the offsets of a new file to those of a base file.
type alignment struct {
	baseFileIndex int
	shift         int64 // the offset in the base file, less that in the new file
}

// segment is a part of a new file in which an alignment has matched the base's anchors.
type segment struct {
	alignment

	start, end int64
}

// region is a part of an item.
type region struct {
	*item

	start, end int64
}

// searcher matches a new release with an index by content. A failed read counts as no match.
type searcher struct {
	index    *Index
	read     ReadFunc
	spacing  int64
	getTable func() *anchorTable
}

func newSearcher(index *Index, read ReadFunc) *searcher {
	return &searcher{
		index: index, read: read, spacing: computeAnchorSpacing(index.Tables),
		getTable: sync.OnceValue(func() *anchorTable { return newAnchorTable(index.anchors) }),
	}
}

// matchItems sets the segments of items, unless samples show that names have matched all that can be.
func (s *searcher) matchItems(ctx context.Context, items []*item) {
	items = slices.DeleteFunc(slices.Clone(items), func(i *item) bool { return i.Size < s.spacing/2 })
	if len(s.index.anchors) == 0 || !s.hasMovedContent(ctx, items) {
		return
	}
	var regions []region
	for _, item := range items {
		for start := item.Offset; start < item.getEnd(); start += regionSpacings * s.spacing {
			regions = append(regions, region{item, start, min(start+regionSpacings*s.spacing, item.getEnd())})
		}
	}
	segments := make([][]segment, len(regions))
	runReads(ctx, len(regions), func(index int) { segments[index] = s.listSegments(ctx, regions[index]) })
	for index, region := range regions {
		region.segments = append(region.segments, segments[index]...)
	}
}

// runReads skips the remaining jobs once ctx ends.
func runReads(ctx context.Context, jobCount int, runJob func(index int)) {
	_ = parallel.RunJobs(ctx, ReadWorkerCount, jobCount, func(_, index int) error {
		runJob(index)
		return nil
	})
}

// hasMovedContent reports whether a sample of items is in the base, but not where its name points.
func (s *searcher) hasMovedContent(ctx context.Context, items []*item) bool {
	points := sampling.SelectPoints(items, checkCount, func(i *item) int64 { return i.Size })
	suspects := make([]region, len(points))
	runReads(ctx, len(points), func(index int) {
		item := points[index].Item
		start := item.Offset + max(min(points[index].Offset, item.Size-2*s.spacing), 0)
		sample := region{item, start, min(start+2*s.spacing, item.getEnd())}
		if _, isMatch := s.checkNamedAlignment(ctx, sample); !isMatch {
			suspects[index] = sample
		}
	})
	suspects = slices.DeleteFunc(suspects, func(r region) bool { return r.item == nil })
	probeCount := min(len(suspects), maxProbeCount)
	var hasMoved atomic.Bool
	runReads(ctx, probeCount, func(index int) {
		suspect := suspects[index*len(suspects)/probeCount]
		if found, isFound := s.searchAnchor(ctx, suspect); isFound && (suspect.named.Size <= 0 || found.alignment != suspect.named.getAlignment()) {
			hasMoved.Store(true)
		}
	})
	return hasMoved.Load()
}

// listSegments returns the segments of r in ascending order.
func (s *searcher) listSegments(ctx context.Context, r region) (segments []segment) {
	// r is what follows the last segment, and unsearched is the part of it where the next one is sought.
	for unsearched, skippedBytes := r, s.spacing; unsearched.start+fingerprintSpan <= r.end; {
		found, isFound := s.checkNamedAlignment(ctx, unsearched)
		if !isFound {
			found, isFound = s.searchAnchor(ctx, unsearched)
		}
		if !isFound {
			skippedBytes *= 2
			unsearched.start += skippedBytes
			continue
		}
		found = s.extendSegment(ctx, r, found)
		segments, r.start = append(segments, found), found.end
		// After a small change of the shift, the next anchor is near its former offset.
		unsearched.start, skippedBytes = max(found.end, found.end+s.spacing-firstBlockSize/2), s.spacing
	}
	return segments
}

// listAnchors returns the anchors that aligned places within r.
func (s *searcher) listAnchors(r region, aligned alignment) []anchor {
	return s.index.listAnchors(aligned.baseFileIndex, r.start+aligned.shift, r.end+aligned.shift)
}

// locateAnchor returns the segment that consists of expected.
func (a alignment) locateAnchor(expected *anchor) segment {
	return segment{a, expected.offset - a.shift, expected.offset - a.shift + fingerprintSpan}
}

func (s *searcher) checkAnchor(ctx context.Context, fileIndex int, aligned alignment, expected *anchor) bool {
	data := make([]byte, fingerprintSpan)
	return ctx.Err() == nil && s.read(ctx, fileIndex, expected.offset-aligned.shift, data) == nil && expected.isSimilar(computeFingerprint(data))
}

// checkNamedAlignment compares the first anchor that the match by name places within r.
func (s *searcher) checkNamedAlignment(ctx context.Context, r region) (_ segment, isMatch bool) {
	aligned := r.named.getAlignment()
	r.end = min(r.end, r.named.Offset+r.named.Size)
	anchors := s.listAnchors(r, aligned)
	if len(anchors) == 0 {
		return segment{}, false
	}
	return aligned.locateAnchor(&anchors[0]), s.checkAnchor(ctx, r.fileIndex, aligned, &anchors[0])
}

// searchAnchor looks for any anchor at any offset within two spacings from the start of r.
func (s *searcher) searchAnchor(ctx context.Context, r region) (_ segment, isFound bool) {
	end := min(r.end, r.start+2*s.spacing+fingerprintSpan)
	var block []byte
	for start, size := r.start, min(firstBlockSize, s.spacing); start+fingerprintSpan <= end; size = min(4*size, s.spacing, maxBlockSize) {
		block = slices.Grow(block[:0], int(size))[:min(size, end-start)]
		if ctx.Err() != nil || s.read(ctx, r.fileIndex, start, block) != nil {
			break
		}
		if found, offset := s.getTable().findAnchor(block); found != nil {
			return alignment{found.fileIndex, found.offset - start - int64(offset)}.locateAnchor(found), true
		}
		start += int64(len(block)) - fingerprintSpan + 1
	}
	return segment{}, false
}

// extendSegment grows found in both directions within r, for as long as its alignment holds.
func (s *searcher) extendSegment(ctx context.Context, r region, found segment) segment {
	before := s.listAnchors(region{r.item, r.start, found.start}, found.alignment)
	if count := s.countMatches(len(before), func(index int) bool {
		return s.checkAnchor(ctx, r.fileIndex, found.alignment, &before[len(before)-1-index])
	}); count > 0 {
		found.start = found.locateAnchor(&before[len(before)-count]).start
	}
	after := s.listAnchors(region{r.item, found.end, r.end}, found.alignment)
	if count := s.countMatches(len(after), func(index int) bool {
		return s.checkAnchor(ctx, r.fileIndex, found.alignment, &after[index])
	}); count > 0 {
		found.end = found.locateAnchor(&after[count-1]).end
	}
	return found
}

// countMatches returns how many of anchorCount anchors match before the first that does not.
// It advances in steps, and bisects the step that fails.
func (s *searcher) countMatches(anchorCount int, isMatch func(index int) bool) (count int) {
	for count < anchorCount {
		step := min(len(s.index.anchors)/maxStepCount+1, anchorCount-count)
		if !isMatch(count + step - 1) {
			return count + sort.Search(step-1, func(index int) bool { return !isMatch(count + index) })
		}
		count += step
	}
	return count
}
