package record

import (
	"bytes"
	"sync"
	"sync/atomic"

	"rackswarm/internal/format/credentials"
)

// Verifier is Verify for a series of similar envelopes. It checks only the parts that differ from
// those of its last result, and shares the memory of the others. It is safe for concurrent use.
type Verifier struct {
	trusted *credentials.Credentials

	mutex     sync.Mutex
	last      *Record
	lastInput []byte // the envelope or the patch of last
	// lastDecoded is the last result of decodeAgain.
	lastDecoded atomic.Pointer[Record]
}

// NewVerifier returns a Verifier for the fleet of trusted.
func NewVerifier(trusted *credentials.Credentials) *Verifier { return &Verifier{trusted: trusted} }

// GetLast returns the last result of the Verifier, or nil.
func (v *Verifier) GetLast() *Record {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.last
}

// Verify has the result of the function Verify. encoded may also be a patch against one of bases, which may be nil.
func (v *Verifier) Verify(encoded []byte, bases ...*Record) (*Record, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.last != nil && (bytes.Equal(encoded, v.lastInput) || bytes.Equal(encoded, v.last.Envelope)) {
		return v.last, nil // Each tracker sends the same record.
	}
	envelope, err := ApplyPatch(encoded, bases...)
	if err != nil {
		return nil, err
	}
	verified, err := verifyAgainst(v.trusted, envelope, v.last)
	if err == nil {
		v.last, v.lastInput = verified, encoded
	}
	return verified, err
}

// decodeAgain returns the record at position, whose envelope has passed Verify. It takes the unchanged parts from
// the nearer of two records, so that a scan of a history decodes each changed part once.
func (v *Verifier) decodeAgain(envelope []byte, position Position) (*Record, error) {
	measureDistance := func(r *Record) uint64 {
		sequence := r.GetState().Position.Sequence
		return max(sequence, position.Sequence) - min(sequence, position.Sequence)
	}
	base := v.GetLast()
	if other := v.lastDecoded.Load(); other != nil && measureDistance(other) < measureDistance(base) {
		base = other
	}
	decoded, err := decodeRecord(v.trusted, envelope, base)
	if err == nil {
		v.lastDecoded.Store(decoded)
	}
	return decoded, err
}
