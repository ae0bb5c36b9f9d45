package deltacodec

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
)

const (
	// A block is a candidate for a sparse block if at most one element in maxChangedDivisor has changed.
	maxChangedDivisor = 8
	maxChangeCount    = maxBlockSize / maxChangedDivisor
	// A sparse block of at most 1/smallSparseDivisor of its decoded size is used without
	// a comparison with the difference block, which takes five times as long to code.
	smallSparseDivisor = 36

	sparseHeaderSize = 4
	// bitmapWordSize is the number of bytes that one word of a change bitmap describes.
	bitmapWordSize = 64
)

// sparseHeader describes a sparse block, which lists the changed elements.
type sparseHeader struct {
	// sizeShift is the base 2 logarithm of the element size.
	sizeShift uint8
	// rotation is 1 if the sign becomes the lowest bit before the subtraction, and otherwise 0.
	// A float that is replaced by an unrelated one then still has a small difference.
	rotation uint8
	// keptBits is the number of low bits that no element changes.
	keptBits uint8
	// gapOrder and differenceOrder are the orders of the Exp-Golomb codes.
	gapOrder, differenceOrder uint8
}

func (h sparseHeader) appendTo(dst []byte) []byte {
	return append(dst, h.rotation<<7|h.sizeShift, h.keptBits, h.gapOrder, h.differenceOrder)
}

func parseSparseHeader(encoded []byte) (sparseHeader, error) {
	h := sparseHeader{sizeShift: encoded[0] & 0x7f, rotation: encoded[0] >> 7, keptBits: encoded[1], gapOrder: encoded[2], differenceOrder: encoded[3]}
	if h.sizeShift > 2 || h.keptBits >= 8<<h.sizeShift || max(h.gapOrder, h.differenceOrder) > maxGolombOrder {
		return h, fmt.Errorf("sparse header %x has an invalid element size, bit count or order", encoded)
	}
	return h, nil
}

// elementField selects the bits of an element that a sparse block codes.
type elementField struct{ shift, width, rotation, mask uint32 }

func (h sparseHeader) getField() elementField {
	width := 8<<h.sizeShift - uint32(h.keptBits)
	return elementField{shift: uint32(h.keptBits), width: width, rotation: uint32(h.rotation), mask: 1<<width - 1}
}

// extractValue returns the rotated field of word. The bits above width are undefined.
func (f elementField) extractValue(word uint32) uint32 {
	value := word >> (f.shift & 31)
	return value<<(f.rotation&1) | value>>((f.width-1)&31)&f.rotation
}

// encodeDifference maps the differences -1, 1, -2, ... of the fields to 0, 1, 2, ...
func (f elementField) encodeDifference(word, baseWord uint32) uint32 {
	unusedBits := (32 - f.width) & 31
	difference := int32(f.extractValue(word)-f.extractValue(baseWord)) << unusedBits >> unusedBits
	return uint32(difference<<1^difference>>31) - 1
}

// applyDifference is the inverse of encodeDifference. It keeps the bits outside the field.
func (f elementField) applyDifference(baseWord, code uint32) uint32 {
	value := (f.extractValue(baseWord) + ((code+1)>>1 ^ -((code + 1) & 1))) & f.mask
	return baseWord&^(f.mask<<(f.shift&31)) | (value>>(f.rotation&1)|value&f.rotation<<((f.width-1)&31))<<(f.shift&31)
}

// loadWord returns the 4 bytes at offset, with zeros for those beyond data.
func loadWord(data []byte, offset int) uint32 {
	if offset+4 <= len(data) {
		return binary.LittleEndian.Uint32(data[offset:])
	}
	var padded [4]byte
	copy(padded[:], data[offset:])
	return binary.LittleEndian.Uint32(padded[:])
}

// storeWord is the inverse of loadWord.
func storeWord(data []byte, offset int, word uint32) {
	if offset+4 <= len(data) {
		binary.LittleEndian.PutUint32(data[offset:], word)
		return
	}
	var padded [4]byte
	binary.LittleEndian.PutUint32(padded[:], word)
	copy(data[offset:], padded[:])
}

// markChanges sets a bit for each byte in which block and base, of bitmapWordSize bytes per word, differ.
func markChanges(bitmap []uint64, block, base []byte) {
	const lowBits, gatherFactor = 0x7f7f7f7f7f7f7f7f, 0x0002040810204081
	for index := range bitmap {
		part, basePart := (*[bitmapWordSize]byte)(block[index*bitmapWordSize:]), (*[bitmapWordSize]byte)(base[index*bitmapWordSize:])
		var word uint64
		for offset := 0; offset < bitmapWordSize-7; offset += 8 {
			changed := binary.LittleEndian.Uint64(part[offset:]) ^ binary.LittleEndian.Uint64(basePart[offset:])
			word |= ((changed&lowBits + lowBits) | changed) &^ lowBits * gatherFactor >> 56 << offset
		}
		bitmap[index] = word
	}
}

// sparseEncoder is the reusable memory for sparse blocks.
type sparseEncoder struct {
	bitmap  [maxBlockSize / bitmapWordSize]uint64
	offsets [maxChangeCount + 3]uint16
	// words and baseWords start with the changed elements.
	words, baseWords [maxChangeCount]uint32
	// payload holds two codes of at most 33 and 65 bits for each change.
	payload [13*maxChangeCount + golombPaddingSize]byte
}

// findChanges returns the offsets of the changed elements, or nil if they are too many for a sparse block.
func (e *sparseEncoder) findChanges(kernels *kernelSet, block, base []byte, elementSize int) []uint16 {
	bitmap := e.bitmap[:len(block)/bitmapWordSize]
	kernels.markChanges(bitmap, block, base)
	if start := len(bitmap) * bitmapWordSize; start < len(block) {
		var tail, baseTail [bitmapWordSize]byte
		copy(tail[:], block[start:])
		copy(baseTail[:], base[start:])
		bitmap = bitmap[:len(bitmap)+1]
		markChanges(bitmap[len(bitmap)-1:], tail[:], baseTail[:])
	}
	changeCount, firstBytes := 0, ^uint64(0)/(1<<elementSize-1)
	for index, word := range bitmap {
		word |= word >> (elementSize >> 1 & 3)
		bitmap[index] = (word | word>>(elementSize>>2&1)) & firstBytes
		if changeCount += bits.OnesCount64(bitmap[index]); changeCount*maxChangedDivisor*elementSize > len(block) {
			return nil
		}
	}
	offsets := e.offsets[:]
	for index, word := range bitmap {
		// Storing three offsets whatever their number avoids a branch that would be unpredictable.
		count := bits.OnesCount64(word)
		for position := range offsets[:max(count, 3)] {
			offsets[position], word = uint16(index*bitmapWordSize+bits.TrailingZeros64(word)), word&(word-1)
		}
		offsets = offsets[count:]
	}
	return e.offsets[:changeCount]
}

// encodeChanges returns the codes of the elements at offsets, which is not empty.
func (e *sparseEncoder) encodeChanges(offsets []uint16, block, base []byte, elementSize int) (_ sparseHeader, payload []byte) {
	var changedBits uint32
	for index, offset := range offsets {
		e.words[index], e.baseWords[index] = loadWord(block, int(offset)), loadWord(base, int(offset))
		changedBits |= e.words[index] ^ e.baseWords[index]
	}
	header := sparseHeader{sizeShift: uint8(elementSize / 2), keptBits: uint8(bits.TrailingZeros32(changedBits))}
	e.selectCodes(&header, offsets)
	writer, field, nextElement := golombWriter{}, header.getField(), uint32(0)
	for index, offset := range offsets {
		element := uint32(offset) >> (header.sizeShift & 3)
		writer = writer.writeCode(e.payload[:], element-nextElement, header.gapOrder)
		writer = writer.writeCode(e.payload[:], field.encodeDifference(e.words[index], e.baseWords[index]), header.differenceOrder)
		nextElement = element + 1
	}
	return header, e.payload[:writer.getSize()]
}

// selectCodes sets the rotation and the orders of header from a sample. An order is the mean bit length of its values.
func (e *sparseEncoder) selectCodes(header *sparseHeader, offsets []uint16) {
	const maxSampleCount = 96
	field := header.getField()
	rotatedField := field
	rotatedField.rotation = 1
	var sampleCount, gapBits, differenceBits, rotatedBits int
	for index := 0; index < len(offsets); index += 1 + len(offsets)/maxSampleCount {
		sampleCount++
		differenceBits += bits.Len32(field.encodeDifference(e.words[index], e.baseWords[index]))
		rotatedBits += bits.Len32(rotatedField.encodeDifference(e.words[index], e.baseWords[index]))
		if index > 0 {
			gapBits += bits.Len16((offsets[index]-offsets[index-1])>>header.sizeShift - 1)
		}
	}
	if rotatedBits < differenceBits {
		header.rotation, differenceBits = 1, rotatedBits
	}
	header.gapOrder, header.differenceOrder = uint8(gapBits/sampleCount), uint8(differenceBits/sampleCount)
}

// encodeSparseBlock prepends the bytes from start that correspond to base as a sparse block, and reports whether it did.
func (e *pieceEncoder) encodeSparseBlock(start int, base []byte, formatIndex int) bool {
	block, elementSize := e.piece[start:][:len(base)], elementFormats[formatIndex].size
	if e.isFast && isDense(block, base, elementSize) {
		return false
	}
	offsets := e.sparse.findChanges(e.group.kernels, block, base, elementSize)
	if len(offsets) == 0 {
		return false
	}
	header, payload := e.sparse.encodeChanges(offsets, block, base, elementSize)
	if !e.isFast && len(payload)*smallSparseDivisor > len(block) && float64(len(payload)) > e.estimateDifferenceSize(formatIndex, block, base) {
		return false
	}
	parameters := binary.AppendUvarint(header.appendTo(make([]byte, 0, 16)), uint64(len(offsets)))
	e.prependPlainBlock(start + len(block))
	e.prependBlock(blockSparse, start, binary.AppendUvarint(parameters, uint64(len(payload))), payload)
	return true
}

// isDense reports whether so many sampled runs of block have changed that findChanges would almost certainly fail.
func isDense(block, base []byte, elementSize int) bool {
	const runCount, runElementCount, minChangedRunCount = 16, 4, 11
	changedCount, runSize := 0, runElementCount*elementSize
	for run := range runCount {
		if start := run * (len(block) - runSize) / (runCount - 1); !bytes.Equal(block[start:][:runSize], base[start:][:runSize]) {
			changedCount++
		}
	}
	return changedCount >= minChangedRunCount
}

// isSparse reports whether a sample of data has so few changed bytes that a low-rank term cannot help.
func isSparse(data, base []byte) bool {
	const sampleCount = 127
	changedCount, step := 0, len(data)/sampleCount|1
	for offset := 0; offset < len(data); offset += step {
		if data[offset] != base[offset] {
			changedCount++
		}
	}
	return changedCount*step*maxChangedDivisor < len(data)
}

func (d *decoder) decodeSparseBlock(block, base []byte) error {
	encoded, err := d.input.ReadBytes(sparseHeaderSize)
	if err != nil {
		return err
	}
	header, headerErr := parseSparseHeader(encoded)
	changeCount, countErr := binary.ReadUvarint(&d.input)
	payload, payloadErr := d.input.ReadLengthPrefixed()
	if err := errors.Join(headerErr, countErr, payloadErr); err != nil {
		return err
	}
	var padding [2 * golombPaddingSize]byte
	d.codes = append(append(d.codes[:0], payload...), padding[:]...)
	copy(block, base)
	codes, field, elementCount := d.codes, header.getField(), uint64(len(block)>>header.sizeShift)
	var element uint64
	var position uint
	for range changeCount {
		var gap, difference uint32
		gap, position = readGolombCode(codes, position, header.gapOrder)
		difference, position = readGolombCode(codes, position, header.differenceOrder)
		if element += uint64(gap); element >= elementCount || position > 8*uint(len(payload)) {
			return fmt.Errorf("change of element %d, ending at bit %d, is outside %d elements or %d bytes of codes", element, position, elementCount, len(payload))
		}
		offset := int(element) << (header.sizeShift & 3)
		storeWord(block, offset, field.applyDifference(loadWord(block, offset), difference))
		element++
	}
	return nil
}
