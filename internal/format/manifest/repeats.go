package manifest

import "slices"

// This file relates the piece indexes of Draft.GetManifest, which has one piece per extent, to
// those of the encoded manifest, which lists each distinct piece once.

// GetFirstOccurrence returns the lowest index in m.Pieces of the piece at index.
func (m *Manifest) GetFirstOccurrence(index int) int {
	if m.repeatDistances == nil {
		return index
	}
	return index - int(m.repeatDistances.Get(index))
}

// ListDistinctPieces returns the index in m.Pieces of each piece of the encoded manifest, or nil if the indexes are equal.
func (m *Manifest) ListDistinctPieces() []int32 {
	if m.repeatDistances == nil {
		return nil
	}
	indexes := make([]int32, 0, len(m.Pieces))
	for index := range m.Pieces {
		if m.GetFirstOccurrence(index) == index {
			indexes = append(indexes, int32(index))
		}
	}
	return indexes
}

// numberDistinctPieces returns the function from an index in m.Pieces to that in the encoded manifest.
func (m *Manifest) numberDistinctPieces() (getEncodedIndex func(int32) int32, distinctCount int) {
	if m.repeatDistances == nil {
		return func(index int32) int32 { return index }, len(m.Pieces)
	}
	indexes := make([]int32, len(m.Pieces))
	for index := range indexes {
		if first := m.GetFirstOccurrence(index); first != index {
			indexes[index] = indexes[first]
		} else {
			indexes[index] = int32(distinctCount)
			distinctCount++
		}
	}
	return func(index int32) int32 { return indexes[index] }, distinctCount
}

// DeduplicatePieces returns m with the piece indexes of its encoding.
func (m *Manifest) DeduplicatePieces() *Manifest {
	if m.repeatDistances == nil {
		return m
	}
	getEncodedIndex, distinctCount := m.numberDistinctPieces()
	result := &Manifest{Files: slices.Clone(m.Files), EmptyDirectories: m.EmptyDirectories, Pieces: make([]Piece, distinctCount)}
	for fileIndex := range result.Files {
		file := &result.Files[fileIndex]
		file.Pieces = slices.Clone(file.Pieces)
		for position, index := range file.Pieces {
			file.Pieces[position], result.Pieces[getEncodedIndex(index)] = getEncodedIndex(index), m.Pieces[index]
		}
	}
	return result
}

// ListEncodedCuts returns the size of each piece of the encoded manifest, and the index among those of each extent's piece.
func (m *Manifest) ListEncodedCuts() (pieceSizes, extentPieces []int32) {
	getEncodedIndex, distinctCount := m.numberDistinctPieces()
	pieceSizes, extentPieces = make([]int32, distinctCount), m.ListExtentPieces()
	for extent, index := range extentPieces {
		extentPieces[extent], pieceSizes[getEncodedIndex(index)] = getEncodedIndex(index), int32(m.Pieces[index].Size)
	}
	return pieceSizes, extentPieces
}
