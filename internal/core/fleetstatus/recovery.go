package fleetstatus

import (
	"slices"

	"rackswarm/internal/format/record"
)

// Positions do not order the commands of two histories. The stored records include those of a
// history that "trackers recover --release" has rejected, whose rollbacks withdraw nothing that only the chosen one has.

// findRejectedRollouts returns the positions of the discarded rollouts, of the rollbacks that the recoveries in records have
// rejected, and of the rollouts that those withdraw in their own history. records are in ascending order.
func findRejectedRollouts(records []*record.Record, channelName string) map[record.Position]bool {
	isRejected := map[record.Position]bool{}
	for index, recovery := range records {
		if selectedID := recovery.State.SelectedHistoryID; recovery.State.Action == record.ActionRecoverGroup && selectedID != 0 &&
			selectedID != findPreviousState(records, index).SelectedHistoryID {
			for _, position := range listDiscardedPositions(listAncestors(records[:index], recovery), recovery, channelName) {
				isRejected[position] = true
			}
		}
		chosen := recovery.State.GetChannel(channelName).Active
		if recovery.State.Action != record.ActionRecoverGroup || chosen == nil || chosen.SelectedPosition != recovery.State.Position {
			continue
		}
		merged := listAncestors(records[:index], recovery)
		parents := record.ListHeads(merged...)
		for _, rollback := range merged {
			if rollback.State.Action != record.ActionRollback || rollback.State.ActionChannel != channelName {
				continue
			}
			position := rollback.State.Position
			otherParents := slices.DeleteFunc(slices.Clone(parents), func(parent *record.Record) bool { return parent.DescendsFrom(rollback) })
			isKept := len(otherParents) == 0 || slices.ContainsFunc(parents, func(parent *record.Record) bool {
				return parent.DescendsFrom(rollback) && hasSelectedSince(parent.State.GetChannel(channelName), chosen, position)
			}) || slices.ContainsFunc(records[index:], func(later *record.Record) bool { return hasRollout(later.State.GetChannel(channelName), position) })
			if isKept {
				continue
			}
			for _, withdrawn := range listWithdrawnPositions(listAncestors(merged, rollback), channelName) {
				isRejected[withdrawn] = true
			}
			isRejected[position] = true
		}
	}
	return isRejected
}

// listDiscardedPositions returns the positions of the rollouts that only the histories which recovery has discarded have, and of those that their rollbacks
// withdraw. merged are the ancestors of recovery. If they lack the selected head, only the rollouts that recovery names count as selected.
func listDiscardedPositions(merged []*record.Record, recovery *record.Record, channelName string) (positions []record.Position) {
	var selected []*record.Record
	for _, head := range merged {
		if head.GetHistoryID() == recovery.State.SelectedHistoryID {
			selected = listAncestors(merged, head)
		}
	}
	channel, isSelected := recovery.State.GetChannel(channelName), map[record.Position]bool{}
	for _, release := range listActivated(channel, selected, channelName) {
		isSelected[release.Position], isSelected[release.ContinuedPosition] = true, true
	}
	for _, signed := range merged {
		active := signed.State.GetChannel(channelName).Active
		if active == nil || isSelected[active.Position] {
			continue
		}
		if positions = append(positions, active.Position); signed.State.Action == record.ActionRollback && signed.State.ActionChannel == channelName {
			positions = append(positions, listWithdrawnPositions(listAncestors(merged, signed), channelName)...)
		}
	}
	return positions
}

// listAncestors returns those of records from which one of heads descends, which includes the heads.
func listAncestors(records []*record.Record, heads ...*record.Record) []*record.Record {
	return slices.DeleteFunc(slices.Clone(records), func(candidate *record.Record) bool {
		return !slices.ContainsFunc(heads, func(head *record.Record) bool { return head.DescendsFrom(candidate) })
	})
}

// findPreviousState returns the state of the last ancestor of records[index] before it, or the zero value.
func findPreviousState(records []*record.Record, index int) record.State {
	for _, earlier := range slices.Backward(records[:index]) {
		if records[index].DescendsFrom(earlier) {
			return earlier.State
		}
	}
	return record.State{}
}

// hasSelectedSince reports whether channel has activated or staged release at or above position.
func hasSelectedSince(channel record.Channel, release *record.Release, position record.Position) bool {
	return slices.ContainsFunc(append(listPointers(channel.Recent), channel.Active, channel.Staged), func(own *record.Release) bool {
		return own != nil && own.Name == release.Name && own.ManifestDigest == release.ManifestDigest && own.Position.Compare(position) >= 0
	})
}

// hasRollout reports whether channel names an activation at position.
func hasRollout(channel record.Channel, position record.Position) bool {
	hasPosition := func(release *record.Release) bool { return release != nil && release.Position == position }
	return hasPosition(channel.Active) || hasPosition(channel.ReplacedRollback) ||
		slices.ContainsFunc(channel.PastRollouts, func(past record.PastRollout) bool { return hasPosition(&past.Release) })
}

// listWithdrawnPositions returns the positions of the rollouts that the rollback at the end of history withdraws.
func listWithdrawnPositions(history []*record.Record, channelName string) (positions []record.Position) {
	activated := listActivated(record.Channel{}, history, channelName)
	for index := 1; index < len(activated) && activated[index].Name != activated[0].Name; index++ {
		positions = append(positions, activated[index].Position)
	}
	return positions
}
