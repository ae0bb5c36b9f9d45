package record

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"

	"rackswarm/internal/format/credentials"
)

// Position is the index of a record in the fleet's total order. The zero value
// is below every record. Store and compare all three fields.
type Position struct {
	// Generation is that of the signing key. The authority certifies it, so no
	// sequence number lets a key outrank its successor.
	Generation uint64 `json:"generation"`
	// Sequence orders the records of one generation. It is at least 1, and has gaps.
	Sequence uint64 `json:"sequence"`
	// Nonce is random, and orders records of one sequence number.
	Nonce uint64 `json:"nonce"`
}

// Compare returns -1, 0 or 1 if p is below, equal to or above other.
func (p Position) Compare(other Position) int {
	return cmp.Or(
		cmp.Compare(p.Generation, other.Generation),
		cmp.Compare(p.Sequence, other.Sequence),
		cmp.Compare(p.Nonce, other.Nonce),
	)
}

// String returns "GENERATION.SEQUENCE".
func (p Position) String() string { return fmt.Sprintf("%d.%d", p.Generation, p.Sequence) }

// ComputeNextPosition returns a position above previous at which operator can sign.
func ComputeNextPosition(operator *credentials.Credentials, previous Position) (Position, error) {
	key, err := operator.GetSigningKey()
	if err != nil {
		return Position{}, err
	}
	next := Position{Generation: key.Identity.Generation, Sequence: 1, Nonce: rand.Uint64()}
	switch {
	case next.Generation > previous.Generation:
		return next, nil
	case next.Generation < previous.Generation:
		return Position{}, fmt.Errorf("%w: signing key generation %d was replaced by generation %d",
			credentials.ErrRevoked, next.Generation, previous.Generation)
	case previous.Sequence == math.MaxUint64:
		return Position{}, fmt.Errorf("record %s has the highest possible sequence number, so the signing key "+
			"is probably compromised; replace it with `rackswarm rotate-key`", previous)
	default:
		next.Sequence = previous.Sequence + 1
		return next, nil
	}
}
