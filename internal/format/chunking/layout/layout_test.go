package layout

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"rackswarm/internal/format/chunking/layout/layouttest"
)

var exampleTensors = []layouttest.Tensor{
	{Name: "z.weight", Data: bytes.Repeat([]byte{'z'}, 5000)},
	{Name: "empty"},
	{Name: "a.weight", Data: bytes.Repeat([]byte{'a'}, minONNXTensorSize)},
}

func listTensors(fileName string, file []byte) []Tensor {
	return ListTensors(fileName, io.NewSectionReader(bytes.NewReader(file), 0, int64(len(file))))
}

func TestListTensorsLocatesData(t *testing.T) {
	for _, format := range layouttest.Formats {
		t.Run(format.Name, func(t *testing.T) {
			file := format.Encode("metadata", exampleTensors)
			var actual [][]byte
			for _, tensor := range listTensors(format.FileName, file) {
				if tensor.Name != "data.pkl" {
					actual = append(actual, file[tensor.Offset:tensor.Offset+tensor.Size])
				}
			}
			require.Equal(t, [][]byte{exampleTensors[0].Data, exampleTensors[2].Data}, actual)
			require.Empty(t, listTensors(format.FileName, file[:len(file)/2]), "truncated file")
		})
	}
}

func TestListTensorsIgnoresMalformedSafetensors(t *testing.T) {
	for _, header := range []string{
		`{"a":{"data_offsets":[0,4]}`,
		`{"a":{"data_offsets":"text"}}`,
		`{"a":{"data_offsets":[4,2]}}`,
		`{"a":{"data_offsets":[0,9]}}`,
		`{"a":{"data_offsets":[-1000,4]}}`,
		`{"a":{"data_offsets":[1,9223372036854775807]}}`,
		`{"a":{"data_offsets":[0,4]},"b":{"data_offsets":[3,8]}}`,
	} {
		file := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), make([]byte, 8))
		require.Empty(t, listTensors("model.safetensors", file), header)
	}
}

func TestListTensorsLimitsONNXSubgraphDepth(t *testing.T) {
	// nestMessages wraps message in the given fields, innermost first.
	nestMessages := func(message []byte, numbers ...protowire.Number) []byte {
		for _, number := range numbers {
			message = protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), message)
		}
		return message
	}
	for subgraphDepth, expectedCount := range map[int]int{2: 1, maxONNXDepth: 0} {
		graph := nestMessages(exampleTensors[0].Data, 9, 5, 5, 1)
		for range subgraphDepth {
			graph = nestMessages(graph, 6, 5, 1)
		}
		require.Len(t, listTensors("model.ONNX", nestMessages(graph, 7)), expectedCount)
	}
}

func FuzzListTensors(f *testing.F) {
	for _, format := range layouttest.Formats {
		f.Add(format.Encode("metadata", exampleTensors[1:]))
	}
	f.Fuzz(func(t *testing.T, file []byte) {
		var previousEnd int64
		for _, tensor := range listTensors("model.onnx", file) {
			require.GreaterOrEqual(t, tensor.Offset, previousEnd)
			previousEnd = tensor.Offset + tensor.Size
			require.Greater(t, previousEnd, tensor.Offset)
			require.LessOrEqual(t, previousEnd, int64(len(file)))
		}
	})
}
