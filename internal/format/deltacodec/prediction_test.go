package deltacodec

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec/lowrank"
)

var unlimitedBudget = budget{encodeTime: math.Inf(1), decodeTime: math.Inf(1)}

// generateLowRankPair returns a matrix, and the same after a change of about 10% and of the given rank.
func generateLowRankPair(elementType layout.ElementType, rowCount, columnCount, rank int) (piece, base []byte) {
	successorValues, baseValues := generateFloats(rowCount*columnCount, 0)
	_, factors := generateFloats(rank*(rowCount+columnCount), 0)
	for vectors := range slices.Chunk(factors, rowCount+columnCount) {
		for index := range successorValues {
			successorValues[index] += vectors[index/columnCount] * vectors[rowCount+index%columnCount] * float32(3/math.Sqrt(float64(rank)))
		}
	}
	return storeFloats(successorValues, elementType), storeFloats(baseValues, elementType)
}

func encodeWithBudget(limit budget, piece, base []byte, spans ...Span) []byte {
	e := newPieceEncoder(fastestKernels)
	e.budget = limit
	encoded, _ := e.encodePiece(nil, piece, base, spans)
	return encoded
}

// measureTermRatio returns the size of piece within limit over its size without a term.
func measureTermRatio(t require.TestingT, limit budget, piece, base []byte, spans ...Span) float64 {
	return float64(checkDecoding(t, encodeWithBudget(limit, piece, base, spans...), piece, base)) / float64(checkRoundTrip(t, piece, base, spans...))
}

func TestTermShrinksLowRankChangeOfEveryType(t *testing.T) {
	for elementType, maxRatio := range map[layout.ElementType]float64{layout.BF16: 0.4, layout.FP16: 0.35, layout.FP32: 0.8, layout.Int8: 0.5, layout.Uint8: 0.5} {
		piece, base := generateLowRankPair(elementType, 150, 520, 8)
		require.Less(t, measureTermRatio(t, unlimitedBudget, piece, base, Span{Size: len(piece), Type: elementType, RowLength: 520}), maxRatio, elementType)
	}
}

func TestTermGrowsToRankOfChange(t *testing.T) {
	for _, rank := range []int{2, 16, 40} {
		piece, base := generateLowRankPair(layout.BF16, 256, 512, rank)
		e := newPieceEncoder(fastestKernels)
		e.budget = unlimitedBudget
		e.encodePiece(nil, piece, base, []Span{{Size: len(piece), Type: layout.BF16, RowLength: 512}})
		require.GreaterOrEqual(t, e.prediction.rank, rank)
		require.Less(t, e.prediction.rank, rank+8)
	}
}

func TestTermStartsAtFirstWholeRow(t *testing.T) {
	piece, base := generateLowRankPair(layout.BF16, 150, 520, 8)
	span := Span{Size: len(piece), Type: layout.BF16, RowLength: 520}
	expected := measureTermRatio(t, unlimitedBudget, piece, base, span)
	span.FirstColumn, span.Size = 200, len(piece)-700
	require.InDelta(t, expected, measureTermRatio(t, unlimitedBudget, piece[400:], base[400:], span), 0.02)
}

func TestTermDetectsTypeAndShape(t *testing.T) {
	for _, columnCount := range []int{384, 1280, 4096} {
		piece, base := generateLowRankPair(layout.BF16, 1<<18/columnCount, columnCount, 8)
		expected := measureTermRatio(t, unlimitedBudget, piece, base, Span{Size: len(piece), Type: layout.BF16, RowLength: columnCount})
		require.InDelta(t, expected, measureTermRatio(t, unlimitedBudget, piece[333:], base[333:], Span{Size: len(piece) - 333}), 0.05, columnCount)
	}
}

func TestNoPlainBlockCrossesTheEndsOfAMatrix(t *testing.T) {
	// The last block has 20 bytes, and so stays plain.
	matrix, baseMatrix := generateLowRankPair(layout.BF16, 331, 990, 4)
	for _, paddingSize := range []int{0, 30, seedSize, 1000} {
		padding := generateRandomBytes(paddingSize, 1)
		piece, base := slices.Concat(padding, matrix, padding), slices.Concat(padding, baseMatrix, padding)
		require.Less(t, measureTermRatio(t, unlimitedBudget, piece, base, Span{Offset: paddingSize, Size: len(matrix), Type: layout.BF16, RowLength: 990}), 0.5)
	}
}

func TestIndependentChangeGetsNoTerm(t *testing.T) {
	for _, change := range []float64{0, 0.001, 0.02} {
		piece, base := generatePair(layout.BF16, 1<<16, change)
		span := Span{Size: len(piece), Type: layout.BF16, RowLength: 256}
		require.Equal(t, encodeWithBudget(budget{}, piece, base, span), encodeWithBudget(unlimitedBudget, piece, base, span))
	}
}

func TestBudgetAllowsTermOnlyWhereLinkIsSlowerThanCores(t *testing.T) {
	header := predictionHeader{rowCount: 512, columnCount: 1024}
	tests := map[string]struct {
		coreCount              int
		linkRate, encodedShare float64
		expected               bool
	}{
		"merged adapter":             {4, defaultLinkBytesPerSecond, 0.44, lowrank.IsVectorized()},
		"light fine-tune":            {4, defaultLinkBytesPerSecond, 0.28, lowrank.IsVectorized()},
		"one core":                   {1, defaultLinkBytesPerSecond, 0.28, false},
		"fast link":                  {4, 10 * defaultLinkBytesPerSecond, 0.44, false},
		"decoding is the bottleneck": {64, defaultLinkBytesPerSecond, 0.08, false},
	}
	for name, test := range tests {
		actual := computeBudget(test.coreCount, test.linkRate).allowsRank(header, lowrank.BlockRank, test.encodedShare*float64(header.getMatrixSize()))
		require.Equal(t, test.expected, actual, name)
	}
}

func TestRateMeterFollowsOutputAboveDefaultRate(t *testing.T) {
	var meter rateMeter
	start := time.Unix(1, 0)
	require.InEpsilon(t, defaultLinkBytesPerSecond, meter.estimateLinkRate(start), 1e-9)
	meter.addBytes(1e9)
	require.InEpsilon(t, 1e9/rateInterval.Seconds(), meter.estimateLinkRate(start.Add(rateInterval)), 1e-9)
	require.InEpsilon(t, defaultLinkBytesPerSecond, meter.estimateLinkRate(start.Add(time.Hour)), 1e-9)
}

func TestRoundTripOfArbitraryMatrices(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var piece, base []byte
		var spans []Span
		for range rapid.IntRange(1, 3).Draw(t, "matrixCount") {
			format, columnCount := rapid.SampledFrom(elementFormats[:]).Draw(t, "format"), rapid.IntRange(30, 300).Draw(t, "columnCount")
			matrix, baseMatrix := generateLowRankPair(format.elementType, rapid.IntRange(30, 100).Draw(t, "rowCount"), columnCount, rapid.IntRange(1, 5).Draw(t, "rank"))
			firstColumn := rapid.IntRange(0, columnCount-1).Draw(t, "firstColumn")
			start, end := firstColumn*format.size, len(matrix)-rapid.IntRange(0, 100).Draw(t, "truncatedSize")
			spans = append(spans, Span{Offset: len(piece), Size: end - start, Type: format.elementType, RowLength: columnCount, FirstColumn: firstColumn})
			piece, base = append(piece, matrix[start:end]...), append(base, baseMatrix[start:end]...)
		}
		// Runs of these bytes are zeros, subnormals, huge values and NaNs.
		for range rapid.IntRange(0, 3).Draw(t, "runCount") {
			run := slices.Repeat([]byte{rapid.SampledFrom([]byte{0, 1, 0x7f, 0x80, 0xff}).Draw(t, "byte")}, 8)
			offset := rapid.IntRange(0, len(piece)).Draw(t, "offset")
			for _, target := range rapid.SampledFrom([][]*[]byte{{&piece}, {&base}, {&piece, &base}}).Draw(t, "targets") {
				copy((*target)[offset:], run)
			}
		}
		require.Less(t, measureTermRatio(t, unlimitedBudget, piece, base, spans...), 1.02)

		// A cleared range makes plain blocks, in and around the matrices.
		start := rapid.IntRange(0, len(piece)).Draw(t, "clearedStart")
		clear(piece[start:rapid.IntRange(start, len(piece)).Draw(t, "clearedEnd")])
		checkDecoding(t, encodeWithBudget(unlimitedBudget, piece, base, spans...), piece, base)
	})
}

// Arbitrary codes and bases give one result on every architecture and with every kernel.
func TestPredictionIsFrozen(t *testing.T) {
	for _, kernels := range supportedKernels {
		hash, random := sha256.New(), rand.New(rand.NewPCG(1, 2))
		for formatIndex := range elementFormats {
			for _, gainExponent := range []int{-80, -32, -24, 0, 39} {
				var p prediction
				p.setHeader(predictionHeader{element: differenceHeader{formatIndex: formatIndex}, rowCount: 45, columnCount: 300, rank: 21})
				copy(p.codes, generateRandomBytes(len(p.codes), 1))
				for index := range p.gains {
					p.gains[index] = math.Float32frombits(uint32(127+gainExponent)<<23 | random.Uint32()>>9)
				}
				matrix := generateRandomBytes(p.getMatrixSize(), 2)
				p.predictMatrix(&group{kernels: kernels}, matrix, matrix)
				hash.Write(p.appendParameters(matrix))
			}
		}
		require.Equal(t, "99b52e8de72089ff993919239ec34b2a", fmt.Sprintf("%x", hash.Sum(nil)[:16]))
	}
}

// The sum of a negative and a positive zero is positive, so the base has no zeros.
func TestZeroTermKeepsFiniteValues(t *testing.T) {
	for formatIndex, format := range elementFormats {
		var p prediction
		p.setHeader(predictionHeader{element: differenceHeader{formatIndex: formatIndex}, rowCount: 256, columnCount: 256, rank: 1})
		base := generateRandomBytes(p.getMatrixSize(), 1)
		for offset := format.size - 1; offset < len(base); offset += format.size {
			if format.exponentBits == 8 {
				base[offset] &^= 1
			}
			if element := base[offset+1-format.size : offset+1]; isZero(element) || format.exponentBits == 0 && element[0]&0x7f == 0x7f {
				element[0] = 1
			}
		}
		actual := make([]byte, len(base))
		p.predictMatrix(&group{kernels: fastestKernels}, actual, base)
		require.Equal(t, base, actual, format.elementType)
	}
}

func TestReadParametersBoundsTimeAndMemory(t *testing.T) {
	tests := map[string]struct {
		header predictionHeader
		gain   float32
	}{
		"rank 0":        {predictionHeader{rowCount: 64, columnCount: 64}, 1},
		"large factors": {predictionHeader{rowCount: 64, columnCount: 64, rank: 22}, 1},
		"few rows":      {predictionHeader{rowCount: 31, columnCount: 4096, rank: 1}, 1},
		"no columns":    {predictionHeader{rowCount: 64, rank: 1}, 1},
		"NaN gain":      {predictionHeader{rowCount: 64, columnCount: 64, rank: 1}, float32(math.NaN())},
		"huge gain":     {predictionHeader{rowCount: 64, columnCount: 64, rank: 1}, 2 * maxGain},
	}
	for name, test := range tests {
		p := prediction{predictionHeader: test.header, gains: [maxRank]float32(slices.Repeat([]float32{test.gain}, maxRank))}
		input := codec.Cursor(p.appendParameters(nil))
		require.Error(t, new(prediction).readParameters(&input, p.getMatrixSize()), name)
	}
}

func TestTermDoesNotAllocate(t *testing.T) {
	piece, base := generateLowRankPair(layout.BF16, 64, 128, 2)
	checkNoAllocation(t, piece, base, Span{Size: len(piece), Type: layout.BF16, RowLength: 128})
}

func FuzzDecodePrediction(f *testing.F) {
	var bases [][]byte
	for index, format := range elementFormats[:4] {
		piece, base := generateLowRankPair(format.elementType, 48, 50, 1)
		span := Span{Size: len(piece), Type: format.elementType, RowLength: 50}
		require.Less(f, measureTermRatio(f, unlimitedBudget, piece, base, span), 0.9)
		f.Add(encodeWithBudget(unlimitedBudget, piece, base, span), uint8(index))
		bases = append(bases, base)
	}
	f.Fuzz(func(t *testing.T, encoded []byte, baseIndex uint8) {
		checkKernelsAgree(t, encoded, bases[int(baseIndex)%len(bases)])
	})
}
