package layout

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
)

// scanner reads a file forwards through a small buffer, and skips tensor data
// without reading it. After the first error every method returns a zero value.
type scanner struct {
	file   *io.SectionReader
	buffer *bufio.Reader
	offset int64
	err    error
}

func newScanner(file *io.SectionReader) *scanner {
	return &scanner{file: file, buffer: bufio.NewReader(io.NewSectionReader(file, 0, file.Size()))}
}

// checkCondition fails the scanner unless isValid, and reports whether it has no error.
func (s *scanner) checkCondition(isValid bool) bool {
	if s.err == nil && !isValid {
		s.err = errMalformed
	}
	return s.err == nil
}

// checkRemaining reports whether count bytes can be consumed, and fails the scanner otherwise.
func (s *scanner) checkRemaining(count uint64) bool {
	if s.err == nil && count > uint64(s.file.Size()-s.offset) {
		s.err = errTruncated
	}
	return s.err == nil
}

// readBytes allocates count bytes, so the caller bounds count.
func (s *scanner) readBytes(count uint64) []byte {
	if !s.checkRemaining(count) {
		return nil
	}
	data := make([]byte, count)
	_, s.err = io.ReadFull(s.buffer, data)
	s.offset += int64(count)
	return data
}

// readLine reads a line that fits the buffer, and returns it without the newline.
func (s *scanner) readLine() string {
	line, err := s.buffer.ReadSlice('\n')
	s.offset += int64(len(line))
	if !s.checkCondition(err == nil) {
		return ""
	}
	return string(bytes.TrimSuffix(line, []byte{'\n'}))
}

// readUint reads a little-endian integer of at most 8 bytes.
func (s *scanner) readUint(size uint64) uint64 {
	if !s.checkRemaining(size) {
		return 0
	}
	var padded [8]byte
	data, err := s.buffer.Peek(int(size))
	if !s.checkCondition(err == nil) {
		return 0
	}
	copy(padded[:], data)
	s.skipBytes(size)
	return binary.LittleEndian.Uint64(padded[:])
}

// readCount is readUint for a value of at most limit.
func (s *scanner) readCount(size, limit uint64) uint64 {
	if count := s.readUint(size); s.checkCondition(count <= limit) {
		return count
	}
	return 0
}

// readShape reads rank integers of dimensionSize bytes.
func (s *scanner) readShape(rank, dimensionSize uint64) []int64 {
	shape := make([]int64, rank)
	for index := range shape {
		shape[index] = int64(s.readUint(dimensionSize))
	}
	return shape
}

func (s *scanner) readUvarint() uint64 {
	if !s.checkRemaining(1) {
		return 0
	}
	// Peek fails near the end of the file, where a short varint is still valid.
	data, _ := s.buffer.Peek(binary.MaxVarintLen64)
	value, size := binary.Uvarint(data)
	if !s.checkCondition(size > 0) {
		return 0
	}
	s.skipBytes(uint64(size))
	return value
}

func (s *scanner) skipBytes(count uint64) {
	if !s.checkRemaining(count) {
		return
	}
	s.offset += int64(count)
	if count <= uint64(s.buffer.Buffered()) {
		_, s.err = s.buffer.Discard(int(count))
		return
	}
	s.buffer.Reset(io.NewSectionReader(s.file, s.offset, s.file.Size()-s.offset))
}
