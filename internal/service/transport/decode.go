package transport

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// MaxElementCount limits the elements in all lists of one received message. An
	// empty element takes 2 bytes on the wire and over 100 in memory, so a size limit is not enough.
	MaxElementCount = 1 << 17
	// maxNestingDepth limits the recursion of countElements.
	maxNestingDepth = 32
)

// DecodeMessage is proto.Unmarshal with MaxElementCount.
func DecodeMessage(encoded []byte, message proto.Message) error {
	if len(encoded) > 2*MaxElementCount && countElements(encoded, message.ProtoReflect().Descriptor(), 0) > MaxElementCount {
		return fmt.Errorf("message exceeds the limit of %d list elements", MaxElementCount)
	}
	return proto.Unmarshal(encoded, message)
}

// countElements counts the strings and messages in lists and maps. It leaves malformed input to proto.Unmarshal.
func countElements(encoded []byte, descriptor protoreflect.MessageDescriptor, depth int) (count int) {
	if depth > maxNestingDepth {
		return MaxElementCount + 1
	}
	for count <= MaxElementCount {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			if field.Cardinality() == protoreflect.Repeated {
				count++
			}
			if field.Message() != nil {
				_, _, tagSize := protowire.ConsumeTag(encoded)
				value, _ := protowire.ConsumeBytes(encoded[tagSize:])
				count += countElements(value, field.Message(), depth+1)
			}
		}
		encoded = encoded[size:]
	}
	return count
}
