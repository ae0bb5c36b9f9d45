package codec

import (
	"encoding/binary"
	"io"

	"rackswarm/internal/format/codec/wavelet"
)

// Cursor is the unread part of an encoded piece. Its methods fail with
// io.ErrUnexpectedEOF at the end of the input.
type Cursor []byte

// ReadBytes returns the next count bytes, without a copy.
func (c *Cursor) ReadBytes(count uint64) ([]byte, error) {
	if count > uint64(len(*c)) {
		return nil, io.ErrUnexpectedEOF
	}
	data := (*c)[:count]
	*c = (*c)[count:]
	return data, nil
}

// ReadByte returns the next byte.
func (c *Cursor) ReadByte() (byte, error) {
	data, err := c.ReadBytes(1)
	if err != nil {
		return 0, err
	}
	return data[0], nil
}

// ReadLengthPrefixed reads a uvarint, and returns that many following bytes.
func (c *Cursor) ReadLengthPrefixed() ([]byte, error) {
	length, prefixSize := binary.Uvarint(*c)
	if prefixSize <= 0 {
		return nil, io.ErrUnexpectedEOF
	}
	*c = (*c)[prefixSize:]
	return c.ReadBytes(length)
}

// AppendLengthPrefixed appends data to dst in the form that ReadLengthPrefixed reads.
func AppendLengthPrefixed(dst, data []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(data))), data...)
}

// ReadWaveletTree reads a length-prefixed tree of symbolCount symbols, and returns them in the memory of decoder.
func (c *Cursor) ReadWaveletTree(decoder *wavelet.Decoder, symbolCount int) ([]byte, error) {
	encoded, err := c.ReadLengthPrefixed()
	if err != nil {
		return nil, err
	}
	return decoder.Decode(encoded, symbolCount)
}

// ReadPlainBytes fills dst from a length-prefixed payload, which is raw if it has the length of dst, and otherwise encoded.
func (c *Cursor) ReadPlainBytes(dst []byte) error {
	payload, err := c.ReadLengthPrefixed()
	if err != nil {
		return err
	}
	if len(payload) != len(dst) {
		return Decode(dst, payload)
	}
	copy(dst, payload)
	return nil
}
