package deltacodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/codec"
)

// encoder is the reusable memory of one Encode call. It codes a piece from its
// end to its start, because a rANS stream is a stack.
type encoder struct {
	group  group
	stream stream // holds the words of one block, at the end of words
	scales []int

	piece, base []byte
	// output[position:] encodes the blocks from piece[encodedStart]. A negative position is an overflow.
	output                 []byte
	position, encodedStart int

	words                  [maxBlockSize + maxGroupStreamBytes]byte
	plain                  []byte
	sample, baseSample     []byte
	nonzeros, baseNonzeros []byte
}

var encoderPool = sync.Pool{New: func() any { return newEncoder(fastestKernels) }}

func newEncoder(kernels *kernelSet) *encoder {
	e := &encoder{group: group{kernels: kernels}}
	e.stream.data = e.words[:]
	return e
}

// Encode codes piece against base, which is equally long, into the memory of dst.
// It reads base only inside spans, which are ascending and disjoint.
//
// The result is that of codec.Encode wherever a delta would not be smaller. In
// particular, the caller sends the piece raw if isSmaller is false.
func Encode(dst, piece, base []byte, spans []Span) (encoded []byte, isSmaller bool) {
	e := encoderPool.Get().(*encoder)
	defer encoderPool.Put(e)
	return e.encodePiece(dst, piece, base, spans)
}

func (e *encoder) encodePiece(dst, piece, base []byte, spans []Span) (encoded []byte, isSmaller bool) {
	bodySize := len(piece) - seedSize
	if bodySize < minBlockSize {
		return codec.Encode(dst, piece)
	}
	dst = slices.Grow(dst[:0], len(piece))
	e.piece, e.base, e.encodedStart = piece, base, bodySize
	e.position = codec.GetMaxEncodedSize(len(piece))
	e.output = dst[:e.position]
	defer func() { e.piece, e.base, e.output = nil, nil, nil }()

	e.stream.seedStates(piece[bodySize:])
	for _, span := range slices.Backward(spans) {
		size := min(span.Size, bodySize-span.Offset)
		for offset := (size - 1) / maxBlockSize * maxBlockSize; offset >= 0 && size > 0; offset -= maxBlockSize {
			e.encodeBlock(span.Offset+offset, span.Offset+min(offset+maxBlockSize, size), span.Type)
		}
	}
	if e.encodedStart == bodySize {
		return codec.Encode(dst, piece)
	}
	e.prependPlainBlock(0)
	e.stream.position = len(e.words)
	e.stream.pushStates()
	e.prependBytes(e.words[e.stream.position:])
	e.prependBytes([]byte{formatVersion})
	if e.position < 0 || e.isPlainSmaller(piece, len(e.output)-e.position) {
		return codec.Encode(dst, piece)
	}
	return append(dst, e.output[e.position:]...), true
}

// isPlainSmaller reports whether package codec needs at most size bytes for data.
func (e *encoder) isPlainSmaller(data []byte, size int) (isSmaller bool) {
	if size >= len(data) || size < codec.EstimateMinSize(data) {
		return size >= len(data)
	}
	e.plain, isSmaller = codec.Encode(e.plain, data)
	return isSmaller && len(e.plain) <= size
}

func (e *encoder) prependBytes(data []byte) {
	if e.position -= len(data); e.position >= 0 {
		copy(e.output[e.position:], data)
	}
}

// prependBlock prepends the block that ends at encodedStart.
func (e *encoder) prependBlock(tag byte, start int, parameters, payload []byte) {
	e.prependBytes(payload)
	e.prependBytes(parameters)
	e.prependBytes(binary.AppendUvarint(append(make([]byte, 0, 16), tag), uint64(e.encodedStart-start)))
	e.encodedStart = start
}

// prependPlainBlock encodes the bytes from start to encodedStart, if any, without the base.
func (e *encoder) prependPlainBlock(start int) {
	if start == e.encodedStart {
		return
	}
	payload := e.piece[start:e.encodedStart]
	var isSmaller bool
	if e.plain, isSmaller = codec.Encode(e.plain, payload); isSmaller {
		payload = e.plain
	}
	e.prependBlock(blockPlain, start, binary.AppendUvarint(make([]byte, 0, 16), uint64(len(payload))), payload)
}

// encodeBlock prepends piece[start:end] as a copy or a difference block if that
// pays. Otherwise its bytes join the next plain block.
func (e *encoder) encodeBlock(start, end int, elementType layout.ElementType) {
	if end-start < minBlockSize {
		return
	}
	if bytes.Equal(e.piece[start:end], e.base[start:end]) {
		e.prependPlainBlock(end)
		e.prependBlock(blockCopy, start, nil, nil)
		return
	}
	formatIndex := findFormatIndex(elementType)
	if formatIndex < 0 {
		var leadingBytes int
		formatIndex, leadingBytes = e.detectFormat(e.piece[start:end], e.base[start:end])
		start += leadingBytes
	}
	end -= (end - start) % elementFormats[formatIndex].size
	if end-start < minBlockSize {
		return
	}
	block, states := e.piece[start:end], e.stream.states
	header, size := e.encodeDifferences(formatIndex, block, e.base[start:end])
	if e.isPlainSmaller(block, size) {
		e.stream.states = states
		return
	}
	parameters := header.marshal()
	e.prependPlainBlock(end)
	e.prependBlock(blockDifference, start, parameters[:], e.words[e.stream.position:])
}

// encodeDifferences replaces the words of the stream with those of block. It returns
// the size of the difference block, or len(block) if it has given up.
func (e *encoder) encodeDifferences(formatIndex int, block, base []byte) (_ differenceHeader, size int) {
	header, blockSize, g, s := differenceHeader{formatIndex: formatIndex}, len(block), &e.group, &e.stream
	format := &elementFormats[formatIndex]
	if format.exponentBits > 0 && hasManyZeros(base, format.size) {
		if e.nonzeros, header.isSparse = appendNonzeros(e.nonzeros[:0], block, base, format.size); header.isSparse {
			e.baseNonzeros, _ = appendNonzeros(e.baseNonzeros[:0], base, base, format.size)
			block, base = e.nonzeros, e.baseNonzeros
		}
	}
	if format.elementType == layout.FP32 {
		header.droppedBits = countDroppedBits(block)
	}
	g.setFormat(header)
	if !e.selectScales(&header, block, base) {
		return header, blockSize
	}

	s.position = len(s.data)
	size = differenceHeaderSize + 4 - e.countStateBytes()
	tables, groupBytes := getTables(header.shape), groupSize*format.size
	for index, scale := range slices.Backward(e.scales) {
		if s.position < maxGroupStreamBytes {
			return header, blockSize
		}
		if scale != identicalScale {
			start, end := index*groupBytes, min((index+1)*groupBytes, len(block))
			g.setScale(scale)
			g.encodeElements(s, tables, block[start:end], base[start:end])
		}
		previousScale := identicalScale
		if index > 0 {
			previousScale = e.scales[index-1]
		}
		pushScale(s, header.scaleTable, scale, previousScale)
	}
	return header, size + len(s.data) - s.position + e.countStateBytes()
}

// countStateBytes returns the information that the states hold.
func (e *encoder) countStateBytes() int {
	bitCount := 0
	for _, state := range e.stream.states {
		bitCount += bits.Len32(state)
	}
	return bitCount / 8
}

// detectFormat encodes a sample of block in every format and alignment, and returns
// the best. leadingBytes is the offset of the first whole element.
func (e *encoder) detectFormat(block, base []byte) (formatIndex, leadingBytes int) {
	const runCount, runSize, maxElementSize = 4, 256, 4
	sample, baseSample := e.sample[:0], e.baseSample[:0]
	for run := range runCount {
		// A run starts at changed bytes, because unchanged bytes cost nothing in any format.
		start := (2*run + 1) * len(block) / (2 * runCount) &^ (runSize - 1)
		for start+2*runSize <= len(block) && bytes.Equal(block[start:start+runSize], base[start:start+runSize]) {
			start += runSize
		}
		end := start + min(runSize, len(block)-start)&^(maxElementSize-1)
		sample, baseSample = append(sample, block[start:end]...), append(baseSample, base[start:end]...)
	}
	e.sample, e.baseSample = sample, baseSample

	states, sampleSize := e.stream.states, len(sample)-maxElementSize
	smallestSize := sampleSize
	for index, format := range elementFormats {
		for offset := range format.size {
			_, size := e.encodeDifferences(index, sample[offset:][:sampleSize], baseSample[offset:][:sampleSize])
			if size < smallestSize {
				formatIndex, leadingBytes, smallestSize = index, offset, size
			}
			e.stream.states = states
		}
	}
	return formatIndex, leadingBytes
}
