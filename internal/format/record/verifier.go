package record

import (
	"bytes"
	"sync"

	"rackswarm/internal/format/credentials"
)

// Verifier is Verify for a series of similar envelopes. It checks only the parts that differ from
// those of its last result, and shares the memory of the others. It is safe for concurrent use.
type Verifier struct {
	trusted *credentials.Credentials

	mutex     sync.Mutex
	last      *Record
	lastInput []byte // the envelope or the patch of last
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
