package agent

import (
	"cmp"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/activation"
)

// fillReport adds the state of the activation to report, whose Releases are in the order of channel.releases.
func (s *switcher) fillReport(report *fleetstatus.ChannelReport, current *plan, channel *channelPlan) {
	inputs := s.readInputs(current.state, channel.target)
	status := &inputs.status
	// No report pairs the record of a retry with the failure that it retries.
	if inputs.isRetryRequested {
		status.Failure, status.HookState = activation.Failure{}, fleetstatus.HookPending
	}
	if !status.IsSymlinkLost() {
		report.ActiveRelease, report.ActiveDigest, report.ActivePosition, report.HookState = status.Name, status.ManifestDigest, status.Position, status.HookState
		report.FailedPosition, report.FailureRecordPosition = status.Failure.ReleasePosition, status.Failure.RecordPosition
	}
	if active := current.state.GetChannel(s.channel).Active; active != nil && active.Position != status.Position && (active != channel.target || !status.IsPending(active)) {
		report.EarlierResult = s.activator.FindResult(active.Position)
	}
	for _, past := range slices.Backward(current.state.GetChannel(s.channel).PastRollouts) {
		if past.Outcome == string(fleetstatus.OutcomeUnknown) && s.activator.HasSurvived(past.Release.Position) {
			report.SurvivedPosition = past.Release.Position
		}
	}
	var wait activation.Wait
	if s.group != nil {
		report.IsOnProbation, report.HasRestarted = s.group.GetProbation()
		report.HasRestarted = report.HasRestarted || status.IsHookRepeatedAfterCrash
		report.HasCrashedOnProbation = s.activator.HasCrashedOnProbation(current.state.GetChannel(s.channel))
		wait, report.HookDuration, report.MaxReloadPercent = s.group.GetWait(), status.HookDuration, s.maxReloadPercent
	}
	if err := s.switchError.Load(); err != nil {
		wait.Reason = fleetstatus.SwitchFailurePrefix + (*err).Error()
	}
	if s.caughtUpPosition.Load() != nil && status.Position.Compare(s.ledger.GetNewest().GetState().Position) > 0 {
		wait.Reason = fmt.Sprintf("release %q was activated by a record that the fleet does not have, so the server ignores commands; "+
			"if its backup is newer than the fleet, or from another one, stop the agent and empty its data directory", status.Name)
	}
	if index := slices.Index(channel.releases, channel.target); index >= 0 {
		report.Releases[index].IsHalted, report.HaltingNames = wait.IsHalted, wait.HaltingNames
	}
	report.Reason = inputs.explainState(wait)
	// A server with a fallback as its target does not wait for the selected release.
	selected := s.selectRelease(current.state, *status)
	if index := slices.Index(channel.releases, selected); index >= 0 && selected != channel.target && s.activator.IsHalted(selected) {
		halt := s.group.DescribeHalt(selected.Position)
		report.Releases[index].IsHalted, report.HaltingNames, report.Reason = halt.IsHalted, halt.HaltingNames, cmp.Or(report.Reason, halt.Reason)
	}
}

// explainState returns why the target is not active, or what the hook is doing.
func (i activationInputs) explainState(wait activation.Wait) string {
	status := i.status
	failure := fmt.Sprintf("activation hook failed for release %q: %s", status.Failure.ReleaseName, status.Failure.Cause)
	switch {
	case wait.Reason != "":
		return wait.Reason
	case status.IsReverted():
		return fmt.Sprintf("%s; reverted to release %q (hook %s)", failure, status.Name, status.HookState)
	case status.HookState == fleetstatus.HookRunning:
		return "activation hook is running"
	case status.NeedsRevert && status.RevertPosition != record.Position{}:
		return failure + "; the revert waits for the release of the last rollback or good rollout, which a reachable node must hold"
	case status.HookState == fleetstatus.HookFailed:
		return failure
	case i.target != nil && (status.IsPending(i.target) || status.HasHookCrashed) && i.limits.IsReleasePaused(i.target):
		return reasonPaused
	case status.HookState == fleetstatus.HookPending:
		return "activation hook has not run yet"
	default:
		return ""
	}
}
