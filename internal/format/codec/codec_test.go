package codec

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/test/synthetic"
)

var weightsPattern = flag.String("weights", "", "glob pattern of model files that BenchmarkCodec measures as well")

var benchmarkVersion = flag.Int("version", waveletVersion, "version of the encoding that BenchmarkCodec measures")

var generatedKinds = []synthetic.Kind{synthetic.KindRandom, synthetic.KindBF16, synthetic.KindFP16, synthetic.KindFP32}

func generateData(kind synthetic.Kind, size int, seed uint64) []byte {
	data := make([]byte, size)
	synthetic.FillBuffer(data, kind, seed, 0)
	return data
}

// checkRoundTrip returns the size of piece on the wire, in the version in which it is larger.
func checkRoundTrip(t require.TestingT, piece []byte) int {
	return max(checkVersionRoundTrip(t, piece, streamVersion), checkVersionRoundTrip(t, piece, waveletVersion))
}

func checkVersionRoundTrip(t require.TestingT, piece []byte, version byte) int {
	encoded, isSmaller := encodePiece(nil, piece, version)
	if !isSmaller {
		require.Empty(t, encoded)
		return len(piece)
	}
	require.Less(t, len(encoded), len(piece))
	decoded := make([]byte, len(piece))
	require.NoError(t, Decode(decoded, encoded))
	require.True(t, bytes.Equal(piece, decoded), "decoded piece differs")
	return len(encoded)
}

func TestEncodeCompressesAtEveryAlignment(t *testing.T) {
	const size = 3*blockSize + 5
	tests := map[string]struct {
		data     []byte
		maxRatio float64
	}{
		"bf16":  {generateData(synthetic.KindBF16, size, 1), 0.68},
		"fp16":  {generateData(synthetic.KindFP16, size, 1), 0.86},
		"fp32":  {generateData(synthetic.KindFP32, size, 1), 0.85},
		"zeros": {make([]byte, size), 0.001},
		"text":  {bytes.Repeat([]byte("{\"token\": 12345}\n"), size/17), 0.55},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			for offset := range maxStride {
				actualRatio := float64(checkRoundTrip(t, test.data[offset:])) / size
				require.Less(t, actualRatio, test.maxRatio, "offset %d", offset)
			}
		})
	}
}

func TestSelectModeSkipsRandomData(t *testing.T) {
	for block := range slices.Chunk(generateData(synthetic.KindRandom, 4<<20, 1), 4<<10) {
		require.Equal(t, rawMode, selectMode(block))
	}
}

func TestEncodeRefusesNegligibleSaving(t *testing.T) {
	piece := append(generateData(synthetic.KindRandom, 4*blockSize, 1), make([]byte, 2*sampleSize)...)
	require.Equal(t, len(piece), checkRoundTrip(t, piece))
}

func TestEncodeUsesDestinationMemory(t *testing.T) {
	piece := generateData(synthetic.KindBF16, blockSize, 1)
	dst := make([]byte, len(piece))
	encoded, isSmaller := Encode(dst, piece)
	require.True(t, isSmaller)
	require.Same(t, &dst[0], &encoded[0])
}

func TestRoundTripOfMixedData(t *testing.T) {
	require.NoError(t, flag.Set("rapid.seed", "1"))
	rapid.Check(t, func(t *rapid.T) {
		var piece []byte
		for range rapid.IntRange(0, 4).Draw(t, "segmentCount") {
			segment := generateData(rapid.SampledFrom(generatedKinds).Draw(t, "kind"),
				rapid.IntRange(0, blockSize+9).Draw(t, "size"), rapid.Uint64().Draw(t, "seed"))
			mask := rapid.SampledFrom([]byte{0xff, 0xff, 0x0f, 0x01, 0}).Draw(t, "mask")
			for index := range segment {
				segment[index] &= mask
			}
			piece = append(piece, segment...)
		}
		checkRoundTrip(t, piece)
	})
}

func TestSplitPlanesMatchesDefinition(t *testing.T) {
	var memory workspace
	for _, stride := range []int{2, 4} {
		for _, planeSize := range []int{0, 1, 15, 16, 17, stagingSize, 2*stagingSize + 33} {
			interleaved := generateData(synthetic.KindRandom, stride*planeSize, 1)
			planes := memory.slicePlanes(stride, planeSize)
			splitPlanes(&planes, interleaved, stride)
			for index, expected := range interleaved {
				require.Equal(t, expected, planes[index%stride][index/stride])
			}
			merged := make([]byte, len(interleaved))
			mergePlanes(merged, &planes, stride)
			require.Equal(t, interleaved, merged)
		}
	}
}

func TestDecodeReadsVersion1(t *testing.T) {
	decoded := make([]byte, 7)
	require.NoError(t, Decode(decoded, []byte{1, 2, planeRaw, 'a', 'b', 'c', planeConstant, '-', 'z'}))
	require.Equal(t, "a-b-c-z", string(decoded))
}

func TestDecodeReadsVersion3(t *testing.T) {
	decoded := make([]byte, 3)
	require.NoError(t, Decode(decoded, []byte{3, 1, 3, 7, 2, 0b010, 0, 1, 'b', 1, 'a'}))
	require.Equal(t, "aba", string(decoded))
}

func TestEncodeUsesNoTagOfVersion3(t *testing.T) {
	encoded, _ := Encode(nil, bytes.Repeat([]byte("abcab"), 1000))
	require.Equal(t, []byte{1, 1, planeHuffman}, encoded[:3])
}

func TestDecodeRejectsInvalidInput(t *testing.T) {
	const size = 4096
	valid, _ := Encode(nil, generateData(synthetic.KindBF16, size, 1))
	tests := map[string]struct {
		encoded       []byte
		size          int
		expectedError string
	}{
		"empty":          {nil, size, "unexpected EOF"},
		"newer version":  {[]byte{2}, size, "unsupported codec version 2"},
		"zero stride":    {[]byte{1, 0}, size, "invalid stride 0"},
		"unknown tag":    {[]byte{1, 1, 9}, size, "invalid tag 9"},
		"truncated":      {valid[:len(valid)-1], size, "unexpected EOF"},
		"trailing byte":  {append(slices.Clone(valid), 0), size, "1 bytes follow the last block"},
		"smaller piece":  {valid, size - 2, "into a piece of 4094 bytes"},
		"larger piece":   {valid, size + 2, "into a piece of 4098 bytes"},
		"huge length":    {[]byte{1, 1, planeHuffman, 0xff, 0xff, 0xff, 0xff, 0x7f}, size, "unexpected EOF"},
		"missing length": {[]byte{1, 1, planeHuffman}, size, "unexpected EOF"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			require.ErrorContains(t, Decode(make([]byte, test.size), test.encoded), test.expectedError)
		})
	}
}

func FuzzDecode(f *testing.F) {
	for _, piece := range [][]byte{
		generateData(synthetic.KindBF16, 1025, 1), generateData(synthetic.KindFP32, 4099, 1),
		bytes.Repeat([]byte("abcab"), 300), make([]byte, blockSize+1),
	} {
		encoded, _ := Encode(nil, piece)
		f.Add(encoded, uint32(len(piece)))
		encoded, _ = encodePiece(nil, piece, waveletVersion)
		f.Add(encoded, uint32(len(piece)))
	}
	f.Fuzz(func(t *testing.T, encoded []byte, size uint32) {
		size %= 3 * blockSize
		guard := bytes.Repeat([]byte{0xa5}, 64)
		buffer := append(make([]byte, size), guard...)
		_ = Decode(buffer[:size], encoded) // Most inputs are invalid.
		require.Equal(t, guard, buffer[size:], "Decode wrote beyond dst")
	})
}

// The input is a short pattern, since the fuzzer spends its time minimizing long inputs.
func FuzzRoundTrip(f *testing.F) {
	f.Add([]byte{0xff, 0x0f}, byte(0), uint32(sampleSize))
	f.Add([]byte{0xff, 0xff, 0x03, 0}, byte(0x40), uint32(blockSize+3))
	noise := generateData(synthetic.KindRandom, 2*blockSize, 1)
	f.Fuzz(func(t *testing.T, masks []byte, fill byte, size uint32) {
		piece := slices.Clone(noise[:size%uint32(len(noise))])
		for offset := 0; offset < len(piece) && len(masks) > 0; offset++ {
			piece[offset] = piece[offset]&masks[offset%len(masks)] | fill
		}
		checkRoundTrip(t, piece)
	})
}

func BenchmarkCodec(b *testing.B) {
	for _, kind := range generatedKinds {
		benchmarkDataset(b, "generated-"+string(kind), generateData(kind, 16<<20, 1))
	}
	paths, err := filepath.Glob(*weightsPattern)
	require.NoError(b, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(b, err)
		benchmarkDataset(b, filepath.Base(path), data)
	}
}

func benchmarkDataset(b *testing.B, name string, data []byte) {
	b.Helper()
	for _, pieceSize := range []int{64 << 10, 1 << 20} {
		pieces, buffer := slices.Collect(slices.Chunk(data, pieceSize)), make([]byte, pieceSize)
		encodedPieces, wireSize := make([][]byte, len(pieces)), 0
		for index, piece := range pieces {
			encodedPieces[index], _ = encodePiece(nil, piece, byte(*benchmarkVersion))
			wireSize += checkVersionRoundTrip(b, piece, byte(*benchmarkVersion))
		}
		runOperation := func(operation string, processPiece func(index int)) {
			b.Run(fmt.Sprintf("%s/%dKiB/%s", name, pieceSize>>10, operation), func(b *testing.B) {
				b.SetBytes(int64(len(data)))
				b.ReportAllocs()
				for b.Loop() {
					for index := range pieces {
						processPiece(index)
					}
				}
				b.ReportMetric(float64(wireSize)/float64(len(data)), "ratio")
			})
		}
		runOperation("encode", func(index int) { encodePiece(buffer, pieces[index], byte(*benchmarkVersion)) })
		if wireSize < len(data) {
			runOperation("decode", func(index int) {
				_ = Decode(buffer[:len(pieces[index])], encodedPieces[index]) // Fails at once for a raw piece.
			})
		}
	}
}
