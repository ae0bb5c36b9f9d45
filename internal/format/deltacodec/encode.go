package deltacodec

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec/fastblock"
	"rackswarm/internal/format/deltacodec/lowrank"
)

// Encoder encodes pieces. It adds a low-rank term to a matrix only while that takes
// less time than the bytes that it saves, so a process shares one Encoder.
type Encoder struct {
	coreCount int
	output    rateMeter
}

// NewEncoder returns the Encoder of a process that has coreCount cores.
func NewEncoder(coreCount int) *Encoder { return &Encoder{coreCount: coreCount} }

// pieceEncoder is the reusable memory of one Encode call. It codes a piece from its
// end to its start, because a rANS stream is a stack.
type pieceEncoder struct {
	group  group
	stream stream // holds the words of one block, at the end of words
	scales []int

	piece []byte
	// output[position:] encodes the blocks from piece[encodedStart]. A negative position is an overflow.
	output                 []byte
	position, encodedStart int

	words                  [maxBlockSize + maxGroupStreamBytes]byte
	plain                  []byte
	sample, baseSample     []byte
	nonzeros, baseNonzeros []byte

	// isFast selects fast blocks instead of difference blocks, and codec.EncodeFast.
	isFast bool
	fast   fastblock.Encoder

	sparse     sparseEncoder
	budget     budget
	shape      shapeDetector
	factorizer lowrank.Factorizer
	prediction prediction
	predicted  []byte
}

var encoderPool = sync.Pool{New: func() any { return newPieceEncoder(fastestKernels) }}

func newPieceEncoder(kernels *kernelSet) *pieceEncoder {
	e := &pieceEncoder{group: group{kernels: kernels}}
	e.stream.data = e.words[:]
	return e
}

// Encode codes piece against base, which is equally long, into the memory of dst.
// It reads base only inside spans, which are ascending and disjoint.
//
// The result is that of codec.Encode wherever a delta would not be smaller. In
// particular, the caller sends the piece raw if isSmaller is false.
func (e *Encoder) Encode(dst, piece, base []byte, spans []Span) (encoded []byte, isSmaller bool) {
	memory := encoderPool.Get().(*pieceEncoder)
	defer encoderPool.Put(memory)
	memory.isFast, memory.budget = false, computeBudget(e.coreCount, e.output.estimateLinkRate(time.Now()))
	if encoded, isSmaller = memory.encodePiece(dst, piece, base, spans); isSmaller {
		e.output.addBytes(len(encoded))
	}
	return encoded, isSmaller
}

// EncodeFast is Encode for links that are faster than Encode. Its result has no low-rank
// term and no difference block, and falls back to codec.EncodeFast.
func (e *Encoder) EncodeFast(dst, piece, base []byte, spans []Span) (encoded []byte, isSmaller bool) {
	memory := encoderPool.Get().(*pieceEncoder)
	defer encoderPool.Put(memory)
	memory.isFast = true
	encoded, isSmaller = memory.encodePiece(dst, piece, base, spans)
	e.output.addBytes(len(encoded))
	return encoded, isSmaller
}

func (e *pieceEncoder) encodePlain(dst, data []byte) (encoded []byte, isSmaller bool) {
	if e.isFast {
		return codec.EncodeFast(dst, data)
	}
	return codec.Encode(dst, data)
}

func (e *pieceEncoder) encodePiece(dst, piece, base []byte, spans []Span) (encoded []byte, isSmaller bool) {
	bodySize := len(piece) - seedSize
	if bodySize < minBlockSize {
		return e.encodePlain(dst, piece)
	}
	dst = slices.Grow(dst[:0], len(piece))
	e.piece, e.encodedStart = piece, bodySize
	e.position = codec.GetMaxEncodedSize(len(piece))
	e.output = dst[:e.position]
	defer func() { e.piece, e.output = nil, nil }()

	e.stream.seedStates(piece[bodySize:])
	for _, span := range slices.Backward(spans) {
		e.encodeSpan(span, base)
	}
	if e.encodedStart == bodySize {
		return e.encodePlain(dst, piece)
	}
	e.prependPlainBlock(0)
	e.stream.position = len(e.words)
	e.stream.pushStates()
	e.prependBytes(e.words[e.stream.position:])
	e.prependBytes([]byte{formatVersion})
	if e.position < 0 || e.isPlainSmaller(piece, len(e.output)-e.position) {
		return e.encodePlain(dst, piece)
	}
	return append(dst, e.output[e.position:]...), true
}

// isPlainSmaller reports whether package codec needs at most size bytes for data.
func (e *pieceEncoder) isPlainSmaller(data []byte, size int) (isSmaller bool) {
	if size >= len(data) || size < codec.EstimateMinSize(data) {
		return size >= len(data)
	}
	e.plain, isSmaller = e.encodePlain(e.plain, data)
	return isSmaller && len(e.plain) <= size
}

func (e *pieceEncoder) prependBytes(data []byte) {
	if e.position -= len(data); e.position >= 0 {
		copy(e.output[e.position:], data)
	}
}

// prependBlock prepends the block that ends at encodedStart.
func (e *pieceEncoder) prependBlock(tag byte, start int, parameters, payload []byte) {
	e.prependBytes(payload)
	e.prependBytes(parameters)
	e.prependBytes(binary.AppendUvarint(append(make([]byte, 0, 16), tag), uint64(e.encodedStart-start)))
	e.encodedStart = start
}

// prependPlainBlock encodes the bytes from start to encodedStart, if any, without the base.
func (e *pieceEncoder) prependPlainBlock(start int) {
	if start == e.encodedStart {
		return
	}
	payload := e.piece[start:e.encodedStart]
	var isSmaller bool
	if e.plain, isSmaller = e.encodePlain(e.plain, payload); isSmaller {
		payload = e.plain
	}
	e.prependBlock(blockPlain, start, binary.AppendUvarint(make([]byte, 0, 16), uint64(len(payload))), payload)
}

// encodeSpan prepends the blocks of span, with a prediction for its whole rows if that is smaller.
func (e *pieceEncoder) encodeSpan(span Span, base []byte) {
	end, shaped := span.Offset+span.Size, span
	if e.isFast || isSparse(e.piece[span.Offset:end], base[span.Offset:end]) {
		e.encodeBlocks(span.Offset, base[span.Offset:end], span.Type)
		return
	}
	if span.RowLength == 0 {
		shaped = e.detectShape(span, base)
	}
	if header, start, isFound := findMatrix(shaped); isFound {
		matrixEnd := start + header.getMatrixSize()
		if maxSize, isFitted := e.fitPrediction(header, e.piece[start:matrixEnd], base[start:matrixEnd]); isFitted {
			e.encodeBlocks(matrixEnd, base[matrixEnd:end], span.Type)
			end = matrixEnd
			if e.encodePredictedMatrix(start, shaped.Type, int(maxSize)) {
				end = start
			}
		}
	}
	e.encodeBlocks(span.Offset, base[span.Offset:end], span.Type)
}

// encodePredictedMatrix prepends e.prediction and its blocks, unless they exceed
// maxSize. An outlier that the sample missed can spoil the prediction of its row.
func (e *pieceEncoder) encodePredictedMatrix(start int, elementType layout.ElementType, maxSize int) bool {
	position, encodedStart, states := e.position, e.encodedStart, e.stream.states
	e.prependPlainBlock(min(start+len(e.predicted), e.encodedStart)) // No block may cross the end of the matrix.
	endPosition := e.position
	e.encodeBlocks(start, e.predicted, elementType)
	e.prependPlainBlock(start)
	e.prependPrediction()
	if endPosition-e.position > maxSize {
		e.position, e.encodedStart, e.stream.states = position, encodedStart, states
		return false
	}
	return true
}

// prependPrediction prepends e.prediction, whose matrix starts at encodedStart.
func (e *pieceEncoder) prependPrediction() {
	p := &e.prediction
	for codes := p.codes; len(codes) > 0; {
		start := (len(codes) - 1) / maxBlockSize * maxBlockSize
		// It never gives up, because each code is near factorZero.
		header, _ := e.encodeDifferences(findFormatIndex(layout.FP32), codes[start:], factorBase[:len(codes)-start])
		parameters := header.marshal()
		e.prependBytes(e.words[e.stream.position:])
		e.prependBytes(parameters[:])
		codes = codes[:start]
	}
	e.plain = p.appendParameters(binary.AppendUvarint(append(e.plain[:0], blockPrediction), uint64(p.getMatrixSize())))
	e.prependBytes(e.plain)
}

// encodeBlocks encodes the bytes from start that correspond to base, except those of the seed.
func (e *pieceEncoder) encodeBlocks(start int, base []byte, elementType layout.ElementType) {
	declared := blockFormat{formatIndex: findFormatIndex(elementType)}
	format, previousEncodedSize := declared, maxBlockSize
	for size := min(len(base), len(e.piece)-seedSize-start); size > 0; {
		offset, position := (size-1)/maxBlockSize*maxBlockSize, e.position
		e.encodeBlock(start+offset, base[offset:size], &format)
		// A detection takes longer than a fast block, so its result is reused until a block is plain or grows by a quarter.
		encodedSize := position - e.position
		if !e.isFast || encodedSize == 0 || 4*encodedSize > 5*previousEncodedSize {
			format = declared
		}
		size, previousEncodedSize = offset, encodedSize
	}
}

// blockFormat is the result of detectFormat. formatIndex is negative if it is not known.
type blockFormat struct{ formatIndex, leadingBytes int }

// encodeBlock prepends the bytes from start that correspond to base as a copy, sparse, fast or
// difference block, if that is their smallest form. Otherwise they join the next plain block.
func (e *pieceEncoder) encodeBlock(start int, base []byte, format *blockFormat) {
	end := start + len(base)
	if end-start < minBlockSize {
		return
	}
	if bytes.Equal(e.piece[start:end], base) {
		e.prependPlainBlock(end)
		e.prependBlock(blockCopy, start, nil, nil)
		return
	}
	if format.formatIndex < 0 {
		format.formatIndex, format.leadingBytes = e.detectFormat(e.piece[start:end], base)
	}
	formatIndex, start, base := format.formatIndex, start+format.leadingBytes, base[format.leadingBytes:]
	end -= (end - start) % elementFormats[formatIndex].size
	if end-start < minBlockSize || e.encodeSparseBlock(start, base[:end-start], formatIndex) {
		return
	}
	block, states := e.piece[start:end], e.stream.states
	if e.isFast {
		// The comparison costs a tenth of the encoding, and encodePiece repeats it for the whole piece.
		payload := e.fast.Encode(elementFormats[formatIndex].fastFormat, block, base[:len(block)])
		if len(payload) < len(block)/2 || !e.isPlainSmaller(block, len(payload)) {
			e.prependPlainBlock(end)
			e.prependBlock(blockFast, start, nil, payload)
		}
		return
	}
	header, size := e.encodeDifferences(formatIndex, block, base[:len(block)])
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
func (e *pieceEncoder) encodeDifferences(formatIndex int, block, base []byte) (_ differenceHeader, size int) {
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
func (e *pieceEncoder) countStateBytes() int {
	bitCount := 0
	for _, state := range e.stream.states {
		bitCount += bits.Len32(state)
	}
	return bitCount / 8
}

// detectFormat encodes a sample of block in every format and alignment, and returns
// the best. leadingBytes is the offset of the first whole element.
func (e *pieceEncoder) detectFormat(block, base []byte) (formatIndex, leadingBytes int) {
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
			elements, baseElements := sample[offset:][:sampleSize], baseSample[offset:][:sampleSize]
			_, size := e.encodeDifferences(index, elements, baseElements)
			if offsets := e.sparse.findChanges(e.group.kernels, elements, baseElements, format.size); len(offsets) > 0 {
				_, payload := e.sparse.encodeChanges(offsets, elements, baseElements, format.size)
				size = min(size, sparseHeaderSize+len(payload))
			}
			if size < smallestSize {
				formatIndex, leadingBytes, smallestSize = index, offset, size
			}
			e.stream.states = states
		}
	}
	return formatIndex, leadingBytes
}
