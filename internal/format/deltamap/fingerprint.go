package deltamap

import "math/bits"

const (
	// signSpacing is a multiple of every element size, so bytes that far apart have one role.
	signSpacing = 4
	signCount   = 256
	// fingerprintSpan is the number of bytes that a fingerprint covers.
	fingerprintSpan = signCount * signSpacing
)

// fingerprint identifies a run of weights in any number format, and survives further training:
// a relative change of 20% flips only 6% of the signs.
type fingerprint struct {
	// signs has the top bit of every signSpacing-th byte.
	signs [signCount / 64]uint64
	// magnitude is the mean of the other bits of those bytes. It separates two
	// number formats of the same weights, which have equal signs.
	magnitude uint8
}

// computeFingerprint requires at least fingerprintSpan bytes.
func computeFingerprint(data []byte) (result fingerprint) {
	magnitudeSum := 0
	for index := range signCount {
		value := data[index*signSpacing]
		result.signs[index/64] |= uint64(value>>7) << (index % 64)
		magnitudeSum += int(value & 0x7f)
	}
	result.magnitude = uint8(magnitudeSum / signCount)
	return result
}

// findSignPhase returns the offset, below signSpacing, of the first byte of data that holds a sign.
// Such bytes also hold the exponent, and so repeat most often. It requires fingerprintSpan+signSpacing
// bytes, and finds nothing in data such as padding, text or positive values.
func findSignPhase(data []byte) (phase int, isFound bool) {
	maxRepeatCount := -1
	for candidate := range signSpacing {
		var counts [0x80]int
		repeatCount := 0
		for index := range signCount {
			value := data[candidate+index*signSpacing] & 0x7f
			repeatCount += counts[value]
			counts[value]++
		}
		if repeatCount > maxRepeatCount && computeFingerprint(data[candidate:]).isDistinctive() {
			phase, maxRepeatCount = candidate, repeatCount
		}
	}
	return phase, maxRepeatCount >= 0
}

// isDistinctive reports whether neighboring signs differ about as often as random ones,
// so that the fingerprint does not match at another shift.
func (f fingerprint) isDistinctive() bool {
	changeCount := 0
	for _, word := range f.signs {
		changeCount += bits.OnesCount64(word ^ bits.RotateLeft64(word, 1))
	}
	return changeCount > signCount/4 && changeCount < signCount*3/4
}

// hasSimilarSigns reports whether at most 40% as many signs differ as would by chance.
// For balanced signs, that is 9.6 standard deviations from an unrelated run.
func (f fingerprint) hasSimilarSigns(other fingerprint) bool {
	var distance, negativeCount, otherNegativeCount int
	for index, word := range f.signs {
		distance += bits.OnesCount64(word ^ other.signs[index])
		negativeCount += bits.OnesCount64(word)
		otherNegativeCount += bits.OnesCount64(other.signs[index])
	}
	chanceDistance := negativeCount + otherNegativeCount - 2*negativeCount*otherNegativeCount/signCount
	return 5*distance < 2*chanceDistance
}

// isSimilar reports whether both fingerprints probably cover versions of the same weights.
func (f fingerprint) isSimilar(other fingerprint) bool {
	const maxMagnitudeDifference = 12
	return f.hasSimilarSigns(other) && max(f.magnitude, other.magnitude)-min(f.magnitude, other.magnitude) <= maxMagnitudeDifference
}
