package piecelink

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

const (
	// MaxMessageBytes bounds a message and a greeting.
	MaxMessageBytes = 64 << 10
	// MaxHeaderBytes bounds Payload.Header.
	MaxHeaderBytes = 255
	// MaxPayloadBytes bounds Payload.Ciphertext.
	MaxPayloadBytes = 1 << 30
)

type frameKind uint64

// The kinds of frames, with the meaning of their fields and data.
const (
	kindJoin            frameKind = iota + 1 // link ID, role, 1 if remote; greeting
	kindJoined                               // none
	kindMessage                              // message
	kindBlock                                // payload ID, payload size, offset, length; the header if the offset is 0
	kindProbe                                // none
	kindProbeResponse                        // clock, and the fields of flowcontrol.SenderState
	kindConnectionCount                      // count
)

// frame is the unit of a connection inside TLS. Its kind, its fields and the length of its data are varints.
type frame struct {
	kind   frameKind
	fields [4]uint64
	data   []byte
}

func (f *frame) appendTo(destination []byte) []byte {
	destination = binary.AppendUvarint(destination, uint64(f.kind))
	for _, field := range f.fields {
		destination = binary.AppendUvarint(destination, field)
	}
	return append(binary.AppendUvarint(destination, uint64(len(f.data))), f.data...)
}

// readFrom replaces f, and reuses the memory of its data.
func (f *frame) readFrom(reader *bufio.Reader) (err error) {
	var values [len(f.fields) + 2]uint64
	for index := range values {
		if values[index], err = binary.ReadUvarint(reader); err != nil {
			return fmt.Errorf("read frame: %w", err)
		}
	}
	dataBytes := values[len(values)-1]
	if dataBytes > MaxMessageBytes {
		return fmt.Errorf("frame has %d bytes of data, expected at most %d", dataBytes, MaxMessageBytes)
	}
	f.kind, f.fields, f.data = frameKind(values[0]), [4]uint64(values[1:]), slices.Grow(f.data[:0], int(dataBytes))[:dataBytes]
	if _, err := io.ReadFull(reader, f.data); err != nil {
		return fmt.Errorf("read frame data: %w", err)
	}
	return nil
}
