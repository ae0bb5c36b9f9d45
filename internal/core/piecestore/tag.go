package piecestore

import (
	"crypto/rand"
	"sync"

	"rackswarm/internal/support/aesgcm"
)

// pieceTag is the GMAC of a piece under a random key. Neither leaves the process, so
// equal tags show that bytes are unchanged, at a fraction of the cost of SHA-256.
type pieceTag [16]byte

var getTagKey = sync.OnceValue(func() *aesgcm.Key {
	var key aesgcm.Key
	_, _ = rand.Read(key[:]) // never fails
	return &key
})

func computeTag(data []byte) pieceTag { return getTagKey().ComputeMAC(data) }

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
