package deltamap

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"rackswarm/internal/format/chunking/layout"
)

const (
	// minRangeSize drops ranges that would save less than a read of the base costs.
	minRangeSize = 256
	// maxComparedCount bounds the base files that are compared for one tensor or file.
	maxComparedCount = 64
)

// item is a tensor, or a whole file without tensors.
type item struct {
	layout.Tensor
	fileIndex int
	path      string
	isFile    bool
	match     *item // the base item of a new one
	isUsed    bool  // of a base item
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

// Build maps the tensors of target to those of base. Both list every file of
// their release, in the order of its manifest.
func Build(base, target []layout.Table) *Map {
	baseItems, targetItems := listItems(base), listItems(target)
	for _, rule := range matchRules {
		rule.matchItems(baseItems, targetItems)
	}
	baseIndexByPath := make(map[string]int, len(base))
	for index, table := range base {
		baseIndexByPath[table.Path] = index
	}

	var ranges []fileRange
	for _, item := range targetItems {
		if match := item.match; match != nil {
			ranges = append(ranges, fileRange{item.fileIndex, Range{
				Offset: item.Offset, Size: min(item.Size, match.Size), BaseFileIndex: match.fileIndex, BaseOffset: match.Offset, Type: item.Type,
			}})
		} else if baseIndex, exists := baseIndexByPath[item.path]; exists && (item.isFile || len(base[baseIndex].Tensors) == 0) {
			// Only one version was parsed, as when the graph of an ONNX data file is not at hand.
			ranges = append(ranges, fileRange{item.fileIndex, Range{
				Offset: item.Offset, Size: min(item.Size, base[baseIndex].Size-item.Offset), BaseFileIndex: baseIndex, BaseOffset: item.Offset, Type: item.Type,
			}})
		}
	}
	return &Map{ranges: compactRanges(ranges)}
}

// listItems orders the files by path, since shards are numbered while manifests are ordered by size.
func listItems(tables []layout.Table) []*item {
	var items []*item
	for fileIndex, table := range tables {
		if len(table.Tensors) == 0 && !table.IsSkipped && table.Size >= minRangeSize {
			tensor := layout.Tensor{Name: path.Base(table.Path), Size: table.Size}
			items = append(items, &item{Tensor: tensor, fileIndex: fileIndex, path: table.Path, isFile: true})
		}
		for _, tensor := range table.Tensors {
			items = append(items, &item{Tensor: tensor, fileIndex: fileIndex, path: table.Path})
		}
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
	return r.fileIndex == next.fileIndex && r.BaseFileIndex == next.BaseFileIndex && r.Type == next.Type && next.Size > 0 &&
		r.Offset+r.Size == next.Offset && r.BaseOffset+r.Size == next.BaseOffset && r.Size%int64(r.Type.GetSize()) == 0
}
