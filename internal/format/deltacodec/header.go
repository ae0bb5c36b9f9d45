package deltacodec

import (
	"fmt"

	"rackswarm/internal/format/chunking/layout"
)

const differenceHeaderSize = 3

// differenceHeader describes a difference block.
type differenceHeader struct {
	formatIndex int
	shape       int
	// isSparse omits the elements whose base is zero, which all equal the base.
	isSparse bool
	// droppedBits is the number of low bits that are zero in every fp32 element.
	droppedBits int
	// scaleTable codes the change of the scale from one group to the next.
	scaleTable int
}

func (h differenceHeader) marshal() [differenceHeaderSize]byte {
	encoded := [...]byte{byte(h.shape<<4 | h.formatIndex), byte(h.droppedBits), byte(h.scaleTable)}
	if h.isSparse {
		encoded[1] |= 0x80
	}
	return encoded
}

// parseDifferenceHeader parses the header of a block of blockSize decoded bytes.
func parseDifferenceHeader(encoded []byte, blockSize int) (differenceHeader, error) {
	h := differenceHeader{
		formatIndex: int(encoded[0] & 0xf),
		shape:       int(encoded[0] >> 4),
		isSparse:    encoded[1]&0x80 != 0,
		droppedBits: int(encoded[1] & 0x7f),
		scaleTable:  int(encoded[2]),
	}
	if h.formatIndex >= len(elementFormats) || h.shape >= shapeCount || h.scaleTable >= tableCount {
		return h, fmt.Errorf("header %x names no format or table", encoded)
	}
	format := &elementFormats[h.formatIndex]
	if blockSize%format.size != 0 || h.droppedBits > maxDroppedBits || (h.droppedBits > 0 && format.elementType != layout.FP32) {
		return h, fmt.Errorf("%d bytes with %d dropped bits are not %s elements", blockSize, h.droppedBits, format.elementType)
	}
	return h, nil
}
