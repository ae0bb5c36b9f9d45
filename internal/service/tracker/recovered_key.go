package tracker

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// checkKeyIsCurrent returns an error if proposed, a child of parent, needs the current key, and has one from before a recovery
// that has yet to reach a quorum. The absent servers may hold a key rotation, with which they would refuse that recovery.
func (t *Tracker) checkKeyIsCurrent(parent, proposed *record.Record) error {
	state := proposed.State
	isInherited := showsAcceptedRecovery(parent.GetState()) && state.Action != record.ActionRecoverGroup
	if isInherited || !hasKeyFromBeforeRecovery(state) || !needsCurrentKey(state) && !state.IsRecoveryAccepted {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkRecoveryAccepted(state.Position)
}

// showsAcceptedRecovery reports whether the committed state has IsRecoveryAccepted, which a publisher cannot set,
// or a release whose selection since the recovery has passed checkRecoveryAccepted.
func showsAcceptedRecovery(state record.State) bool {
	hasPassedCheck := func(release record.Release) bool {
		selected := release.SelectedPosition
		isReserved := !release.IsRollback && selected.Compare(release.Position) < 0
		return selected.Generation == state.Position.Generation && selected.Epoch == state.Position.Epoch && selected.Sequence > 1 &&
			(isReserved || len(state.RecoveryApproval) > 0)
	}
	for _, channel := range state.Channels {
		if slices.ContainsFunc(channel.Recent, hasPassedCheck) {
			return true
		}
	}
	return state.IsRecoveryAccepted
}

func hasKeyFromBeforeRecovery(state record.State) bool {
	return slices.ContainsFunc(state.Lineage, func(segment record.Segment) bool {
		return segment.Last.Epoch < state.Position.Epoch && segment.Last.Generation == state.Position.Generation
	})
}

// checkRecoveryAccepted returns an error unless half of the servers have stored a record of the epoch of position. It requires t.mutex.
func (t *Tracker) checkRecoveryAccepted(position record.Position) error {
	servers := t.replica.ListMembers()
	if slices.ContainsFunc(servers, func(member topology.Member) bool { return !member.IsOrigin }) {
		servers = slices.DeleteFunc(servers, func(member topology.Member) bool { return member.IsOrigin })
	}
	acceptedCount := 0
	for _, server := range servers {
		known := t.getOrCreateNode(server.Name)
		lastPosition := cmp.Or(known.lastReport.details.GetRecordPosition(), t.replica.FindEntry(server.Name).GetDeparturePosition())
		acceptedCount += int(countIf(cmp.Or(known.storedPosition, record.DecodePosition(lastPosition)).Epoch == position.Epoch))
	}
	if 2*acceptedCount >= max(len(servers), 1) {
		return nil
	}
	return fmt.Errorf("only %d of %d servers have accepted the last recovery, and the others may have replaced this signing key; start them, "+
		"run `rackswarm remove-node` for those that are gone, or run `rackswarm trackers recover --rotate-key`", acceptedCount, len(servers))
}

// needsCurrentKey reports whether the record of state publishes content, or changes
// anything after a recovery whose omitted members suffice to rotate the key.
func needsCurrentKey(state record.State) bool {
	if len(state.RecoveryApproval) > 0 {
		return !slices.Contains([]record.Action{record.ActionConfirm, record.ActionRemoveNode, record.ActionRecoverGroup}, state.Action)
	}
	return slices.Contains([]record.Action{record.ActionReserve, record.ActionStage, record.ActionPublish}, state.Action)
}
