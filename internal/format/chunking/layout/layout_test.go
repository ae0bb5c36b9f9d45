package layout_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/chunking/layout/layouttest"
)

var exampleTensors = []layouttest.Tensor{
	{Name: "z.weight", Data: bytes.Repeat([]byte{'z'}, 5000), ColumnCount: 50},
	{Name: "empty"},
	{Name: "a.weight", Data: bytes.Repeat([]byte{'a'}, 1024), ColumnCount: 4},
}

// readTable returns the table of the file called fileName in contents.
func readTable(t *testing.T, contents map[string][]byte, fileName string) layout.Table {
	t.Helper()
	tables, err := layout.ReadTables(t.Context(), layouttest.OpenFiles(contents))
	require.NoError(t, err)
	return tables[slices.IndexFunc(tables, func(table layout.Table) bool { return table.Path == fileName })]
}

func parseFile(t *testing.T, fileName string, content []byte) layout.Table {
	t.Helper()
	return readTable(t, map[string][]byte{fileName: content}, fileName)
}

func TestReadTablesDescribesTensors(t *testing.T) {
	for _, format := range layouttest.Formats {
		t.Run(format.Name, func(t *testing.T) {
			files := format.EncodeFiles("metadata", exampleTensors)
			var actual []layouttest.Tensor
			for _, tensor := range readTable(t, files, format.FileName).Tensors {
				if tensor.Type == layout.FP16 {
					require.Equal(t, tensor.Size, 2*tensor.Shape[0]*tensor.Shape[1])
					data := files[format.FileName][tensor.Offset:][:tensor.Size]
					actual = append(actual, layouttest.Tensor{Name: tensor.Name, Data: data, ColumnCount: int(tensor.Shape[1])})
				}
			}
			require.Equal(t, []layouttest.Tensor{exampleTensors[0], exampleTensors[2]}, actual)
		})
	}
}

func TestReadTablesDetectsTruncation(t *testing.T) {
	for _, format := range layouttest.Formats {
		t.Run(format.Name, func(t *testing.T) {
			files := format.EncodeFiles("metadata", exampleTensors)
			content := files[format.FileName]
			require.False(t, readTable(t, files, format.FileName).IsTruncated)
			firstSize, lastSize := 32, len(content)-1
			if format.Name == "nemo" { // The magic number comes late, and the last bytes are padding.
				firstSize, lastSize = 263, len(content)-1024
			}
			for size := lastSize; size >= firstSize; size -= 7 {
				files[format.FileName] = content[:size]
				table := readTable(t, files, format.FileName)
				require.True(t, table.IsTruncated, "%d of %d bytes", size, len(content))
				require.Empty(t, table.Tensors)
			}
		})
	}
}

func TestReadTablesDoesNotRecognizeRandomBytes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	content := make([]byte, 2000)
	for range 2000 {
		_, _ = random.Read(content)
		require.Empty(t, parseFile(t, "model.onnx", content).Format)
	}
}

func TestReadTablesDoesNotRecognizeTextAsTar(t *testing.T) {
	for _, word := range []string{"ajustar el volumen", "ajustar  el volumen"} {
		const wordOffset = 257 - len("aj")
		table := parseFile(t, "transcript.txt", append(bytes.Repeat([]byte{' '}, wordOffset), word...))
		require.Equal(t, layout.Table{Path: "transcript.txt", Size: table.Size}, table)
	}
}

func TestReadTablesIgnoresExternalDataOfEmbeddedONNXTensor(t *testing.T) {
	encodeField := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	rawData := encodeField(9, exampleTensors[0].Data)
	externalData := encodeField(13, encodeField(1, []byte("location")), encodeField(2, []byte("deleted.data")))
	for _, dataLocation := range [][]byte{nil, {14 << 3, 0}} { // Absent, and DEFAULT.
		table := parseFile(t, "model.onnx", append([]byte{8, 8}, encodeField(7, encodeField(5, rawData, externalData, dataLocation))...))
		require.Empty(t, table.ExternalTensors)
		require.Len(t, table.Tensors, 1)
	}
}

func TestReadTablesIgnoresMalformedSafetensors(t *testing.T) {
	for _, header := range []string{
		`{"a":{"data_offsets":[0,4]}`,
		`{"a":{"data_offsets":"text"}}`,
		`{"a":{"data_offsets":[4,2]}}`,
		`{"a":{"data_offsets":[-1000,4]}}`,
		`{"a":{"data_offsets":[9223372036854775806,9223372036854775807]}}`,
	} {
		file := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), make([]byte, 8))
		require.Empty(t, parseFile(t, "model.safetensors", file).Format, header)
	}
}

func TestReadTablesLimitsONNXSubgraphDepth(t *testing.T) {
	// nestMessages wraps message in the given fields, innermost first.
	nestMessages := func(message []byte, numbers ...protowire.Number) []byte {
		for _, number := range numbers {
			message = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), message)
		}
		return message
	}
	for subgraphDepth, expectedCount := range map[int]int{2: 1, 64: 0} {
		graph := nestMessages(exampleTensors[0].Data, 9, 5, 5, 1)
		for range subgraphDepth {
			graph = nestMessages(graph, 6, 5, 1)
		}
		require.Len(t, parseFile(t, "model.ONNX", append([]byte{8, 8}, nestMessages(graph, 7)...)).Tensors, expectedCount)
	}
}

// readerFunc adapts a function to io.ReaderAt.
type readerFunc func(data []byte, offset int64) (int, error)

func (f readerFunc) ReadAt(data []byte, offset int64) (int, error) { return f(data, offset) }

func TestReadTablesReadsOnlyHeaders(t *testing.T) {
	tensors := []layouttest.Tensor{{Name: "a", Data: make([]byte, 2<<20)}, {Name: "b", Data: make([]byte, 2<<20)}}
	for _, format := range layouttest.Formats {
		content, readBytes := format.Encode("", tensors), 0
		_, err := layout.ReadTable(t.Context(), layout.File{Path: format.FileName, Size: int64(len(content)), Reader: readerFunc(func(data []byte, offset int64) (int, error) {
			readBytes += len(data)
			return bytes.NewReader(content).ReadAt(data, offset)
		})})
		require.NoError(t, err)
		require.Less(t, readBytes, 32<<10, format.Name)
	}
}

func TestReadTablesBoundsReadsOfEndlessHeader(t *testing.T) {
	// An array of 2^32 - 1 empty strings, in a sparse file of 1 TB.
	header := slices.Concat([]byte("GGUF\x03\x00\x00\x00"), make([]byte, 8), []byte{1}, make([]byte, 15), []byte{9, 0, 0, 0, 8, 0, 0, 0, 255, 255, 255, 255})
	readBytes := 0
	table, err := layout.ReadTable(t.Context(), layout.File{Size: 1e12, Reader: readerFunc(func(data []byte, offset int64) (int, error) {
		clear(data)
		copy(data, header[min(offset, int64(len(header))):])
		readBytes += len(data)
		return len(data), nil
	})})
	require.NoError(t, err)
	require.Empty(t, table.Format)
	require.LessOrEqual(t, readBytes, 256<<20)
}

func TestReadTablesReportsReadError(t *testing.T) {
	for _, expected := range []error{syscall.EIO, io.EOF} {
		reader := readerFunc(func([]byte, int64) (int, error) { return 0, expected })
		_, err := layout.ReadTables(t.Context(), []layout.File{{Path: "model.gguf", Size: 100, Reader: reader}})
		require.ErrorIs(t, err, expected)
	}
}

func FuzzReadTables(f *testing.F) {
	for _, format := range layouttest.Formats {
		for _, content := range format.EncodeFiles("metadata", exampleTensors[1:]) {
			f.Add(content)
		}
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		tables, err := layout.ReadTables(t.Context(), layouttest.OpenFiles(map[string][]byte{"model.onnx": content, "model.onnx.data": make([]byte, 1024)}))
		require.NoError(t, err)
		for _, table := range tables {
			var previousEnd int64
			for _, tensor := range table.Tensors {
				require.True(t, tensor.Type.IsValid())
				require.GreaterOrEqual(t, tensor.Offset, previousEnd)
				previousEnd = tensor.Offset + tensor.Size
				require.Greater(t, previousEnd, tensor.Offset)
				require.LessOrEqual(t, previousEnd, table.Size)
			}
		}
	})
}
