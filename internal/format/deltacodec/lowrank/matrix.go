// Package lowrank approximates a float32 matrix by a product of two thin factors.
//
// All work of more than linear cost goes through one multiplication kernel. It adds
// the products of each element in ascending order of depth, so its result is the same
// on every architecture whenever those products are exact, fused or not.
//
// No type is safe for concurrent use, and none allocates in steady state.
package lowrank

import "slices"

const (
	// The kernel computes tiles of tileHeight rows and tileWidth columns.
	tileHeight = 8
	tileWidth  = 16
	// maxStreamCount is the number of rows that are traversed at once, which the prefetcher can follow.
	maxStreamCount = 32
)

// Matrix is stored by rows, and padded with zeros to whole tiles.
type Matrix struct {
	rowCount, columnCount, stride int
	values                        []float32
}

func countTiles(length, tileLength int) int { return (length + tileLength - 1) / tileLength }

// Reset makes m a zero matrix of the given shape.
func (m *Matrix) Reset(rowCount, columnCount int) {
	// An odd number of cache lines per row spreads a column over all cache sets.
	m.rowCount, m.columnCount, m.stride = rowCount, columnCount, (countTiles(columnCount, tileWidth)|1)*tileWidth
	length := countTiles(rowCount, tileHeight) * tileHeight * m.stride
	m.values = slices.Grow(m.values[:0], length)[:length]
	clear(m.values)
}

// GetRow returns the memory of a row, without padding.
func (m *Matrix) GetRow(index int) []float32 { return m.values[index*m.stride:][:m.columnCount] }

// tileRun describes dst += a × b for tileCount tiles. Distances are in values.
type tileRun struct {
	dst, a, b        []float32
	tileCount, depth int
	// The distances from one tile to the next.
	dstTileStep, aTileStep, bTileStep int
	// The distances from one row of dst to the next.
	dstRowStep, aRowStep int
	// The distances from one product of a sum to the next.
	aDepthStep, bDepthStep int
}

// AddProduct adds to m the product of b with as many rows of a, from firstRow, as m has.
// firstRow is a multiple of 8.
func (m *Matrix) AddProduct(a *Matrix, firstRow int, b *Matrix) {
	run := tileRun{
		b: b.values, tileCount: countTiles(m.columnCount, tileWidth), depth: a.columnCount,
		dstTileStep: tileWidth, bTileStep: tileWidth, dstRowStep: m.stride, aRowStep: a.stride, aDepthStep: 1, bDepthStep: b.stride,
	}
	for row := 0; row < m.rowCount; row += tileHeight {
		run.dst, run.a = m.values[row*m.stride:], a.values[(firstRow+row)*a.stride:][:tileHeight*a.stride]
		multiplyTiles(&run)
	}
}

// setProduct sets m to a × b.
func (m *Matrix) setProduct(a, b *Matrix) {
	m.Reset(a.rowCount, b.columnCount)
	m.AddProduct(a, 0, b)
}

// setTransposedProduct sets m to aᵀ × b, where b has tileWidth columns.
func (m *Matrix) setTransposedProduct(a, b *Matrix) {
	m.Reset(a.columnCount, tileWidth)
	run := tileRun{
		dst: m.values, tileCount: countTiles(m.rowCount, tileHeight),
		dstTileStep: tileHeight * m.stride, aTileStep: tileHeight, dstRowStep: m.stride, aRowStep: 1, aDepthStep: a.stride, bDepthStep: b.stride,
	}
	for row := 0; row < a.rowCount; row += maxStreamCount {
		run.a, run.b, run.depth = a.values[row*a.stride:], b.values[row*b.stride:], min(maxStreamCount, a.rowCount-row)
		multiplyTiles(&run)
	}
}

// multiplyTilesPortably defines the kernel.
func multiplyTilesPortably(run *tileRun) {
	for tile := range run.tileCount {
		for row := range tileHeight {
			for column := 0; column < tileWidth; column += 4 {
				dst := (*[4]float32)(run.dst[tile*run.dstTileStep+row*run.dstRowStep+column:])
				a, b := run.a[tile*run.aTileStep+row*run.aRowStep:], run.b[tile*run.bTileStep+column:]
				sum0, sum1, sum2, sum3 := dst[0], dst[1], dst[2], dst[3]
				for depth := range run.depth {
					factor, values := a[depth*run.aDepthStep], (*[4]float32)(b[depth*run.bDepthStep:])
					sum0, sum1, sum2, sum3 = sum0+factor*values[0], sum1+factor*values[1], sum2+factor*values[2], sum3+factor*values[3]
				}
				*dst = [4]float32{sum0, sum1, sum2, sum3}
			}
		}
	}
}
