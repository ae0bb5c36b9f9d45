package exchange

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/transport"
)

// payloadCipher is the encryption of a frame's payload. On the wire it is added to the frame's kind: a
// transport.PayloadKey then follows the header, and the payload follows outside TLS. A header in memory never has it.
type payloadCipher uint32

const (
	cipherNone payloadCipher = 0
	// cipherGCM is for encoded pieces, so that no decoder reads unauthenticated input.
	cipherGCM payloadCipher = 256
	// cipherCTR takes half the time and has no tag. It is for raw pieces, which Content.WritePiece verifies before any other use.
	cipherCTR payloadCipher = 512
)

// ctrSuspension is how long a peer must send authenticated payloads after one in cipherCTR has failed verification.
const ctrSuspension = time.Minute

// removeCipher returns the cipher of a received header, and removes it from the kind.
// An invalid one stays there, so that validateResponse fails.
func (h *header) removeCipher(acceptsCTR bool) payloadCipher {
	cipher := cipherNone
	switch {
	case h.payloadBytes == 0:
	case h.kind&frameKind(cipherGCM) != 0:
		cipher = cipherGCM
	case acceptsCTR && h.kind == kindRawPiece+frameKind(cipherCTR):
		cipher = cipherCTR
	}
	h.kind -= frameKind(cipher)
	return cipher
}

// getCiphertext returns the payload of an encrypted frame, with its authentication tag if it has one.
func (f *frameBuffer) getCiphertext() []byte {
	if f.cipher == cipherCTR {
		return f.getPayload()
	}
	return f.bytes[headerBytes : len(f.bytes)+transport.PayloadOverhead]
}

// encryptPayload returns the encrypted form of a plaintext frame, of which it takes ownership. A payload beyond
// maxDecryptedBytes is left to TLS, so that its receiver needs no second buffer.
func (f *frameBuffer) encryptPayload() *frameBuffer {
	switch h, payload := decodeHeader(f.bytes), f.getPayload(); {
	case len(payload) > maxDecryptedBytes:
	case h.kind == kindRawPiece:
		defer f.release()
		encrypted := allocateEncryptedFrame(h, cipherCTR)
		encrypted.key = transport.NewPayloadKey()
		encrypted.key.XORKeyStream(encrypted.getPayload(), payload)
		return encrypted
	default:
		f.cipher = cipherGCM
		f.key, _ = transport.EncryptPayload(payload)
	}
	return f
}

// usePlaintext calls use with f, or with a temporary decrypted copy if f is encrypted.
func (f *frameBuffer) usePlaintext(use func(plaintext *frameBuffer) error) error {
	if f.cipher == cipherNone {
		return use(f)
	}
	plaintext := allocateFrame(header{payloadBytes: len(f.getPayload())})
	defer plaintext.release()
	copy(plaintext.bytes, f.bytes[:headerBytes])
	if f.cipher == cipherCTR {
		f.key.XORKeyStream(plaintext.getPayload(), f.getCiphertext())
	} else if err := f.key.DecryptPayload(plaintext.getPayload(), f.getCiphertext()); err != nil {
		return err
	}
	return use(plaintext)
}

func (c *connection) acceptsDetached(cipher payloadCipher) bool {
	return cipher == cipherGCM && c.hello.GetAcceptsDetachedPayloads() || cipher == cipherCTR && c.hello.GetAcceptsCtrPayloads()
}

// sendFrame sends the payload of frame detached if it is encrypted and the peer accepts its cipher, and otherwise inside TLS.
func (c *connection) sendFrame(frame *frameBuffer, isSpliced bool) error {
	if !c.acceptsDetached(frame.cipher) {
		return frame.usePlaintext(func(plaintext *frameBuffer) error { return c.WriteBuffers(plaintext.bytes) })
	}
	message := slices.Concat(frame.bytes[:headerBytes], frame.key[:])
	flags, send := frameKind(frame.cipher), c.WriteDetached
	if isSpliced {
		flags, send = flags|kindReceiptFlag, c.SpliceDetached
	}
	binary.BigEndian.PutUint32(message, binary.BigEndian.Uint32(message)|uint32(flags))
	return send(message, frame.getCiphertext())
}

// readFrame fills frame with what follows its header.
func (d *downloader) readFrame(conn *connection, frame *frameBuffer, hasBudget bool) error {
	if frame.cipher == cipherNone {
		return d.readPayload(conn.reader, frame.getPayload(), hasBudget)
	}
	if _, err := io.ReadFull(conn.reader, frame.key[:]); err != nil {
		return fmt.Errorf("read payload key: %w", err)
	}
	return d.readPayload(conn.detachedReader, frame.getCiphertext(), hasBudget)
}

// decryptAndWritePiece is decodeAndWritePiece for a frame that may be encrypted. Only an authenticated payload
// blames the peer. Any other may have been changed on its way, so the outcome is that of a broken connection.
func (e *Exchange) decryptAndWritePiece(fetch *fetch, response header, frame *frameBuffer) (swarm.Outcome, error) {
	if frame.cipher != cipherNone {
		reservedBytes := int64(min(response.payloadBytes, maxDecryptedBytes))
		if err := e.decryptMemory.Acquire(e.lifetime, reservedBytes); err != nil {
			return swarm.OutcomeCancelled, err
		}
		defer e.decryptMemory.Release(reservedBytes)
	}
	outcome := swarm.OutcomeUnreachable
	err := frame.usePlaintext(func(plaintext *frameBuffer) (err error) {
		outcome, err = e.decodeAndWritePiece(fetch, response, plaintext)
		return err
	})
	if outcome == swarm.OutcomeCorrupt && frame.cipher == cipherCTR {
		e.suspendCTR(fetch, err)
		return swarm.OutcomeUnreachable, err
	}
	return outcome, err
}

// suspendCTR closes the connections on which the peer of fetch may send cipherCTR, so that
// its next wrong piece is authenticated and blames it. The caller does not hold e.mutex.
func (e *Exchange) suspendCTR(fetch *fetch, cause error) {
	e.config.Logger.Warn("corrupt piece from peer or network; requesting authenticated payloads", "peer", fetch.Peer, "piece_index", fetch.Piece, "error", cause)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	now := time.Now()
	e.statistics.CorruptPieces++
	maps.DeleteFunc(e.ctrResumeTimes, func(_ string, until time.Time) bool { return now.After(until) })
	e.ctrResumeTimes[fetch.Peer] = now.Add(ctrSuspension)
	for key, d := range e.downloaders {
		if key.peer == fetch.Peer && d.acceptsCTR {
			d.closeConnection(cause)
		}
	}
}
