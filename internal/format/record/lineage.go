package record

import (
	"encoding/binary"
	"fmt"
	"slices"

	"rackswarm/internal/format/record/recordpb"
)

// Limits of a Lineage.
const (
	// MaxAncestorCount is the number of ancestors that a record names by hash, besides the last of each Segment.
	MaxAncestorCount = 1024
	// MaxCommandCount is the number of ancestors that it names among those that are not provisional.
	MaxCommandCount = 16384
	maxSegmentCount = 1000
)

// Lineage describes the ancestors of a record, so that any two records show whether one
// descends from the other. Its segments are in ascending order of Last. It is immutable.
type Lineage []Segment

// Segment is a chain of ancestors with one tracker group, key generation and epoch.
type Segment struct {
	GroupID uint64
	Last    Position
	// DigestPrefixes are those of the last records of the chain, in ascending order. It is never empty.
	DigestPrefixes []uint32
	// CommandPrefixes are those of its last records that are not provisional, in ascending order.
	CommandPrefixes []uint32
}

func (d Digest) getPrefix() uint32 { return binary.BigEndian.Uint32(d[:]) }

// newSegment returns the Segment that consists of r.
func newSegment(r *Record) Segment {
	segment := Segment{GroupID: r.State.Trackers.ID, Last: r.State.Position, DigestPrefixes: []uint32{r.Digest.getPrefix()}}
	if !r.IsProvisional() {
		segment.CommandPrefixes = segment.DigestPrefixes
	}
	return segment
}

func (s Segment) hasEpochOf(other Segment) bool {
	return s.GroupID == other.GroupID && s.Last.hasEpochOf(other.Last)
}

// hasLastCommandOf reports whether l names the last of other.CommandPrefixes.
func (l Lineage) hasLastCommandOf(other Segment) bool {
	last := len(other.CommandPrefixes) - 1
	return last >= 0 && slices.ContainsFunc(l, func(segment Segment) bool {
		return segment.hasEpochOf(other) && slices.Contains(segment.CommandPrefixes, other.CommandPrefixes[last])
	})
}

// hasDroppedCommandsOf reports whether l is at MaxCommandCount, and the commands that it names may all follow other.
func (l Lineage) hasDroppedCommandsOf(other Segment) (hasDropped bool) {
	commandCount := 0
	for _, segment := range l {
		commandCount += len(segment.CommandPrefixes)
		hasDropped = hasDropped || segment.hasEpochOf(other) && other.Last.Sequence+uint64(len(segment.CommandPrefixes)) <= segment.Last.Sequence
	}
	return hasDropped && commandCount >= MaxCommandCount
}

// findLast reports whether s spans the position of the last record of other, and whether it names
// that record. If it spans the position, index is negative when its digest prefix has been dropped.
func (s Segment) findLast(other Segment) (index int, isSpanned, isNamed bool) {
	if !s.hasEpochOf(other) || other.Last.Sequence > s.Last.Sequence {
		return 0, false, false
	}
	index = len(s.DigestPrefixes) - 1 - int(min(s.Last.Sequence-other.Last.Sequence, uint64(len(s.DigestPrefixes))))
	return index, true, index >= 0 && s.DigestPrefixes[index] == other.DigestPrefixes[len(other.DigestPrefixes)-1]
}

// getAncestors returns the lineage of r. For a version 2 record, that is its parent if it has the same epoch.
func (r *Record) getAncestors() Lineage {
	state := &r.State
	if len(state.Lineage) > 0 || state.ParentDigest == (Digest{}) || state.Position.Sequence == 1 || state.Action == ActionFormGroup {
		return state.Lineage
	}
	last := Position{Generation: state.Position.Generation, Epoch: state.Position.Epoch, Sequence: state.Position.Sequence - 1}
	return Lineage{{GroupID: state.Trackers.ID, Last: last, DigestPrefixes: []uint32{state.ParentDigest.getPrefix()}}}
}

// listSegments returns the ancestors of r, and r itself.
func (r *Record) listSegments() Lineage {
	segments, own := slices.Clone(r.getAncestors()), newSegment(r)
	if last := len(segments) - 1; last >= 0 && segments[last].hasEpochOf(own) && own.Last.IsSuccessorOf(segments[last].Last) {
		own.CommandPrefixes = slices.Concat(segments[last].CommandPrefixes, own.CommandPrefixes)
		segments, own.DigestPrefixes = segments[:last], slices.Concat(segments[last].DigestPrefixes, own.DigestPrefixes)
	}
	return append(segments, own)
}

// NewLineage returns the Lineage of a record that continues each of parents, which may be nil.
func NewLineage(parents ...*Record) Lineage {
	var segments, lineage Lineage
	for _, parent := range parents {
		if parent.HasGroup() {
			segments = append(segments, parent.listSegments()...)
		}
	}
	slices.SortStableFunc(segments, func(a, b Segment) int { return b.Last.Compare(a.Last) })
	remainingCount, remainingCommandCount := MaxAncestorCount, MaxCommandCount
	for _, segment := range segments {
		isRedundant := slices.ContainsFunc(lineage, func(kept Segment) bool {
			_, _, isNamed := kept.findLast(segment)
			return isNamed
		})
		if !isRedundant && len(lineage) < maxSegmentCount {
			segment.DigestPrefixes = takeSuffix(segment.DigestPrefixes, 1+remainingCount)
			segment.CommandPrefixes = takeSuffix(segment.CommandPrefixes, remainingCommandCount)
			remainingCount -= len(segment.DigestPrefixes) - 1
			remainingCommandCount -= len(segment.CommandPrefixes)
			lineage = append(lineage, segment)
		}
	}
	slices.Reverse(lineage)
	return lineage
}

func takeSuffix(prefixes []uint32, maxCount int) []uint32 {
	return prefixes[max(0, len(prefixes)-maxCount):]
}

func (l Lineage) validate(recordPosition Position) error {
	if len(l) > maxSegmentCount {
		return fmt.Errorf("lineage of %d segments exceeds the limit of %d", len(l), maxSegmentCount)
	}
	for _, segment := range l {
		if len(segment.DigestPrefixes) == 0 || segment.Last.Compare(recordPosition) >= 0 {
			return fmt.Errorf("lineage segment that ends at %s is empty, or not below its record's position %s", segment.Last, recordPosition)
		}
	}
	return nil
}

func encodeLineage(lineage Lineage) (encoded []*recordpb.Segment) {
	for _, segment := range lineage {
		encoded = append(encoded, &recordpb.Segment{
			GroupId: segment.GroupID, Last: EncodePosition(segment.Last), DigestPrefixes: segment.DigestPrefixes, CommandPrefixes: segment.CommandPrefixes,
		})
	}
	return encoded
}

func decodeLineage(encoded []*recordpb.Segment) (lineage Lineage) {
	for _, segment := range encoded {
		lineage = append(lineage, Segment{
			GroupID: segment.GetGroupId(), Last: DecodePosition(segment.GetLast()),
			DigestPrefixes: segment.GetDigestPrefixes(), CommandPrefixes: segment.GetCommandPrefixes(),
		})
	}
	return lineage
}
