package tracker

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
)

// A record in an operator's request is only a claim, since a rotation that this tracker has missed
// may have replaced its key. A record is known to be committed if a node or a tracker holds it.

// listCommittedHeads returns the heads of the histories that this tracker and its nodes hold, in descending order.
func (t *Tracker) listCommittedHeads() []*record.Record {
	records := append(t.ledger.ListForks(), t.ledger.GetNewest())
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, uploaded := range t.uploads {
		records = append(records, uploaded.newest)
	}
	return record.ListHeads(records...)
}

// findCommitted returns a record that includes claimed, from this tracker, its nodes or a member that claimed names.
func (t *Tracker) findCommitted(ctx context.Context, claimed *record.Record) (*record.Record, error) {
	includesClaimed := func(head *record.Record) bool { return head.Includes(claimed) }
	heads := t.listCommittedHeads()
	if index := slices.IndexFunc(heads, includesClaimed); index >= 0 {
		return heads[index], nil
	}
	if head := t.group.FindHead(ctx, claimed.State.Trackers.Addresses, includesClaimed); head != nil {
		return head, nil
	}
	return nil, fmt.Errorf("no node or tracker that this tracker reaches holds %s", claimed.Describe())
}

// checkRecoveryBase returns an error if submitted is a recovery that is authorized only as a child of parent, and not of a committed record.
func (t *Tracker) checkRecoveryBase(ctx context.Context, parent, submitted *record.Record, source *consensus.Source) error {
	newest := t.ledger.GetNewest()
	if submitted.State.Action != record.ActionRecoverGroup || newest.Includes(submitted) || !submitted.Includes(newest) {
		return nil // The ledger determines the outcome.
	}
	heads := slices.DeleteFunc(t.listCommittedHeads(), func(head *record.Record) bool { return !submitted.Includes(head) })
	heads = record.ListHeads(append(heads, newest)...)
	isEmptiedMember := t.isEmptiedMember()
	checkBase := func(base *record.Record) error {
		for _, head := range heads {
			if head.Signer.Generation > base.Signer.Generation || hasCommandAfter(head, base) || hasCommandAfter(head, parent) {
				return fmt.Errorf("%s does not continue %s", submitted.Describe(), head.Describe())
			}
		}
		if isEmptiedMember && submitted.Signer.Generation == base.Signer.Generation && !submitted.HasRecoveryApproval(t.credentials) {
			return fmt.Errorf("the tracker may have lost a replacement of the signing key with its disk, and the authority key has not approved %s", submitted.Describe())
		}
		return base.CheckRecoveryApproval(t.credentials, submitted)
	}
	isBase := func(head *record.Record) bool {
		return head.DescendsFrom(submitted) || submitted.Includes(head) && checkBase(head) == nil
	}
	switch {
	case slices.ContainsFunc(heads, isBase), t.group.FindHead(ctx, submitted.State.Trackers.Addresses, isBase) != nil:
		return nil
	case len(heads) > 0:
		return checkBase(heads[0])
	case source != nil && source.Backup != nil && submitted.Includes(source.Backup.Head):
		isEmptiedMember = true // The backup may predate a rotation.
		return checkBase(source.Backup.Head)
	default:
		return fmt.Errorf("no node or tracker that this tracker reaches holds a record that %s continues", submitted.Describe())
	}
}

// isEmptiedMember returns that field of trackerpb.Discovery. It must not be called with t.mutex held.
func (t *Tracker) isEmptiedMember() bool {
	t.learnOwnAddress()
	// A member of a recovery on offer, which the view lists, has lost nothing unless it was one before.
	members := t.ledger.GetNewest().GetState().Trackers
	return t.group.GetView().HasLostDisk && slices.ContainsFunc(t.group.GetView().Members, func(member consensus.Member) bool {
		return member.IsSelf && members.HasMember(member.Address)
	})
}

// hasCommandAfter reports whether head descends from ancestor through a record that is not provisional.
func hasCommandAfter(head, ancestor *record.Record) bool {
	return head.DescendsFrom(ancestor) && head.GetHistoryID() != ancestor.GetHistoryID()
}

// checkNewGroup returns an error if child starts a group, which needs no majority of an earlier one, and is
// neither a recovery nor the first record of a fleet or of a version 1 history. parent may be nil.
func checkNewGroup(parent, child *record.Record) error {
	state := child.State
	switch {
	case parent == nil && (len(state.Lineage) > 0 || state.Position.Epoch > 0 || state.Position.Sequence > 1 || state.Action == record.ActionRecoverGroup):
		return fmt.Errorf("%s has no parent, but is not the first record of a fleet", child.Describe())
	case parent.HasGroup() && state.Trackers.ID != parent.State.Trackers.ID && state.Action != record.ActionRecoverGroup:
		return fmt.Errorf("%s changes the group ID, but is no recovery", child.Describe())
	default:
		return nil
	}
}
