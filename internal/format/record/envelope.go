package record

import (
	"bytes"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record/recordpb"
)

// partsFieldNumber is that of recordpb.Envelope.Parts.
const partsFieldNumber = 4

// parsedEnvelope is an envelope that has not been verified.
type parsedEnvelope struct {
	*recordpb.Envelope // Its parts refer to encoded.

	encoded []byte
}

func encodeEnvelope(payloadType string, payload, signature []byte, parts ...[]byte) ([]byte, error) {
	return proto.Marshal(&recordpb.Envelope{Payload: payload, PayloadType: payloadType, Signatures: []*recordpb.Signature{{Sig: signature}}, Parts: parts})
}

// unmarshalEnvelope is proto.Unmarshal without copies of the parts.
func unmarshalEnvelope(encoded []byte) (*recordpb.Envelope, error) {
	envelope := &recordpb.Envelope{}
	for len(encoded) > 0 {
		number, wireType, length := protowire.ConsumeField(encoded)
		switch {
		case length < 0:
			return nil, protowire.ParseError(length)
		case number != partsFieldNumber || wireType != protowire.BytesType:
			if err := (proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}).Unmarshal(encoded[:length], envelope); err != nil {
				return nil, err
			}
		case len(envelope.GetParts()) == maxPartCount:
			return nil, fmt.Errorf("the number of parts exceeds the limit of %d", maxPartCount)
		default:
			_, _, tagLength := protowire.ConsumeTag(encoded)
			value, _ := protowire.ConsumeBytes(encoded[tagLength:])
			envelope.Parts = append(envelope.Parts, value)
		}
		encoded = encoded[length:]
	}
	return envelope, nil
}

// parseEnvelope decodes without verifying, since the payload holds the signer's certificate.
func parseEnvelope(encoded []byte) (*parsedEnvelope, *recordpb.State, error) {
	if len(encoded) > MaxEnvelopeSize {
		return nil, nil, fmt.Errorf("envelope of %d bytes exceeds the limit of %d", len(encoded), MaxEnvelopeSize)
	}
	envelope, err := unmarshalEnvelope(encoded)
	if err != nil {
		return nil, nil, fmt.Errorf("parse envelope: %w", err)
	}
	if !slices.Contains([]string{PayloadType, version4PayloadType, version3PayloadType, version2PayloadType, version1PayloadType}, envelope.GetPayloadType()) {
		return nil, nil, fmt.Errorf("unsupported payload type %.100q, expected %q", envelope.GetPayloadType(), PayloadType)
	}
	if len(envelope.GetSignatures()) != 1 {
		return nil, nil, fmt.Errorf("envelope has %d signatures, expected 1", len(envelope.GetSignatures()))
	}
	var message recordpb.State
	if err := proto.Unmarshal(envelope.GetPayload(), &message); err != nil {
		return nil, nil, fmt.Errorf("parse payload: %w", err)
	}
	if envelope.GetPayloadType() == version1PayloadType {
		upgradeVersion1(&message)
	} else if envelope.GetPayloadType() == version4PayloadType {
		message.SettingsPosition = message.GetPosition()
	}
	if envelope.GetPayloadType() != PayloadType {
		envelope.Parts = nil // Nothing signs them.
	}
	return &parsedEnvelope{Envelope: envelope, encoded: encoded}, &message, nil
}

// canonicalize returns the envelope without any unsigned padding by a relaying node, and the
// bounds of its parts in that. It returns e.encoded itself if that is canonical.
func (e *parsedEnvelope) canonicalize() (canonical []byte, parts []part, err error) {
	signature := e.GetSignatures()[0].GetSig()
	head, err := encodeEnvelope(e.GetPayloadType(), e.GetPayload(), signature)
	if err != nil {
		return nil, nil, err
	}
	parts = slices.Grow(parts, len(e.GetParts()))
	end := len(head)
	for _, encoded := range e.GetParts() {
		end += protowire.SizeTag(partsFieldNumber) + protowire.SizeBytes(len(encoded))
		parts = append(parts, part{start: end - len(encoded), end: end})
	}
	if end == len(e.encoded) && bytes.HasPrefix(e.encoded, head) {
		return slices.Clip(e.encoded), parts, nil
	}
	canonical, err = encodeEnvelope(e.GetPayloadType(), e.GetPayload(), signature, e.GetParts()...)
	return canonical, parts, err
}
