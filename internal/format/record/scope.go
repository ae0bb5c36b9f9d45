package record

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/secure-systems-lab/go-securesystemslib/dsse"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record/recordpb"
)

// A publisher signs the whole state, but may change only one channel. Its record proves that without its
// ancestors: it carries the last operator's attestation of every part, and the last publisher's of each channel since.

const attestationPayloadType = "application/vnd.rackswarm.attestation.v1+protobuf"

// ErrOutOfScope reports a change that publisher credentials do not permit.
var ErrOutOfScope = errors.New("publisher credentials do not permit this")

// publisherActions are the actions that a publisher may sign.
var publisherActions = []Action{
	ActionReserve, ActionRenew, ActionWithdraw, ActionUpload, ActionStage, ActionPublish,
	ActionActivate, ActionDeploy, ActionRollback, ActionClearHalt, ActionRetryHook, ActionDeleteRelease, ActionConfirm,
}

// provenance names the record from which each part of a state stems.
type provenance struct {
	// operatorPosition is that of the last record that an operator signed.
	operatorPosition Position
	// channelPositions are those of the publishers' last records since then.
	channelPositions map[string]Position
}

// computeFleetDigest covers every field that is not cleared here, so a new field is closed to publishers by default.
func computeFleetDigest(message *recordpb.State) ([]byte, error) {
	fleet := &recordpb.State{}
	message.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		fleet.ProtoReflect().Set(field, value)
		return true
	})
	fleet.ProtoReflect().SetUnknown(message.ProtoReflect().GetUnknown())
	fleet.Position, fleet.ParentDigest, fleet.Lineage, fleet.SignerCertificate, fleet.Attestations = nil, nil, nil, nil, nil
	fleet.Action, fleet.ActionChannel, fleet.Operator, fleet.CreatedAtUnixMilliseconds = "", "", "", 0
	fleet.Channels, fleet.Names, fleet.RemovedNames, fleet.PartsDigest = nil, nil, nil, nil
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(fleet)
	digest := sha256.Sum256(encoded)
	return digest[:], err
}

// computeDigests returns an Attestation with only the digests of message: the fleet's, and that of channelName, or of every channel if that is empty.
func computeDigests(message *recordpb.State, channelName string) (*recordpb.Attestation, error) {
	fleetDigest, err := computeFleetDigest(message)
	digests := &recordpb.Attestation{FleetDigest: fleetDigest, ChannelDigests: map[string][]byte{}}
	for _, channel := range message.GetChannels() {
		if channelName == "" || channel.GetName() == channelName {
			encoded, encodeErr := encodeChannelPart(channel)
			digest := sha256.Sum256(encoded)
			digests.ChannelDigests[channel.GetName()], err = digest[:], errors.Join(err, encodeErr)
		}
	}
	return digests, err
}

// addAttestations gives message the attestation of key and, for a publisher, the others of parent.
func addAttestations(message *recordpb.State, key credentials.SigningKey, parent *Record) error {
	attestation, err := computeDigests(message, key.Identity.Channel)
	if err != nil {
		return err
	}
	attestation.SignerCertificate, attestation.Position, message.Attestations = key.Certificate, message.GetPosition(), map[string][]byte{}
	if key.Identity.IsPublisher() {
		if _, isAttested := parent.findPart(attestationKeyPrefix); !isAttested {
			return fmt.Errorf("%w: an operator must first run a command that changes the fleet with this version, such as `rackswarm resume`", ErrOutOfScope)
		}
		attestation.OperatorPosition = EncodePosition(parent.provenance.operatorPosition)
		for _, inherited := range parent.parts {
			if channel, isAttestation := strings.CutPrefix(inherited.key, attestationKeyPrefix); isAttestation {
				message.Attestations[channel] = parent.getPartContent(inherited)
			}
		}
	}
	payload, err := proto.MarshalOptions{Deterministic: true}.Marshal(attestation)
	if err != nil {
		return err
	}
	signature := ed25519.Sign(key.PrivateKey, dsse.PAE(attestationPayloadType, payload))
	message.Attestations[key.Identity.Channel], err = encodeEnvelope(attestationPayloadType, payload, signature)
	return err
}

// signedAttestation is the result of the checks of an attestation that do not depend on its record.
type signedAttestation struct {
	*recordpb.Attestation

	signer credentials.Identity
	err    error // concerns only a publisher's record
}

// decodeAttestation checks that a publisher of channel signed encoded, or an operator if channel is empty.
func decodeAttestation(trusted *credentials.Credentials, channel string, encoded []byte) *signedAttestation {
	envelope, attestation := &recordpb.Envelope{}, &recordpb.Attestation{}
	if err := errors.Join(proto.Unmarshal(encoded, envelope), proto.Unmarshal(envelope.GetPayload(), attestation)); err != nil {
		return &signedAttestation{err: fmt.Errorf("parse attestation %q: %w", channel, err)}
	}
	publicKey, signer, err := trusted.VerifySigner(attestation.GetSignerCertificate())
	switch {
	case err != nil:
		err = fmt.Errorf("attestation %q: %w", channel, err)
	case len(envelope.GetSignatures()) != 1 || !ed25519.Verify(publicKey, dsse.PAE(attestationPayloadType, envelope.GetPayload()), envelope.GetSignatures()[0].GetSig()):
		err = fmt.Errorf("signature of attestation %q does not match its payload", channel)
	case signer.Channel != channel:
		err = fmt.Errorf("attestation %q is signed by a key for channel %q", channel, signer.Channel)
	}
	return &signedAttestation{Attestation: attestation, signer: signer, err: err}
}

// checkAttestation also checks that the key belongs to the rotation of r, and that r does not revoke it.
func (r *Record) checkAttestation(attestation *signedAttestation) error {
	switch signer, position := attestation.signer, DecodePosition(attestation.GetPosition()); {
	case attestation.err != nil:
		return attestation.err
	case signer.Generation != r.Signer.Generation || signer.KeyID != r.Signer.KeyID || signer.IsPublisher() && signer.IsListed(r.RevokedSerials):
		return fmt.Errorf("attestation %q of certificate %s: %w", signer.Channel, signer.Serial, credentials.ErrRevoked)
	case !position.hasEpochOf(r.State.Position) || position.Compare(r.State.Position) > 0:
		return fmt.Errorf("attestation %q at %s does not precede record %s in its epoch", signer.Channel, position, r.State.Position)
	}
	return nil
}

// verifyProvenance sets r.provenance. For a publisher's record, it checks payload and every part against its attestation.
func (r *Record) verifyProvenance(payload *recordpb.State) error {
	r.provenance = provenance{operatorPosition: r.State.Position}
	if !r.Signer.IsPublisher() {
		return nil
	}
	if action := r.State.Action; r.PredatesVersion5 || !slices.Contains(publisherActions, action) || action != ActionConfirm && r.State.ActionChannel != r.Signer.Channel {
		return fmt.Errorf("the action is %q, in channel %q", action, r.State.ActionChannel)
	}
	operatorPart, isAttested := r.findPart(attestationKeyPrefix)
	if !isAttested {
		return errors.New("the record lacks an operator's attestation")
	}
	base := operatorPart.attestation
	r.provenance.operatorPosition, r.provenance.channelPositions = DecodePosition(base.GetPosition()), make(map[string]Position, len(r.parts)-len(r.State.Channels))
	expectedDigests, actualDigests := make(map[string][]byte, len(r.State.Channels)), make(map[string][]byte, len(r.State.Channels))
	maps.Copy(expectedDigests, base.GetChannelDigests())
	for _, own := range r.parts {
		_, channel, _ := strings.Cut(own.key, "/")
		if own.channel != nil {
			actualDigests[channel] = own.digest[:]
		}
		attestation := own.attestation
		if attestation == nil {
			continue
		}
		switch err := r.checkAttestation(attestation); {
		case err != nil:
			return err
		case channel == "":
		case DecodePosition(attestation.GetOperatorPosition()) != r.provenance.operatorPosition:
			return fmt.Errorf("attestation %q does not follow the operator's record %s", channel, r.provenance.operatorPosition)
		default:
			r.provenance.channelPositions[channel], expectedDigests[channel] = DecodePosition(attestation.GetPosition()), attestation.GetChannelDigests()[channel]
		}
	}
	maps.DeleteFunc(expectedDigests, func(_ string, digest []byte) bool { return digest == nil }) // A withdrawal can leave a channel empty.
	switch fleetDigest, err := computeFleetDigest(payload); {
	case err != nil:
		return err
	case r.provenance.channelPositions[r.Signer.Channel] != r.State.Position:
		return fmt.Errorf("record %s lacks its signer's attestation", r.State.Position)
	case !bytes.Equal(fleetDigest, base.GetFleetDigest()):
		return errors.New("the record changes the fleet's settings")
	case !maps.EqualFunc(actualDigests, expectedDigests, bytes.Equal):
		return errors.New("the record changes another channel")
	}
	return nil
}

// replaysAttestationBefore reports whether a publisher signed r with an attestation that other has replaced.
// The publisher also signs the lineage, so that alone does not show that r descends from other.
func (r *Record) replaysAttestationBefore(other *Record) bool {
	if r == nil || other == nil || !r.Signer.IsPublisher() {
		return false
	}
	if order := r.provenance.operatorPosition.Compare(other.provenance.operatorPosition); order != 0 {
		return order < 0
	}
	for channel, position := range other.provenance.channelPositions {
		if channel != r.Signer.Channel && r.provenance.channelPositions[channel].Compare(position) < 0 {
			return true
		}
	}
	return false
}
