package activationstate

import (
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// A new or restored disk does not show which release the service has loaded since. The controller does, unless the
// trackers have lost their disks too. The server loads nothing below a release that the service may have
// loaded, until a retry-hook names it.

func (m *Machine) markRestored() {
	m.IsRestored, m.HasUnconfirmedCrash, m.HasGrantSinceRestore = true, false, false
	m.RejoinPosition, m.UnprovenPosition = record.Position{}, record.Position{}
	m.RequestReload()
}

func (m *Machine) hasUnprovenDisk() bool { return m.IsRestored || m.Current == Release{} }

// confirmCrash tells a crash during a hook from a block snapshot of that time, whose hook the controller has seen succeed.
func (v *View) confirmCrash() {
	switch {
	case !v.HasUnconfirmedCrash || !v.inputs.HasController:
	case v.inputs.Assignment.LoadedPosition.Compare(v.Current.Position) >= 0:
		v.markRestored()
	case v.Current.Position.Compare(v.inputs.Assignment.UnobservedPosition) <= 0 && v.inputs.Assignment.GrantedPosition != v.Current.Position:
		// The controller has lost the result. The crash counts against the release, but only a second one reverts.
		v.markRestored()
		v.HasHookCrashed = true
		v.recordFault(hookCrashCause)
	default:
		v.HasUnconfirmedCrash = false
		v.applyCrash(true)
	}
}

// updateUnprovenPosition keeps its result in the State, since a later record may no longer name that release.
func (v *View) updateUnprovenPosition(candidates []*record.Release) {
	if !v.hasUnprovenDisk() || !v.inputs.IsCaughtUp {
		return
	}
	if v.RejoinPosition == (record.Position{}) {
		v.RejoinPosition = v.inputs.Fleet.Position
	}
	v.UnprovenPosition = getMaxPosition(v.UnprovenPosition, v.inputs.Assignment.LoadedPosition)
	for _, release := range candidates {
		if v.config.HasHooks() && v.isUnobserved(release.Position) {
			v.UnprovenPosition = getMaxPosition(v.UnprovenPosition, release.Position)
		}
	}
}

// isUnobserved reports whether neither the disk nor the controller shows what the server did with the release at position.
func (v *View) isUnobserved(position record.Position) bool {
	return position.Compare(v.inputs.Assignment.UnobservedPosition) <= 0 && position.Compare(v.RejoinPosition) <= 0 && !v.hasOperatorConsent()
}

// hasOperatorConsent reports whether a retry-hook has named the server since it rejoined.
func (v *View) hasOperatorConsent() bool {
	return v.RejoinPosition != record.Position{} && v.Channel.FindNamedHookRetry(v.config.Self.Name).Compare(v.RejoinPosition) > 0
}

// mayHavePassed reports whether loading the release at position may take the service back.
func (v *View) mayHavePassed(position record.Position) bool {
	return v.hasUnprovenDisk() && position.Compare(v.UnprovenPosition) < 0 && v.UnprovenPosition != v.inputs.LostPosition && !v.hasOperatorConsent()
}

// isRestoredReloadWithheld reports whether the service of a restored server may run a later release than Current.
func (v *View) isRestoredReloadWithheld() bool {
	if v.hasOperatorConsent() {
		return v.isWithdrawn(v.Current, v.inputs.Fleet.Position)
	}
	if v.IsDrained && v.HasGrantSinceRestore { // A pending release alone does not keep the server out of service.
		return v.mayHavePassed(v.getLastSwitchPosition())
	}
	return v.IsRestored && v.isRestoredRevertWithheld()
}

// isRestoredRevertWithheld reports whether the service may run a later release than the last attempt that the disk shows.
func (v *View) isRestoredRevertWithheld() bool {
	return v.IsPending(v.Selected) || v.mayHavePassed(v.getLastSwitchPosition())
}

// getLastSwitchPosition returns the highest position whose activation hook the disk shows. A failed drain or switch precedes that hook.
func (s *State) getLastSwitchPosition() record.Position {
	if s.Failure.Action != ActionNone {
		return s.Current.Position
	}
	return getMaxPosition(s.Current.Position, s.Failure.ReleasePosition)
}

// explainUnendedDrain returns why a new or restored disk keeps the server drained, or "".
func (v *View) explainUnendedDrain() string {
	const prefix = "the server stays drained until its next activation, since "
	switch {
	case !v.hasUnprovenDisk() || !v.inputs.IsCaughtUp || v.Attempt != Attempt{} || v.findDueAttempt() != Attempt{}:
		return ""
	case v.HasFailedUndrain && v.Current == Release{} && !v.hasNoRelease():
		return prefix + "the activation hook has failed for the release of current"
	case !v.IsDrained:
		return ""
	case v.Current == Release{} && !slices.Contains(v.inputs.HeldDigests, v.inputs.LinkedDigest):
		return prefix + "the release of current is not verified"
	case v.Current == Release{} || v.isRestoredReloadWithheld():
		return prefix + "its service may have loaded a later release than current; see retry-hook " + v.config.Self.Name
	default:
		return ""
	}
}

// explainUnprovenDisk returns why a new or restored disk keeps the server from loading a release, or "".
func (v *View) explainUnprovenDisk() string {
	isReloadDue := v.HookState == fleetstatus.HookPending && v.isRestoredReloadWithheld() && !v.isWithdrawn(v.Current, v.inputs.Fleet.Position)
	if v.Assigned != nil || v.Attempt != (Attempt{}) || !v.isEarlierReleaseWithheld && !isReloadDue {
		return ""
	}
	return fmt.Sprintf("%s, and the service may have loaded a later release than the server can activate now; "+
		"it waits for that or a newer one, or for retry-hook %s", fleetstatus.UnprovenDiskPrefix, v.config.Self.Name)
}
