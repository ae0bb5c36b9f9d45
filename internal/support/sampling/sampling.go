// Package sampling selects evenly spread positions in a sequence of sized items.
package sampling

import "math"

// Point is an offset within an item.
type Point[T any] struct {
	Item   T
	Offset int64
}

// SelectPoints divides the concatenation of items into pointCount equal strata, and returns one
// point of each, in order. It is deterministic, and returns nil if the items are empty.
func SelectPoints[T any](items []T, pointCount int, getSize func(T) int64) (points []Point[T]) {
	var totalSize, itemStart int64
	for _, item := range items {
		totalSize += getSize(item)
	}
	for stratum := 0; stratum < pointCount && totalSize > 0; stratum++ {
		// The golden ratio keeps the points out of step with a periodic structure, such as a model's layers.
		_, fraction := math.Modf(float64(stratum+1) * math.Phi)
		position := min(int64((float64(stratum)+fraction)/float64(pointCount)*float64(totalSize)), totalSize-1)
		for position >= itemStart+getSize(items[0]) {
			itemStart, items = itemStart+getSize(items[0]), items[1:]
		}
		points = append(points, Point[T]{items[0], position - itemStart})
	}
	return points
}
