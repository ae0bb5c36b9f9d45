package operator

import (
	"slices"

	"rackswarm/internal/format/record"
)

// A promotion and a new canary keep the position of a staged release, so a server's position does not show which history has
// activated that release on it. The functions of this file find the histories that can have. They perform no I/O.

// activationSource names the histories that can have activated the release at one position.
type activationSource int

const (
	// sourceAny also applies to a release that the selected history has made active.
	sourceAny activationSource = iota
	sourceSelectedCanaries
	sourceDiscarded
)

// recoveryInputs are the histories of a recovery.
type recoveryInputs struct {
	selected  *record.Record
	discarded []*record.Record
	// records are those that the trackers have of all histories, in ascending order.
	records []*record.Record
}

// findActivationSource returns the activationSource of position in the channel called name.
func (r recoveryInputs) findActivationSource(name string, position record.Position) activationSource {
	channel, own := r.selected.State.GetChannel(name), r.findSelectedEntry(name, position)
	isContested := slices.ContainsFunc(r.discarded, func(head *record.Record) bool { return r.mayHaveActivatedSinceFork(head, name, position, own) })
	switch {
	case channel.TranslatePosition(position) != position: // An earlier recovery has ranked it, and may have discarded other activations.
		if channel.IsRankUnconditional(position) && !isContested {
			return sourceSelectedCanaries
		}
	case own == nil || !own.IsOnlyStaged:
	case !isContested:
		return sourceSelectedCanaries
	case !mayHaveHadCanaries(channel, own):
		return sourceDiscarded
	}
	return sourceAny
}

// findSelectedEntry returns the last entry of Channel.Recent that the selected history has had at position, or nil.
func (r recoveryInputs) findSelectedEntry(name string, position record.Position) *record.Release {
	markers := r.selected.State.Names.IndexDiscardMarkers()
	for _, stored := range slices.Backward(append(slices.Clip(r.records), r.selected)) {
		if entry := findRecentAt(stored.State.GetChannel(name), position); entry != nil && r.selected.DescendsFrom(stored) && !markers.IsDiscarded(name, entry) {
			return entry
		}
	}
	return nil
}

// mayHaveActivatedSinceFork reports whether a command that only head has may have activated the release at position
// on some server. own is the result of findSelectedEntry. Each such command changes the release's SelectedPosition.
func (r recoveryInputs) mayHaveActivatedSinceFork(head *record.Record, name string, position record.Position, own *record.Release) bool {
	channel := head.State.GetChannel(name)
	entry := findRecentAt(channel, position)
	switch {
	case channel.Active != nil && channel.Active.Position == position:
		return true
	case entry == nil: // Unless head follows the recovery that has ranked it, the release may have left Recent since.
		return channel.TranslatePosition(position) == position && head.SharesAncestorAt(r.selected, position)
	case !entry.IsOnlyStaged:
		return true
	default:
		return (own == nil || own.SelectedPosition != entry.SelectedPosition) && !head.SharesAncestorAt(r.selected, entry.SelectedPosition)
	}
}

// mayHaveHadCanaries reports whether channel can have activated entry, which was only staged, on some server.
func mayHaveHadCanaries(channel record.Channel, entry *record.Release) bool {
	if channel.Staged != nil && channel.Staged.Position == entry.Position {
		return len(channel.Canaries) > 0
	}
	return entry.SelectedPosition.Compare(entry.Position) >= 0 || entry.ContinuedPosition != record.Position{} ||
		slices.ContainsFunc(channel.EarlierCanaries, func(canary record.EarlierCanary) bool { return canary.Release.Position == entry.Position })
}

func findRecentAt(channel record.Channel, position record.Position) *record.Release {
	if index := slices.IndexFunc(channel.Recent, func(release record.Release) bool { return release.Position == position }); index >= 0 {
		return &channel.Recent[index]
	}
	return nil
}
