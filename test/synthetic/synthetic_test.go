package synthetic

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io/fs"
	"math"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) {
	goleak.VerifyTestMain(m)
}

func readTree(t *testing.T, directory string) map[string][]byte {
	t.Helper()
	files, root := make(map[string][]byte), os.DirFS(directory)
	require.NoError(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = fs.ReadFile(root, path)
		}
		return err
	}))
	return files
}

func generateTree(t *testing.T, spec Spec) map[string][]byte {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, WriteRelease(directory, spec))
	return readTree(t, directory)
}

// checkSafetensors checks that the tensors cover the data section exactly, as the format requires.
func checkSafetensors(t *testing.T, file []byte, elementSize int64) {
	t.Helper()
	headerEnd := 8 + binary.LittleEndian.Uint64(file)
	var header map[string]struct {
		Shape []int64  `json:"shape"`
		Range [2]int64 `json:"data_offsets"`
	}
	require.NoError(t, json.Unmarshal(file[8:headerEnd], &header))
	starts, ends := []int64{int64(len(file[headerEnd:]))}, []int64{0}
	for name, entry := range header {
		size := elementSize
		for _, dimension := range entry.Shape {
			size *= dimension
		}
		require.Positive(t, size, name)
		require.Equal(t, size, entry.Range[1]-entry.Range[0], name)
		starts, ends = append(starts, entry.Range[0]), append(ends, entry.Range[1])
	}
	require.ElementsMatch(t, starts, ends)
}

func TestWriteReleaseHasExactSizeAndValidFiles(t *testing.T) {
	for kind, dataType := range dataTypes {
		for _, sizeBytes := range []int64{MinSizeBytes, 124_001, 3_000_003} {
			var actualSize int64
			for path, content := range generateTree(t, Spec{SizeBytes: sizeBytes, Kind: kind}) {
				actualSize += int64(len(content))
				if strings.HasSuffix(path, ".safetensors") {
					checkSafetensors(t, content, dataType.elementSize)
				}
			}
			require.Equal(t, sizeBytes, actualSize)
		}
	}
}

func TestWriteReleaseIsDeterministicAndNeverRepeats(t *testing.T) {
	spec := Spec{SizeBytes: 5 * writeSize, Seed: 1}
	first := generateTree(t, spec)
	require.Equal(t, first, generateTree(t, spec))

	spec.Seed++
	isSeen := make(map[string]bool)
	for _, tree := range []map[string][]byte{first, generateTree(t, spec)} {
		for path, content := range tree {
			for block := range slices.Chunk(content[:len(content)/1024*1024], 1024) {
				require.False(t, isSeen[string(block)], "repeated block in %s", path)
				isSeen[string(block)] = true
			}
		}
	}
}

func TestWriteReleaseRejectsInvalidSpec(t *testing.T) {
	require.ErrorContains(t, WriteRelease(t.TempDir(), Spec{SizeBytes: 1e6, Kind: "int4"}), `unknown release kind "int4"`)
	require.ErrorContains(t, WriteRelease(t.TempDir(), Spec{SizeBytes: 100}), "in 100 bytes")
	require.ErrorContains(t, WriteDerivedRelease(t.TempDir(), Spec{SizeBytes: 1e6}, "shrink"), `unknown release change "shrink"`)
	require.ErrorContains(t, WriteDerivedRelease(t.TempDir(), Spec{SizeBytes: 1e6}, ChangeLight), "needs weights")
}

func TestFixChangesTwoPercent(t *testing.T) {
	spec, directory := Spec{SizeBytes: 2e6}, t.TempDir()
	parent := generateTree(t, spec)
	require.NoError(t, WriteDerivedRelease(directory, spec, ChangeFix))
	changedBytes := 0
	for path, content := range readTree(t, directory) {
		require.Len(t, content, len(parent[path]))
		for index := range content {
			if content[index] != parent[path][index] {
				changedBytes++
			}
		}
	}
	require.InEpsilon(t, 40_000, changedBytes, 0.01)
}

func TestShardChangesOneFileOfTwoPercent(t *testing.T) {
	spec, directory := Spec{SizeBytes: 2e6, Kind: KindBF16, WeightFileCount: 24}, t.TempDir()
	require.NoError(t, WriteDerivedRelease(directory, spec, ChangeLight, ChangeShard))
	parentDirectory := t.TempDir()
	require.NoError(t, WriteDerivedRelease(parentDirectory, spec, ChangeLight))
	parent := readTree(t, parentDirectory)
	var changedSizes []int
	for path, content := range readTree(t, directory) {
		if !bytes.Equal(content, parent[path]) {
			changedSizes = append(changedSizes, len(content))
		}
	}
	require.Len(t, changedSizes, 1)
	require.InEpsilon(t, 40_000, changedSizes[0], 0.01)
}

func TestTrainingGivesExpectedRelativeChange(t *testing.T) {
	generateValues := func(changes ...Change) []float32 {
		file := GenerateWeights(KindFP32, 4e6, 1, changes...)
		checkSafetensors(t, file, 4)
		data := file[8+binary.LittleEndian.Uint64(file):]
		values := make([]float32, len(data)/4)
		require.NoError(t, binary.Read(bytes.NewReader(data), binary.LittleEndian, values))
		return values
	}
	base := generateValues()
	for change, expected := range map[Change]float64{ChangeLight: 0.02, ChangeHeavy: 0.16, ChangeContinued: 0.32, ChangeRetrained: math.Sqrt2, ChangeLoRA: 0.1} {
		var baseSquares, differenceSquares float64
		for index, value := range generateValues(change) {
			baseSquares += float64(base[index] * base[index])
			differenceSquares += math.Pow(float64(value-base[index]), 2)
		}
		require.InEpsilon(t, expected, math.Sqrt(differenceSquares/baseSquares), 0.05, change)
	}
}

func TestFillBufferGivesGaussianValues(t *testing.T) {
	values := make([]float32, 1<<16)
	buffer := make([]byte, 4*len(values))
	FillBuffer(buffer, KindFP32, 1, 1)
	require.NoError(t, binary.Read(bytes.NewReader(buffer), binary.LittleEndian, values))
	var sum, squareSum float64
	for _, value := range values {
		sum, squareSum = sum+float64(value), squareSum+float64(value*value)
	}
	require.InDelta(t, 0, sum/float64(len(values)), standardDeviation/50)
	require.InEpsilon(t, standardDeviation, math.Sqrt(squareSum/float64(len(values))), 0.02)
}

func TestConvertToFP16(t *testing.T) {
	for value, expected := range map[float32]uint16{1: 0x3c00, -2: 0xc000, 0x1p-14: 0x0400, 0x1p-24: 0x0001} {
		require.Equal(t, expected, convertToFP16(value), "value %g", value)
	}
}

func BenchmarkWriteRelease(b *testing.B) {
	spec, directory := Spec{SizeBytes: 1e9, Kind: KindBF16}, b.TempDir()
	b.SetBytes(spec.SizeBytes)
	for b.Loop() {
		require.NoError(b, WriteDerivedRelease(directory, spec, ChangeLight))
	}
}
