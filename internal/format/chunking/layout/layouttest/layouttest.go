// Package layouttest writes small model files in the formats that package layout reads.
package layouttest

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"rackswarm/internal/format/chunking/layout"
)

// Tensor is a matrix of fp16 values, the one 16-bit type that every format has.
type Tensor struct {
	Name string
	Data []byte
	// ColumnCount divides the number of values. Zero stands for 1.
	ColumnCount int
}

// GetShape returns the numbers of rows and columns.
func (t Tensor) GetShape() (rowCount, columnCount int) {
	columnCount = max(t.ColumnCount, 1)
	return len(t.Data) / 2 / columnCount, columnCount
}

// Format is a model file format.
type Format struct {
	Name string
	// FileName is that of the file that holds the tensors.
	FileName string
	// Encode returns that file. Metadata precedes the tensors, if it has any.
	Encode func(metadata string, tensors []Tensor) []byte
}

// externalDataFileName holds the tensors of the graph in model.onnx.
const externalDataFileName = "model.onnx.data"

// Formats lists every format that package layout reads.
var Formats = []Format{
	{"safetensors", "model.safetensors", EncodeSafetensors},
	{"onnx", "model.onnx", func(metadata string, tensors []Tensor) []byte { return encodeONNX(metadata, tensors, false) }},
	{"onnx-external", externalDataFileName, concatenateData},
	{"ctranslate2", "model.bin", encodeCTranslate2},
	{"pytorch", "model.pt", encodePyTorch},
	{"npz", "model.npz", encodeNPZ},
	{"nemo", "model.nemo", encodeNeMo},
	{"gguf", "model.gguf", EncodeGGUF},
}

// EncodeFiles returns the content of each file of a model, by name.
func (f Format) EncodeFiles(metadata string, tensors []Tensor) map[string][]byte {
	files := map[string][]byte{f.FileName: f.Encode(metadata, tensors)}
	if f.FileName == externalDataFileName {
		files["model.onnx"] = encodeONNX(metadata, tensors, true)
	}
	return files
}

// OpenFiles returns readers for contents, in order of name.
func OpenFiles(contents map[string][]byte) []layout.File {
	var files []layout.File
	for _, name := range slices.Sorted(maps.Keys(contents)) {
		files = append(files, layout.File{Path: name, Size: int64(len(contents[name])), Reader: bytes.NewReader(contents[name])})
	}
	return files
}

func concatenateData(_ string, tensors []Tensor) []byte {
	var data []byte
	for _, tensor := range tensors {
		data = append(data, tensor.Data...)
	}
	return data
}

// EncodeSafetensors returns a safetensors file.
func EncodeSafetensors(metadata string, tensors []Tensor) []byte {
	header := fmt.Appendf(nil, `{"__metadata__":{"note":%q}`, metadata)
	offset := 0
	for _, tensor := range tensors {
		rowCount, columnCount := tensor.GetShape()
		header = fmt.Appendf(header, `,%q:{"dtype":"F16","shape":[%d,%d],"data_offsets":[%d,%d]}`,
			tensor.Name, rowCount, columnCount, offset, offset+len(tensor.Data))
		offset += len(tensor.Data)
	}
	header = append(header, '}')
	return slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header, concatenateData("", tensors))
}

func encodeONNX(metadata string, tensors []Tensor, isExternal bool) []byte {
	appendBytes := func(message []byte, number protowire.Number, value []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), value)
	}
	appendVarint := func(message []byte, number protowire.Number, value int) []byte {
		return protowire.AppendVarint(protowire.AppendTag(message, number, protowire.VarintType), uint64(value))
	}
	var graph []byte
	offset := 0
	for _, tensor := range tensors {
		rowCount, columnCount := tensor.GetShape()
		message := appendVarint(appendVarint(nil, 1, rowCount), 1, columnCount) // dims
		message = appendVarint(message, 2, 10)                                  // data_type: FLOAT16
		message = appendBytes(message, 8, []byte(tensor.Name))                  // name
		if isExternal {
			for _, entry := range [][2]string{{"location", externalDataFileName}, {"offset", strconv.Itoa(offset)}} {
				message = appendBytes(message, 13, appendBytes(appendBytes(nil, 1, []byte(entry[0])), 2, []byte(entry[1])))
			}
			message = appendVarint(message, 14, 1) // data_location: EXTERNAL
			offset += len(tensor.Data)
		} else {
			message = appendBytes(message, 9, tensor.Data) // raw_data
		}
		graph = appendBytes(graph, 5, message) // initializer
	}
	model := appendVarint(nil, 1, 8)                // ir_version
	model = appendBytes(model, 6, []byte(metadata)) // doc_string
	return appendBytes(model, 7, graph)
}

// appendIntegers appends little-endian integers of size bytes.
func appendIntegers(data []byte, size int, values ...int) []byte {
	for _, value := range values {
		data = binary.LittleEndian.AppendUint64(data, uint64(value))[:len(data)+size]
	}
	return data
}

// appendString appends the length of text in lengthSize bytes, and text.
func appendString(data []byte, lengthSize int, text string) []byte {
	return append(appendIntegers(data, lengthSize, len(text)), text...)
}

func encodeCTranslate2(metadata string, tensors []Tensor) []byte {
	file := appendIntegers(nil, 4, 6) // The binary version.
	file = appendString(file, 2, "WhisperSpec"+metadata+"\x00")
	file = appendIntegers(file, 4, 3, len(tensors)) // The revision and the variable count.
	for _, tensor := range tensors {
		rowCount, columnCount := tensor.GetShape()
		file = append(appendString(file, 2, tensor.Name+"\x00"), 2)      // The rank.
		file = append(appendIntegers(file, 4, rowCount, columnCount), 4) // The type: float16.
		file = appendString(file, 4, string(tensor.Data))
	}
	return appendIntegers(file, 4, 0) // The alias count.
}

// EncodeGGUF returns a GGUF file with an alignment of 64 bytes.
func EncodeGGUF(metadata string, tensors []Tensor) []byte {
	const alignment, typeUint32, typeString, typeArray, typeF16 = 64, 4, 8, 9, 1
	appendPadding := func(data []byte) []byte { return append(data, make([]byte, -len(data)&(alignment-1))...) }
	file := appendIntegers(appendIntegers([]byte("GGUF"), 4, 3), 8, len(tensors), 2)
	file = appendIntegers(appendString(file, 8, "general.alignment"), 4, typeUint32, alignment)
	file = appendIntegers(appendString(file, 8, "general.tags"), 4, typeArray, typeString)
	file = appendString(appendIntegers(file, 8, 1), 8, metadata)
	var data []byte
	for _, tensor := range tensors {
		rowCount, columnCount := tensor.GetShape()
		data = appendPadding(data)
		file = appendIntegers(appendString(file, 8, tensor.Name), 4, 2)
		file = appendIntegers(appendIntegers(file, 8, columnCount, rowCount), 4, typeF16)
		file = appendIntegers(file, 8, len(data))
		data = append(data, tensor.Data...)
	}
	return append(appendPadding(file), data...)
}

// encodePyTorch numbers the members as torch.save does, so inserting a tensor renames all later ones.
func encodePyTorch(metadata string, tensors []Tensor) []byte {
	formatString := func(text string) []byte { return appendString([]byte{'X'}, 4, text) }
	formatInteger := func(value int) []byte { return appendIntegers([]byte{'J'}, 4, value) }
	pickle := fmt.Appendf(nil, "\x80\x02ccollections\nOrderedDict\n)R(%s%s", formatString("note"), formatString(metadata))
	members := []Tensor{{Name: "model/data.pkl"}}
	for index, tensor := range tensors {
		rowCount, columnCount := tensor.GetShape()
		pickle = fmt.Appendf(pickle, "%sctorch._utils\n_rebuild_tensor_v2\n((%sctorch\nHalfStorage\n%s%s%stQK\x00%s%s\x86%sK\x01\x86\x89}tR",
			formatString(tensor.Name), formatString("storage"), formatString(strconv.Itoa(index)), formatString("cpu"),
			formatInteger(len(tensor.Data)/2), formatInteger(rowCount), formatInteger(columnCount), formatInteger(columnCount))
		members = append(members, Tensor{Name: fmt.Sprintf("model/data/%d", index), Data: tensor.Data})
	}
	members[0].Data = slices.Concat(pickle, []byte("u."))
	return encodeZip(members)
}

func encodeNPZ(metadata string, tensors []Tensor) []byte {
	members := []Tensor{{Name: "note", Data: []byte(metadata)}}
	for _, tensor := range tensors {
		rowCount, columnCount := tensor.GetShape()
		header := fmt.Sprintf("{'descr': '<f2', 'fortran_order': False, 'shape': (%d, %d), }\n", rowCount, columnCount)
		members = append(members, Tensor{Name: tensor.Name + ".npy", Data: append(appendString([]byte("\x93NUMPY\x01\x00"), 2, header), tensor.Data...)})
	}
	return encodeZip(members)
}

func encodeZip(members []Tensor) []byte {
	var file bytes.Buffer
	archive := zip.NewWriter(&file)
	for _, member := range members {
		size := uint64(len(member.Data))
		writer, err := archive.CreateRaw(&zip.FileHeader{
			Name: member.Name, CRC32: crc32.ChecksumIEEE(member.Data), CompressedSize64: size, UncompressedSize64: size,
		})
		panicOnError(err)
		_, err = writer.Write(member.Data)
		panicOnError(err)
	}
	panicOnError(archive.Close())
	return file.Bytes()
}

func encodeNeMo(metadata string, tensors []Tensor) []byte {
	return EncodeTar([]Tensor{{Name: "./model_config.yaml", Data: []byte(metadata)}, {Name: "./model_weights.ckpt", Data: encodePyTorch("", tensors)}})
}

// EncodeTar returns a tar archive with one file for each of members. As with
// Python's tarfile, each has a PAX header for its fractional time.
func EncodeTar(members []Tensor) []byte {
	var file bytes.Buffer
	archive := tar.NewWriter(&file)
	for _, member := range members {
		headerErr := archive.WriteHeader(&tar.Header{Name: member.Name, Size: int64(len(member.Data)), ModTime: time.Unix(1, 1), Format: tar.FormatPAX})
		_, err := archive.Write(member.Data)
		panicOnError(errors.Join(headerErr, err))
	}
	panicOnError(archive.Close())
	return file.Bytes()
}

// panicOnError is for writes to memory, which fail only by a programming error.
func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
