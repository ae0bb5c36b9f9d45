package record

import (
	"slices"

	"rackswarm/internal/format/credentials"
)

// HasGroup reports whether r, which may be nil, names a tracker group.
func (r *Record) HasGroup() bool { return r != nil && r.State.Trackers.ID != 0 }

// IsProvisional reports whether r only begins, continues or, since version 4, withdraws a publication.
// No command succeeds with such a record, so it needs no quorum, and a history may continue without it.
func (r *Record) IsProvisional() bool {
	if r == nil || len(r.State.Lineage) == 0 || r.State.Position.Sequence == 1 {
		return false
	}
	return slices.Contains([]Action{ActionReserve, ActionUpload, ActionRenew}, r.State.Action) || r.State.Action == ActionWithdraw && !r.PredatesVersion4
}

// Includes reports whether a node that holds other loses no command by adopting r: r descends from other, or lacks
// only its last provisional records, and has a higher position or a later command. Every record includes nil.
func (r *Record) Includes(other *Record) bool {
	if r.revertsCommandOf(other) {
		return false
	}
	if r.DescendsFrom(other) {
		return true
	}
	if r == nil || !other.IsProvisional() || !r.State.Lineage.hasLastCommandOf(other.getParentSegment()) {
		return false
	}
	return ComparePositions(r, other) > 0 || !r.IsProvisional() || !other.State.Lineage.hasLastCommandOf(r.getParentSegment())
}

// getParentSegment requires a lineage.
func (r *Record) getParentSegment() Segment { return r.State.Lineage[len(r.State.Lineage)-1] }

// DescendsFrom reports whether other is r, one of its ancestors, or nil.
//
// The lineage of r decides. If other is too old for it, r must continue its group
// and epoch beyond its position, and have all of its release names and revocations, and its settings or later ones.
// Version 1 records name no parent, so their positions alone order them.
func (r *Record) DescendsFrom(other *Record) bool {
	switch {
	case other == nil || r.GetDigest() == other.Digest:
		return true
	case ComparePositions(r, other) <= 0, r.replaysAttestationBefore(other):
		return false
	case r.State.ParentDigest == other.Digest:
		return true
	case !r.HasGroup():
		return !other.HasGroup()
	case !other.HasGroup():
		return r.sharesReleaseWith(other) || r.retainsStateOf(other)
	}
	ancestors, sought, isTooOld := r.getAncestors(), newSegment(other), false
	for _, segment := range ancestors {
		index, isSpanned, isNamed := segment.findLast(sought)
		if isNamed {
			return true
		}
		isTooOld = isTooOld || isSpanned && index < 0
	}
	if len(other.State.Lineage) > 0 {
		return isTooOld && (ancestors.hasLastCommandOf(sought) || ancestors.hasDroppedCommandsOf(sought) && r.retainsStateOf(other) && r.retainsSettingsOf(other))
	}
	return (isTooOld || r.continuesEpochOf(other)) && r.retainsStateOf(other)
}

// continuesEpochOf reports whether other is a version 2 record of the history of r,
// from before a recovery or a key rotation that precedes the lineage of r.
func (r *Record) continuesEpochOf(other *Record) bool {
	first := r.State.Position
	if ancestors := r.getAncestors(); len(ancestors) > 0 {
		first = ancestors[0].Last
	}
	position := other.State.Position
	return position.Compare(first) < 0 && !position.hasEpochOf(first) && r.SharesAncestryWith(other)
}

// retainsStateOf reports whether r has the names and revocations of other, and no active release that precedes one of other.
func (r *Record) retainsStateOf(other *Record) bool {
	for name, previous := range other.State.Channels {
		current := r.State.GetChannel(name)
		if previous.Active != nil && current.Active != nil && current.Active.Position.Compare(previous.Active.Position) < 0 {
			return false
		}
		for _, release := range previous.Recent {
			if binding, isBound := r.State.Names.FindBinding(name, release.Name); !isBound || !binding.Matches(release) {
				return false
			}
		}
	}
	return r.hasRevocationsOf(other)
}

func (r *Record) hasRevocationsOf(other *Record) bool {
	return credentials.MayLackRevocations(r.RevokedSerials) || len(MergeNames(r.RevokedSerials, other.RevokedSerials)) == len(r.RevokedSerials)
}

// retainsSettingsOf reports whether r has the settings of other, or a record above other has changed them.
func (r *Record) retainsSettingsOf(other *Record) bool {
	return r.State.HasSettingsOf(other.State) || r.State.SettingsPosition.Compare(other.State.Position) > 0
}

// ConflictsWith reports whether neither of r and other includes the other.
func (r *Record) ConflictsWith(other *Record) bool { return !r.Includes(other) && !other.Includes(r) }

// SharesAncestryWith reports whether r and other show a common ancestor.
func (r *Record) SharesAncestryWith(other *Record) bool {
	groupIDs := other.listGroupIDs()
	return slices.ContainsFunc(r.listGroupIDs(), func(id uint64) bool { return id != 0 && slices.Contains(groupIDs, id) }) || r.sharesReleaseWith(other)
}

func (r *Record) listGroupIDs() []uint64 {
	ids := []uint64{r.State.Trackers.ID}
	for _, segment := range r.State.Lineage {
		ids = append(ids, segment.GroupID)
	}
	return ids
}

// sharesReleaseWith reports whether one record has committed a recent release of both r and other.
func (r *Record) sharesReleaseWith(other *Record) bool {
	for name, channel := range r.State.Channels {
		for _, release := range other.State.GetChannel(name).Recent {
			if slices.ContainsFunc(channel.Recent, func(own Release) bool { return own.Position == release.Position }) {
				return true
			}
		}
	}
	return false
}

// ListHeads returns the distinct records that no other of records includes, in descending order. It omits nil.
func ListHeads(records ...*Record) []*Record {
	var heads []*Record
	for _, candidate := range slices.Backward(slices.SortedFunc(slices.Values(records), ComparePositions)) {
		if candidate != nil && !slices.ContainsFunc(heads, func(head *Record) bool { return head.Includes(candidate) }) {
			heads = append(slices.DeleteFunc(heads, candidate.Includes), candidate)
		}
	}
	return heads
}
