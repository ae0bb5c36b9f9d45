package wavelet

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// minSymbolsPerLeaf is the mean below which the headers of a subtree exceed what it saves.
const minSymbolsPerLeaf = 8

// Encoder holds reusable memory. Its zero value is ready for use.
type Encoder struct {
	kernels *kernelSet
	tree    treeBuilder
	// A node's symbols occupy the same range of either buffer.
	buffers [2][]byte
	output  []byte
}

// Encode returns the encoding of symbols, which is at most one byte longer than they are.
// It is valid until the next call.
func (e *Encoder) Encode(symbols []byte) []byte {
	copy(e.GetInputBuffer(len(symbols)), symbols)
	if encoded := e.EncodeInputBuffer(); len(encoded) <= len(symbols) {
		return encoded
	}
	e.output = append(append(e.output[:0], nodeRaw), symbols...)
	return e.output
}

// GetInputBuffer returns the memory into which the caller of EncodeInputBuffer writes symbolCount symbols.
func (e *Encoder) GetInputBuffer(symbolCount int) []byte {
	for index := range e.buffers {
		e.buffers[index] = resizeBuffer(e.buffers[index], symbolCount+paddingSize)
	}
	return e.buffers[0][:symbolCount]
}

// EncodeInputBuffer is Encode without its copy and its bound on the size. It overwrites the input buffer.
func (e *Encoder) EncodeInputBuffer() []byte {
	e.kernels, e.output = cmp.Or(e.kernels, fastestKernels), e.output[:0]
	symbolCount := len(e.buffers[0]) - paddingSize
	e.appendNode(e.tree.buildTree(e.buffers[0][:symbolCount]), e.buffers[0], e.buffers[1], symbolCount)
	return e.output
}

// appendNode encodes the first symbolCount bytes of symbols. It may overwrite all of symbols and scratch.
func (e *Encoder) appendNode(node *treeNode, symbols, scratch []byte, symbolCount int) {
	for node.leafCount > 1 && symbolCount >= minSymbolsPerLeaf*int(node.leafCount) {
		// The header's size is that of the expected count, so the bitmap seldom moves.
		var header [binary.MaxVarintLen64]byte
		headerSize := binary.PutUvarint(header[:], uint64(symbolCount)*uint64(node.children[1].weight)/uint64(node.weight))
		start, bitmapSize := len(e.output), getBitmapSize(symbolCount)
		e.output = slices.Grow(e.output, len(header)+bitmapSize+paddingSize)
		bitmap := e.output[start+headerSize : start+headerSize+bitmapSize]
		oneCount := e.kernels.classifySymbols(bitmap, symbols[:symbolCount], &node.children[1].members)
		if oneCount == symbolCount {
			node = node.children[1]
			continue
		}
		if zeroCount := symbolCount - oneCount; oneCount > 0 {
			if !node.children[0].isConstant() || !node.children[1].isConstant() {
				e.kernels.partitionSymbols(symbols, scratch[zeroCount:], bitmap)
			}
			actualSize := binary.PutUvarint(header[:], uint64(nodeConstant+oneCount))
			if e.output = e.output[:start+actualSize+bitmapSize]; actualSize != headerSize {
				copy(e.output[start+actualSize:], bitmap)
			}
			copy(e.output[start:], header[:actualSize])
			e.appendNode(node.children[1], scratch[zeroCount:], symbols[zeroCount:], oneCount)
			symbolCount = zeroCount
		}
		node = node.children[0]
	}
	if node.isConstant() {
		e.output = append(e.output, nodeConstant, byte(node.symbol))
	} else {
		e.output = append(append(e.output, nodeRaw), symbols[:symbolCount]...)
	}
}
