package agentstate

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// ReasonPaused explains a download or an activation that a pause holds.
const ReasonPaused = "paused by an operator"

// GetReport returns the server's report, without its Releases.
func (v *View) GetReport() fleetstatus.ChannelReport {
	report := fleetstatus.ChannelReport{
		Name: v.config.Channel, Reason: v.explainState(), Health: v.getHealth(), AwaitedPosition: v.getAwaitedPosition(),
		FailedRelease: v.Failure.ReleaseName, FailedPosition: v.Failure.ReleasePosition, FailureRecordPosition: v.Failure.RecordPosition,
		AssignedRelease: cmp.Or(newRelease(v.Assigned), v.Current).Name, FallbackRelease: v.Fallback.Name, IsCordoned: v.isCordoned,
		LastGoodRelease: v.getLastGood().Name, LastGoodPosition: v.getLastGood().Position, SucceededPosition: v.SucceededPosition,
		BootID: v.config.BootID, HealthyPeriodID: v.health.periodID, IsOutOfService: v.isOutOfService(),
	}
	report.IsPinned = v.IsPinned
	report.IsActivating = v.Attempt.NeedsGrant && v.Attempt.Release.Position == report.AwaitedPosition
	if !v.IsSymlinkLost() {
		report.ActiveRelease, report.ActiveDigest, report.ActivePosition = v.Current.Name, v.Current.ManifestDigest, v.Current.Position
		if report.HookState = v.HookState; v.IsDrained && v.hasSucceeded() {
			report.HookState = fleetstatus.HookPending
		}
	}
	if v.Current == (Release{}) && v.linkedID != (manifest.Digest{}) {
		report.ActiveRelease, report.ActiveDigest = v.LinkedName, cmp.Or(v.inputs.LinkedDigest, v.linkedID)
	}
	if v.HasWrongVariant() {
		report.ActivePosition = record.Position{}
		report.Reason = strings.TrimSuffix(v.explainWrongVariant()+"; "+report.Reason, "; ")
	}
	if reason := v.explainUnendedDrain(); reason != "" {
		report.Reason = strings.TrimPrefix(report.Reason+"; "+reason, "; ")
	}
	if v.config.HasHooks() {
		report.HookDuration, report.MaxReloadPercent, report.MaxHookFailures = v.HookDuration, v.config.MaxReloadPercent, v.config.MaxFailureCount
	}
	return report
}

// isOutOfService returns rollout.Report.IsOutOfService. A server that has never served a release takes no capacity.
func (v *View) isOutOfService() bool {
	runsHooks := v.Attempt != Attempt{} && v.config.HasHooks() && !v.Attempt.SkipsHooks
	return v.LastGood != Release{} && (runsHooks || v.IsDrained || v.NeedsRevert())
}

// explainUnendedDrain returns why a new or restored disk keeps the server drained, or "".
func (v *View) explainUnendedDrain() string {
	const prefix = "the server stays drained until its next activation, since "
	switch {
	case !v.inputs.IsCaughtUp, v.Attempt != Attempt{}, v.findDueAttempt() != Attempt{}:
		return ""
	case v.HasFailedUndrain && v.Current == Release{} && !v.hasNoRelease():
		return prefix + "the activation hook has failed for the release of current"
	case !v.IsDrained:
		return ""
	case v.Current == Release{} && !slices.Contains(v.inputs.HeldDigests, v.inputs.LinkedDigest):
		return prefix + "the release of current is not verified"
	case v.Current == Release{} || v.mayHavePassed(v.Current.Position):
		return prefix + "its service may have loaded a later release than current; see retry-hook " + v.config.Self.Name
	default:
		return ""
	}
}

// explainState returns fleetstatus.ChannelReport.Reason. Only the controller knows why a grant is outstanding.
func (v *View) explainState() string {
	recordPosition := v.inputs.Fleet.Position
	switch {
	case v.inputs.IsCaughtUp && v.Current.Position.Compare(getMaxPosition(recordPosition, newRelease(v.Channel.Active).Position)) > 0:
		return fmt.Sprintf("release %q was activated by a record that the fleet does not have, so the server ignores commands; "+
			"if its backup is newer than the fleet, or from another one, stop the agent and empty its data directory", v.Current.Name)
	case v.Failure != Failure{}:
		return v.explainFailure()
	case v.Attempt.Action == ActionDrain:
		return "pre-activation hook is running"
	case v.HookState == fleetstatus.HookRunning:
		return "activation hook is running"
	case v.health.cause != "":
		return v.health.cause
	case v.inputs.IsCaughtUp && v.isWithheldByIsolation() && v.isVerified(newRelease(v.Assigned)):
		return "waiting for a majority of the trackers and other voters, since the release may have been rolled back"
	case v.Assigned == nil && (v.isEarlierReleaseWithheld || v.HookState == fleetstatus.HookPending && v.mayHavePassed(v.Current.Position)):
		return fmt.Sprintf("%s, and the service may have loaded a later release than the server can activate now; "+
			"it waits for that or a newer one, or for retry-hook %s", fleetstatus.UnprovenDiskPrefix, v.config.Self.Name)
	case v.inputs.PossibleHolder != "" && v.Assigned != nil && v.Assigned.Position != newRelease(v.Channel.SelectRelease(v.config.Self)).Position &&
		!slices.Contains(v.inputs.HeldDigests, v.Assigned.ManifestDigest):
		return fmt.Sprintf("waiting for its canary release %q, which node %s may hold; if that node is gone, run remove-node", v.Assigned.Name, v.inputs.PossibleHolder)
	case v.isInterruptedHookPaused(), v.Assigned == nil && v.HasWrongVariant() && v.inputs.Fleet.Limits.IsPaused,
		v.Assigned == nil && v.IsPending(v.Selected) && v.inputs.Fleet.Limits.IsReleasePaused(v.Selected):
		return ReasonPaused
	case v.HookState == fleetstatus.HookPending:
		return "activation hook has not run yet"
	default:
		return ""
	}
}

func (v *View) explainFailure() string {
	subject := cmp.Or(map[ActionKind]string{ActionDrain: "pre-activation hook", ActionSwitch: "switch"}[v.Failure.Action], "activation hook")
	text := fmt.Sprintf("%s failed for release %q: %s", subject, v.Failure.ReleaseName, v.Failure.Cause)
	switch {
	case v.NeedsRevert() && slices.Contains(v.inputs.HeldDigests, v.Fallback.ManifestDigest):
		text += fmt.Sprintf("; it reverts to its own copy of release %q", v.Fallback.Name)
	case v.NeedsRevert():
		text += fmt.Sprintf("; the revert waits for release %q, which a reachable node must hold", v.Fallback.Name)
	case v.IsBelowFailure() && v.Failure.Action == ActionNone:
		text += fmt.Sprintf("; reverted to release %q (hook %s)", v.Current.Name, v.HookState)
	}
	if v.Failure.RevertCause != "" {
		text += "; the revert failed: " + v.Failure.RevertCause
	}
	return text
}
