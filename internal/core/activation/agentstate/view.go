package agentstate

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// View is a copy of a Machine to which Inputs have been applied, with the releases that follow from both.
type View struct {
	Machine

	// Channel includes the plan's rollback, once that has started.
	Channel record.Channel
	// Selected is the newest release that Channel permits on the server, even if it is blocked or has been activated. It may be nil.
	Selected *record.Release
	// Assigned is the release that the server activates next, or nil if it keeps Current.
	Assigned *record.Release
	// IsPinned is set if no later publication replaces Assigned.
	IsPinned bool

	inputs Inputs
	// linked is the release of Channel that the symlink names instead of Current, or zero.
	linked Release
	// isEarlierReleaseWithheld is set if only mayHavePassed keeps Assigned nil.
	isEarlierReleaseWithheld bool
}

// Evaluate returns the view of inputs. It does not modify m.
func (m *Machine) Evaluate(inputs Inputs) *View {
	fleet, name, self := inputs.Fleet, m.config.Channel, m.config.Self
	for _, position := range []record.Position{inputs.Assignment.RollbackPosition, m.Current.Position, m.Attempt.Release.Position, m.Failure.ReleasePosition} {
		fleet = fleet.ApplyPlanRollback(name, position)
	}
	fleet.Channels = map[string]record.Channel{name: fleet.GetChannel(name).ResolveRehash(self)}
	v := &View{Machine: *m, Channel: fleet.GetChannel(name), inputs: inputs}
	_, isListed := inputs.Fleet.Channels[name]
	v.isChannelRemoved = inputs.IsCaughtUp && !isListed
	candidates := slices.DeleteFunc(rollout.ListCandidates(v.Channel, self), func(release *record.Release) bool { return release.Position == inputs.LostPosition })
	if len(candidates) > 0 {
		v.Selected = candidates[0]
	}
	v.applyCommands()
	v.applyAssignment()
	if inputs.IsCaughtUp {
		v.isLatestLoad = v.isLatestLoad || v.Selected != nil && v.Selected.Position == v.Current.Position
	}
	v.resolveOrphanedDrain()
	v.resolveSymlink(candidates)
	if active := v.Channel.Active; active != nil && active.Position == v.Fallback.Position.GetPlanRollbackPosition() && v.Attempt.Purpose != PurposeRevert {
		v.Fallback = newRelease(active) // The plan of the fallback has rolled back since the grant.
	}
	if v.isWrongVariant(v.Fallback) {
		v.Fallback = Release{}
	}
	v.assignRelease(fleet, candidates)
	v.assignPinnedRelease()
	return v
}

// assignRelease sets Assigned.
func (v *View) assignRelease(fleet record.State, candidates []*record.Release) {
	assignment := rollout.Assignment{BlockedPositions: append(slices.Clip(v.inputs.Assignment.BlockedPositions), v.inputs.LostPosition)}
	report := rollout.Report{RunningName: cmp.Or(v.Current.Name, v.LinkedName), RunningPosition: v.Current.Position, FailedPosition: v.Failure.ReleasePosition}
	if v.HasWrongVariant() {
		report.RunningPosition = record.Position{}
	}
	if own := rollout.FindRunningCanary(v.Channel, v.config.Self, report); own != nil && own.Position != v.Current.Position {
		assignment.BlockedPositions = append(assignment.BlockedPositions, own.Position) // The server has not run it as a canary.
	}
	selectRelease := func() *record.Release {
		// A symlink that is newer than the State shows an activation, which no earlier release may follow.
		release := rollout.SelectRelease(fleet, v.config.Channel, v.config.Self, report, assignment)
		if release == nil || release.Position.Compare(getMaxPosition(v.Current.Position, v.linked.Position)) < 0 || v.isVariantChangeDelayed(release) {
			return nil
		}
		return release
	}
	switch assigned := selectRelease(); {
	case assigned == nil:
	case v.mayHavePassed(assigned.Position):
		v.isEarlierReleaseWithheld = true
	default:
		v.Assigned = assigned
	}
	isHeld := func(release *record.Release) bool {
		return slices.Contains(v.inputs.HeldDigests, release.ManifestDigest)
	}
	if v.Assigned == nil || v.Assigned.IsRollback || isHeld(v.Assigned) || !v.isWithdrawn(v.Current, v.Assigned.Position) {
		return
	}
	// The server does not keep a withdrawn release during the download of the next one.
	for _, release := range candidates {
		if !release.IsRollback {
			assignment.BlockedPositions = append(assignment.BlockedPositions, release.Position)
		}
	}
	if missed := selectRelease(); missed != nil && v.Current != (Release{}) && missed.Name != v.Current.Name && isHeld(missed) && !v.mayHavePassed(missed.Position) {
		v.Assigned = missed
	}
}

// IsPending reports whether release, which may be nil, follows Current and any failed activation.
func (v *View) IsPending(release *record.Release) bool {
	return release != nil && release.Position.Compare(getMaxPosition(v.Current.Position, v.Failure.ReleasePosition)) > 0
}

// FindFallback returns the release of Channel that has the ID of Fallback, or nil.
func (v *View) FindFallback() *record.Release {
	return v.findEarlierRelease(func(release *record.Release) bool { return release.GetID() == v.Fallback.GetID() })
}

// findEarlierRelease returns the first release that is or was active, and that isSelected accepts, or nil.
func (v *View) findEarlierRelease(isSelected func(*record.Release) bool) *record.Release {
	for _, release := range append([]*record.Release{v.Channel.Active, rollout.GetFallback(v.Channel)}, v.listPastReleases()...) {
		if release != nil && isSelected(release) {
			return release
		}
	}
	return nil
}

// getLastGood is LastGood or, after the loss of the State, the release of the symlink.
func (v *View) getLastGood() Release {
	if v.LastGood.Name == "" {
		return v.linked
	}
	return v.LastGood
}

// resolveFallback returns the release that the grant names as its fallback, or zero.
func (v *View) resolveFallback() Release {
	position := v.inputs.Assignment.Grant.FallbackPosition
	if own := v.getLastGood(); own.Position == position && !v.isWrongVariant(own) {
		return own
	}
	return newRelease(v.findEarlierRelease(func(release *record.Release) bool { return release.Position == position }))
}

// applyAssignment stores the success of the rollout, and fails an interrupted hook that the controller has declared failed.
func (v *View) applyAssignment() {
	assignment := &v.inputs.Assignment
	v.SucceededPosition = cmp.Or(assignment.SucceededPosition, v.SucceededPosition)
	isInterrupted := v.HookState == fleetstatus.HookPending && v.Attempt == Attempt{}
	declared := assignment.Failure
	isDeclared := declared.Position == v.Current.Position && v.findRetryPosition().Compare(declared.RecordPosition) <= 0
	if isInterrupted && isDeclared && !v.IsBelowFailure() {
		v.failPendingHook(declared.Cause)
		v.Failure.RecordPosition = declared.RecordPosition
	}
}

// findRetryPosition returns the position of the last retry-hook for the server. A cordoned one needs its name.
func (v *View) findRetryPosition() record.Position {
	if v.isCordoned {
		return v.Channel.FindNamedHookRetry(v.config.Self.Name)
	}
	return v.Channel.FindHookRetry(v.config.Self)
}

// applyCommands applies the record's cordon and retry-hook. A retry waits for the end of Attempt.
func (v *View) applyCommands() {
	wasCordoned := v.isCordoned
	if v.isCordoned = v.inputs.Fleet.IsCordoned(v.config.Self.Name); wasCordoned && !v.isCordoned && v.getHealth() != rollout.HealthHealthy {
		v.health.reset(rollout.HealthUnknown) // The failed checks may result from maintenance.
	}
	if v.inputs.IsCaughtUp && v.CommandPosition.Compare(v.inputs.Fleet.Position) > 0 { // of another fleet, which no command of this one would follow
		v.CommandPosition, v.Failure.RecordPosition = record.Position{}, v.Failure.ReleasePosition
	}
	isRetried := func(failure Failure) bool {
		return failure != Failure{} && v.findRetryPosition().Compare(failure.RecordPosition) > 0 && v.Attempt == Attempt{}
	}
	if isRetried(v.Failure) {
		if v.Failure = (Failure{}); v.HookState == fleetstatus.HookFailed {
			v.HookState = fleetstatus.HookPending
		}
	}
	if v.health.cause != "" && isRetried(v.newFailure(v.Current, v.health.cause)) {
		v.RequestReload()
	}
	v.CommandPosition = getMaxPosition(v.CommandPosition, v.Channel.HookRetryPosition, v.Channel.HaltClearedPosition)
}

func (v *View) listPastReleases() (releases []*record.Release) {
	for index := range v.Channel.PastRollouts {
		releases = append(releases, &v.Channel.PastRollouts[index].Release)
	}
	return releases
}

// isWithdrawn reports whether a rollback between release and endPosition has selected another release.
func (v *View) isWithdrawn(release Release, endPosition record.Position) bool {
	return rollout.IsWithdrawn(v.Channel, release.Name, release.Position, endPosition)
}

// mayHavePassed reports whether loading the release at position would take the service back. Only
// the controller knows that of a new or restored disk.
func (v *View) mayHavePassed(position record.Position) bool {
	loadedPosition := v.inputs.Assignment.LoadedPosition
	hasReverted := v.Failure.Action == ActionNone && v.Failure.ReleasePosition.Compare(loadedPosition) >= 0
	isUnknownToDisk := loadedPosition.Compare(v.Current.Position) > 0 && !hasReverted
	return isUnknownToDisk && position.Compare(loadedPosition) < 0 && loadedPosition != v.inputs.LostPosition
}
