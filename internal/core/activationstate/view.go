package activationstate

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rollout"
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
	v.confirmCrash()
	v.updateSkippedPosition()
	if !v.HasUnconfirmedCrash { // The crash precedes those commands.
		v.applyCommands()
	}
	v.updateUnprovenPosition(candidates)
	v.applyConfirmation()
	if inputs.IsCaughtUp {
		v.isLatestLoad = v.isLatestLoad || v.Selected != nil && v.Selected.Position == v.Current.Position
	}
	v.resolveOrphanedDrain()
	v.dropObsoleteFailure(candidates)
	v.replaceFailedFallback()
	v.resolveSymlink(candidates)
	v.replaceWithdrawnFallback()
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
	for _, release := range append([]*record.Release{v.Channel.Active, rollout.GetFallback(v.Channel)}, v.listPastReleases()...) {
		if release != nil && release.GetID() == v.Fallback.GetID() {
			return release
		}
	}
	return nil
}

// applyCommands applies the record's cordon, clear-halt and retry-hook. A retry waits for the end of Attempt.
func (v *View) applyCommands() {
	retryPosition := v.Channel.FindHookRetry(v.config.Self)
	if v.applyCordon(); v.IsCordoned {
		retryPosition = v.Channel.FindNamedHookRetry(v.config.Self.Name)
	}
	v.dropForeignCommands()
	isRetried := func(failure Failure) bool {
		return failure != Failure{} && retryPosition.Compare(failure.RecordPosition) > 0 && v.Attempt == Attempt{}
	}
	if isRetried(v.Failure) {
		if v.Failure = (Failure{}); v.HookState == fleetstatus.HookFailed {
			v.HookState = fleetstatus.HookPending
		}
	}
	if isRetried(v.Fault) || v.health == rollout.HealthUnhealthy && isRetried(v.newFailure(v.Current, v.healthCause)) {
		v.Fault = Failure{}
		v.RequestReload()
	}
	if v.Channel.HaltClearedPosition.Compare(v.Fault.RecordPosition) > 0 {
		v.Fault = Failure{}
	}
	v.CommandPosition = getMaxPosition(v.CommandPosition, v.Channel.HookRetryPosition, v.Channel.HaltClearedPosition)
}

// applyCordon discards the failed checks at the end of a cordon. Fault stays, since recordFault sets none under a cordon.
func (v *View) applyCordon() {
	wasCordoned := v.IsCordoned
	if v.IsCordoned = v.inputs.Fleet.IsCordoned(v.config.Self.Name); wasCordoned && !v.IsCordoned {
		v.isHealthOutdated = v.isHealthOutdated || v.health == rollout.HealthUnhealthy || v.failedCheckCount > 0
		v.failedCheckCount = 0
	}
}

// dropForeignCommands forgets a retry-hook or clear-halt of another fleet, which no command of this one would follow.
func (v *View) dropForeignCommands() {
	if !v.inputs.IsCaughtUp || v.CommandPosition.Compare(v.inputs.Fleet.Position) <= 0 {
		return
	}
	v.CommandPosition = record.Position{}
	v.Failure.RecordPosition, v.Fault.RecordPosition = v.Failure.ReleasePosition, v.Fault.ReleasePosition
}

func (v *View) applyConfirmation() {
	if v.hasSucceeded() && v.inputs.Assignment.ConfirmedPosition == v.Current.Position {
		v.Fault, v.IsObserved, v.IsConfirmed = Failure{}, false, true
		if plan := v.Channel.GetPlan(); plan != nil && plan.ReleasePosition == v.Current.Position {
			v.ConfirmedPlanPosition = plan.ReleasePosition
		}
	}
}

// dropObsoleteFailure lets a reverted canary activate a release that it has skipped, once the
// failed one is not among candidates, or a plan rolls back from Current. The controller keeps its own entry of the failure.
func (v *View) dropObsoleteFailure(candidates []*record.Release) {
	if active := v.Channel.Active; active != nil && active.Position == v.Current.Position.GetPlanRollbackPosition() &&
		v.Failure.ReleasePosition.Compare(active.Position) > 0 && v.Attempt == (Attempt{}) {
		v.Failure = Failure{}
	}
	index := slices.IndexFunc(candidates, func(release *record.Release) bool { return release.Position.Compare(v.Failure.ReleasePosition) <= 0 })
	if index < 0 || v.Attempt != (Attempt{}) || v.inputs.Fleet.Position.Compare(v.Failure.ReleasePosition) <= 0 || candidates[index] != v.Channel.Active {
		return
	}
	if position := v.Channel.Active.Position; position != v.Failure.ReleasePosition && position.Compare(v.Current.Position) > 0 {
		v.Failure = Failure{}
	}
}

func (v *View) listPastReleases() (releases []*record.Release) {
	for index := range v.Channel.PastRollouts {
		releases = append(releases, &v.Channel.PastRollouts[index].Release)
	}
	return releases
}

// listRollbacks returns the rollbacks of Channel in no order, and with duplicates.
func (v *View) listRollbacks() []*record.Release {
	releases := slices.Concat(v.listPastReleases(), v.Channel.ListEarlierRollbacks(), []*record.Release{v.Channel.Active, v.Channel.ReplacedRollback})
	return slices.DeleteFunc(releases, func(release *record.Release) bool { return release == nil || !release.IsRollback })
}

// findWithdrawalPosition returns the position of the last rollback between release and endPosition if that has selected another release, or else zero.
func (v *View) findWithdrawalPosition(release Release, endPosition record.Position) record.Position {
	last := release
	for _, rollback := range v.listRollbacks() {
		if rollback.Position.Compare(last.Position) > 0 && rollback.Position.Compare(endPosition) < 0 {
			last = newRelease(rollback)
		}
	}
	if last.Name == release.Name {
		return record.Position{}
	}
	return last.Position
}

func (v *View) isWithdrawn(release Release, endPosition record.Position) bool {
	return v.findWithdrawalPosition(release, endPosition) != record.Position{}
}
