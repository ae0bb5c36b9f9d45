// Package layouttest writes small model files in the formats that package layout reads.
package layouttest

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
)

// Tensor is a one-dimensional array of bytes.
type Tensor struct {
	Name string
	Data []byte
}

// Format is a model file format.
type Format struct {
	Name     string
	FileName string
	// Encode returns a file in which metadata precedes the tensors.
	Encode func(metadata string, tensors []Tensor) []byte
}

// Formats lists every format that package layout reads.
var Formats = []Format{
	{"safetensors", "model.safetensors", encodeSafetensors},
	{"onnx", "model.onnx", encodeONNX},
	{"ctranslate2", "model.bin", encodeCTranslate2},
	{"pytorch", "model.pt", encodePyTorch},
}

func encodeSafetensors(metadata string, tensors []Tensor) []byte {
	header := fmt.Appendf(nil, `{"__metadata__":{"note":%q}`, metadata)
	var data []byte
	for _, tensor := range tensors {
		header = fmt.Appendf(header, `,%q:{"dtype":"U8","shape":[%d],"data_offsets":[%d,%d]}`,
			tensor.Name, len(tensor.Data), len(data), len(data)+len(tensor.Data))
		data = append(data, tensor.Data...)
	}
	header = append(header, '}')
	return bytes.Join([][]byte{binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, data}, nil)
}

func encodeONNX(metadata string, tensors []Tensor) []byte {
	appendBytes := func(message []byte, number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
	}
	appendVarint := func(message []byte, number protowire.Number, value int) []byte {
		return protowire.AppendVarint(protowire.AppendTag(message, number, protowire.VarintType), uint64(value))
	}
	var graph []byte
	for _, tensor := range tensors {
		message := appendVarint(nil, 1, len(tensor.Data))      // dims
		message = appendVarint(message, 2, 2)                  // data_type: UINT8
		message = appendBytes(message, 8, []byte(tensor.Name)) // name
		message = appendBytes(message, 9, tensor.Data)         // raw_data
		graph = appendBytes(graph, 5, message)                 // initializer
	}
	model := appendVarint(nil, 1, 8)                // ir_version
	model = appendBytes(model, 6, []byte(metadata)) // doc_string
	return appendBytes(model, 7, graph)
}

func encodeCTranslate2(metadata string, tensors []Tensor) []byte {
	var file []byte
	appendUint32 := func(value int) { file = binary.LittleEndian.AppendUint32(file, uint32(value)) }
	appendString := func(text string) {
		file = append(binary.LittleEndian.AppendUint16(file, uint16(len(text)+1)), text+"\x00"...)
	}
	appendUint32(6) // The binary version.
	appendString("WhisperSpec" + metadata)
	appendUint32(3) // The revision.
	appendUint32(len(tensors))
	for _, tensor := range tensors {
		appendString(tensor.Name)
		file = append(file, 1) // The rank.
		appendUint32(len(tensor.Data))
		file = append(file, 1) // The type: int8.
		appendUint32(len(tensor.Data))
		file = append(file, tensor.Data...)
	}
	appendUint32(0) // The alias count.
	return file
}

// encodePyTorch numbers the members as torch.save does, so inserting a tensor
// renames all later ones. The index stands in for the pickle.
func encodePyTorch(metadata string, tensors []Tensor) []byte {
	members := []Tensor{{Name: "model/data.pkl", Data: []byte(metadata)}}
	for index, tensor := range tensors {
		members[0].Data = append(members[0].Data, tensor.Name...)
		members = append(members, Tensor{Name: fmt.Sprintf("model/data/%d", index), Data: tensor.Data})
	}
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for _, member := range members {
		size := uint64(len(member.Data))
		writer, err := archive.CreateRaw(&zip.FileHeader{
			Name: member.Name, CRC32: crc32.ChecksumIEEE(member.Data), CompressedSize64: size, UncompressedSize64: size,
		})
		if err == nil {
			_, err = writer.Write(member.Data)
		}
		if err != nil {
			panic(err)
		}
	}
	if err := archive.Close(); err != nil {
		panic(err)
	}
	return file.Bytes()
}
