package agentstate

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/supersession"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// Inputs are what the server knows of the fleet and of its replicas.
type Inputs struct {
	// Fleet is the state of the server's newest record, as it was signed.
	Fleet      record.State
	Assignment rollout.Assignment
	// HasController is set while a connected tracker has a leader.
	HasController bool
	IsCaughtUp    bool
	// IsIsolated is set if the tracker group has not confirmed Fleet recently, so that it may lack a rollback.
	IsIsolated bool
	// LostPosition is that of an earlier canary release that no node holds, or zero.
	LostPosition record.Position
	// VerifiedIDs has the record.Release.GetID of each release that is complete, and has had any reread that is due.
	VerifiedIDs []manifest.Digest
	// HeldDigests are the manifest digests of the complete releases, and LinkedDigest is that of the symlink's target, or zero.
	HeldDigests  []manifest.Digest
	LinkedDigest manifest.Digest
	// PossibleHolder is a node that may hold the earlier canary release for which the server waits, or is empty.
	PossibleHolder string
	// HasDrainAdopter is set if another channel of the server is idle, and Machine.CanAdoptDrain is true for it.
	HasDrainAdopter bool
	// Backlog is the last result of Machine.AdvanceBacklog.
	Backlog supersession.Backlog
}

// Action is what the driver does next.
type Action struct {
	Kind    ActionKind
	Release Release
	// PreviousName is that of the release which Release replaces, or is empty.
	PreviousName string
}

// Decide applies inputs, and returns the action to start. While one is running, it returns only ActionNone or ActionCancel.
func (m *Machine) Decide(inputs Inputs) Action {
	view := m.Evaluate(inputs)
	action := view.selectAction()
	*m = view.Machine
	return action
}

func (v *View) selectAction() Action {
	due := v.findDueAttempt()
	if v.Attempt != (Attempt{}) && v.isAttemptSuperseded(due) {
		if v.isActionRunning {
			return Action{Kind: ActionCancel}
		}
		v.Attempt = Attempt{}
	}
	if v.Attempt == (Attempt{}) && v.isPermitted(due) {
		v.startAttempt(due)
	}
	if v.Attempt == (Attempt{}) || v.isActionRunning {
		return Action{}
	}
	action := Action{Kind: v.Attempt.Action, Release: v.Attempt.Release, PreviousName: v.PreviousName}
	if action.Release != v.Current {
		action.PreviousName = v.getPreviousName(action.Release)
	}
	v.isActionRunning, v.wasDrained, v.IsDrained = true, v.IsDrained, v.IsDrained || action.Kind == ActionDrain
	if action.Kind == ActionLoad && v.Current != (Release{}) {
		v.HookState = fleetstatus.HookRunning
		v.health.reset(rollout.HealthUnknown)
	}
	return action
}

// findDueAttempt returns the attempt that lacks at most a grant, or zero. It disregards the running one.
func (v *View) findDueAttempt() Attempt {
	if !v.inputs.IsCaughtUp {
		return Attempt{}
	}
	activation := v.newActivation()
	// A drain continues into an activation that is about to be granted.
	isUndrainDue := v.IsDrained && (activation == Attempt{} || !v.inputs.HasController)
	switch {
	case v.isPermitted(activation):
		return activation
	case v.NeedsRevert() && v.isVerified(v.Fallback) && !v.mayHavePassed(v.Fallback.Position):
		return Attempt{Purpose: PurposeRevert, Release: v.Fallback, Action: ActionSwitch}
	case v.canRelink():
		return Attempt{Purpose: PurposeRelink, Release: v.Current, Action: ActionSwitch}
	case isUndrainDue && v.canUndrainCurrent():
		return Attempt{Purpose: PurposeUndrain, Release: v.Current, Action: ActionLoad}
	case isUndrainDue && v.canUndrainLinked():
		return Attempt{Purpose: PurposeUndrain, Release: v.describeLinked(), Action: ActionLoad}
	case v.isDelegationDue(isUndrainDue):
		return Attempt{Purpose: PurposeUndrain, Action: ActionDelegateDrain}
	case activation == Attempt{} && v.HookState == fleetstatus.HookPending && v.canReload():
		return v.prependDrain(Attempt{Purpose: PurposeRepeat, Release: v.Current, Action: ActionLoad, NeedsGrant: true})
	default:
		return activation
	}
}

// canUndrainCurrent reports whether the hook of Current may run without a grant. Unless that has
// succeeded before, its repetition would need another drain, which is no option after a failed one.
func (v *View) canUndrainCurrent() bool {
	switch {
	case v.hasSucceeded():
		return v.isCurrentUsable()
	case v.Current == v.LastGood, v.HookState == fleetstatus.HookPending && v.Failure.Action == ActionDrain:
		return v.canReload()
	default:
		return false
	}
}

// isCurrentUsable reports whether the symlink names the verified Current, and the service has loaded no later release.
func (v *View) isCurrentUsable() bool {
	return v.isVerified(v.Current) && !v.IsSymlinkLost() && !v.mayHavePassed(v.Current.Position)
}

// newActivation returns the attempt for Assigned if that is verified, or zero.
func (v *View) newActivation() Attempt {
	release := newRelease(v.Assigned)
	if !v.isVerified(release) || v.isWithheldByIsolation() {
		return Attempt{}
	}
	isRunning := v.isLoaded() && v.isLatestLoad && v.HookState == fleetstatus.HookSucceeded && v.health.state != rollout.HealthUnhealthy
	return v.prependDrain(Attempt{
		Purpose: PurposeActivate, Release: release, Action: ActionSwitch,
		NeedsGrant: rollout.NeedsGrant(v.Channel, v.Assigned, v.config.HasHooks()), SkipsHooks: isRunning && release.isEquivalentTo(v.Current),
	})
}

// HasUngrantedSwitch reports whether Inputs.IsIsolated would withhold Assigned.
func (v *View) HasUngrantedSwitch() bool {
	return v.Assigned != nil && !rollout.NeedsGrant(v.Channel, v.Assigned, v.config.HasHooks())
}

func (v *View) isWithheldByIsolation() bool { return v.inputs.IsIsolated && v.HasUngrantedSwitch() }

func (v *View) prependDrain(attempt Attempt) Attempt {
	if v.config.HasPreActivationHook && !attempt.SkipsHooks {
		attempt.Action = ActionDrain
	}
	return attempt
}

func (v *View) isVerified(release Release) bool {
	return release != Release{} && slices.Contains(v.inputs.VerifiedIDs, release.GetID()) && !v.isWrongVariant(release)
}

func (v *View) isPermitted(attempt Attempt) bool {
	return attempt != Attempt{} && (!attempt.NeedsGrant || v.inputs.Assignment.Grant.Position == attempt.Release.Position)
}

// canReload is false if the hook of Current could return the service to a withdrawn
// or replaced release, or kill the agent before that has downloaded the fix.
func (v *View) canReload() bool {
	yieldsToFix := v.InterruptionCount > 0 && v.Assigned != nil
	isWithheld := v.isLeavingWithdrawnRelease() || yieldsToFix || v.isInterruptedHookPaused()
	return v.isCurrentUsable() && !isWithheld
}

func (v *View) isInterruptedHookPaused() bool {
	return v.InterruptionCount > 0 && v.inputs.Fleet.Limits.IsPaused && !v.Current.IsRollback
}

func (v *View) isLeavingWithdrawnRelease() bool {
	return v.Assigned != nil && (v.Assigned.IsRollback || v.isWithdrawn(v.Current, v.Assigned.Position))
}

// canRelink reports whether the server is to restore its lost symlink. It never moves one back.
func (v *View) canRelink() bool {
	isOutdated := v.linked.Position.Compare(v.Current.Position) > 0 || v.isLeavingWithdrawnRelease()
	return v.IsSymlinkLost() && v.isVerified(v.Current) && !isOutdated
}

// isAttemptSuperseded reports whether Attempt ends early: before its switch once its release
// is not assigned, and at any time for a later release, so that a hung hook delays no fix.
func (v *View) isAttemptSuperseded(due Attempt) bool {
	if v.Attempt.Purpose == PurposeActivate && v.Attempt.Action != ActionLoad {
		return v.Assigned == nil || v.Assigned.Position != v.Attempt.Release.Position
	}
	return due.Purpose == PurposeActivate && v.isPermitted(due)
}

func (v *View) startAttempt(attempt Attempt) {
	if v.Attempt = attempt; attempt.Purpose == PurposeActivate {
		if v.Fallback = v.resolveFallback(); v.Failure.ReleasePosition.Compare(newRelease(v.Selected).Position) > 0 {
			v.Failure = Failure{} // The server is no longer a canary of that release.
		}
	} else if attempt.Purpose == PurposeRepeat {
		v.Fallback = cmp.Or(v.resolveFallback(), v.Fallback)
	}
}

// getAwaitedPosition returns rollout.Report.AwaitedPosition.
func (v *View) getAwaitedPosition() record.Position {
	attempt := v.Attempt
	if due := v.findDueAttempt(); attempt == (Attempt{}) || due.Purpose == PurposeActivate && attempt.Release == v.Current {
		attempt = due
	}
	if attempt.NeedsGrant {
		return attempt.Release.Position
	}
	return record.Position{}
}
