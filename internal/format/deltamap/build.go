package deltamap

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"rackswarm/internal/format/chunking/layout"
)

const (
	// minRangeSize drops ranges that would save less than a read of the base costs.
	minRangeSize = 256
	// A gap of minGapSize bytes between tensors may hold weights that the parser does not know.
	minGapSize = 64 << 10
	// maxComparedCount bounds the base files that are compared for one tensor or file.
	maxComparedCount = 64

	// A matrix of at least minMatrixSize bytes has its own range, with its row length.
	minMatrixSize = 32 << 10
	minRowLength  = 64
	maxRowLength  = 1 << 24
)

// item is a tensor, a large gap between tensors, or a whole file without tensors.
type item struct {
	layout.Tensor
	fileIndex int
	path      string
	isFile    bool
	match     *item // the base item of a new one
	isUsed    bool  // of a base item

	// A new item is mapped by its segments, which the search by content finds, or else by named.
	named    Range
	segments []segment
}

// matchRule gives equal keys to items that correspond.
type matchRule struct {
	formatKey func(*item) string
	// isExclusive pairs items in order of occurrence, each base item at most once.
	isExclusive bool
}

// matchRules are applied in order, each to the items that are still unmatched.
var matchRules = []matchRule{
	// The same tensor in the same file, or the same unparsed file.
	{formatKey: func(i *item) string { return fmt.Sprintf("%q %s", i.path, i.formatIdentity()) }, isExclusive: true},
	// The same tensor in another file, after renaming or re-sharding; or a moved file.
	{formatKey: (*item).formatIdentity},
	// A renamed tensor or file. ONNX exporters number tensors anew, and wrappers add prefixes.
	{formatKey: func(i *item) string { return fmt.Sprint(i.isFile, i.Type, i.Shape, i.Size) }, isExclusive: true},
}

// formatIdentity leaves out the number of rows, so that a tensor that gained or lost some matches.
func (i *item) formatIdentity() string {
	if len(i.Shape) == 0 || i.Shape[0] <= 0 {
		return fmt.Sprintf("%q %t %d", i.Name, i.isFile, i.Type)
	}
	return fmt.Sprintf("%q %d %d %d", i.Name, i.Type, i.Shape[1:], i.Size/i.Shape[0])
}

// BuildMap maps the tensors of target, which lists every file in the order of its manifest, to
// those of base. It reads a small share of target. Once ctx ends, it matches by name alone.
func BuildMap(ctx context.Context, base *Index, target []layout.Table, readTarget ReadFunc) *Map {
	items := listItems(target)
	matchByName(base.Tables, items)
	newSearcher(base, readTarget).matchItems(ctx, items)
	var ranges []fileRange
	for _, item := range items {
		for _, matched := range item.listRanges(base.Tables) {
			matched.Type, matched.RowLength = item.Type, item.getRowLength()
			ranges = append(ranges, fileRange{item.fileIndex, matched})
		}
	}
	return &Map{ranges: compactRanges(ranges)}
}

// matchByName sets item.named.
func matchByName(base []layout.Table, items []*item) {
	baseItems := listItems(base)
	for _, rule := range matchRules {
		rule.matchItems(baseItems, items)
	}
	baseIndexByPath := make(map[string]int, len(base))
	for index, table := range base {
		baseIndexByPath[table.Path] = index
	}
	for _, item := range items {
		if match := item.match; match != nil {
			item.named = Range{Offset: item.Offset, Size: min(item.Size, match.Size), BaseFileIndex: match.fileIndex, BaseOffset: match.Offset}
		} else if baseIndex, exists := baseIndexByPath[item.path]; exists && (item.isFile || len(base[baseIndex].Tensors) == 0) {
			// Only one version was parsed, as when the graph of an ONNX data file is not at hand.
			item.named = Range{Offset: item.Offset, Size: min(item.Size, base[baseIndex].Size-item.Offset), BaseFileIndex: baseIndex, BaseOffset: item.Offset}
		}
	}
}

func (i *item) getEnd() int64 { return i.Offset + i.Size }

// getRowLength returns 0 unless i is a matrix that is large enough for a low-rank term.
func (i *item) getRowLength() int {
	if len(i.Shape) < 2 || i.Type == layout.Opaque || i.Size < minMatrixSize {
		return 0
	}
	// A short last dimension is a convolution's kernel, and joins the one before it.
	// Leading dimensions, as of stacked layers or experts, only add rows.
	rowLength := int64(1)
	for axis := len(i.Shape) - 1; axis > 0 && rowLength < minRowLength; axis-- {
		rowLength *= min(max(i.Shape[axis], 0), maxRowLength+1)
	}
	if rowLength > maxRowLength {
		return 0
	}
	return int(rowLength)
}

// listRanges divides i among its segments, halfway between each two. Every range starts with a row.
func (i *item) listRanges(base []layout.Table) (ranges []Range) {
	if len(i.segments) == 0 && i.named.Size > 0 {
		return []Range{i.named}
	}
	rowSize := int64(max(i.getRowLength(), 1) * i.Type.GetSize())
	roundUpToRow := func(offset int64) int64 { return i.Offset + (offset-i.Offset+rowSize-1)/rowSize*rowSize }
	start := i.Offset
	for index, current := range i.segments {
		end := i.getEnd()
		if index+1 < len(i.segments) {
			next := i.segments[index+1]
			if next.alignment == current.alignment {
				continue
			}
			end = min(end, roundUpToRow((current.end+next.start)/2))
		}
		offset := roundUpToRow(max(start, -current.shift))
		if size := min(end, base[current.baseFileIndex].Size-current.shift) - offset; size > 0 {
			ranges = append(ranges, Range{Offset: offset, Size: size, BaseFileIndex: current.baseFileIndex, BaseOffset: offset + current.shift})
		}
		start = end
	}
	return ranges
}

// listItems orders the files by path, since shards are numbered while manifests are ordered by size.
func listItems(tables []layout.Table) []*item {
	var items []*item
	for fileIndex, table := range tables {
		if len(table.Tensors) == 0 && !table.IsSkipped && table.Size >= minRangeSize {
			tensor := layout.Tensor{Name: path.Base(table.Path), Size: table.Size}
			items = append(items, &item{Tensor: tensor, fileIndex: fileIndex, path: table.Path, isFile: true})
		}
		var previousEnd int64
		addGap := func(end int64) {
			if end-previousEnd >= minGapSize && len(table.Tensors) > 0 {
				items = append(items, &item{Tensor: layout.Tensor{Offset: previousEnd, Size: end - previousEnd}, fileIndex: fileIndex, path: table.Path})
			}
		}
		for _, tensor := range table.Tensors {
			addGap(tensor.Offset)
			items, previousEnd = append(items, &item{Tensor: tensor, fileIndex: fileIndex, path: table.Path}), tensor.Offset+tensor.Size
		}
		addGap(table.Size)
	}
	slices.SortStableFunc(items, func(a, b *item) int { return cmp.Compare(a.path, b.path) })
	return items
}

func (r matchRule) matchItems(baseItems, targetItems []*item) {
	candidatesByKey := map[string][]*item{}
	for _, item := range baseItems {
		if !r.isExclusive || !item.isUsed {
			key := r.formatKey(item)
			candidatesByKey[key] = append(candidatesByKey[key], item)
		}
	}
	for _, item := range targetItems {
		if item.match != nil {
			continue
		}
		key := r.formatKey(item)
		switch candidates := candidatesByKey[key]; {
		case len(candidates) == 0:
			continue
		case r.isExclusive:
			item.match, candidatesByKey[key] = candidates[0], candidates[1:]
		default:
			item.match = findNearest(candidates, item.path)
		}
		item.match.isUsed = true
	}
}

// findNearest returns the candidate with the most similar path, preferably an
// unused one. Models in one release often share their tensor names.
func findNearest(candidates []*item, targetPath string) *item {
	position, _ := slices.BinarySearchFunc(candidates, targetPath, func(candidate *item, targetPath string) int {
		return cmp.Compare(candidate.path, targetPath)
	})
	first := max(min(position-maxComparedCount/2, len(candidates)-maxComparedCount), 0)
	computeScore := func(candidate *item) int {
		score := 2 * countCommonAffixBytes(candidate.path, targetPath)
		if !candidate.isUsed {
			score++
		}
		return score
	}
	return slices.MaxFunc(candidates[first:min(first+maxComparedCount, len(candidates))], func(a, b *item) int {
		return cmp.Compare(computeScore(a), computeScore(b))
	})
}

// countCommonAffixBytes returns the length of the common prefix and suffix of a and b.
func countCommonAffixBytes(a, b string) int {
	limit, prefixLength, suffixLength := min(len(a), len(b)), 0, 0
	for prefixLength < limit && a[prefixLength] == b[prefixLength] {
		prefixLength++
	}
	for prefixLength+suffixLength < limit && a[len(a)-1-suffixLength] == b[len(b)-1-suffixLength] {
		suffixLength++
	}
	return prefixLength + suffixLength
}

// compactRanges sorts ranges, joins those that continue each other, and applies the limits.
func compactRanges(ranges []fileRange) []fileRange {
	comparePositions := func(a, b fileRange) int {
		return cmp.Or(cmp.Compare(a.fileIndex, b.fileIndex), cmp.Compare(a.Offset, b.Offset))
	}
	slices.SortFunc(ranges, comparePositions)
	var joined []fileRange
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && joined[last].isContinuedBy(next) {
			joined[last].Size += next.Size
		} else {
			joined = append(joined, next)
		}
	}
	joined = slices.DeleteFunc(joined, func(r fileRange) bool { return r.Size < minRangeSize })
	if len(joined) > MaxRangeCount {
		slices.SortStableFunc(joined, func(a, b fileRange) int { return cmp.Compare(b.Size, a.Size) })
		joined = joined[:MaxRangeCount]
		slices.SortFunc(joined, comparePositions)
	}
	return joined
}

func (r fileRange) isContinuedBy(next fileRange) bool {
	return r.fileIndex == next.fileIndex && r.BaseFileIndex == next.BaseFileIndex && r.Type == next.Type && r.RowLength == 0 && next.RowLength == 0 &&
		r.Offset+r.Size == next.Offset && r.BaseOffset+r.Size == next.BaseOffset && r.Size%int64(r.Type.GetSize()) == 0
}
