package agentstate

import (
	"cmp"
	"fmt"
	"time"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
)

// Config holds the agent's flags for one channel.
type Config struct {
	Self    topology.Member
	Channel string
	// BootID is rollout.Report.BootID. ProcessID is random, and starts the values of rollout.Report.HealthyPeriodID.
	BootID, ProcessID uint64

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
	// does not prove that, since the disk may be from a backup.
	isLatestLoad bool
	// isChannelRemoved is set while the confirmed record lacks the channel.
	isChannelRemoved bool

	// isCordoned is set while the last applied record has the server's cordon.
	isCordoned bool
	health     health
}

// maxInterruptionCount ends the repetitions of a hook that kills its agent, for example by exhausting their memory.
const maxInterruptionCount = 3

// Start returns the Machine of a new process. linkedID identifies the target of the symlink, and is zero if there is none.
// An interrupted hook is pending again, and needs a grant.
func Start(config Config, stored State, linkedID manifest.Digest) Machine {
	m := Machine{State: stored, config: config, linkedID: linkedID, health: health{state: rollout.HealthUnknown, periodID: config.ProcessID}}
	if m.Attempt.Action == ActionSwitch && m.Attempt.Release.GetID() == linkedID {
		m.finishSwitch()
	}
	if m.Current == (Release{}) {
		m.LastGood = Release{ManifestDigest: cmp.Or(m.LastGood.GetID(), linkedID)} // The service may run it.
	}
	if m.Attempt = (Attempt{}); m.HookState == fleetstatus.HookRunning {
		m.HookState, m.InterruptionCount = fleetstatus.HookPending, m.InterruptionCount+1
	}
	if m.InterruptionCount >= maxInterruptionCount {
		m.failPendingHook(fmt.Sprintf("the agent has died during the hook %d times in a row", m.InterruptionCount))
	}
	if !config.HasHooks() && m.HookState != fleetstatus.HookNone {
		m.HookState, m.Failure, m.IsDrained, m.InterruptionCount = fleetstatus.HookNone, Failure{}, false, 0
		m.markSucceeded()
	}
	m.updateRetained(config.RetainedCount)
	return m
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
		m.IsDrained, m.InterruptionCount, m.isLatestLoad = false, 0, true
		m.HasFailedUndrain = m.HasFailedUndrain && !m.config.HasActivationHook && !m.config.HasPreActivationHook // A health check ends no drain.
		m.health.reset(rollout.HealthHealthy)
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
	if attempt.Purpose == PurposeActivate && attempt.Release.Position.Compare(m.Failure.ReleasePosition) >= 0 {
		m.Failure = Failure{}
	}
	m.PreviousName, m.Current, m.LinkedName, m.InterruptionCount = m.getPreviousName(attempt.Release), attempt.Release, "", 0
	if m.config.HasHooks() && !attempt.SkipsHooks {
		attempt.Action = ActionLoad
		m.Attempt, m.HookState = attempt, fleetstatus.HookPending
	} else if m.hasSucceeded() {
		m.markSucceeded()
	}
	m.updateRetained(m.config.RetainedCount)
}

func (m *Machine) markSucceeded() { m.LastGood, m.Fallback = m.Current, Release{} }

func (m *Machine) failAttempt(cause string) {
	attempt, failure := m.Attempt, m.newFailure(m.Attempt.Release, cause)
	if attempt.Action != ActionLoad {
		failure.Action = attempt.Action
	}
	isLinkedUndrain := attempt.Purpose == PurposeUndrain && m.Current == Release{}
	if attempt.Purpose != PurposeActivate && m.Failure.ReleasePosition.Compare(attempt.Release.Position) > 0 {
		m.Failure.RevertCause = cause
	} else if !isLinkedUndrain { // That release has no position.
		m.Failure = failure
	}
	// After a failed drain, the hook of Current or that of the revert still has to end it. Without a drain to end, a pending hook would start again under the same grant.
	hasHookFailed := attempt.Release == m.Current && (attempt.Action != ActionDrain || m.canRevert() || !m.IsDrained)
	if m.Attempt = (Attempt{}); hasHookFailed {
		m.HookState, m.InterruptionCount = fleetstatus.HookFailed, 0
	}
	if hasHookFailed || isLinkedUndrain {
		m.IsDrained, m.HasFailedUndrain = false, m.HasFailedUndrain || m.IsDrained
	}
}

// failPendingHook fails the interrupted hook of Current. Attempt must be zero.
func (m *Machine) failPendingHook(cause string) {
	m.Attempt = Attempt{Purpose: PurposeRepeat, Release: m.Current, Action: ActionLoad}
	m.failAttempt(cause)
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
