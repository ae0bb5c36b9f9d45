// Package aesgcm is AES-128-GCM on the 256-bit and 512-bit forms of the AES and carry-less
// multiplication instructions, which crypto/cipher does not use. Its results equal those
// of crypto/cipher, which it calls for short messages, on other CPUs and in FIPS 140 mode.
//
// No branch or address depends on a key or a message. Every function is safe for concurrent use.
package aesgcm

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
)

const (
	// KeySize is the size of a Key.
	KeySize = aesKeySize + 12
	// TagSize is by how much a ciphertext exceeds its plaintext.
	TagSize = 16

	aesKeySize = 16
	// minVectorizedSize is the message size from which a kernel recovers the time of its setup.
	minVectorizedSize = 16 << 10
)

var errAuthentication = errors.New("message authentication failed")

// Key is an AES-128 key followed by a nonce. Whoever sees the results for two different messages under one Key can forge others.
type Key [KeySize]byte

// Seal appends the ciphertext of plaintext, and its tag, to destination. The appended bytes
// start at the address of plaintext or do not overlap it.
func (k *Key) Seal(destination, plaintext []byte) []byte {
	if !isVectorized(len(plaintext)) {
		return k.newStandardCipher().Seal(destination, k[aesKeySize:], plaintext, nil)
	}
	start := len(destination)
	destination = slices.Grow(destination, len(plaintext)+TagSize)[:start+len(plaintext)]
	tag := newMessage(kernels[0], k).encrypt(destination[start:], plaintext)
	return append(destination, tag[:]...)
}

// Open decrypts ciphertext into plaintext, which is TagSize bytes shorter, and clears that if the
// tag is wrong. The two start at the same address or do not overlap.
func (k *Key) Open(plaintext, ciphertext []byte) error {
	size := len(plaintext)
	if len(ciphertext) != size+TagSize {
		return fmt.Errorf("ciphertext has %d bytes, expected %d", len(ciphertext), size+TagSize)
	}
	if !isVectorized(size) {
		_, err := k.newStandardCipher().Open(plaintext[:0], k[aesKeySize:], ciphertext, nil)
		return err
	}
	if tag := newMessage(kernels[0], k).decrypt(plaintext, ciphertext[:size]); subtle.ConstantTimeCompare(tag[:], ciphertext[size:]) != 1 {
		clear(plaintext)
		return errAuthentication
	}
	return nil
}

// ComputeMAC returns the GMAC of data: the tag of an empty plaintext with data as its associated data.
func (k *Key) ComputeMAC(data []byte) [TagSize]byte {
	if !isVectorized(len(data)) {
		return [TagSize]byte(k.newStandardCipher().Seal(nil, k[aesKeySize:], nil, data))
	}
	return newMessage(kernels[0], k).authenticate(data)
}

func isVectorized(size int) bool { return len(kernels) > 0 && size >= minVectorizedSize }

func (k *Key) newBlockCipher() cipher.Block {
	blockCipher, _ := aes.NewCipher(k[:aesKeySize]) // Only another key size fails.
	return blockCipher
}

func (k *Key) newStandardCipher() cipher.AEAD {
	aead, err := cipher.NewGCM(k.newBlockCipher())
	if err != nil {
		panic(fmt.Sprintf("AES-GCM is unavailable: %v", err))
	}
	return aead
}
