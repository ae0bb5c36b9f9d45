package volume

// Range is the offsets of a file from Start up to End.
type Range struct{ Start, End int64 }

// ListSharedRanges returns the parts of the file at path whose blocks another file shares. After an error, it omits some.
func ListSharedRanges(path string) (ranges []Range) {
	for _, extent := range ListSharedExtents(path) {
		ranges = append(ranges, Range{int64(extent.Logical), int64(extent.Logical + extent.Length)})
	}
	return ranges
}
