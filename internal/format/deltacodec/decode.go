package deltacodec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec/fastblock"
)

// decoder is the reusable memory of one Decode call.
type decoder struct {
	group  group
	stream stream
	input  codec.Cursor

	// tail holds the end of the input, so that the kernels may read past it.
	tail       [maxGroupStreamBytes]byte
	nonzeros   []byte
	codes      []byte // the payload of a sparse block, with padding
	prediction prediction
	fast       fastblock.Decoder
}

var decoderPool = sync.Pool{New: func() any { return &decoder{group: group{kernels: fastestKernels}} }}

// Decode reconstructs a piece in dst from a delta and from base, which is as long
// as dst. It fails unless encoded yields exactly that many bytes. dst may be base
// itself, and must not overlap encoded.
func Decode(dst, encoded, base []byte) error {
	d := decoderPool.Get().(*decoder)
	defer decoderPool.Put(d)
	if err := d.decodePiece(dst, encoded, base); err != nil {
		return fmt.Errorf("decode a delta of %d bytes into a piece of %d bytes: %w", len(encoded), len(dst), err)
	}
	return nil
}

func (d *decoder) decodePiece(dst, encoded, base []byte) error {
	if !IsDelta(encoded) {
		return fmt.Errorf("first byte is not version %d", formatVersion)
	}
	d.input = encoded[1:]
	defer func() { d.input, d.stream.data = nil, nil }()
	bodySize := len(dst) - seedSize
	if bodySize < minBlockSize {
		return errors.New("the piece is too small for a delta")
	}
	d.openStream()
	d.stream.popStates()
	if err := d.closeStream(); err != nil {
		return err
	}
	if err := d.decodeBlocks(dst, base, bodySize, true); err != nil {
		return err
	}
	if len(d.input) > 0 {
		return fmt.Errorf("%d bytes follow the last block", len(d.input))
	}
	return d.stream.recoverSeed(dst[bodySize:])
}

// decodeBlocks decodes dst[:bodySize]. Only the matrix of a prediction may extend beyond that, into the seed.
func (d *decoder) decodeBlocks(dst, base []byte, bodySize int, allowsPrediction bool) error {
	for offset, previousTag := 0, byte(blockCopy); offset < bodySize; {
		tag, size, err := d.readBlockHeader(len(dst)-offset, previousTag)
		switch {
		case err != nil:
		case tag == blockPrediction && allowsPrediction:
			err = d.decodePrediction(dst[offset:offset+size], base[offset:offset+size], min(size, bodySize-offset))
		case offset+size > bodySize:
			err = fmt.Errorf("%d bytes overlap the seed", size)
		default:
			err = d.decodeBlock(tag, dst[offset:offset+size], base[offset:offset+size])
		}
		if err != nil {
			return fmt.Errorf("block at offset %d: %w", offset, err)
		}
		offset, previousTag = offset+size, tag
	}
	return nil
}

// decodePrediction reads a term, and then the blocks of matrix[:bodySize], whose base includes that term.
func (d *decoder) decodePrediction(matrix, base []byte, bodySize int) error {
	if err := d.prediction.readParameters(&d.input, len(matrix)); err != nil {
		return err
	}
	for codes := range slices.Chunk(d.prediction.codes, maxBlockSize) {
		if err := d.decodeDifferenceBlock(codes, factorBase[:len(codes)]); err != nil {
			return err
		}
	}
	d.prediction.predictMatrix(&d.group, matrix, base)
	return d.decodeBlocks(matrix, matrix, bodySize, false)
}

// openStream lets the stream read up to maxGroupStreamBytes of input.
func (d *decoder) openStream() {
	d.stream.data, d.stream.position = d.input, 0
	if len(d.input) < maxGroupStreamBytes {
		clear(d.tail[copy(d.tail[:], d.input):])
		d.stream.data = d.tail[:]
	}
}

// closeStream consumes the input that the stream has read.
func (d *decoder) closeStream() error {
	_, err := d.input.ReadBytes(uint64(d.stream.position))
	return err
}

// readBlockHeader enforces the limits that bound the number of blocks in a piece.
func (d *decoder) readBlockHeader(maxSize int, previousTag byte) (tag byte, _ int, err error) {
	if tag, err = d.input.ReadByte(); err != nil {
		return 0, 0, err
	}
	size, err := binary.ReadUvarint(&d.input)
	switch {
	case err != nil:
		return 0, 0, err
	case size > uint64(maxSize), tag != blockPlain && tag != blockPrediction && (size < minBlockSize || size > maxBlockSize):
		return 0, 0, fmt.Errorf("invalid size %d for tag %d, with %d bytes left", size, tag, maxSize)
	case tag == blockPlain && previousTag == blockPlain:
		return 0, 0, errors.New("plain block follows a plain block")
	}
	return tag, int(size), nil
}

func (d *decoder) decodeBlock(tag byte, block, base []byte) error {
	switch tag {
	case blockPlain:
		return d.input.ReadPlainBytes(block)
	case blockCopy:
		copy(block, base)
		return nil
	case blockDifference:
		return d.decodeDifferenceBlock(block, base)
	case blockFast:
		return d.fast.Decode(block, base, &d.input)
	case blockSparse:
		return d.decodeSparseBlock(block, base)
	default:
		return fmt.Errorf("invalid tag %d", tag)
	}
}

func (d *decoder) decodeDifferenceBlock(block, base []byte) error {
	encoded, err := d.input.ReadBytes(differenceHeaderSize)
	if err != nil {
		return err
	}
	header, err := parseDifferenceHeader(encoded, len(block))
	if err != nil {
		return err
	}
	if !header.isSparse {
		return d.decodeDifferences(header, block, base)
	}
	elementSize := elementFormats[header.formatIndex].size
	d.nonzeros, _ = appendNonzeros(d.nonzeros[:0], base, base, elementSize)
	if err := d.decodeDifferences(header, d.nonzeros, d.nonzeros); err != nil {
		return err
	}
	restoreZeros(block, d.nonzeros, base, elementSize)
	return nil
}

func (d *decoder) decodeDifferences(header differenceHeader, block, base []byte) error {
	g, s := &d.group, &d.stream
	g.setFormat(header)
	tables, groupBytes, scale := getTables(header.shape), groupSize*g.format.size, identicalScale
	for start := 0; start < len(block); start += groupBytes {
		end := min(start+groupBytes, len(block))
		d.openStream()
		if scale = popScale(s, header.scaleTable, scale); scale == identicalScale {
			copy(block[start:end], base[start:end])
		} else {
			g.setScale(scale)
			g.decodeElements(s, tables, block[start:end], base[start:end])
		}
		if err := d.closeStream(); err != nil {
			return err
		}
	}
	return nil
}
