// Package pieceset encodes, tracks and searches the sets of piece indexes that
// nodes and sites hold. A set is encoded as alternating (gap, length) runs.
// Downloads advance roughly in index order, so it usually takes a few bytes.
package pieceset

import (
	"errors"
	"iter"

	"github.com/bits-and-blooms/bitset"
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

// ApplyRuns sets every piece in runs to value. Invalid runs leave set unchanged.
func ApplyRuns(set *bitset.BitSet, runs []uint32, value bool) error {
	if len(runs)%2 != 0 || sumRuns(runs) > uint64(set.Len()) {
		return ErrInvalidRuns
	}
	for piece := range EachPiece(runs) {
		set.SetTo(piece, value)
	}
	return nil
}

// sumRuns returns the index after the last run.
func sumRuns(runs []uint32) (total uint64) {
	for _, length := range runs {
		total += uint64(length)
	}
	return total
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
