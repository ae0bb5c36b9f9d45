package activationstate

import (
	"cmp"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Config holds the agent's flags for one channel.
type Config struct {
	Self    topology.Member
	Channel string

	HasActivationHook, HasPreActivationHook, HasHealthCheck bool
	RevertsOnFailure                                        bool
	// HealthFailureThreshold is the number of consecutive failed checks that makes the server unhealthy.
	HealthFailureThreshold int
	// MaxReloadPercent and MaxFailureCount are reported to the controller if HasHooks is true.
	MaxReloadPercent, MaxFailureCount int
	// RetainedCount limits State.Retained.
	RetainedCount int
}

// HasHooks reports whether the server has a hook or a health check.
func (c *Config) HasHooks() bool {
	return c.HasActivationHook || c.HasPreActivationHook || c.HasHealthCheck
}

// Machine is the activation state of one channel in one process. Only its methods modify State.
type Machine struct {
	State

	config   Config
	linkedID manifest.Digest // of the symlink's target; zero if there is none
	// isActionRunning is set between the Decide that returns Attempt.Action and FinishAction.
	isActionRunning bool
	// wasDrained is the value of IsDrained before the running action.
	wasDrained bool
	// isLatestLoad is set once the service is known to have loaded no release after Current. State
	// does not prove that, since the restore of a block snapshot is not detected.
	isLatestLoad bool
	// isChannelRemoved is set while the confirmed record lacks the channel.
	isChannelRemoved bool
	// survivedPositions are those of the last activations whose hooks have succeeded since the last crash, newest first.
	survivedPositions [record.MaxPastRolloutCount + 1]record.Position

	health           rollout.Health
	healthCause      string
	failedCheckCount int
	// isHealthOutdated is set from the end of a cordon with failed checks until the later checks have a result.
	isHealthOutdated bool
}

// Start returns the Machine of a new process. linkedID identifies the target of the symlink, and is
// zero if there is none. isRestored is set if stored is known to come from a backup.
func Start(config Config, stored State, linkedID manifest.Digest, isRestored bool) Machine {
	m := Machine{State: stored, config: config, linkedID: linkedID}
	if m.Attempt.Action == ActionSwitch && m.Attempt.Release.GetID() == linkedID {
		m.finishSwitch()
	}
	copy(m.survivedPositions[:], stored.SurvivedPositions)
	m.SurvivedPositions = nil
	switch wasHookRunning := stored.HookState == fleetstatus.HookRunning; {
	case m.Current == Release{}:
		m.LastGood = Release{ManifestDigest: cmp.Or(m.LastGood.GetID(), linkedID)} // The service may run it.
	case isRestored && !m.IsRestored: // A false sign of a restore at every start must not hide a crash loop.
		m.markRestored()
		m.MayHaveLostFault = m.IsObserved && !m.HasExitedCleanly && !m.IsCordoned
	case m.HasExitedCleanly, m.HasUnconfirmedCrash:
	case wasHookRunning && m.Current != m.LastGood && !m.IsRestored && !m.IsBelowFailure():
		m.HasUnconfirmedCrash = true
	default:
		m.applyCrash(wasHookRunning)
	}
	if m.HookState == fleetstatus.HookRunning {
		m.HookState = fleetstatus.HookPending
	}
	if !config.HasHooks() && m.HookState != fleetstatus.HookNone {
		m.HookState, m.Failure, m.IsDrained, m.HasHookCrashed, m.HasUnconfirmedCrash = fleetstatus.HookNone, Failure{}, false, false, false
		m.markSucceeded()
	}
	m.Attempt, m.HasExitedCleanly = Attempt{}, false
	m.resetHealth(rollout.HealthUnknown)
	m.updateRetained(config.RetainedCount)
	return m
}

const hookCrashCause = "the agent restarted before the hook succeeded"

func (m *Machine) applyCrash(wasHookRunning bool) {
	if !wasHookRunning {
		m.recordFault("the agent or its host crashed before the activation was confirmed")
		return
	}
	// The withdrawn release is the likelier cause of the first crash during a rollback. A second crash ends the repetitions.
	if m.canRevert() && !m.Current.IsRollback || m.HasHookCrashed {
		m.HookState, m.Failure = fleetstatus.HookFailed, m.newFailure(m.Current, hookCrashCause)
	}
	m.HasHookCrashed = true
	m.recordFault(hookCrashCause)
}

// RecordUnstoredSuccess precedes the report of a hook's success that the disk lacks. The next
// process would take a crash for a block snapshot, so that success must not count for the release.
func (m *Machine) RecordUnstoredSuccess() {
	m.recordFault("the success of the hook could not be stored, since the disk hangs or fails")
}

// Stop precedes a clean exit, and follows the FinishAction of any running action.
func (m *Machine) Stop() {
	m.Attempt, m.HasExitedCleanly, m.SurvivedPositions = Attempt{}, m.IsObserved, nil
	for _, position := range m.survivedPositions {
		if position != (record.Position{}) {
			m.SurvivedPositions = append(m.SurvivedPositions, position)
		}
	}
}

// RequestReload makes the hook of a successful activation pending, since the service may not have loaded the bytes of Current.
func (m *Machine) RequestReload() {
	if m.hasSucceeded() && m.config.HasHooks() {
		m.HookState = fleetstatus.HookPending
	}
}

// Result is how an action has ended. The zero value is a success.
type Result struct {
	// FailureCause is set if the action has failed. A failed or cancelled ActionSwitch has not changed the symlink.
	FailureCause string
	IsCancelled  bool
	// IsDrainSkipped is set if an ActionDrain has ended before its hook started.
	IsDrainSkipped bool
	Duration       time.Duration
}

// FinishAction applies the result of the action that Decide has started.
func (m *Machine) FinishAction(result Result) {
	if m.isActionRunning = false; result.IsDrainSkipped {
		m.IsDrained = m.wasDrained
	}
	switch {
	case result.IsCancelled:
		if m.Attempt = (Attempt{}); m.HookState == fleetstatus.HookRunning {
			m.HookState = fleetstatus.HookPending
		}
	case m.Attempt.Action == ActionDelegateDrain:
		m.Attempt, m.IsDrained, m.HasFailedUndrain = Attempt{}, false, result.FailureCause != ""
	case result.FailureCause != "":
		m.failAttempt(result.FailureCause)
	case m.Attempt.Action == ActionDrain && m.Attempt.Purpose == PurposeRepeat:
		m.Attempt.Action = ActionLoad
	case m.Attempt.Action == ActionDrain:
		m.Attempt.Action = ActionSwitch
	case m.Attempt.Action == ActionSwitch:
		m.finishSwitch()
	case m.Current == Release{}:
		m.Attempt, m.IsDrained, m.HasFailedUndrain = Attempt{}, false, false
	case m.Attempt.Action == ActionLoad:
		m.Attempt, m.HookState, m.HookDuration = Attempt{}, fleetstatus.HookSucceeded, result.Duration
		copy(m.survivedPositions[1:], m.survivedPositions[:])
		m.survivedPositions[0] = m.Current.Position
		m.IsDrained, m.HasHookCrashed, m.isLatestLoad = false, false, true
		m.HasFailedUndrain = m.HasFailedUndrain && !m.config.HasActivationHook && !m.config.HasPreActivationHook // A health check ends no drain.
		m.resetHealth(rollout.HealthHealthy)
		m.markSucceeded()
	}
}

// AbortAttempt fails the rest of Attempt, if there is one. It directly follows FinishAction.
func (m *Machine) AbortAttempt(cause string) {
	if m.Attempt != (Attempt{}) {
		m.failAttempt(cause)
	}
}

func (m *Machine) finishSwitch() {
	attempt := m.Attempt
	if m.Attempt, m.linkedID = (Attempt{}), attempt.Release.GetID(); attempt.Purpose == PurposeRelink {
		m.RequestReload() // A service that has started meanwhile has no model.
		return
	}
	if attempt.Purpose == PurposeActivate {
		m.Failure = Failure{}
	}
	if attempt.Release.Position != m.Current.Position { // Another variant belongs to the same rollout.
		m.Fault = Failure{}
	}
	m.PreviousName, m.Current, m.LinkedName = m.getPreviousName(attempt.Release), attempt.Release, ""
	m.IsObserved, m.IsConfirmed, m.HasHookCrashed = attempt.NeedsGrant, false, false
	if m.config.HasHooks() && !attempt.SkipsHooks {
		attempt.Action = ActionLoad
		m.Attempt, m.HookState = attempt, fleetstatus.HookPending
	} else if m.hasSucceeded() {
		m.markSucceeded()
	}
	m.updateRetained(m.config.RetainedCount)
}

func (m *Machine) markSucceeded() {
	if m.Current.Position.Compare(m.LastGood.Position) > 0 {
		m.SkippedPosition = record.Position{}
	}
	if m.AbandonedPosition = getMaxPosition(m.AbandonedPosition, m.LastGood.Position); m.Current.Position.Compare(m.AbandonedPosition) >= 0 {
		m.AbandonedPosition = record.Position{}
	}
	m.LastGood, m.Fallback, m.IsRestored, m.HasGrantSinceRestore, m.MayHaveLostFault = m.Current, Release{}, false, false, false
	m.RejoinPosition, m.UnprovenPosition = record.Position{}, record.Position{}
}

func (m *Machine) failAttempt(cause string) {
	attempt, failure := m.Attempt, m.newFailure(m.Attempt.Release, cause)
	if attempt.Action != ActionLoad {
		failure.Action = attempt.Action
	}
	isLinkedUndrain := attempt.Purpose == PurposeUndrain && m.Current == Release{}
	if m.Failure.ReleasePosition.Compare(attempt.Release.Position) > 0 {
		m.Failure.RevertCause = cause
	} else if !isLinkedUndrain { // That release has no position.
		m.Failure = failure
	}
	// After a failed drain, the hook of Current or that of the revert still has to end it. Without a drain to end, a pending hook would start again under the same grant.
	hasHookFailed := attempt.Release == m.Current && (attempt.Action != ActionDrain || m.canRevert() || !m.IsDrained)
	if m.Attempt = (Attempt{}); hasHookFailed {
		m.HookState, m.HasHookCrashed = fleetstatus.HookFailed, false
	}
	if hasHookFailed || isLinkedUndrain {
		m.IsDrained, m.HasFailedUndrain = false, m.HasFailedUndrain || m.IsDrained
	}
}

// canRevert reports whether a failure of Current leads to PurposeRevert.
func (m *Machine) canRevert() bool {
	return m.config.RevertsOnFailure && m.Fallback != Release{} && m.Fallback.Position.Compare(m.Current.Position) < 0 && m.Failure.RevertCause == ""
}

// GetLinkedID returns the record.Release.GetID of the symlink's target, or zero.
func (m *Machine) GetLinkedID() manifest.Digest { return m.linkedID }

// IsSymlinkLost reports whether another program has removed or redirected the symlink before this process started.
func (m *Machine) IsSymlinkLost() bool {
	return m.Current != Release{} && m.Current.GetID() != m.linkedID
}

// NeedsRevert reports whether the server goes to Fallback once that is verified.
func (m *Machine) NeedsRevert() bool { return m.HookState == fleetstatus.HookFailed && m.canRevert() }

func (m *Machine) isLoaded() bool { return m.hasSucceeded() && !m.IsSymlinkLost() && !m.IsDrained }

// NeedsHealthChecks reports whether the driver is to run the health check periodically.
func (m *Machine) NeedsHealthChecks() bool { return m.config.HasHealthCheck && m.isLoaded() }

// ApplyHealthCheck applies the result of a periodic check. failureCause is empty if it has passed.
func (m *Machine) ApplyHealthCheck(failureCause string) {
	switch {
	case !m.NeedsHealthChecks():
	case failureCause == "":
		m.resetHealth(rollout.HealthHealthy)
	case m.failedCheckCount+1 < m.config.HealthFailureThreshold:
		m.failedCheckCount++
	case m.health != rollout.HealthUnhealthy || m.isHealthOutdated:
		m.health, m.healthCause, m.isHealthOutdated = rollout.HealthUnhealthy, "health check failed: "+failureCause, false
		if m.hasLabelsOf(m.Current) { // Files for other hardware are expected to fail.
			m.recordFault(m.healthCause)
		}
	}
}

func (m *Machine) resetHealth(health rollout.Health) {
	m.health, m.healthCause, m.failedCheckCount, m.isHealthOutdated = health, "", 0, false
}

func (m *Machine) getHealth() rollout.Health {
	switch {
	case !m.config.HasHealthCheck:
		return rollout.HealthNone
	case m.isHealthOutdated, m.health == rollout.HealthHealthy && !m.isLoaded():
		return rollout.HealthUnknown
	case m.health == rollout.HealthHealthy && m.failedCheckCount > 0:
		return rollout.HealthFailing
	default:
		return m.health
	}
}
