package deltamap

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/chunking/layout/layouttest"
	"rackswarm/internal/format/deltamap/deltamappb"
	"rackswarm/internal/format/manifest"
)

// release is the content of each file, by path.
type release map[string][]byte

func generateTensors(seed byte, count int) []layouttest.Tensor {
	random := rand.NewChaCha8([32]byte{seed})
	tensors := make([]layouttest.Tensor, count)
	for index := range tensors {
		tensors[index] = layouttest.Tensor{Name: fmt.Sprint("layer.", index), Data: make([]byte, 2048), ColumnCount: 16}
		_, _ = random.Read(tensors[index].Data)
	}
	return tensors
}

func readTables(tb testing.TB, contents release) []layout.Table {
	tb.Helper()
	tables, err := layout.ReadTables(tb.Context(), layouttest.OpenFiles(contents))
	require.NoError(tb, err)
	return tables
}

func buildByName(base, target []layout.Table) *Map {
	return BuildMap(context.Background(), &Index{Tables: base}, target, nil)
}

func (m *Map) sumRangeSizes() (total int64) {
	for _, stored := range m.ranges {
		total += stored.Size
	}
	return total
}

func describeFiles(tables []layout.Table) *manifest.Manifest {
	result := &manifest.Manifest{}
	for _, table := range tables {
		result.Files = append(result.Files, manifest.File{Path: table.Path, Size: table.Size})
	}
	return result
}

// countEqualBytes builds a map through both encodings, and returns the size of
// its ranges of elementType, which must hold equal bytes in both releases.
func countEqualBytes(t *testing.T, base, target release, elementType layout.ElementType) int {
	t.Helper()
	index, err := ParseIndex((&Index{Tables: readTables(t, base)}).Marshal())
	require.NoError(t, err)
	baseTables, targetTables := index.Tables, readTables(t, target)
	parsed, err := Parse(buildByName(baseTables, targetTables).Marshal())
	require.NoError(t, err)
	require.NoError(t, parsed.Validate(describeFiles(baseTables), describeFiles(targetTables)))

	equalBytes := 0
	for fileIndex, table := range targetTables {
		for _, r := range parsed.FindRanges(fileIndex, 0, table.Size) {
			if r.Type == elementType {
				expected, actual := target[table.Path][r.Offset:][:r.Size], base[baseTables[r.BaseFileIndex].Path][r.BaseOffset:][:r.Size]
				require.True(t, bytes.Equal(expected, actual), "range %+v of %s", r, table.Path)
				equalBytes += len(actual)
			}
		}
	}
	return equalBytes
}

func TestBuildMatchesTensorsBetweenFormats(t *testing.T) {
	tensors := generateTensors(1, 6)
	edited := slices.Concat(generateTensors(2, 1), tensors)
	edited[0].Name = "adapter"
	edited[1].Data = slices.Concat(edited[1].Data, make([]byte, 32)) // one more row
	edited[2].Data = nil
	edited[3].Data = edited[3].Data[:2048-32] // one row less
	edited[4].ColumnCount = 32                // another tensor under the same name
	edited[0].ColumnCount = 8
	slices.Reverse(edited)
	for _, baseFormat := range layouttest.Formats {
		for _, targetFormat := range layouttest.Formats {
			actual := countEqualBytes(t, baseFormat.EncodeFiles("", tensors), targetFormat.EncodeFiles("longer", edited), layout.FP16)
			require.Equal(t, 4*2048-32, actual, "%s to %s", baseFormat.Name, targetFormat.Name)
		}
	}
}

func TestBuildMatchesAcrossFiles(t *testing.T) {
	encode := func(tensors []layouttest.Tensor) []byte { return layouttest.EncodeSafetensors("", tensors) }
	first, second := generateTensors(1, 6), generateTensors(2, 6)
	renamed := slices.Clone(first)
	for index := range renamed {
		renamed[index].Name = fmt.Sprint("onnx::MatMul_", 100-index)
	}
	tests := map[string]struct {
		base, target  release
		expectedCount int
	}{
		"re-sharded": {
			release{"1-of-2": encode(first[:3]), "2-of-2": encode(first[3:])},
			release{"1-of-3": encode(first[4:]), "2-of-3": encode(first[:1]), "3-of-3": encode(first[1:4])}, 6,
		},
		"equal names in two models": {
			release{"asr/1/model": encode(first), "vad/1/model": encode(second)},
			release{"asr/2/model": encode(first), "vad/2/model": encode(second)}, 12,
		},
		"equal names below a renamed directory": {
			release{"v1/a/model": encode(first), "v1/b/model": encode(second)},
			release{"v2/b/model": encode(second)}, 6,
		},
		"second copy":     {release{"model": encode(first)}, release{"model": encode(first), "copy": encode(first)}, 12},
		"renamed tensors": {release{"model": encode(first)}, release{"model": encode(renamed)}, 6},
		"no base":         {release{"config": []byte("{}")}, release{"model": encode(first)}, 0},
	}
	for name, test := range tests {
		require.Equal(t, test.expectedCount*2048, countEqualBytes(t, test.base, test.target, layout.FP16), name)
	}
}

func TestBuildMatchesUnparsedFiles(t *testing.T) {
	files := generateTensors(1, 4)
	base := release{"grown": files[0].Data[:1000], "1/moved": files[1].Data[:1500], "old": files[2].Data}
	target := release{"grown": files[0].Data, "2/moved": files[1].Data, "renamed": files[2].Data, "added": files[3].Data[:700]}
	require.Equal(t, 1000+1500+2048, countEqualBytes(t, base, target, layout.Opaque))
}

func TestBuildMatchesDataFileWithoutItsGraph(t *testing.T) {
	index := slices.IndexFunc(layouttest.Formats, func(format layouttest.Format) bool { return format.Name == "onnx-external" })
	format := layouttest.Formats[index]
	complete := format.EncodeFiles("", generateTensors(1, 3))
	dataOnly := release{format.FileName: complete[format.FileName]}
	require.Equal(t, 3*2048, countEqualBytes(t, complete, dataOnly, layout.Opaque))
	require.Equal(t, 3*2048, countEqualBytes(t, dataOnly, complete, layout.FP16))
}

func TestBuildJoinsAdjacentTensorsAndOmitsSkippedFiles(t *testing.T) {
	base := readTables(t, release{"model": layouttest.EncodeSafetensors("", generateTensors(1, 100)), "other": make([]byte, 1000)})
	built := buildByName(base, []layout.Table{base[0], {Path: "other", Size: 1000, IsSkipped: true}})
	require.EqualValues(t, 100*2048, built.sumRangeSizes())
	require.Less(t, len(built.Marshal()), 32)
}

func TestFindRangesAgreesWithEveryByte(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var deltaMap Map
		var previous fileRange
		for range rapid.IntRange(0, 8).Draw(t, "count") {
			next := fileRange{fileIndex: previous.fileIndex + rapid.IntRange(0, 1).Draw(t, "file index delta")}
			next.Offset, next.Size = previous.getEndIn(next.fileIndex)+rapid.Int64Range(0, 5).Draw(t, "gap"), rapid.Int64Range(1, 20).Draw(t, "size")
			next.BaseOffset, next.Type = rapid.Int64Range(0, 99).Draw(t, "base offset"), layout.FP32
			deltaMap.ranges, previous = append(deltaMap.ranges, next), next
		}
		fileIndex, offset, size := rapid.IntRange(0, 3).Draw(t, "file"), rapid.Int64Range(0, 60).Draw(t, "offset"), rapid.Int64Range(0, 60).Draw(t, "query size")

		// mappedByte is one byte of the query that has a counterpart.
		type mappedByte struct {
			offset, baseOffset int64
			startsElement      bool
		}
		listBytes := func(r Range) (mapped []mappedByte) {
			for index := range r.Size {
				mapped = append(mapped, mappedByte{r.Offset + index, r.BaseOffset + index, index%4 == int64(r.LeadingBytes)})
			}
			return mapped
		}
		var expected, actual []mappedByte
		for _, stored := range deltaMap.ranges {
			expected = append(expected, slices.DeleteFunc(listBytes(stored.Range), func(b mappedByte) bool {
				return stored.fileIndex != fileIndex || b.offset < offset || b.offset >= offset+size
			})...)
		}
		for _, found := range deltaMap.FindRanges(fileIndex, offset, size) {
			actual = append(actual, listBytes(found)...)
		}
		require.Equal(t, expected, actual)
	})
}

func TestParseAndValidateRejectInvalidMap(t *testing.T) {
	files := &manifest.Manifest{Files: []manifest.File{{Size: 100}}}
	tests := map[string]func(*deltamappb.Map){
		"":                            func(*deltamappb.Map) {},
		"format version 3":            func(m *deltamappb.Map) { m.Version = 3 },
		"columns differ":              func(m *deltamappb.Map) { m.Gaps = nil },
		"element type out of range":   func(m *deltamappb.Map) { m.ElementTypes[0] = 200 },
		"range 0 has an index, off":   func(m *deltamappb.Map) { m.BaseShifts[0] = -11 },
		"range 0 has an index":        func(m *deltamappb.Map) { m.Sizes[0] = 1<<64 - 5 },
		"outside file 1 of the relea": func(m *deltamappb.Map) { m.FileIndexDeltas[0] = 1 },
		"outside file 0 of the relea": func(m *deltamappb.Map) { m.Sizes[0]++ },
		"outside file 0 of the base":  func(m *deltamappb.Map) { m.BaseShifts[0] = 1 },
	}
	for expectedError, corrupt := range tests {
		message := &deltamappb.Map{
			Version: 1, FileIndexDeltas: []uint32{0}, Gaps: []uint64{10}, Sizes: []uint64{90}, BaseFileIndexes: []uint32{0}, BaseShifts: []int64{0}, ElementTypes: []byte{0},
		}
		corrupt(message)
		parsed, err := Parse(marshalMessage(message))
		if err == nil {
			err = parsed.Validate(files, files)
		}
		if expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func FuzzParse(f *testing.F) {
	tables := readTables(f, layouttest.Formats[4].EncodeFiles("", generateTensors(1, 3)))
	f.Add(buildByName(tables, tables).Marshal())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		parsed, err := Parse(encoded)
		if err != nil {
			return
		}
		again, err := Parse(parsed.Marshal())
		require.NoError(t, err)
		require.Equal(t, parsed, again)
		for _, stored := range parsed.ranges {
			require.Equal(t, []Range{stored.Range}, parsed.FindRanges(stored.fileIndex, stored.Offset, stored.Size))
		}
	})
}

func FuzzBuild(f *testing.F) {
	seed := buildIndex(f, layouttest.Formats[2].EncodeFiles("", generateTensors(1, 6))).Marshal()
	weights := generateTensors(1, 6)[3].Data
	var readWeights ReadFunc = func(_ context.Context, _ int, offset int64, data []byte) error {
		for index := range data {
			data[index] = weights[(int(offset)+index)%len(weights)]
		}
		return nil
	}
	f.Add(seed, seed)
	f.Fuzz(func(t *testing.T, encodedBase, encodedTarget []byte) {
		base, baseErr := ParseIndex(encodedBase)
		target, targetErr := ParseIndex(encodedTarget)
		if baseErr != nil || targetErr != nil || describeFiles(target.Tables).GetSizeBytes() > 1<<24 {
			return
		}
		parsed, err := Parse(BuildMap(t.Context(), base, target.Tables, readWeights).Marshal())
		require.NoError(t, err)
		require.NoError(t, parsed.Validate(describeFiles(base.Tables), describeFiles(target.Tables)))
	})
}

func BenchmarkBuild(b *testing.B) {
	for _, fileCount := range []int{10, 100} {
		b.Run(fmt.Sprintf("tensors=%d", fileCount*2000), func(b *testing.B) {
			// Every file has the same names, and every file is renamed.
			tensors := readTables(b, release{"model": layouttest.EncodeSafetensors("", generateTensors(1, 2000))})[0]
			var base, target []layout.Table
			for index := range fileCount {
				base = append(base, layout.Table{Path: fmt.Sprintf("%d/1/model", index), Size: tensors.Size, Tensors: tensors.Tensors})
				target = append(target, layout.Table{Path: fmt.Sprintf("%d/2/model", index), Size: tensors.Size, Tensors: tensors.Tensors})
			}
			for b.Loop() {
				buildByName(base, target)
			}
		})
	}
}
