package wavelet

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
)

// Decoder holds reusable memory. Its zero value is ready for use.
type Decoder struct {
	kernels *kernelSet
	memory  []byte
}

// Decode returns the symbolCount symbols that all of encoded describes. They are valid until the next call.
func (d *Decoder) Decode(encoded []byte, symbolCount int) ([]byte, error) {
	// The third part is never written. A merge whose bitmap has too few set bits reads into it.
	partSize := symbolCount + paddingSize
	d.kernels, d.memory = cmp.Or(d.kernels, fastestKernels), resizeBuffer(d.memory, 3*partSize)
	remainder, err := d.decodeNode(encoded, d.memory, d.memory[partSize:], symbolCount, 0)
	if err != nil {
		return nil, err
	}
	if len(remainder) > 0 {
		return nil, fmt.Errorf("%d bytes follow the wavelet tree", len(remainder))
	}
	return d.memory[:symbolCount], nil
}

// decodeNode decodes symbolCount bytes into symbols. It overwrites up to symbolCount+paddingSize bytes of symbols and scratch.
func (d *Decoder) decodeNode(input, symbols, scratch []byte, symbolCount, depth int) (remainder []byte, err error) {
	tag, tagSize := binary.Uvarint(input)
	if tagSize <= 0 {
		return nil, io.ErrUnexpectedEOF
	}
	payloadSize := [...]int{nodeRaw: symbolCount, nodeConstant: 1, getBitmapSize(symbolCount)}[min(tag, nodeConstant+1)]
	if len(input) < tagSize+payloadSize {
		return nil, io.ErrUnexpectedEOF
	}
	payload, input := input[tagSize:][:payloadSize], input[tagSize+payloadSize:]
	switch {
	case tag == nodeRaw:
		copy(symbols, payload)
		return input, nil
	case tag == nodeConstant:
		d.kernels.fillSymbols(symbols[:symbolCount], payload[0])
		return input, nil
	case tag-nodeConstant >= uint64(symbolCount):
		return nil, fmt.Errorf("a node of %d symbols declares %d set bits", symbolCount, tag-nodeConstant)
	case depth == maxDepth:
		return nil, fmt.Errorf("the wavelet tree is deeper than %d levels", maxDepth)
	}
	oneCount := int(tag - nodeConstant)
	var actualCount int
	if len(input) >= 4 && input[0] == nodeConstant && input[2] == nodeConstant {
		actualCount, input = d.kernels.mergeConstants(symbols, payload, input[3], input[1]), input[4:]
	} else {
		if input, err = d.decodeNode(input, scratch, symbols, oneCount, depth+1); err != nil {
			return nil, err
		}
		if input, err = d.decodeNode(input, scratch[oneCount:], symbols[oneCount:], symbolCount-oneCount, depth+1); err != nil {
			return nil, err
		}
		actualCount = d.kernels.mergeSymbols(symbols, scratch[oneCount:], scratch, payload)
	}
	// Without set bits in the padding, a matching count implies that the merge used only decoded symbols.
	paddingBits := binary.LittleEndian.Uint16(payload[payloadSize-2:]) >> 1 >> ((symbolCount - 1) % 16)
	if actualCount != oneCount || paddingBits != 0 {
		return nil, fmt.Errorf("a bitmap has %d set bits and the padding %#x, expected %d and 0", actualCount, paddingBits, oneCount)
	}
	return input, nil
}
