package transport

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"io"
)

// A detached payload is encrypted with AES-128-GCM under a key of its own, and crosses the socket
// between two TLS records, while its key and size travel inside TLS. The ciphertext is independent of
// the connection. So it is computed once for all receivers, is forwarded as it is, is never copied in
// user space, and may be encrypted and decrypted on any goroutine. See journal/fast-path.md.
const (
	// PayloadKeySize is the size of a PayloadKey.
	PayloadKeySize = aesKeySize + 12
	// PayloadOverhead is by how much a ciphertext exceeds its plaintext.
	PayloadOverhead = 16

	aesKeySize       = 16
	recordHeaderSize = 5
	// recordBufferSize holds the record that announces a payload. Larger reads bypass the buffer.
	recordBufferSize = 256
)

// PayloadKey is the AES key and the nonce of exactly one payload.
type PayloadKey [PayloadKeySize]byte

func (k *PayloadKey) newCipher() cipher.AEAD {
	block, _ := aes.NewCipher(k[:aesKeySize]) // Only another key size fails.
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(fmt.Sprintf("AES-GCM is unavailable: %v", err))
	}
	return aead
}

// EncryptPayload encrypts plaintext under a new random key. It uses the memory
// of plaintext if that has PayloadOverhead bytes of spare capacity.
func EncryptPayload(plaintext []byte) (key PayloadKey, ciphertext []byte) {
	key = NewPayloadKey()
	return key, key.AppendCiphertext(plaintext[:0], plaintext)
}

// NewPayloadKey returns a random key.
func NewPayloadKey() (key PayloadKey) {
	_, _ = rand.Read(key[:]) // It never fails.
	return key
}

// AppendCiphertext appends the encryption of plaintext to destination. The ciphertexts
// of two different plaintexts under one key must never both leave the process.
func (k *PayloadKey) AppendCiphertext(destination, plaintext []byte) []byte {
	return k.newCipher().Seal(destination, k[aesKeySize:], plaintext, nil)
}

// DecryptPayload authenticates ciphertext and decrypts it into plaintext, which is PayloadOverhead
// bytes shorter. The two start at the same address or do not overlap.
func (k *PayloadKey) DecryptPayload(plaintext, ciphertext []byte) error {
	if len(ciphertext) != len(plaintext)+PayloadOverhead {
		return fmt.Errorf("ciphertext has %d bytes, expected %d", len(ciphertext), len(plaintext)+PayloadOverhead)
	}
	if _, err := k.newCipher().Open(plaintext[:0], k[aesKeySize:], ciphertext, nil); err != nil {
		return fmt.Errorf("decrypt a payload of %d bytes: %w", len(plaintext), err)
	}
	return nil
}

// XORKeyStream encrypts or decrypts source into destination with AES-128-CTR, which takes half the time of AES-GCM but has no tag.
// The receiver must compare the plaintext with a cryptographic hash that has arrived inside TLS, before any other use.
func (k *PayloadKey) XORKeyStream(destination, source []byte) {
	block, _ := aes.NewCipher(k[:aesKeySize]) // Only another key size fails.
	var counter [aes.BlockSize]byte
	copy(counter[:], k[aesKeySize:])
	cipher.NewCTR(block, counter[:]).XORKeyStream(destination, source)
}

// WriteDetached sends message inside TLS, and then ciphertext outside it. The call is atomic, like Write.
func (c *Conn) WriteDetached(message, ciphertext []byte) error {
	return c.writeRecords(ciphertext, message)
}

// OpenDetachedReader returns the reader of the ciphertexts that the peer passes to WriteDetached. The goroutine
// that reads c reads each of them in full, right after its message. TLS reads ahead from the first Read until this
// call, so it must precede that, or come while the peer is waiting for this side, with all of its earlier messages read.
func (c *Conn) OpenDetachedReader() io.Reader {
	c.socket.readWholeRecords()
	return c.socket.source
}

// readWholeRecords stops TLS from reading ahead.
func (c *batchingConn) readWholeRecords() {
	if c.source == nil {
		c.source = bufio.NewReaderSize(c.Conn, recordBufferSize)
	}
	c.reader = &recordReader{source: c.source}
}

// recordReader ends each read at the end of a TLS record, so that TLS consumes nothing beyond the record that it needs.
type recordReader struct {
	source        *bufio.Reader
	remainingSize int // of the current record
}

func (r *recordReader) Read(buffer []byte) (int, error) {
	if r.remainingSize == 0 {
		header, err := r.source.Peek(recordHeaderSize)
		if err != nil {
			return 0, err
		}
		r.remainingSize = recordHeaderSize + int(binary.BigEndian.Uint16(header[3:]))
	}
	count, err := r.source.Read(buffer[:min(len(buffer), r.remainingSize)])
	r.remainingSize -= count
	return count, err
}
