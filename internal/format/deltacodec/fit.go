package deltacodec

import (
	"encoding/binary"
	"math"
	"slices"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/deltacodec/lowrank"
)

const (
	// stepFactor is the quantization step of the factors, in standard deviations of the residual.
	stepFactor = 2.4
	// maxRelativeStep limits the step of a small vector, relative to its root mean square.
	maxRelativeStep = 1.5
	// minRelativeStep leaves maxFactorCode room for values of 16 times the root mean square.
	minRelativeStep = 16.0 / maxFactorCode
	// maxPredictedShare is the share of a matrix's encoded size that a term must reach to be used.
	maxPredictedShare = 0.97
)

// findMatrix returns the whole rows of span, which start at the returned offset of the piece.
func findMatrix(span Span) (_ predictionHeader, offset int, isFound bool) {
	header := predictionHeader{element: differenceHeader{formatIndex: findFormatIndex(span.Type)}, columnCount: span.RowLength}
	if header.element.formatIndex < 0 || span.RowLength < minMatrixLength || span.RowLength > span.Size {
		return header, 0, false
	}
	skippedSize := (span.RowLength - span.FirstColumn) % span.RowLength * span.Type.GetSize()
	header.rowCount = (span.Size - skippedSize) / header.getRowSize()
	return header, span.Offset + skippedSize, header.rowCount >= minMatrixLength && header.getMaxRank() >= lowrank.BlockRank
}

// fitPrediction sets e.prediction and e.predicted, and reports whether matrix
// is expected to need less than maxSize bytes with that term, which is less than without.
func (e *pieceEncoder) fitPrediction(header predictionHeader, matrix, base []byte) (maxSize float64, isFitted bool) {
	format := &elementFormats[header.element.formatIndex]
	if format.exponentBits > 0 && hasManyZeros(base, format.size) {
		return 0, false // A term would fill the zeros, which cost nothing.
	}
	if format.elementType == layout.FP32 {
		header.element.droppedBits = countDroppedBits(matrix)
	}
	plainSize := e.estimateDifferenceSize(header.element.formatIndex, matrix, base)
	best := rankEstimate{}
	for rank := lowrank.BlockRank; rank <= header.getMaxRank() && e.budget.allowsRank(header, rank, plainSize-best.savedSize); rank += lowrank.BlockRank {
		if rank == lowrank.BlockRank {
			e.loadDifferences(header, matrix, base)
		}
		e.factorizer.AddComponents()
		if best = e.selectRank(header); best.rank < rank-lowrank.BlockRank/4 {
			break
		}
	}
	if best.savedSize <= (1-maxPredictedShare)*plainSize {
		return 0, false
	}

	header.rank = best.rank
	e.quantizeFactors(header, best.step)
	e.predicted = slices.Grow(e.predicted[:0], len(base))[:len(base)]
	e.prediction.predictMatrix(&e.group, e.predicted, base)
	maxSize = maxPredictedShare * plainSize
	// selectRank assumes a normal residual, which that of a small change, mostly rounding, is not.
	return maxSize, e.estimateDifferenceSize(header.element.formatIndex, matrix, e.predicted)+e.measurePredictionSize() < maxSize
}

// measurePredictionSize returns the bytes that e.prediction adds to a piece.
func (e *pieceEncoder) measurePredictionSize() float64 {
	// headerSize covers the term, and the blocks into which it splits its span.
	const headerSize = 32
	size, states := headerSize+4*e.prediction.rank, e.stream.states
	for codes := range slices.Chunk(e.prediction.codes, maxBlockSize) {
		_, codesSize := e.encodeDifferences(findFormatIndex(layout.FP32), codes, factorBase[:len(codes)])
		size += codesSize
	}
	e.stream.states = states
	return float64(size)
}

// estimateDifferenceSize extrapolates the encoded size of block from a sample.
func (e *pieceEncoder) estimateDifferenceSize(formatIndex int, block, base []byte) float64 {
	const runCount = 31 // A prime does not select the same columns in every row.
	runSize := min(groupSize*elementFormats[formatIndex].size, len(block))
	e.sample, e.baseSample = e.sample[:0], e.baseSample[:0]
	for start := 0; start+runSize <= len(block); start += (len(block)/runSize/runCount | 1) * runSize {
		e.sample, e.baseSample = append(e.sample, block[start:][:runSize]...), append(e.baseSample, base[start:][:runSize]...)
	}
	states := e.stream.states
	_, size := e.encodeDifferences(formatIndex, e.sample, e.baseSample)
	e.stream.states = states
	return float64(size) * float64(len(block)) / float64(len(e.sample))
}

// loadDifferences gives the factorizer matrix less base.
func (e *pieceEncoder) loadDifferences(header predictionHeader, matrix, base []byte) {
	g := &e.group
	g.setFormat(header.element)
	e.factorizer.Reset(header.rowCount, header.columnCount)
	for row := range header.rowCount {
		for differences := range slices.Chunk(e.factorizer.Residual.GetRow(row), groupSize) {
			size := len(differences) * g.format.size
			g.subtractElements(matrix[:size], base[:size])
			copy(differences, g.differences[:])
			matrix, base = matrix[size:], base[size:]
		}
	}
}

// rankEstimate is the expected effect of the largest components.
type rankEstimate struct {
	rank int
	step float64
	// savedSize is the gain in bytes, with the size of the factors deducted.
	savedSize float64
}

// selectRank returns the rank that saves most. Halving the residual's standard deviation saves a bit per element.
func (e *pieceEncoder) selectRank(header predictionHeader) (best rankEstimate) {
	components, rowCount, columnCount := e.factorizer.Components, float64(header.rowCount), float64(header.columnCount)
	squaredNorm := e.factorizer.EstimateResidualSquaredNorm()
	for _, component := range components {
		squaredNorm += component.SquaredNorm
	}
	plainVariance := squaredNorm / (rowCount * columnCount)
	for index, component := range components {
		squaredNorm -= component.SquaredNorm
		// The noise that the components absorb returns as their quantization error.
		rank := float64(index + 1)
		variance := max(squaredNorm/((rowCount-rank)*(columnCount-rank)), plainVariance*minRelativeStep*minRelativeStep/6)
		estimate := rankEstimate{rank: index + 1, step: stepFactor * math.Sqrt(variance)}
		estimate.savedSize = rowCount * columnCount * math.Log2(plainVariance/variance) / 16
		for _, included := range components[:index+1] {
			estimate.savedSize -= estimateVectorSize(included.SquaredNorm, rowCount, estimate.step) + estimateVectorSize(included.SquaredNorm, columnCount, estimate.step)
		}
		if estimate.savedSize > best.savedSize { // False for the NaN of a matrix without differences.
			best = estimate
		}
	}
	return best
}

// computeRelativeStep returns the quantization step of a vector over its root mean square.
func computeRelativeStep(squaredNorm, length, step float64) float64 {
	return min(max(step*math.Sqrt(length/squaredNorm), minRelativeStep), maxRelativeStep)
}

// estimateVectorSize returns the entropy in bytes of a quantized normal vector.
func estimateVectorSize(squaredNorm, length, step float64) float64 {
	return length / 8 * math.Log2(math.Sqrt(2*math.Pi*math.E)/computeRelativeStep(squaredNorm, length, step))
}

// quantizeFactors sets e.prediction from the largest components.
func (e *pieceEncoder) quantizeFactors(header predictionHeader, step float64) {
	p := &e.prediction
	p.setHeader(header)
	for index, component := range e.factorizer.Components[:header.rank] {
		leftCodes, rightCodes := p.getCodes(index)
		rowCount, columnCount := float64(header.rowCount), float64(header.columnCount)
		gain := quantizeVector(leftCodes, component.Left, computeRelativeStep(component.SquaredNorm, rowCount, step)/math.Sqrt(rowCount)) *
			quantizeVector(rightCodes, component.Right, computeRelativeStep(component.SquaredNorm, columnCount, step)*math.Sqrt(component.SquaredNorm/columnCount))
		p.gains[index] = minGain
		if gain > minGain {
			p.gains[index] = float32(min(gain, maxGain))
		}
	}
}

// quantizeVector writes the multiples of step that are nearest to vector, and returns
// the scale with which those codes have the least squared error.
func quantizeVector(codes []byte, vector []float32, step float64) float64 {
	inverseStep, zero := float32(1/step), math.Float32frombits(factorZero)
	var productSum float64
	var squareSum int64
	for ; len(vector) > 0 && len(codes) >= factorCodeSize; vector, codes = vector[1:], codes[factorCodeSize:] {
		code := min(max(int32(math.Float32bits(vector[0]*inverseStep+zero)-factorZero), -maxFactorCode), maxFactorCode)
		binary.LittleEndian.PutUint32(codes, uint32(factorZero+code))
		productSum += float64(vector[0] * float32(code))
		squareSum += int64(code * code)
	}
	return productSum / float64(max(squareSum, 1))
}
