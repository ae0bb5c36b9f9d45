package exchange

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/transport"
)

// kindDetachedFlag is added to the kind of a piece's frame on the wire if a transport.PayloadKey follows
// the header, and the payload follows outside TLS. A header in memory never has it.
const kindDetachedFlag frameKind = 256

// getCiphertext returns the payload of an encrypted frame with its authentication tag.
func (f *frameBuffer) getCiphertext() []byte {
	return f.bytes[headerBytes : len(f.bytes)+transport.PayloadOverhead]
}

// encryptPayload encrypts a plaintext frame in place, and returns it. A payload beyond
// maxDecryptedBytes is left to TLS, so that its receiver needs no second buffer.
func (f *frameBuffer) encryptPayload() *frameBuffer {
	if f.isEncrypted = len(f.getPayload()) <= maxDecryptedBytes; f.isEncrypted {
		f.key, _ = transport.EncryptPayload(f.getPayload())
	}
	return f
}

// usePlaintext calls use with f, or with a temporary decrypted copy if f is encrypted.
func (f *frameBuffer) usePlaintext(use func(plaintext *frameBuffer) error) error {
	if !f.isEncrypted {
		return use(f)
	}
	plaintext := allocateFrame(header{payloadBytes: len(f.getPayload())})
	defer plaintext.release()
	copy(plaintext.bytes, f.bytes[:headerBytes])
	if err := f.key.DecryptPayload(plaintext.getPayload(), f.getCiphertext()); err != nil {
		return err
	}
	return use(plaintext)
}

// sendFrame sends the payload of frame detached if it is encrypted and the peer accepts that, and otherwise inside TLS.
func (c *connection) sendFrame(frame *frameBuffer) error {
	if !frame.isEncrypted || !c.hello.GetAcceptsDetachedPayloads() {
		return frame.usePlaintext(func(plaintext *frameBuffer) error { return c.WriteBuffers(plaintext.bytes) })
	}
	message := slices.Concat(frame.bytes[:headerBytes], frame.key[:])
	binary.BigEndian.PutUint32(message, binary.BigEndian.Uint32(message)|uint32(kindDetachedFlag))
	return c.WriteDetached(message, frame.getCiphertext())
}

// readFrame fills frame with what follows its header.
func (d *downloader) readFrame(conn *connection, frame *frameBuffer, hasBudget bool) error {
	if !frame.isEncrypted {
		return d.readPayload(conn.reader, frame.getPayload(), hasBudget)
	}
	if _, err := io.ReadFull(conn.reader, frame.key[:]); err != nil {
		return fmt.Errorf("read payload key: %w", err)
	}
	return d.readPayload(conn.detachedReader, frame.getCiphertext(), hasBudget)
}

// decryptAndWritePiece is decodeAndWritePiece for a frame that may be encrypted. A ciphertext
// that fails authentication was changed on its way, so the outcome is that of a broken connection.
func (e *Exchange) decryptAndWritePiece(fetch *fetch, response header, frame *frameBuffer) (swarm.Outcome, error) {
	if frame.isEncrypted {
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
	return outcome, err
}
