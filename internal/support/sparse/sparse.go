// Package sparse provides an array that allocates memory only near its non-zero elements.
package sparse

import (
	"iter"
	"sync/atomic"
)

const pageLength = 256

// Array has a fixed length. Calls of Set and ClearRange must not overlap. Get may run
// concurrently with those that do not change its element.
type Array[T comparable] struct {
	pages []page[T]
}

type page[T comparable] struct {
	values       atomic.Pointer[[pageLength]T] // nil while nonZeroCount is 0
	nonZeroCount int
}

// NewArray returns length zero elements.
func NewArray[T comparable](length int) *Array[T] {
	return &Array[T]{pages: make([]page[T], (length+pageLength-1)/pageLength)}
}

// Get returns the element at index.
func (a *Array[T]) Get(index int) (value T) {
	if values := a.pages[index/pageLength].values.Load(); values != nil {
		return values[index%pageLength]
	}
	return value
}

// Set replaces the element at index.
func (a *Array[T]) Set(index int, value T) {
	var zero T
	target := &a.pages[index/pageLength]
	switch previous := a.Get(index); {
	case previous == value:
		return
	case previous == zero:
		if target.nonZeroCount++; target.nonZeroCount == 1 {
			target.values.Store(new([pageLength]T))
		}
	case value == zero:
		target.nonZeroCount--
	}
	if target.values.Load()[index%pageLength] = value; target.nonZeroCount == 0 {
		target.values.Store(nil)
	}
}

// ClearRange zeroes the elements from start up to end.
func (a *Array[T]) ClearRange(start, end int) {
	var zero T
	for index := start; index < end; index++ {
		a.Set(index, zero)
	}
}

// IterateNonZero yields indexes and elements in ascending order. The loop may call Set.
func (a *Array[T]) IterateNonZero() iter.Seq2[int, T] {
	return func(yield func(int, T) bool) {
		var zero T
		for pageIndex := range a.pages {
			for index := pageIndex * pageLength; index < (pageIndex+1)*pageLength && a.pages[pageIndex].nonZeroCount > 0; index++ {
				if value := a.Get(index); value != zero && !yield(index, value) {
					return
				}
			}
		}
	}
}
