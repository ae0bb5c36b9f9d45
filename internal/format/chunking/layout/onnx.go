package layout

import (
	"io"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	// maxONNXDepth bounds the nesting of messages; a subgraph adds three levels.
	maxONNXDepth = 64
	// minONNXTensorSize skips the many shape constants of a graph. It also
	// bounds the length of a name.
	minONNXTensorSize = 1 << 10
)

// onnxField is a field of a message in onnx.proto.
type onnxField struct {
	message string
	number  protowire.Number
}

// onnxSubmessages gives the type of each field that leads to tensors.
var onnxSubmessages = map[onnxField]string{
	{"ModelProto", 7}:     "GraphProto",     // graph
	{"GraphProto", 1}:     "NodeProto",      // node
	{"GraphProto", 5}:     "TensorProto",    // initializer
	{"NodeProto", 5}:      "AttributeProto", // attribute
	{"AttributeProto", 5}: "TensorProto",    // t
	{"AttributeProto", 6}: "GraphProto",     // g
}

var onnxTensorName = onnxField{"TensorProto", 8}

// onnxParser walks the protobuf wire format, since decoding would load up to 2 GiB of weights.
type onnxParser struct {
	*scanner
	tensors []Tensor
}

func parseONNX(file *io.SectionReader) ([]Tensor, error) {
	parser := onnxParser{scanner: newScanner(file)}
	parser.parseMessage("ModelProto", file.Size(), 0)
	return parser.tensors, parser.err
}

// parseMessage reads the fields of one message, which ends at offset end.
func (p *onnxParser) parseMessage(message string, end int64, depth int) {
	var tensor Tensor
	for p.err == nil && p.offset < end && depth <= maxONNXDepth {
		number, size := p.readFieldHeader()
		field := onnxField{message, number}
		switch {
		case !p.checkRemaining(size):
		case size >= minONNXTensorSize && onnxSubmessages[field] != "":
			p.parseMessage(onnxSubmessages[field], p.offset+int64(size), depth+1)
		case size >= minONNXTensorSize && message == "TensorProto":
			// The one large field is raw_data or a packed array such as float_data.
			tensor.Offset, tensor.Size = p.offset, int64(size)
			p.skipBytes(size)
		case field == onnxTensorName:
			tensor.Name = string(p.readBytes(size))
		default:
			p.skipBytes(size)
		}
	}
	if p.offset != end || len(p.tensors) >= maxTensorCount {
		p.err = errMalformed
	}
	if tensor.Size > 0 {
		p.tensors = append(p.tensors, tensor)
	}
}

// readFieldHeader returns the next field's number and the size of its unread value.
func (p *onnxParser) readFieldHeader() (protowire.Number, uint64) {
	number, wireType := protowire.DecodeTag(p.readUvarint())
	switch {
	case !number.IsValid():
	case wireType == protowire.BytesType:
		return number, p.readUvarint()
	case wireType == protowire.Fixed32Type:
		return number, 4
	case wireType == protowire.Fixed64Type:
		return number, 8
	case wireType == protowire.VarintType:
		p.readUvarint()
		return number, 0
	}
	p.err = errMalformed
	return 0, 0
}
