package deltacodec

import (
	"math"
	"math/bits"
	"slices"

	"rackswarm/internal/format/deltacodec/lowrank"
)

const (
	// shapeSampleCount is the number of consecutive elements from which a shape is detected.
	shapeSampleCount = 1 << 17
	// Row lengths are detected among the multiples of rowLengthStep, up to maxDetectedRowLength.
	rowLengthStep        = 64
	maxDetectedRowLength = shapeSampleCount / 8
	// Each row length is scored on windowCount windows of windowWordCount×64 signs.
	windowCount, windowWordCount = 64, 4
	// minRowLengthScore is 5.7 standard deviations above the score of independent signs, which is 1.
	minRowLengthScore = 2
)

// shapeDetector finds the rows of a matrix in a file of unknown format. Any two rows of
// a low-rank change are correlated, so its signs are too, at a distance of one row.
type shapeDetector struct {
	// isNegative and isChanged have a bit for each difference of the sample.
	isNegative, isChanged [shapeSampleCount / 64]uint64
	agreementSums         []int32
}

// detectShape returns span with a type and a row length, or span itself if it has no evident rows.
func (e *pieceEncoder) detectShape(span Span, base []byte) Span {
	if span.Size < 2*shapeSampleCount || e.budget.encodeTime == 0 {
		return span
	}
	block, base := e.piece[span.Offset:][:span.Size], base[span.Offset:][:span.Size]
	formatIndex, leadingBytes := findFormatIndex(span.Type), 0
	if formatIndex < 0 {
		formatIndex, leadingBytes = e.detectFormat(block, base)
	}
	block, base = block[leadingBytes:], base[leadingBytes:]
	format := &elementFormats[formatIndex]
	elementCount := len(block) / format.size
	// No shape is cheaper than a square.
	length := int(math.Sqrt(float64(elementCount)))
	if elementCount < shapeSampleCount || !e.budget.allowsRank(predictionHeader{rowCount: length, columnCount: length}, lowrank.BlockRank, e.estimateDifferenceSize(formatIndex, block, base)) {
		return span
	}

	sampleStart := (elementCount - shapeSampleCount) / 2
	e.group.setFormat(differenceHeader{formatIndex: formatIndex})
	e.shape.loadSigns(&e.group, block[sampleStart*format.size:], base[sampleStart*format.size:])
	rowLength := e.shape.findRowLength()
	if rowLength == 0 {
		return span
	}
	return Span{
		Offset: span.Offset + leadingBytes, Size: len(block), Type: format.elementType,
		RowLength: rowLength, FirstColumn: (rowLength - (sampleStart+e.shape.findRowStart(rowLength))%rowLength) % rowLength,
	}
}

func (d *shapeDetector) loadSigns(g *group, elements, base []byte) {
	size := 64 * g.format.size
	for word := range d.isChanged {
		g.subtractElements(elements[word*size:][:size], base[word*size:][:size])
		var isNegative, isChanged uint64
		for _, difference := range slices.Backward(g.differences[:64]) {
			value := math.Float32bits(difference)
			isNegative, isChanged = isNegative<<1|uint64(value>>31), isChanged<<1|uint64(-(value&^signBit)>>31)
		}
		d.isNegative[word], d.isChanged[word] = isNegative, isChanged
	}
}

// compareSigns returns the elements of a word whose sign equals, and opposes, the one rowLength further on.
func (d *shapeDetector) compareSigns(word, rowLength int) (isEqual, isOpposite uint64) {
	other := word + rowLength/64
	isChanged, isDifferent := d.isChanged[word]&d.isChanged[other], d.isNegative[word]^d.isNegative[other]
	return isChanged &^ isDifferent, isChanged & isDifferent
}

// scoreRowLength returns the mean square of the windows' sums of agreements, over that of independent signs.
func (d *shapeDetector) scoreRowLength(rowLength int) float64 {
	const windowSpacing = (shapeSampleCount-maxDetectedRowLength)/64/windowCount - 1
	squareSum, pairCount := 0, 1
	for window := range windowCount {
		sum := 0
		for word := range windowWordCount {
			isEqual, isOpposite := d.compareSigns(window*windowSpacing+word, rowLength)
			sum += bits.OnesCount64(isEqual) - bits.OnesCount64(isOpposite)
			pairCount += bits.OnesCount64(isEqual | isOpposite)
		}
		squareSum += sum * sum
	}
	return float64(squareSum) / float64(pairCount)
}

// findRowLength returns the shortest length with at least half of the best
// score's excess, since its multiples score as well. It returns 0 if none stands out.
func (d *shapeDetector) findRowLength() int {
	var scores [maxDetectedRowLength/rowLengthStep + 1]float64
	for index := 1; index < len(scores); index++ {
		scores[index] = d.scoreRowLength(index * rowLengthStep)
	}
	minScore := max((1+slices.Max(scores[:]))/2, minRowLengthScore)
	return max(slices.IndexFunc(scores[:], func(score float64) bool { return score >= minScore }), 0) * rowLengthStep
}

// findRowStart returns the index of the first element in the sample that starts a row.
// The correlation with the next row is constant within a row, and changes at its end.
func (d *shapeDetector) findRowStart(rowLength int) (bestStart int) {
	sums, sum := d.agreementSums[:0], int32(0)
	sums = append(sums, sum)
	for word := range (shapeSampleCount - rowLength) / 64 {
		isEqual, isOpposite := d.compareSigns(word, rowLength)
		for bit := range 64 {
			sum += int32(isEqual>>bit&1) - int32(isOpposite>>bit&1)
			sums = append(sums, sum)
		}
	}
	d.agreementSums = sums
	bestScore := 0
	for start := range rowLength {
		score := 0
		for row := range len(sums)/rowLength - 1 {
			rowSum := int(sums[start+(row+1)*rowLength] - sums[start+row*rowLength])
			score += rowSum * rowSum
		}
		if score > bestScore {
			bestStart, bestScore = start, score
		}
	}
	return bestStart
}
