// Package pieceset encodes sets of piece indexes for control messages, as
// alternating (gap, length) runs. Downloads advance in index order, so a set of
// any size usually takes a few bytes.
package pieceset

import (
	"errors"
	"iter"
	"math"
	"math/bits"

	"github.com/bits-and-blooms/bitset"
)

// Limits on what a peer can make a node allocate.
const (
	// MaxPieceCount bounds the pieces of one content, as a manifest does.
	MaxPieceCount = 1 << 20
	// MaxContentCount bounds the contents that one peer shares.
	MaxContentCount = 32
)

// ErrInvalidRuns reports runs that are unpaired or exceed the piece count.
var ErrInvalidRuns = errors.New("piece runs are unpaired or exceed the piece count")

// Encode returns the runs of pieces, which must be in ascending order.
func Encode[Index int | uint](pieces iter.Seq[Index]) []uint32 {
	var runs []uint32
	var end Index
	for piece := range pieces {
		switch {
		case len(runs) == 0 || piece > end:
			runs = append(runs, uint32(piece-end), 1)
		case piece == end:
			runs[len(runs)-1]++
		}
		end = piece + 1
	}
	return runs
}

// Apply sets every piece in runs to value. Invalid runs leave set unchanged.
func Apply(set *bitset.BitSet, runs []uint32, value bool) error {
	var total uint64
	for _, length := range runs {
		total += uint64(length)
	}
	if len(runs)%2 != 0 || total > uint64(set.Len()) {
		return ErrInvalidRuns
	}
	for piece := range EachPiece(runs) {
		set.SetTo(piece, value)
	}
	return nil
}

// EachPiece yields the pieces of runs in ascending order.
func EachPiece(runs []uint32) iter.Seq[uint] {
	return func(yield func(uint) bool) {
		var piece uint
		for index := 0; index+1 < len(runs); index += 2 {
			piece += uint(runs[index])
			for end := piece + uint(runs[index+1]); piece < end; piece++ {
				if !yield(piece) {
					return
				}
			}
		}
	}
}

// Decode returns the set of pieceCount pieces that runs describes.
func Decode(runs []uint32, pieceCount uint32) (*bitset.BitSet, error) {
	if pieceCount > MaxPieceCount {
		return nil, ErrInvalidRuns
	}
	set := bitset.New(uint(pieceCount))
	return set, Apply(set, runs, true)
}

// Subtract stores from minus every excluded set in result, and returns result.
func Subtract(result, from *bitset.BitSet, excluded ...*bitset.BitSet) *bitset.BitSet {
	from.CopyFull(result)
	for _, set := range excluded {
		result.InPlaceDifference(set)
	}
	return result
}

// FindNext returns the first piece of set, at or after start, that no excluded
// set has. All sets must have the same length.
func FindNext(set *bitset.BitSet, start uint, excluded ...*bitset.BitSet) (piece uint, isFound bool) {
	words, mask := set.Words(), uint64(math.MaxUint64)<<(start%64)
	for index := start / 64; index < uint(len(words)); index, mask = index+1, math.MaxUint64 {
		word := words[index] & mask
		for _, other := range excluded {
			word &^= other.Words()[index]
		}
		if word != 0 {
			return 64*index + uint(bits.TrailingZeros64(word)), true
		}
	}
	return 0, false
}

// LimitContents returns at most MaxContentCount of the items that a message has for its contents.
func LimitContents[Item any](items []Item) []Item { return items[:min(len(items), MaxContentCount)] }
