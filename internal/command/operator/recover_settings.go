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
		base, limits := findSettingsAtFork(selected, head, records), head.State.Limits
		next.Limits = record.Limits{
			IsPaused:                 next.Limits.IsPaused || limits.IsPaused && !base.Limits.IsPaused,
			RackIngressBitsPerSecond: selectCap(next.Limits.RackIngressBitsPerSecond, limits.RackIngressBitsPerSecond, base.Limits.RackIngressBitsPerSecond),
			RackEgressBitsPerSecond:  selectCap(next.Limits.RackEgressBitsPerSecond, limits.RackEgressBitsPerSecond, base.Limits.RackEgressBitsPerSecond),
			SiteLinkBitsPerSecond:    selectCap(next.Limits.SiteLinkBitsPerSecond, limits.SiteLinkBitsPerSecond, base.Limits.SiteLinkBitsPerSecond),
		}
		next.CordonedNames = record.MergeNames(next.CordonedNames, slices.DeleteFunc(slices.Clone(head.State.CordonedNames), base.IsCordoned))
	}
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
