package codec

import (
	"encoding/binary"
	"io"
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
