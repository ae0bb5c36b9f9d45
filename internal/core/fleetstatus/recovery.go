package fleetstatus

import (
	"slices"

	"rackswarm/internal/format/record"
)

// Positions do not order the commands of two histories, and the stored records include those of a discarded one.

// findRejectedRollouts returns the positions of the rollouts that the recoveries in records have discarded,
// and of those that a discarded rollback withdraws. records are in ascending order.
func findRejectedRollouts(records []*record.Record, channelName string) map[record.Position]bool {
	isRejected := map[record.Position]bool{}
	for index, recovery := range records {
		if selectedID := recovery.State.SelectedHistoryID; recovery.State.Action == record.ActionRecoverGroup && selectedID != 0 &&
			selectedID != findPreviousState(records, index).SelectedHistoryID {
			for _, position := range listDiscardedPositions(listAncestors(records[:index], recovery), recovery, channelName) {
				isRejected[position] = true
			}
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

// listWithdrawnPositions returns the positions of the rollouts that the rollback at the end of history withdraws.
func listWithdrawnPositions(history []*record.Record, channelName string) (positions []record.Position) {
	activated := listActivated(record.Channel{}, history, channelName)
	for index := 1; index < len(activated) && activated[index].Name != activated[0].Name; index++ {
		positions = append(positions, activated[index].Position)
	}
	return positions
}
