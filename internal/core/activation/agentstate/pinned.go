package agentstate

import (
	"slices"

	"rackswarm/internal/core/supersession"
	"rackswarm/internal/format/record"
)

// AdvanceBacklog returns the next Inputs.Backlog.
func (m *Machine) AdvanceBacklog(inputs Inputs, getDownload func(*record.Release) supersession.Download) supersession.Backlog {
	previous := inputs.Backlog
	inputs.Backlog = supersession.Backlog{}
	v := m.Evaluate(inputs)
	input := supersession.Input{
		Channel: v.Channel, FinishedPosition: getMaxPosition(v.Current.Position, v.Failure.ReleasePosition, v.linked.Position),
		IsActiveWithheld: v.IsPending(v.Channel.Active) && !v.isActiveAssigned(), BlockedPositions: inputs.Assignment.BlockedPositions, GetDownload: getDownload,
	}
	if v.Attempt.Purpose == PurposeActivate {
		if input.AttemptPosition = v.Attempt.Release.Position; v.Attempt.Release == v.Current {
			input.FinishedPosition = v.LastGood.Position // The hook of Current is running.
		}
	}
	return previous.Advance(input)
}

func (v *View) isActiveAssigned() bool {
	return v.Assigned != nil && v.Channel.Active != nil && v.Assigned.Position == v.Channel.Active.Position
}

// assignPinnedRelease replaces an assigned active release with a pinned one, or with nil until the hook of that has ended.
func (v *View) assignPinnedRelease() {
	pinned := v.inputs.Backlog.FindActivation(v.Channel)
	if pinned == nil || !v.isActiveAssigned() || slices.Contains(v.inputs.Assignment.BlockedPositions, pinned.Position) || v.mayHavePassed(pinned.Position) {
		return
	}
	switch {
	case pinned.Position == v.Assigned.Position:
		v.IsPinned = true
	case v.IsPending(pinned):
		v.Assigned, v.IsPinned = pinned, true
	case v.Attempt.Purpose == PurposeActivate && v.Attempt.Release.Position == pinned.Position:
		v.Assigned = nil
	}
}

// ListReplacedPins returns the pinned releases other than the active one, in the order of their activation.
func (v *View) ListReplacedPins() []*record.Release {
	return slices.DeleteFunc(v.inputs.Backlog.ListPinned(), func(release *record.Release) bool { return release.Position == newRelease(v.Channel.Active).Position })
}
