package record

import "slices"

// SortLike returns the entries of t in the order of their keys in model, followed by those that model lacks.
func (t NameTable) SortLike(model NameTable) NameTable {
	ranks := map[string]int{} // negative, so that an absent key sorts last
	for offset := 0; offset < len(model); offset += nameEntrySize {
		ranks[string(model[offset:][:namePrefixSize])] = offset - len(model)
	}
	return slices.Concat(slices.SortedStableFunc(slices.Chunk(t, nameEntrySize), func(a, b NameTable) int {
		return ranks[string(a[:namePrefixSize])] - ranks[string(b[:namePrefixSize])]
	})...)
}
