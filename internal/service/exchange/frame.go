package exchange

import (
	"encoding/binary"
	"fmt"

	"rackswarm/internal/core/swarm"
)

const (
	// headerBytes is the size of a frame header.
	headerBytes = 24
	// requestIDBytes precede the header in a message.
	requestIDBytes = 8
)

// frameKind is the first field of a frame header.
type frameKind uint32

// The frames that a downloader sends.
const (
	kindRequestInRack frameKind = iota + 1
	kindRequestCrossRack
	kindCancel
)

// The frames that an uploader sends, one per request and in any order.
const (
	kindRawPiece frameKind = iota + 16
	kindEncodedPiece
	kindBusy
	kindMissing
	kindCancelled
)

// pieceKey identifies a piece on this node and on the wire.
type pieceKey struct {
	content swarm.ContentID
	index   int
}

// header starts every frame. It names no request, so the frame of a piece is
// the same for every receiver and is cached whole.
type header struct {
	kind         frameKind
	key          pieceKey
	payloadBytes int
	// encoding is the smallest form that a request accepts. In a piece's frame it is the
	// form that the sender has tried: the payload is the smallest of it and the simpler ones.
	encoding encoding
}

// appendTo appends the encoded header to destination.
func (h header) appendTo(destination []byte) []byte {
	destination = binary.BigEndian.AppendUint32(destination, uint32(h.kind))
	destination = binary.BigEndian.AppendUint64(destination, uint64(h.key.content))
	destination = binary.BigEndian.AppendUint32(destination, uint32(h.key.index))
	destination = binary.BigEndian.AppendUint32(destination, uint32(h.payloadBytes))
	return binary.BigEndian.AppendUint32(destination, uint32(h.encoding))
}

// decodeHeader decodes the first headerBytes of encoded. The caller validates the fields.
func decodeHeader(encoded []byte) header {
	return header{
		kind: frameKind(binary.BigEndian.Uint32(encoded)),
		key: pieceKey{
			content: swarm.ContentID(binary.BigEndian.Uint64(encoded[4:])),
			index:   int(binary.BigEndian.Uint32(encoded[12:])),
		},
		payloadBytes: int(binary.BigEndian.Uint32(encoded[16:])),
		encoding:     encoding(binary.BigEndian.Uint32(encoded[20:])),
	}
}

// encodeMessage returns the link message for a request, its cancellation or its refusal.
func (h header) encodeMessage(requestID uint64) []byte {
	return h.appendTo(binary.BigEndian.AppendUint64(make([]byte, 0, requestIDBytes+headerBytes), requestID))
}

func decodeMessage(message []byte) (requestID uint64, _ header, _ error) {
	if len(message) != requestIDBytes+headerBytes {
		return 0, header{}, fmt.Errorf("message has %d bytes, expected %d", len(message), requestIDBytes+headerBytes)
	}
	return binary.BigEndian.Uint64(message), decodeHeader(message[requestIDBytes:]), nil
}

// getFallbackEncoding returns the second delta that a request accepts, or encodingRaw.
// A request has no payload, so the field of its size holds that encoding.
func (h header) getFallbackEncoding() encoding { return encoding(h.payloadBytes) }

// acceptsEncoding reports whether the request h may be answered in that encoding.
func (h header) acceptsEncoding(answered encoding) bool {
	smallest := answered &^ encodingFastFlag
	return answered == encodingRaw || h.encoding != encodingRaw && smallest != encodingRaw &&
		(smallest == encodingPlain || smallest == h.encoding&^encodingFastFlag || smallest == h.getFallbackEncoding())
}

// validateRequest checks a header that a downloader sent.
func (h header) validateRequest() error {
	if h.kind < kindRequestInRack || h.kind > kindCancel || h.payloadBytes != 0 && h.encoding < firstDeltaEncoding {
		return fmt.Errorf("frame of kind %d with %d payload bytes is not a request", h.kind, h.payloadBytes)
	}
	return nil
}

// validateResponse checks that the header answers request, for a piece of pieceBytes.
func (h header) validateResponse(request header, pieceBytes int) error {
	if h.key != request.key {
		return fmt.Errorf("response is for piece %d of content %d, expected piece %d of content %d",
			h.key.index, h.key.content, request.key.index, request.key.content)
	}
	if !request.acceptsEncoding(h.encoding) {
		return fmt.Errorf("response has encoding %d, expected at most %d", h.encoding, request.encoding)
	}
	isValid := false
	switch h.kind {
	case kindRawPiece:
		isValid = h.payloadBytes == pieceBytes
	case kindEncodedPiece:
		isValid = h.encoding != encodingRaw && h.payloadBytes > 0 && h.payloadBytes < pieceBytes
	case kindBusy, kindMissing, kindCancelled:
		isValid = h.payloadBytes == 0
	default:
	}
	if !isValid {
		return fmt.Errorf("frame of kind %d with %d payload bytes does not answer a request of kind %d for %d bytes",
			h.kind, h.payloadBytes, request.kind, pieceBytes)
	}
	return nil
}
