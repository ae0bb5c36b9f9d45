package deltacodec

import (
	"bytes"
	"math"
)

// scaleShape is the shape of the table that codes changes of the scale.
const scaleShape = shapeCount - 1

// shapeThresholds separates the shapes by the mean square of the differences over
// their squared mean absolute value, which is 1.571 for a normal distribution.
var shapeThresholds = [shapeCount - 1]float64{1.68, 1.87, 2.5}

// countSteps returns stepsPerOctave*log2(ratio), rounded. It only multiplies,
// because math.Log2 rounds differently where the compiler fuses operations.
func countSteps(ratio float64) int {
	square := ratio * ratio
	_, exponent := math.Frexp(square * square * math.Sqrt2)
	return exponent - 1
}

func addLanes(sums *[8]float32) float64 {
	return float64((sums[0] + sums[1]) + (sums[2] + sums[3]) + ((sums[4] + sums[5]) + (sums[6] + sums[7])))
}

// selectScales sets e.scales, and the shape and scaleTable of header. It reports
// whether enough groups are close to the base to try a difference block.
func (e *pieceEncoder) selectScales(header *differenceHeader, block, base []byte) bool {
	g := &e.group
	unitExponent, groupBytes := g.format.getUnitExponent(), groupSize*g.format.size
	e.scales = e.scales[:0]
	var momentRatioSum, momentWeight float64
	closeCount := 0
	for start := 0; start < len(block); start += groupBytes {
		end := min(start+groupBytes, len(block))
		if bytes.Equal(block[start:end], base[start:end]) {
			e.scales = append(e.scales, identicalScale)
			closeCount++
			continue
		}
		g.subtractElements(block[start:end], base[start:end])
		absolute, count := addLanes(&g.sums.absolute), float64((end-start)/g.format.size)
		if absolute <= addLanes(&g.sums.baseAbsolute) {
			closeCount++
		}
		scale := identicalScale + 1
		if absolute > 0 {
			scale = max(scale, countSteps(absolute/count)+unitTable+1+(unitExponent-1)*stepsPerOctave)
			momentRatioSum += min(addLanes(&g.sums.square)*count/(absolute*absolute), 4)
			momentWeight++
		}
		e.scales = append(e.scales, scale)
	}
	for _, threshold := range shapeThresholds {
		if momentRatioSum > threshold*momentWeight {
			header.shape++
		}
	}
	header.scaleTable = selectScaleTable(e.scales)
	return 8*closeCount >= len(e.scales)
}

// selectScaleTable returns the table that fits the changes between scales, with outliers clamped.
func selectScaleTable(scales []int) int {
	const maxChange = 8
	changeSum := 1
	for index := 1; index < len(scales); index++ {
		changeSum += min(max(scales[index]-scales[index-1], scales[index-1]-scales[index]), maxChange)
	}
	return min(max(unitTable+countSteps(float64(changeSum)/float64(len(scales)+1)), 0), tableCount-1)
}

// pushScale encodes scale in lane 0, as its change or else whole.
func pushScale(s *stream, table, scale, previousScale int) {
	code := getTables(scaleShape).encode.findCode(uint32(table), int32(scale-previousScale))
	if code&signBit != 0 {
		s.pushBits(0, uint32(scale), scaleBits)
	}
	s.pushSymbol(0, code)
}

// popScale is the inverse of pushScale. Its result is never negative.
func popScale(s *stream, table, previousScale int) int {
	change := s.popSymbol(0, &getTables(scaleShape).decode, uint32(table))
	if change == escapeSymbol {
		return int(s.popBits(0, scaleBits))
	}
	return (previousScale + int(change)) & (1<<scaleBits - 1)
}
