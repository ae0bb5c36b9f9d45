package exchange

import (
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/transport"
)

// getCiphertext returns the payload of an encrypted frame with its authentication tag.
func (f *frameBuffer) getCiphertext() []byte {
	return f.bytes[headerBytes : len(f.bytes)+transport.PayloadOverhead]
}

// encryptPayload encrypts a plaintext frame in place, and returns it.
func (f *frameBuffer) encryptPayload() *frameBuffer {
	f.key, _ = transport.EncryptPayload(f.getPayload())
	return f
}

// decryptAndWritePiece is decodeAndWritePiece for an encrypted frame. A ciphertext
// that fails authentication was changed on its way, so the outcome is that of a broken connection.
func (e *Exchange) decryptAndWritePiece(fetch *fetch, response header, frame *frameBuffer) (swarm.Outcome, error) {
	reservedBytes := int64(min(response.payloadBytes, maxDecryptedBytes))
	if err := e.decryptMemory.Acquire(e.lifetime, reservedBytes); err != nil {
		return swarm.OutcomeCancelled, err
	}
	defer e.decryptMemory.Release(reservedBytes)
	plaintext := allocateFrame(response)
	defer plaintext.release()
	if err := frame.key.DecryptPayload(plaintext.getPayload(), frame.getCiphertext()); err != nil {
		return swarm.OutcomeUnreachable, err
	}
	return e.decodeAndWritePiece(fetch, response, plaintext)
}
