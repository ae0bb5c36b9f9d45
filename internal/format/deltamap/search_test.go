package deltamap

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/chunking/layout/layouttest"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/test/synthetic"
)

func (r release) newReadFunc(tables []layout.Table, readBytes *atomic.Int64) ReadFunc {
	return func(_ context.Context, fileIndex int, offset int64, data []byte) error {
		readBytes.Add(int64(copy(data, r[tables[fileIndex].Path][offset:offset+int64(len(data))])))
		return nil
	}
}

func buildIndex(tb testing.TB, base release) *Index {
	tb.Helper()
	tables := readTables(tb, base)
	built, err := BuildIndex(tb.Context(), tables, base.newReadFunc(tables, new(atomic.Int64)))
	require.NoError(tb, err)
	parsed, err := ParseIndex(built.Marshal())
	require.NoError(tb, err)
	return parsed
}

// measureWireShare returns the encoded size of target against base, as a share of its size.
func measureWireShare(t *testing.T, base, target release) float64 {
	t.Helper()
	index, tables := buildIndex(t, base), readTables(t, target)
	built := BuildMap(t.Context(), index, tables, target.newReadFunc(tables, new(atomic.Int64)))
	require.NoError(t, built.Validate(describeFiles(index.Tables), describeFiles(tables)))
	encodedBytes := 0
	for fileIndex, table := range tables {
		aligned := make([]byte, table.Size)
		var spans []deltacodec.Span
		for _, r := range built.FindRanges(fileIndex, 0, table.Size) {
			copy(aligned[r.Offset:][:r.Size], base[index.Tables[r.BaseFileIndex].Path][r.BaseOffset:])
			spans = append(spans, deltacodec.Span{Offset: int(r.Offset), Size: int(r.Size), Type: r.Type})
		}
		encoded, isSmaller := deltacodec.NewEncoder(1).Encode(nil, target[table.Path], aligned, spans)
		if !isSmaller {
			encoded = aligned
		}
		encodedBytes += len(encoded)
	}
	return float64(encodedBytes) / float64(describeFiles(tables).GetSizeBytes())
}

const testRowSize = 512

// generateLayers returns 24 matrices of three sizes.
func generateLayers(kind synthetic.Kind, changes ...synthetic.Change) (tensors []layouttest.Tensor) {
	weights := synthetic.GenerateWeights(kind, 2<<20, 1, changes...)[64<<10:]
	for index := range 24 {
		size := (32 << 10) << (index % 3)
		tensors = append(tensors, layouttest.Tensor{Name: fmt.Sprint("onnx::MatMul_", 90+index), Data: weights[:size], ColumnCount: testRowSize / 2})
		weights = weights[size:]
	}
	return tensors
}

// unparsedFormat puts each tensor's name before its data, without alignment, as msgpack does.
var unparsedFormat = layouttest.Format{Name: "unparsed", FileName: "model.plan", Encode: func(metadata string, tensors []layouttest.Tensor) []byte {
	encoded := []byte("plan" + metadata)
	for _, tensor := range tensors {
		encoded = append(append(encoded, tensor.Name...), tensor.Data...)
	}
	return encoded
}}

var tensorEdits = map[string]func([]layouttest.Tensor){
	"shifted header": func([]layouttest.Tensor) {},
	"larger vocabulary": func(tensors []layouttest.Tensor) {
		tensors[2].Data = slices.Concat(tensors[2].Data, make([]byte, 3*testRowSize))
		tensors[5].Data = slices.Concat(tensors[5].Data[:20*testRowSize], make([]byte, testRowSize), tensors[5].Data[20*testRowSize:])
	},
	"renumbered tensors": func(tensors []layouttest.Tensor) {
		for index := range tensors {
			tensors[index].Name = fmt.Sprint("onnx::MatMul_", 93+index)
		}
	},
	"permuted tensors": func(tensors []layouttest.Tensor) {
		rand.New(rand.NewPCG(1, 2)).Shuffle(len(tensors), func(a, b int) { tensors[a].Data, tensors[b].Data = tensors[b].Data, tensors[a].Data })
	},
}

func checkEditsKeepWireShare(t *testing.T, format layouttest.Format, kind synthetic.Kind, change synthetic.Change) {
	t.Helper()
	t.Run(fmt.Sprint(format.Name, " ", kind, " ", change), func(t *testing.T) {
		t.Parallel()
		base, tuned := release(format.EncodeFiles("", generateLayers(kind))), generateLayers(kind, change)
		expected := measureWireShare(t, base, format.EncodeFiles("", tuned))
		for name, editTensors := range tensorEdits {
			edited := slices.Clone(tuned)
			editTensors(edited)
			actual := measureWireShare(t, base, format.EncodeFiles(strings.Repeat("x", 257), edited))
			t.Logf("%s: %.3f against %.3f", name, actual, expected)
			require.Less(t, actual, expected+0.03, name)
		}
	})
}

func TestBuildFollowsEditsInEveryFormat(t *testing.T) {
	for _, format := range layouttest.Formats {
		checkEditsKeepWireShare(t, format, synthetic.KindFP16, synthetic.ChangeLight)
	}
}

func TestBuildFollowsEditsInUnparsedFile(t *testing.T) {
	for _, kind := range []synthetic.Kind{synthetic.KindBF16, synthetic.KindFP16, synthetic.KindFP32, synthetic.KindInt8} {
		checkEditsKeepWireShare(t, unparsedFormat, kind, synthetic.ChangeLight)
	}
	checkEditsKeepWireShare(t, unparsedFormat, synthetic.KindBF16, synthetic.ChangeContinued)
}

func TestBuildMatchesBetweenParsedAndUnparsedFiles(t *testing.T) {
	parsed := layouttest.Formats[0].EncodeFiles("", generateLayers(synthetic.KindFP16))
	unparsed := unparsedFormat.EncodeFiles("", generateLayers(synthetic.KindFP16, synthetic.ChangeLight))
	require.Less(t, measureWireShare(t, parsed, unparsed), 0.54, "the plain encoding takes 0.85")
	require.Less(t, measureWireShare(t, unparsed, parsed), 0.54)
}

func TestBuildMatchesConcatenatedArchives(t *testing.T) {
	encode := func(changes ...synthetic.Change) release {
		var encoded []byte
		for tensors := range slices.Chunk(generateLayers(synthetic.KindFP16, changes...), 3) {
			encoded = append(encoded, layouttest.Formats[4].Encode(strings.Repeat("x", 99*len(changes)), tensors)...)
		}
		return release{"__0_0.distcp": encoded}
	}
	require.Less(t, measureWireShare(t, encode(), encode(synthetic.ChangeLight)), 0.54, "the plain encoding takes 0.85")
}

func TestBuildReadsSmallShareOfRelease(t *testing.T) {
	const sizeBytes = 32 << 20
	generateModel := func(seed uint64, header string) release {
		weights := make([]byte, sizeBytes)
		synthetic.FillBuffer(weights, synthetic.KindRandom, seed, 0)
		return release{"model.plan": append([]byte(header), weights...)}
	}
	index := buildIndex(t, generateModel(1, ""))
	for name, test := range map[string]struct {
		target       release
		maxReadShare float64
	}{
		"unshifted": {generateModel(1, ""), 0.003}, "unrelated": {generateModel(2, ""), 0.01}, "shifted": {generateModel(1, "header"), 0.05},
	} {
		var readBytes atomic.Int64
		tables := readTables(t, test.target)
		BuildMap(t.Context(), index, tables, test.target.newReadFunc(tables, &readBytes))
		require.Less(t, float64(readBytes.Load())/sizeBytes, test.maxReadShare, name)
	}
}

func TestBuildMatchesByNameAfterContextEnds(t *testing.T) {
	base := release(layouttest.Formats[0].EncodeFiles("", generateTensors(1, 4)))
	index := buildIndex(t, base)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.EqualValues(t, 4*2048, BuildMap(ctx, index, index.Tables, nil).sumRangeSizes())
}

func TestRangesCarryRowLengthAndColumn(t *testing.T) {
	var table layout.Table
	for _, shape := range [][]int64{{64, 1024}, {256, 80, 3}, {4, 32, 256}, {1 << 15}} {
		size := int64(2)
		for _, dimension := range shape {
			size *= dimension
		}
		table.Tensors = append(table.Tensors, layout.Tensor{Type: layout.BF16, Shape: shape, Offset: table.Size, Size: size})
		table.Size += size
	}
	parsed, err := Parse(buildByName([]layout.Table{table}, []layout.Table{table}).Marshal())
	require.NoError(t, err)
	var actual [][2]int
	for _, found := range parsed.FindRanges(0, 2*(1024+5)+1, table.Size) {
		actual = append(actual, [2]int{found.RowLength, found.FirstColumn})
	}
	require.Equal(t, [][2]int{{1024, 6}, {240, 0}, {256, 0}, {0, 0}}, actual)
}

func BenchmarkFindAnchor(b *testing.B) {
	data := make([]byte, maxBlockSize)
	anchors := make([]anchor, targetAnchorCount)
	for index := range anchors {
		synthetic.FillBuffer(data[:fingerprintSpan], synthetic.KindRandom, 1, uint64(index))
		anchors[index].fingerprint = computeFingerprint(data)
	}
	synthetic.FillBuffer(data, synthetic.KindBF16, 2, 0)
	table := newAnchorTable(anchors)
	b.SetBytes(maxBlockSize)
	for b.Loop() {
		found, _ := table.findAnchor(data)
		require.Nil(b, found)
	}
}
