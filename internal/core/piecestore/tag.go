package piecestore

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"sync"
)

// pieceTag is the GMAC of a piece under a random key. Neither leaves the process, so
// equal tags show that bytes are unchanged, at a fraction of the cost of SHA-256.
type pieceTag [16]byte

var getTagCipher = sync.OnceValue(func() cipher.AEAD {
	var key [16]byte
	_, _ = rand.Read(key[:])          // never fails
	block, _ := aes.NewCipher(key[:]) // fails only for another key size
	tagCipher, _ := cipher.NewGCM(block)
	return tagCipher
})

func computeTag(data []byte) pieceTag {
	var nonce [12]byte
	return pieceTag(getTagCipher().Seal(nil, nonce[:], nil, data))
}

// isIntact reports whether data is the piece stored. It hashes only a piece that has no tag yet.
func (s *Store) isIntact(stored entry, data []byte) bool {
	actual := computeTag(data)
	if stored.tag != (pieceTag{}) {
		return actual == stored.tag
	}
	if !stored.hash.MatchesPiece(data) {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.entries.findEntry(stored.hash); current != nil {
		current.tag = actual
	}
	return true
}
