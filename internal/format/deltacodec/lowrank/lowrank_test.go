package lowrank

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateMatrix returns integers, so that every product and sum is exact.
func generateMatrix(rowCount, columnCount int) *Matrix {
	matrix, random := new(Matrix), rand.New(rand.NewPCG(uint64(rowCount), uint64(columnCount)))
	matrix.Reset(rowCount, columnCount)
	for index := range rowCount * columnCount {
		matrix.GetRow(index / columnCount)[index%columnCount] = float32(random.IntN(201) - 100)
	}
	return matrix
}

func checkProduct(t *testing.T, actual *Matrix, getLeft func(row, depth int) float32, right *Matrix) {
	t.Helper()
	for row := range actual.rowCount {
		expected := make([]float32, right.columnCount)
		for depth := range right.rowCount {
			for column, value := range right.GetRow(depth) {
				expected[column] += getLeft(row, depth) * value
			}
		}
		require.Equal(t, expected, actual.GetRow(row))
	}
}

func TestProductsOfPartialTiles(t *testing.T) {
	var actual Matrix
	a, b, block := generateMatrix(75, 21), generateMatrix(21, 50), generateMatrix(75, tileWidth)
	actual.setProduct(a, b)
	checkProduct(t, &actual, func(row, depth int) float32 { return a.GetRow(row)[depth] }, b)
	actual.setTransposedProduct(a, block)
	checkProduct(t, &actual, func(row, depth int) float32 { return a.GetRow(depth)[row] }, block)
}

func TestFactorizerExhaustsMatrixOfLowRank(t *testing.T) {
	for _, rank := range []int{1, 12, 40} {
		var f Factorizer
		f.Reset(90, 81)
		f.Residual.AddProduct(generateMatrix(90, rank), 0, generateMatrix(rank, 81))
		expected, actual := f.EstimateResidualSquaredNorm(), 0.0
		for len(f.Components) < rank {
			f.AddComponents()
		}
		for _, component := range f.Components[:rank] {
			actual += component.SquaredNorm
		}
		require.InEpsilon(t, expected, actual, 1e-3, "rank %d", rank)
		require.Less(t, f.EstimateResidualSquaredNorm(), 1e-6*expected, "rank %d", rank)
	}
}
