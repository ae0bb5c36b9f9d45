// Package record signs, verifies, orders and stores the desired state of a fleet.
//
// A record is a DSSE envelope around a State and the signer's certificate, so
// it is verifiable with the authority certificate alone, and the newest record
// is all that a node needs. A node adopts only a record that descends from
// its own, and consults no clock for that. A Record is immutable, and a Ledger is safe for concurrent use.
package record

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record/recordpb"
)

const (
	// PayloadType identifies the format and version of the payload that Sign writes.
	PayloadType = "application/vnd.rackswarm.record.v5+protobuf"
	// version4PayloadType is that of records without plans.
	version4PayloadType = "application/vnd.rackswarm.record.v4+protobuf"
	// version3PayloadType is that of records without ranks, earlier canaries or revisions.
	version3PayloadType = "application/vnd.rackswarm.record.v3+protobuf"
	// version2PayloadType is that of records without a lineage or cordons.
	version2PayloadType = "application/vnd.rackswarm.record.v2+protobuf"
	// version1PayloadType is that of records without channels, a parent or a tracker group.
	version1PayloadType = "application/vnd.rackswarm.record.v1+protobuf"
)

// Digest is the SHA-256 of a record's payload.
type Digest [sha256.Size]byte

// ErrInvalid is wrapped by every error that the contents of an envelope cause.
var ErrInvalid = errors.New("invalid record")

// Record is a verified State. Callers must not modify it; see State.Clone.
type Record struct {
	State    State
	Envelope []byte
	Digest   Digest
	Signer   credentials.Identity
	// RevokedSerials are the contents of State.RevocationList.
	RevokedSerials []string
	// PredatesVersion4 and PredatesVersion5 describe the payload type of the envelope.
	PredatesVersion4, PredatesVersion5 bool

	parts      []part // in ascending order of key; none before version 5
	provenance provenance
}

// GetState returns the state of r, or the state of a new fleet if r is nil.
func (r *Record) GetState() State {
	if r == nil {
		return State{}
	}
	return r.State
}

// GetDigest returns the digest of r, which is zero if r is nil.
func (r *Record) GetDigest() Digest {
	if r == nil {
		return Digest{}
	}
	return r.Digest
}

// GetEnvelope returns the envelope of r, which is nil if r is.
func (r *Record) GetEnvelope() []byte {
	if r == nil {
		return nil
	}
	return r.Envelope
}

// ComparePositions orders two records. nil is below every record.
func ComparePositions(a, b *Record) int { return a.GetState().Position.Compare(b.GetState().Position) }

// SelectNewer returns the higher of two records, unless that is provisional and the other includes it. Either may be nil.
func SelectNewer(a, b *Record) *Record {
	if ComparePositions(b, a) > 0 {
		a, b = b, a
	}
	if a.IsProvisional() && b.Includes(a) {
		return b
	}
	return a
}

// Sign returns a record of state. It sets FleetID and, if they are zero,
// CreatedAt and Position.Generation. ComputeNextPosition supplies
// state.Position.
func Sign(operator *credentials.Credentials, state State) (*Record, error) {
	return SignChild(operator, nil, state)
}

// SignChild is Sign for credentials that may be a publisher's, which need the attestations of parent.
func SignChild(operator *credentials.Credentials, parent *Record, state State) (*Record, error) {
	key, err := operator.GetSigningKey()
	if err != nil {
		return nil, err
	}
	state.FleetID = operator.GetFleetID()
	if state.CreatedAt.IsZero() {
		state.CreatedAt = time.Now()
	}
	if state.Position.Generation == 0 {
		state.Position.Generation = key.Identity.Generation
	}
	if err := cmp.Or(state.validateFleet(), state.validateChannels()); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	message := encodeState(state, key.Certificate)
	if err := addAttestations(message, key, parent); err != nil {
		return nil, err
	}
	envelope, err := signPayload(key.PrivateKey, message)
	if err != nil {
		return nil, fmt.Errorf("sign record %s: %w", state.Position, err)
	}
	return verifyAgainst(operator, envelope, parent)
}

func signPayload(privateKey ed25519.PrivateKey, message *recordpb.State) ([]byte, error) {
	parts, err := detachParts(message)
	if err != nil {
		return nil, err
	}
	payload, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	if err != nil {
		return nil, err
	}
	signature := ed25519.Sign(privateKey, dsse.PAE(PayloadType, payload))
	return encodeEnvelope(PayloadType, payload, signature, parts...)
}

// Verify checks that an operator of the fleet signed envelope, or a publisher within its channel. The result does
// not depend on the time or on other records: a record of a replaced key is
// valid, and is below every record of the new key.
// The record may refer to envelope, which the caller must not modify afterwards.
func Verify(trusted *credentials.Credentials, envelope []byte) (*Record, error) {
	return verifyAgainst(trusted, envelope, nil)
}

// verifyAgainst is Verify, and takes the unchanged parts from base, which is nil or a result of it.
func verifyAgainst(trusted *credentials.Credentials, envelope []byte, base *Record) (*Record, error) {
	verified, err := decodeRecord(trusted, envelope, base)
	if err == nil && (verified.PredatesVersion5 || ComparePositions(verified, base) < 0) {
		err = verified.State.validateChannels() // One that is valid in a later record may name later positions.
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return verified, nil
}

// decodeRecord is verifyAgainst, but validates only the channels in parts that base lacks.
func decodeRecord(trusted *credentials.Credentials, encoded []byte, base *Record) (*Record, error) {
	envelope, message, err := parseEnvelope(encoded)
	if err != nil {
		return nil, err
	}
	publicKey, signer, err := trusted.VerifySigner(message.GetSignerCertificate())
	if err != nil {
		return nil, err
	}
	if !ed25519.Verify(publicKey, dsse.PAE(envelope.GetPayloadType(), envelope.GetPayload()), envelope.GetSignatures()[0].GetSig()) {
		return nil, errors.New("signature does not match the payload")
	}

	state, err := decodeState(message)
	if err != nil {
		return nil, err
	}
	if state.FleetID != trusted.GetFleetID() {
		return nil, fmt.Errorf("fleet ID is %q, expected %q", state.FleetID, trusted.GetFleetID())
	}
	if state.Position.Generation != signer.Generation {
		return nil, fmt.Errorf("position %s is signed by a key of generation %d", state.Position, signer.Generation)
	}
	verified := &Record{
		State: state, Digest: sha256.Sum256(envelope.GetPayload()), Signer: signer,
		PredatesVersion4: envelope.GetPayloadType() != PayloadType && envelope.GetPayloadType() != version4PayloadType,
		PredatesVersion5: envelope.GetPayloadType() != PayloadType,
	}
	if verified.Envelope, verified.parts, err = envelope.canonicalize(); err == nil && !verified.PredatesVersion5 {
		err = verified.attachParts(trusted, message, base)
	}
	if err := cmp.Or(verified.State.validateFleet(), err); err != nil {
		return nil, err
	}
	if verified.RevokedSerials, err = trusted.VerifyRevocationList(state.RevocationList); err != nil {
		return nil, err
	}
	return verified, verified.wrapScopeError(verified.verifyProvenance(message))
}
