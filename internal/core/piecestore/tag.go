package piecestore

import (
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// pieceTag is the 128-bit XXH3 of a verified piece, which reveals later damage at a fraction of the cost of its hash.
// It is no MAC: whoever can write a pack can also read the origin's credentials, and every receiver checks the hash.
type pieceTag [16]byte

// tagSeed, like the tags, never leaves the process.
var tagSeed = rand.Uint64() //nolint:gosec // See pieceTag.

func computeTag(data []byte) pieceTag { return xxh3.Hash128Seed(data, tagSeed).Bytes() }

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
