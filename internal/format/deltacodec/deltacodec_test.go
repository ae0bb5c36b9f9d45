package deltacodec

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/codec"
	"rackswarm/test/synthetic"
)

func TestMain(m *testing.M) {
	// A fixed default, which -rapid.seed overrides.
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

const generatedName = "model.safetensors"

var generatedPairs = []struct {
	kind     synthetic.Kind
	change   synthetic.Change
	maxRatio float64
}{
	{synthetic.KindBF16, synthetic.ChangeLight, 0.31},
	{synthetic.KindBF16, synthetic.ChangeHeavy, 0.50},
	{synthetic.KindBF16, synthetic.ChangeContinued, 0.56},
	{synthetic.KindBF16, synthetic.ChangeRetrained, 0.69},
	{synthetic.KindBF16, synthetic.ChangeCheckpoint, 0.09},
	{synthetic.KindBF16, synthetic.ChangeLoRA, 0.46},
	{synthetic.KindFP16, synthetic.ChangeLight, 0.50},
	{synthetic.KindFP32, synthetic.ChangeLight, 0.66},
	{synthetic.KindInt8, synthetic.ChangeLight, 0.26},
	{synthetic.KindBF16, synthetic.ChangeSparseStep, 0.014},
	{synthetic.KindBF16, synthetic.ChangeSparseValues, 0.025},
	{synthetic.KindFP32, synthetic.ChangeSparseStep, 0.008},
	{synthetic.KindFP32, synthetic.ChangeSparseValues, 0.023},
	{synthetic.KindInt8, synthetic.ChangeSparseStep, 0.027},
	{synthetic.KindInt8, synthetic.ChangeSparseValues, 0.04},
	{synthetic.KindFP8, synthetic.ChangeSparseStep, 0.027},
	{synthetic.KindFP8, synthetic.ChangeSparseValues, 0.04},
}

func decodeAnyEncoding(dst, encoded, base []byte) error {
	if IsDelta(encoded) {
		return Decode(dst, encoded, base)
	}
	return codec.Decode(dst, encoded)
}

func decodeWithKernels(kernels *kernelSet, dst, encoded, base []byte) error {
	return (&decoder{group: group{kernels: kernels}}).decodePiece(dst, encoded, base)
}

// checkRoundTrip returns the size of piece on the wire. It requires the same
// results from all kernel sets, and from decoding in place.
func checkRoundTrip(t require.TestingT, piece, base []byte, spans ...Span) int {
	encoded, isSmaller := encodeWithoutTerm(piece, base, spans)
	require.Equal(t, isSmaller, len(encoded) > 0)
	for index, kernels := range supportedKernels[1:] {
		actual, _ := newPieceEncoder(kernels).encodePiece(nil, piece, base, spans)
		require.True(t, bytes.Equal(encoded, actual), "encoding of kernel set %d differs", index+1)
	}
	return checkDecoding(t, encoded, piece, base)
}

func encodeWithoutTerm(piece, base []byte, spans []Span) (encoded []byte, isSmaller bool) {
	return NewEncoder(0).Encode(nil, piece, base, spans)
}

// checkDecoding returns the size of piece on the wire.
func checkDecoding(t require.TestingT, encoded, piece, base []byte) int {
	if len(encoded) == 0 {
		return len(piece)
	}
	require.Less(t, len(encoded), len(piece))
	decoded := slices.Clone(base)
	require.NoError(t, decodeAnyEncoding(decoded, encoded, decoded))
	require.True(t, bytes.Equal(piece, decoded), "decoded piece differs")
	for index := 0; index < len(supportedKernels) && IsDelta(encoded); index++ {
		clear(decoded)
		require.NoError(t, decodeWithKernels(supportedKernels[index], decoded, encoded, base))
		require.True(t, bytes.Equal(piece, decoded), "decoding of kernel set %d differs", index)
	}
	return len(encoded)
}

func measureRatio(t require.TestingT, piece, base []byte, elementType layout.ElementType) float64 {
	return float64(checkRoundTrip(t, piece, base, Span{Size: len(piece), Type: elementType})) / float64(len(piece))
}

func measurePlainSize(piece []byte) int {
	if encoded, isSmaller := codec.Encode(nil, piece); isSmaller {
		return len(encoded)
	}
	return len(piece)
}

// generateFloats returns bell-shaped weights, and the same after a change of the
// relative size. Only integers are rounded, so every architecture gets the same values.
func generateFloats(count int, change float64) (successor, base []float32) {
	random := rand.New(rand.NewPCG(1, 2))
	sampleBell := func() int { return random.IntN(1<<20) + random.IntN(1<<20) - random.IntN(1<<20) - random.IntN(1<<20) }
	for range count {
		weight := sampleBell()
		base = append(base, float32(weight)/(1<<24+1))
		successor = append(successor, float32(weight+int(change*float64(sampleBell())))/(1<<24+1))
	}
	return successor, base
}

// storeFloats truncates values, which lie within ±1/8, to elementType.
func storeFloats(values []float32, elementType layout.ElementType) (data []byte) {
	format := elementFormats[findFormatIndex(elementType)]
	for _, value := range values {
		var element uint32
		switch elementType {
		case layout.Int8:
			element = uint32(int32(value * 1024))
		case layout.Uint8:
			element = uint32(int32(value*1024) + 128)
		default:
			// The factor moves the exponent to the format's bias, less five octaves for fp8.
			factor := math.Ldexp(1, 1<<(format.exponentBits-1)-128+5*(2-min(format.size, 2)))
			scaled := math.Float32bits(float32(float64(value) * factor))
			element = scaled>>31<<format.getMagnitudeBits() | scaled&^signBit>>(23-format.mantissaBits)
		}
		data = append(data, binary.LittleEndian.AppendUint32(nil, element)[:format.size]...)
	}
	return data
}

func generatePair(elementType layout.ElementType, count int, change float64) (piece, base []byte) {
	successorValues, baseValues := generateFloats(count, change)
	return storeFloats(successorValues, elementType), storeFloats(baseValues, elementType)
}

func TestEncodeReachesExpectedSizeOnGeneratedWeights(t *testing.T) {
	for _, test := range generatedPairs {
		t.Run(fmt.Sprint(test.kind, "/", test.change), func(t *testing.T) {
			const size = 1 << 20
			successor, base := synthetic.GenerateWeights(test.kind, size, 1, test.change), synthetic.GenerateWeights(test.kind, size, 1)
			encodedSize := 0
			for _, job := range cutJobs(t, generatedName, successor, base, 256<<10) {
				encodedSize += checkRoundTrip(t, job.piece, job.base, job.spans...)
			}
			require.Less(t, float64(encodedSize)/size, test.maxRatio)
		})
	}
}

func TestEncodeDetectsTypeAndAlignment(t *testing.T) {
	for _, format := range elementFormats {
		piece, base := generatePair(format.elementType, 40_000, 0.02)
		typedRatio := measureRatio(t, piece, base, format.elementType)
		require.Less(t, typedRatio, 0.85*float64(measurePlainSize(piece))/float64(len(piece)), format.elementType)
		for offset := range format.size {
			require.Less(t, measureRatio(t, piece[offset:], base[offset:], layout.Opaque), typedRatio+0.01, "%s at offset %d", format.elementType, offset)
		}
	}
}

func TestEncodeOmitsPrunedWeights(t *testing.T) {
	piece, base := generatePair(layout.BF16, 1<<16, 0.02)
	denseRatio := measureRatio(t, piece, base, layout.BF16)
	for offset := 0; offset < len(piece); offset += 8 {
		// Pruning by multiplication leaves zeros of both signs.
		copy(piece[offset:], []byte{0, 0, 0, 0x80})
		copy(base[offset:], []byte{0, 0, 0, 0x80})
	}
	require.Less(t, measureRatio(t, piece, base, layout.BF16), 0.52*denseRatio)
	piece[801] = 0x3c
	require.Less(t, measureRatio(t, piece, base, layout.BF16), 0.6, "a pruned weight has returned")
}

func TestEncodeDropsZeroBitsOfWidenedFloats(t *testing.T) {
	piece, base := generatePair(layout.BF16, 1<<15, 0.02)
	widenFloats := func(narrow []byte) (wide []byte) {
		for element := range slices.Chunk(narrow, 2) {
			wide = append(wide, 0, 0, element[0], element[1])
		}
		return wide
	}
	require.Less(t, measureRatio(t, widenFloats(piece), widenFloats(base), layout.FP32), 0.51*measureRatio(t, piece, base, layout.BF16))
}

func TestEncodeMakesUnchangedBytesNearlyFree(t *testing.T) {
	base := generateRandomBytes(1<<20, 1)
	require.Less(t, checkRoundTrip(t, base, base, Span{Size: len(base)}), 200)
	edited := slices.Concat(base[:70_001], generateRandomBytes(600, 2), base[70_601:])
	require.Less(t, checkRoundTrip(t, edited, base, Span{Size: len(base)}), 2500)
}

func TestEncodeSelectsModePerBlock(t *testing.T) {
	piece, base := generatePair(layout.BF16, maxBlockSize, 0.02)
	expected := checkRoundTrip(t, piece[:maxBlockSize], base[:maxBlockSize], Span{Size: maxBlockSize, Type: layout.BF16}) + measurePlainSize(piece[maxBlockSize:])
	copy(base[maxBlockSize:], base)
	require.InEpsilon(t, expected, checkRoundTrip(t, piece, base, Span{Size: len(piece), Type: layout.BF16}), 0.01)
}

func TestEncodeIsNeverLargerThanPlainEncoding(t *testing.T) {
	const count = 3 * maxBlockSize / 2
	weights, unrelated := generatePair(layout.BF16, count, 0)
	slices.Reverse(unrelated)
	quantized := slices.Clone(weights)
	for offset := 0; offset < len(quantized); offset += 2 {
		quantized[offset] &= 0xc0
	}
	borderline, borderlineBase := generatePair(layout.BF16, count, 0.95)
	tests := map[string]struct{ piece, base []byte }{
		"random":             {generateRandomBytes(2*count, 1), generateRandomBytes(2*count, 2)},
		"unrelated base":     {weights, unrelated},
		"few distinct":       {quantized, weights},
		"constant":           {make([]byte, 2*count), weights},
		"change equals base": {borderline, borderlineBase},
	}
	for name, test := range tests {
		for _, elementType := range []layout.ElementType{layout.BF16, layout.Int8, layout.Opaque} {
			actual := checkRoundTrip(t, test.piece, test.base, Span{Size: len(test.piece), Type: elementType})
			require.LessOrEqual(t, actual, measurePlainSize(test.piece), "%s as %s", name, elementType)
		}
	}
}

func TestEncodingIsFrozen(t *testing.T) {
	const message = "a change that older decoders cannot read needs a new formatVersion"
	denseKernels := *fastestKernels
	denseKernels.markChanges = func(bitmap []uint64, _, _ []byte) { copy(bitmap, slices.Repeat([]uint64{math.MaxUint64}, len(bitmap))) }
	require.Equal(t, "91d7a8d44e1ea47e74112c07c8f4b392", hashEncodings(t, &denseKernels), message)
	require.Equal(t, "5235cec56d6dbbe6b5b631dd05020335", hashEncodings(t, fastestKernels), message)
}

func hashEncodings(t *testing.T, kernels *kernelSet) string {
	t.Helper()
	hash := sha256.New()
	for _, format := range elementFormats {
		for _, change := range []float64{0.0005, 0.02, 0.3} {
			piece, base := generatePair(format.elementType, 5000, change)
			encoded, _ := newPieceEncoder(kernels).encodePiece(nil, piece, base, []Span{{Size: len(piece), Type: format.elementType}})
			require.True(t, IsDelta(encoded))
			hash.Write(encoded)
		}
	}
	fmt.Fprint(hash, frequencies)
	return hex.EncodeToString(hash.Sum(nil)[:16])
}

func TestFrequenciesLeaveSlotsForEscape(t *testing.T) {
	for _, rows := range frequencies {
		for _, row := range rows {
			require.Less(t, len(row), symbolCount/2)
			require.Positive(t, slices.Min(row))
			usedSlots := -int(row[0])
			for _, frequency := range row {
				usedSlots += 2 * int(frequency)
			}
			require.Less(t, usedSlots, slotCount)
		}
	}
}

func generateRandomBytes(size int, seed uint64) []byte {
	data := make([]byte, size)
	synthetic.FillBuffer(data, synthetic.KindRandom, seed, 0)
	return data
}

// Masks make zeros, subnormals, infinities and NaNs common.
func TestRoundTripOfArbitraryValuesAndSpans(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.OneOf(rapid.IntRange(0, 600), rapid.IntRange(0, 9000), rapid.IntRange(maxBlockSize-200, maxBlockSize+200)).Draw(t, "size")
		drawMask := func(label string) []byte {
			return rapid.SliceOfN(rapid.SampledFrom([]byte{0, 0, 1, 7, 0x3f, 0x7f, 0x80, 0xff}), 4, 4).Draw(t, label)
		}
		clearMask, setMask, changeMask := drawMask("clearMask"), drawMask("setMask"), drawMask("changeMask")
		outlierSpacing := rapid.IntRange(1, 3000).Draw(t, "outlierSpacing")
		piece, base := generateRandomBytes(size, 1), generateRandomBytes(size, 2)
		for index := range base {
			base[index] = base[index]&^clearMask[index%4] | setMask[index%4]
			if index%outlierSpacing > 0 {
				piece[index] = base[index] ^ piece[index]&changeMask[index%4]
			}
		}
		var spans []Span
		for offset := 0; offset < size && len(spans) < 5; {
			span := Span{Offset: offset, Size: size - rapid.IntRange(offset, size).Draw(t, "end"), Type: layout.ElementType(rapid.IntRange(0, int(layout.FP8E5M2)).Draw(t, "type"))}
			spans = append(spans, span)
			offset += span.Size + rapid.IntRange(0, 70).Draw(t, "gap")
		}
		checkRoundTrip(t, piece, base, spans...)
		checkFastRoundTrip(t, piece, base, spans...)
	})
}

func TestEncodeAndDecodeDoNotAllocate(t *testing.T) {
	piece, base := generatePair(layout.BF16, 1<<16, 0.02)
	checkNoAllocation(t, piece, base, Span{Offset: 100, Size: len(piece) - 100})
}

func checkNoAllocation(t *testing.T, piece, base []byte, spans ...Span) {
	t.Helper()
	buffer, decoded := make([]byte, len(piece)), make([]byte, len(piece))
	e, d := newPieceEncoder(fastestKernels), &decoder{group: group{kernels: fastestKernels}}
	e.budget = unlimitedBudget
	require.Zero(t, testing.AllocsPerRun(5, func() {
		for _, e.isFast = range [...]bool{false, true} {
			encoded, _ := e.encodePiece(buffer, piece, base, spans)
			if err := d.decodePiece(decoded, encoded, base); err != nil {
				t.Fatal(err)
			}
		}
	}))
}

func TestDecodeRejectsTruncatedAndExtendedInput(t *testing.T) {
	piece, base := generatePair(layout.BF16, 600, 0.02)
	encoded, _ := encodeWithoutTerm(piece, base, []Span{{Offset: 10, Size: 1000, Type: layout.BF16}})
	require.True(t, IsDelta(encoded))
	for size := range encoded {
		require.Error(t, Decode(piece, encoded[:size], base), "size %d", size)
	}
	require.ErrorContains(t, Decode(piece, append(encoded, 0), base), "follow the last block")
}

// FuzzDecode requires that no input panics, and that all kernel sets agree on the result.
func FuzzDecode(f *testing.F) {
	const size = 1200
	var bases [][]byte
	for index, format := range elementFormats {
		piece, base := generatePair(format.elementType, size/format.size, 0.1)
		if index == 1 {
			clear(base[:400])
			clear(piece[:400])
		}
		copy(piece[1000:], base[1000:])
		encoded, _ := encodeWithoutTerm(piece, base, []Span{{Offset: 8, Size: 992, Type: format.elementType}, {Offset: 1000, Size: 200}})
		f.Add(encoded, uint8(index))
		encoded, _ = NewEncoder(0).EncodeFast(nil, piece, base, []Span{{Size: size, Type: format.elementType}})
		f.Add(encoded, uint8(index))
		bases = append(bases, base)
	}
	bases = append(bases, generateRandomBytes(size, 1))
	f.Fuzz(func(t *testing.T, encoded []byte, baseIndex uint8) {
		checkKernelsAgree(t, encoded, bases[int(baseIndex)%len(bases)])
	})
}

func checkKernelsAgree(t *testing.T, encoded, base []byte) {
	t.Helper()
	size := len(base)
	for _, kernels := range supportedKernels {
		expected, actual := make([]byte, size+1), make([]byte, size+1)
		expectedErr, actualErr := decodeWithKernels(kernels, expected[:size], encoded, base), Decode(actual[:size], encoded, base)
		require.Equal(t, expectedErr == nil, actualErr == nil)
		require.Zero(t, actual[size])
		require.Equal(t, expected, actual)
	}
}
