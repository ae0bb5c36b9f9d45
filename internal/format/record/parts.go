package record

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record/recordpb"
)

// Since version 5, the bulk of a state is in parts beside the payload, which signs their digests.
// Consecutive records differ in few parts, and a node hashes, decodes and validates only those.

const (
	attestationKeyPrefix = "attestation/"
	channelKeyPrefix     = "channel/"
	namesKey             = "names"
	// partKeyTerminator separates the key of a part from its content.
	partKeyTerminator = "\x00"
	// maxPartCount leaves room for the attestations of channels that a withdrawal has left empty.
	maxPartCount = 4 * MaxChannelCount
)

// part is one part of one envelope.
type part struct {
	*partContent

	// start and end delimit the encoded part in Record.Envelope.
	start, end int
}

// partContent is immutable, and shared by records. It refers to no envelope.
type partContent struct {
	key    string
	digest Digest
	// At most one of these is set.
	channel     *Channel
	attestation *signedAttestation
}

func encodePart(key string, content []byte) []byte {
	return slices.Concat([]byte(key+partKeyTerminator), content)
}

// encodeChannelPart replaces each past or retained release that is also a recent one by a reference.
func encodeChannelPart(channel *recordpb.Channel) ([]byte, error) {
	replaceByIndex := func(release **recordpb.Release, recentIndex **uint32) {
		isSame := func(recent *recordpb.Release) bool {
			return recent.GetName() == (*release).GetName() && proto.Equal(recent, *release)
		}
		if index := slices.IndexFunc(channel.GetRecent(), isSame); index >= 0 {
			*release, *recentIndex = nil, new(uint32(index))
		}
	}
	for _, past := range channel.GetPastRollouts() {
		replaceByIndex(&past.Release, &past.RecentIndex)
	}
	for _, retained := range channel.GetRetained() {
		replaceByIndex(&retained.Release, &retained.RecentIndex)
	}
	return proto.MarshalOptions{Deterministic: true}.MarshalAppend(encodePart(channelKeyPrefix+channel.GetName(), nil), channel)
}

func decodeChannelPart(name string, content []byte) (*Channel, error) {
	var message recordpb.Channel
	if err := proto.Unmarshal(content, &message); err != nil {
		return nil, fmt.Errorf("parse channel %.100q: %w", name, err)
	}
	if message.GetName() != name {
		return nil, fmt.Errorf("the part of channel %.100q holds channel %.100q", name, message.GetName())
	}
	var indexErr error
	resolveIndex := func(release **recordpb.Release, recentIndex *uint32) {
		switch {
		case recentIndex == nil:
		case int64(*recentIndex) < int64(len(message.GetRecent())):
			*release = message.GetRecent()[*recentIndex]
		default:
			indexErr = fmt.Errorf("channel %.100q has no recent release with index %d", name, *recentIndex)
		}
	}
	for _, past := range message.GetPastRollouts() {
		resolveIndex(&past.Release, past.RecentIndex)
	}
	if len(message.GetRetained()) > maxRetainedLength {
		return nil, fmt.Errorf("channel %.100q has %d retained releases, expected at most %d", name, len(message.GetRetained()), maxRetainedLength)
	}
	for _, retained := range message.GetRetained() {
		resolveIndex(&retained.Release, retained.RecentIndex)
	}
	if indexErr != nil {
		return nil, indexErr
	}
	channel, err := decodeChannel(&message)
	return &channel, err
}

// detachParts moves the channels, the attestations and the names of message into parts, in ascending order of key.
func detachParts(message *recordpb.State) (parts [][]byte, _ error) {
	for _, channel := range message.GetChannels() {
		encoded, err := encodeChannelPart(channel)
		if err != nil {
			return nil, err
		}
		parts = append(parts, encoded)
	}
	for channel, attestation := range message.GetAttestations() {
		parts = append(parts, encodePart(attestationKeyPrefix+channel, attestation))
	}
	if len(message.GetNames()) > 0 {
		parts = append(parts, encodePart(namesKey, message.GetNames()))
	}
	slices.SortFunc(parts, bytes.Compare)
	root := sha256.New()
	for _, encoded := range parts {
		digest := sha256.Sum256(encoded)
		root.Write(digest[:])
	}
	message.Channels, message.Attestations, message.Names, message.PartsDigest = nil, nil, nil, root.Sum(nil)
	return parts, nil
}

// findPart returns the part of r with key. r may be nil.
func (r *Record) findPart(key string) (found part, isFound bool) {
	if r == nil {
		return part{}, false
	}
	index, isFound := slices.BinarySearchFunc(r.parts, key, func(listed part, key string) int { return strings.Compare(listed.key, key) })
	if !isFound {
		return part{}, false
	}
	return r.parts[index], true
}

// verifyParts gives r.parts their contents, and checks them against expectedDigest. It returns
// those that it could not take from base, which may be nil, without having decoded them.
func (r *Record) verifyParts(expectedDigest []byte, base *Record) (added []part, _ error) {
	root := sha256.New()
	for index := range r.parts {
		own := &r.parts[index]
		encoded := r.Envelope[own.start:own.end]
		key, _, hasKey := bytes.Cut(encoded, []byte(partKeyTerminator))
		if !hasKey || index > 0 && string(key) <= r.parts[index-1].key {
			return nil, fmt.Errorf("part %.100q occurs twice, is out of order, or has no key", key)
		}
		if known, isFound := base.findPart(string(key)); isFound && bytes.Equal(encoded, base.Envelope[known.start:known.end]) {
			own.partContent = known.partContent
		} else {
			own.partContent = &partContent{key: string(key), digest: sha256.Sum256(encoded)}
			added = append(added, *own)
		}
		root.Write(own.digest[:])
	}
	if !bytes.Equal(root.Sum(nil), expectedDigest) {
		return nil, errors.New("signature does not match the parts")
	}
	return added, nil
}

// attachParts completes r.State from r.parts, after it has checked them against payload.
func (r *Record) attachParts(trusted *credentials.Credentials, payload *recordpb.State, base *Record) error {
	if len(payload.GetChannels())+len(payload.GetAttestations())+len(payload.GetNames()) > 0 {
		return errors.New("a payload of version 5 has channels, attestations or names outside its parts")
	}
	added, err := r.verifyParts(payload.GetPartsDigest(), base)
	if err != nil {
		return err
	}
	for _, own := range added {
		if name, isChannel := strings.CutPrefix(own.key, channelKeyPrefix); isChannel {
			if own.channel, err = decodeChannelPart(name, r.getPartContent(own)); err != nil {
				return err
			}
			if err := errors.Join(ValidateChannelName(name), own.channel.validate(r.State.Position)); err != nil {
				return err
			}
		} else if name, isAttestation := strings.CutPrefix(own.key, attestationKeyPrefix); isAttestation {
			own.attestation = decodeAttestation(trusted, name, r.getPartContent(own))
		} else if own.key != namesKey {
			return fmt.Errorf("unsupported part %.100q", own.key) // No attestation would keep a publisher from changing it.
		}
	}
	r.State.Channels = make(map[string]Channel, min(len(r.parts), MaxChannelCount))
	for _, own := range r.parts {
		if name, isChannel := strings.CutPrefix(own.key, channelKeyPrefix); isChannel {
			r.State.Channels[name] = *own.channel
		} else if own.key == namesKey {
			r.State.Names = r.getPartContent(own)
		}
	}
	return nil
}

func (r *Record) getPartContent(own part) []byte {
	return r.Envelope[own.start+len(own.key)+len(partKeyTerminator) : own.end : own.end]
}
