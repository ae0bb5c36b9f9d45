package operator

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/record"
)

// keepRestrictions gives next, which has the settings of selected, each pause, cap and cordon that another of heads has
// added since its fork, unless next is stricter. records are those that the trackers have. It lifts no restriction,
// and takes none from another fleet or from a replaced key, which may be stolen.
func keepRestrictions(next *record.State, selected *record.Record, heads, records []*record.Record) {
	for _, head := range heads {
		if head == selected || head.Signer.Generation < selected.Signer.Generation || !head.SharesAncestryWith(selected) {
			continue
		}
		for _, earlier := range listEarlierSettings(selected, head, records) {
			addRestrictions(next, head.State, earlier)
		}
	}
	if !next.HasSettingsOf(selected.State) { // signChange compares them only with those of the parent, which may be another head.
		next.SettingsPosition = next.Position
	}
}

// addRestrictions gives next each restriction that discarded has and earlier lacks.
func addRestrictions(next *record.State, discarded, earlier record.State) {
	limits := discarded.Limits
	next.Limits = record.Limits{
		IsPaused:                 next.Limits.IsPaused || limits.IsPaused && !earlier.Limits.IsPaused,
		RackIngressBitsPerSecond: selectCap(next.Limits.RackIngressBitsPerSecond, limits.RackIngressBitsPerSecond, earlier.Limits.RackIngressBitsPerSecond),
		RackEgressBitsPerSecond:  selectCap(next.Limits.RackEgressBitsPerSecond, limits.RackEgressBitsPerSecond, earlier.Limits.RackEgressBitsPerSecond),
		SiteLinkBitsPerSecond:    selectCap(next.Limits.SiteLinkBitsPerSecond, limits.SiteLinkBitsPerSecond, earlier.Limits.SiteLinkBitsPerSecond),
	}
	next.CordonedNames = record.MergeNames(next.CordonedNames, slices.DeleteFunc(slices.Clone(discarded.CordonedNames), earlier.IsCordoned))
}

// listEarlierSettings returns a state for the settings at the fork, and for each that the history of head has had since. If records
// lack some of those, it adds a state without restrictions, since that history may have lifted any and set it again.
func listEarlierSettings(selected, head *record.Record, records []*record.Record) []record.State {
	states := []record.State{findSettingsAtFork(selected, head, records)}
	changedAt := head.State.SettingsPosition
	if changedAt == states[0].SettingsPosition || changedAt.Sequence == 0 || head.SharesAncestorAt(selected, changedAt) {
		return states
	}
	knownCommands := map[record.Digest]bool{}
	for _, stored := range append(slices.Clip(records), head) {
		if head.DescendsFrom(stored) && !selected.DescendsFrom(stored) && !stored.IsProvisional() {
			states, knownCommands[stored.Digest] = append(states, stored.State), true
		}
	}
	changedAt.Sequence--
	if isOnlyChange := head.SharesAncestorAt(selected, changedAt); !isOnlyChange && len(knownCommands) < head.CountCommandsMissingFrom(selected) {
		states = append(states, record.State{})
	}
	return states
}

// findSettingsAtFork returns a state with the last settings that selected and head have shared. The record at the fork may be
// pruned, but a later one of either side has its settings until that side changes them. Older settings make more restrictions look new.
func findSettingsAtFork(selected, head *record.Record, records []*record.Record) (base record.State) {
	var basePosition record.Position
	for _, stored := range append(slices.Clip(records), selected, head) {
		isOfHead, isOfSelected, position := head.DescendsFrom(stored), selected.DescendsFrom(stored), stored.State.SettingsPosition
		if isOfHead && isOfSelected { // A recovery supersedes discarded settings, even if their SettingsPosition is higher than its own.
			position = stored.State.Position
		}
		isShared := isOfHead && isOfSelected || (isOfHead || isOfSelected) && head.SharesAncestorAt(selected, position)
		if isShared && cmp.Or(position.Compare(basePosition), stored.State.Position.Compare(base.Position)) > 0 {
			base, basePosition = stored.State, position
		}
	}
	return base
}

// selectCap returns discarded if it differs from base, and is stricter than selected. A cap of 0 is unlimited.
func selectCap(selected, discarded, base int64) int64 {
	if discarded != base && discarded != 0 && (selected == 0 || discarded < selected) {
		return discarded
	}
	return selected
}
