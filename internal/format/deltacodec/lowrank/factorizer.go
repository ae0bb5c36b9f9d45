package lowrank

import (
	"cmp"
	"math"
	"slices"
)

const (
	// BlockRank is the number of components that one call of AddComponents finds.
	BlockRank = tileWidth
	// minPivotShare is the share of a column's squared norm, outside the span of
	// the preceding columns, below which float32 cannot tell it from zero.
	minPivotShare = 1e-5
	// residualSampleCount values estimate the squared norm of the residual to about 2%.
	residualSampleCount = 1 << 13
)

// Component is the term Left × Rightᵀ of an approximation. Left has a norm of 1.
type Component struct {
	Left, Right []float32
	SquaredNorm float64
}

// Factorizer finds the largest components of a matrix a block at a time, with one step of subspace iteration.
type Factorizer struct {
	// Residual is the matrix less Components. The caller fills it after Reset.
	Residual Matrix
	// Components are in descending order of norm.
	Components []Component

	// left and right hold the components of the last block in their columns, and rightRows is rightᵀ.
	left, right, rightRows Matrix
	gram, inverse, product Matrix
	vectors                []float32
}

// Reset starts a matrix of at least BlockRank rows and columns.
func (f *Factorizer) Reset(rowCount, columnCount int) {
	f.Residual.Reset(rowCount, columnCount)
	f.Components, f.vectors = f.Components[:0], f.vectors[:0]
}

// AddComponents moves BlockRank components from Residual to Components. It
// multiplies each element three times by BlockRank values.
func (f *Factorizer) AddComponents() {
	residual := &f.Residual
	// Rows of the matrix are a better start than random vectors, and cost no multiplication.
	f.right.Reset(residual.columnCount, BlockRank)
	for index := range BlockRank {
		for column, value := range residual.GetRow((index*residual.rowCount + len(f.Components)) / BlockRank % residual.rowCount) {
			f.right.values[column*BlockRank+index] = value
		}
	}
	f.orthonormalizeColumns(&f.right)
	f.left.setProduct(residual, &f.right)
	f.orthonormalizeColumns(&f.left)
	f.orthonormalizeColumns(&f.left) // The first pass leaves an error of the squared condition number.
	f.right.setTransposedProduct(residual, &f.left)

	f.gram.setTransposedProduct(&f.right, &f.right)
	f.rightRows.Reset(BlockRank, residual.columnCount)
	for index := range BlockRank {
		component := Component{Left: f.copyColumn(&f.left, index), Right: f.copyColumn(&f.right, index), SquaredNorm: float64(f.gram.GetRow(index)[index])}
		copy(f.rightRows.GetRow(index), component.Right)
		f.Components = append(f.Components, component)
	}
	slices.SortStableFunc(f.Components, func(a, b Component) int { return cmp.Compare(b.SquaredNorm, a.SquaredNorm) })
	for index := range f.left.values {
		f.left.values[index] *= -1
	}
	residual.AddProduct(&f.left, 0, &f.rightRows)
}

func (f *Factorizer) copyColumn(block *Matrix, index int) []float32 {
	start := len(f.vectors)
	f.vectors = slices.Grow(f.vectors, block.rowCount)[:start+block.rowCount]
	column := f.vectors[start:]
	for row := range column {
		column[row] = block.values[row*BlockRank+index]
	}
	return column
}

// EstimateResidualSquaredNorm extrapolates from a run of values in each row.
func (f *Factorizer) EstimateResidualSquaredNorm() float64 {
	residual := &f.Residual
	runLength := min(countTiles(residualSampleCount, residual.rowCount), residual.columnCount)
	var sum float64
	for row := range residual.rowCount {
		for _, value := range residual.GetRow(row)[row*runLength%(residual.columnCount-runLength+1):][:runLength] {
			sum += float64(value) * float64(value)
		}
	}
	return sum * float64(residual.columnCount) / float64(runLength)
}

// orthonormalizeColumns applies Gram-Schmidt to block through its Gram matrix (Cholesky QR).
// A column that depends on the preceding ones becomes zero.
func (f *Factorizer) orthonormalizeColumns(block *Matrix) {
	f.gram.setTransposedProduct(block, block)
	f.inverse.Reset(BlockRank, BlockRank)
	// combinations[i] holds the weights of the old columns in the new column i.
	var combinations [BlockRank][BlockRank]float64
	for column := range BlockRank {
		products, combination := f.gram.GetRow(column), &combinations[column]
		combination[column] = 1
		pivot := float64(products[column])
		for previous := range column {
			var projection float64
			for index, weight := range combinations[previous][:previous+1] {
				projection += weight * float64(products[index])
			}
			for index, weight := range combinations[previous][:previous+1] {
				combination[index] -= projection * weight
			}
			pivot -= projection * projection
		}
		scale := 0.0
		if pivot > minPivotShare*float64(products[column]) {
			scale = 1 / math.Sqrt(pivot)
		}
		for index := range combination {
			combination[index] *= scale
			f.inverse.GetRow(index)[column] = float32(combination[index])
		}
	}
	f.product.setProduct(block, &f.inverse)
	copy(block.values, f.product.values)
}
