package record

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"rackswarm/internal/format/manifest"
)

// revertsCommandOf reports whether adopting r in place of other would let its publisher undo a command outside its channel.
// A history may lose provisional records, so a part passes if it is unchanged, or was attested after the last command of other.
func (r *Record) revertsCommandOf(other *Record) bool {
	if isReplay := r.replaysAttestationBefore(other); !isReplay || !other.IsProvisional() {
		return isReplay
	}
	digests, otherDigests, lastCommand := r.computeCommandDigests(), other.computeCommandDigests(), other.getParentSegment().findLastCommand()
	for _, part := range slices.Concat(slices.Collect(maps.Keys(digests)), slices.Collect(maps.Keys(otherDigests))) {
		attested := cmp.Or(r.provenance.channelPositions[part], r.provenance.operatorPosition)
		if part != r.Signer.Channel && attested.Compare(lastCommand) <= 0 && !bytes.Equal(digests[part], otherDigests[part]) {
			return true
		}
	}
	return false
}

// computeCommandDigests returns the digest of each channel without its publications, and the fleet's under the empty key.
func (r *Record) computeCommandDigests() map[string][]byte {
	state := r.State.Clone()
	for name, channel := range state.Channels {
		channel.Publications = nil
		if state.Channels[name] = channel; channel.IsEmpty() {
			delete(state.Channels, name)
		}
	}
	computed, _ := computeDigests(encodeState(state, nil), "") // A verified state can be encoded.
	digests := computed.GetChannelDigests()
	digests[""] = computed.GetFleetDigest()
	return digests
}

// findLastCommand returns an upper bound of the position of the last record of s that is not provisional.
func (s Segment) findLastCommand() Position {
	position := s.Last
	if position.Nonce = math.MaxUint64; len(s.CommandPrefixes) > 0 {
		position.Sequence -= uint64(len(s.DigestPrefixes) - 1 - slices.Index(s.DigestPrefixes, s.CommandPrefixes[len(s.CommandPrefixes)-1]))
	}
	return position
}

// CheckPublisherChild returns an error that wraps ErrOutOfScope if a publisher has signed child, whose parent
// is r, and has exceeded its channel in a part that no attestation covers. It accepts every other record.
func (r *Record) CheckPublisherChild(child *Record) error {
	if !child.Signer.IsPublisher() || child.State.ParentDigest != r.GetDigest() {
		return nil
	}
	var err error
	switch {
	case r == nil || !child.State.Position.IsSuccessorOf(r.State.Position) || !slices.EqualFunc(child.State.Lineage, NewLineage(r), Segment.isEqualTo):
		err = errors.New("its position or lineage does not continue its parent's")
	case child.provenance.operatorPosition != r.provenance.operatorPosition || child.replaysAttestationBefore(r):
		err = errors.New("its attestations are not those of its parent")
	case !bytes.Equal(r.State.Names, child.State.Names) && !r.hasOtherNamesIn(child):
		err = errors.New("it changes release names outside the channel")
	default:
		err = child.checkReleaseIDs()
	}
	return child.wrapScopeError(err)
}

func (r *Record) wrapScopeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %q can only change the releases of channel %q: %w", ErrOutOfScope, r.Signer.Name, r.Signer.Channel, err)
}

// hasOtherNamesIn reports whether child keeps the entries of r.State.Names in their order, and adds none, apart from
// those of the releases and publications in its signer's channel. Only a full table may lose its oldest entries.
func (r *Record) hasOtherNamesIn(child *Record) bool {
	channelName := child.Signer.Channel
	isOwnKey := map[string]bool{string(computeNameKey(channelName, removalKeyName)): true}
	for _, channel := range []Channel{r.State.GetChannel(channelName), child.State.GetChannel(channelName)} {
		for _, publication := range channel.Publications {
			isOwnKey[string(computeNameKey(channelName, publication.ReleaseName))] = true
		}
		for _, release := range channel.Recent {
			isOwnKey[string(computeNameKey(channelName, release.Name))] = true
			isOwnKey[string(computeFingerprintKey(channelName, release.Name, release.FingerprintAlgorithm, release.ManifestDigest[:]))] = true
		}
	}
	removeOwnEntries := func(table NameTable) NameTable {
		remaining := make(NameTable, 0, len(table))
		for entry := range slices.Chunk(table, nameEntrySize) {
			if !isOwnKey[string(entry[:namePrefixSize])] {
				remaining = append(remaining, entry...)
			}
		}
		return remaining
	}
	previous, next := removeOwnEntries(r.State.Names), removeOwnEntries(child.State.Names)
	return bytes.Equal(previous, next) || len(child.State.Names) == MaxNameCount*nameEntrySize && bytes.HasSuffix(previous, next)
}

// checkReleaseIDs refuses a release of the signer's channel that has the ID, and so the directory, of other content.
func (r *Record) checkReleaseIDs() error {
	own := map[manifest.Digest][]*Release{}
	for _, release := range ListContents(r.State.GetChannel(r.Signer.Channel).listKnownReleases()...) {
		own[release.GetID()] = append(own[release.GetID()], release)
	}
	for name, channel := range r.State.Channels {
		for _, other := range ListContents(channel.listKnownReleases()...) {
			hasOtherContent := func(release *Release) bool {
				return release.ManifestDigest != other.ManifestDigest || release.ManifestSize != other.ManifestSize || release.SizeBytes != other.SizeBytes
			}
			if name != r.Signer.Channel && slices.ContainsFunc(own[other.GetID()], hasOtherContent) {
				return fmt.Errorf("it gives other content the ID of release %q in channel %q", other.Name, name)
			}
		}
	}
	return nil
}

func (s Segment) isEqualTo(other Segment) bool {
	return s.GroupID == other.GroupID && s.Last == other.Last && slices.Equal(s.DigestPrefixes, other.DigestPrefixes) && slices.Equal(s.CommandPrefixes, other.CommandPrefixes)
}

// listKnownReleases returns every release that c describes.
func (c Channel) listKnownReleases() []*Release {
	releases := c.ListReleases()
	if c.ReplacedRollback != nil {
		releases = append(releases, c.ReplacedRollback)
	}
	for index := range c.Recent {
		releases = append(releases, &c.Recent[index])
	}
	for index := range c.Retained {
		releases = append(releases, &c.Retained[index])
	}
	for index := range c.Reselections {
		releases = append(releases, &c.Reselections[index])
	}
	for index := range c.PastRollouts {
		releases = append(releases, &c.PastRollouts[index].Release)
	}
	return releases
}
