package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
)

// This file has the conditions and the effects of the rows in transition.go.

// maxCauseLength limits Entry.Cause, in bytes. A server's own report has the whole text.
const maxCauseLength = 200

func (o *observation) isCordoned() bool { return o.fleet.IsCordoned(o.server.Name) }

func (o *observation) isRemoved() bool { return o.server.Presence == PresenceRemoved }

// isClearable reports whether clear-halt concerns the release: it is active or staged, or the active rollback has replaced it.
func (p *pass) isClearable(releaseName string) bool {
	releases := []*record.Release{p.channel.Active, p.channel.Staged}
	if active, past := p.channel.Active, p.channel.PastRollouts; active != nil && active.IsRollback && len(past) > 0 {
		releases = append(releases, &past[0].Release)
	}
	return slices.ContainsFunc(releases, func(release *record.Release) bool { return release != nil && release.Name == releaseName })
}

func (o *observation) isFailureCleared() bool {
	return o.hasNewClearHalt && o.isClearable(o.rollout.ReleaseName) && o.entry.RecordPosition.Compare(o.HaltClearedPosition) < 0
}

func (o *observation) isSilenceCleared() bool {
	return o.hasNewClearHalt && !o.server.isReporting() && (o.entry.Phase == PhaseGranted || o.isLive)
}

func (o *observation) isRetryCleared() bool { return o.entry.Cause != "" && o.isFailureCleared() }

// concernsRelease reports whether the release called name at position is that of the rollout, now or as an earlier canary.
func (o *observation) concernsRelease(name string, position record.Position) bool {
	isEarlier := name == o.rollout.ReleaseName && position.Compare(o.rollout.Position) < 0
	return position == o.rollout.Position || isEarlier && o.isOpen && inheritsFailures(o.release)
}

// hasFailedHook reports whether the server reports a failed activation that no retry-hook follows.
func (o *observation) hasFailedHook() bool {
	report := &o.server.Report
	return o.concernsRelease(report.FailedName, report.FailedPosition) && report.FailureRecordPosition.Compare(o.channel.FindHookRetry(o.server.Member)) >= 0
}

func (o *observation) hasNewFailure() bool {
	return o.hasFailedHook() && o.server.Report.FailureRecordPosition.Compare(o.HaltClearedPosition) >= 0
}

func (o *observation) hasClearedFailure() bool {
	return o.server.Report.FailedPosition == o.rollout.Position && o.hasFailedHook()
}

// hasCrashed reports whether the host has booted since the last pass that reached it, and the trackers have no shutdown.
func (o *observation) hasCrashed() bool {
	bootID, isObserved := o.server.Report.BootID, o.isOpen || o.entry.Phase == PhaseGranted && !o.isTrusted(o.rollout)
	hasBooted := bootID != 0 && !slices.Contains([]uint64{0, bootID, o.server.ShutdownBootID}, o.entry.BootID)
	return isObserved && hasBooted && o.server.isReporting()
}

func (o *observation) requestsGrant() bool {
	return o.server.Report.AwaitedPosition == o.rollout.Position
}

func (o *observation) hasSucceeded() bool {
	return o.server.isHealthyOn(o.rollout.Position) && !o.requestsGrant()
}

// hasFinishedHooks is hasSucceeded for a server whose health check has failed since, if that is no failure of the rollout.
func (o *observation) hasFinishedHooks() bool {
	report := &o.server.Report
	isLoaded := report.RunningPosition == o.rollout.Position && report.IsLoaded && !o.requestsGrant()
	return isLoaded && report.Health == HealthUnhealthy && !o.isOpen
}

// isObsolete reports whether the entry neither counts in a step nor keeps a new or restored disk from going back.
func (o *observation) isObsolete() bool {
	hasLoadedLater := o.server.Report.IsLoaded && o.server.Report.RunningPosition.Compare(o.rollout.Position) > 0
	isGone := o.byName[o.server.Name] == nil && o.input.ListeningTime >= RemovalDelay
	return !o.isLive && hasLoadedLater || isGone && o.FindRollout(o.getActivePosition()).hasSucceededSince(o.rollout)
}

func (p *pass) getActivePosition() record.Position {
	return cmp.Or(p.channel.Active, &record.Release{}).Position
}

// hasSucceededSince reports whether r, which may be nil, has succeeded, and is earlier or follows it.
func (r *Rollout) hasSucceededSince(earlier *Rollout) bool {
	return r != nil && r.Result == ResultSucceeded && r.Position.Compare(earlier.Position) >= 0
}

func (o *observation) hasLeftStep() bool {
	return o.isRemoved() || o.isCordoned() || o.server.hasPassed(o.rollout.Position)
}

func (o *observation) isUnhealthy() bool {
	report := &o.server.Report
	isLoaded := report.IsLoaded && !report.hasWrongVariant() && o.concernsRelease(report.RunningName, report.RunningPosition)
	isExplained := report.IsCordoned || o.isCordoned() || o.requestsGrant()
	return o.isOpen && o.server.isReporting() && report.Health == HealthUnhealthy && isLoaded && !isExplained
}

// isUnhealthyAfterRetry reports whether the server has applied the retry-hook, had nothing to repeat then, and is unhealthy now.
func (o *observation) isUnhealthyAfterRetry() bool {
	return o.isUnhealthy() && o.server.RecordPosition.Compare(o.channel.FindHookRetry(o.server.Member)) >= 0 && o.server.Report.AwaitedPosition == record.Position{}
}

func (o *observation) hasProgressTimeout() bool {
	return o.isOpen && o.plan != nil && o.plan.ProgressTimeout > 0
}

func (o *observation) hasTimedOut() bool {
	if !o.hasProgressTimeout() || o.entry.StalledSince == 0 || o.hasSucceeded() {
		return false
	}
	return !o.isCordoned() && min(time.Duration(o.input.Now-o.entry.StalledSince)*time.Millisecond, o.input.ListeningTime) >= o.plan.ProgressTimeout
}

// isGrantUnusable reports whether the server will not report a result.
func (o *observation) isGrantUnusable() bool {
	report := &o.server.Report
	switch {
	case !o.server.isReporting():
		hasExpired := o.byName[o.server.Name] == nil && !o.isLive && o.input.ListeningTime >= SilenceTimeout
		return hasExpired || o.server.isAbsent() && o.isCordoned()
	case o.requestsGrant():
		return false
	case report.AwaitedPosition != record.Position{}, o.server.hasPassed(o.rollout.Position):
		return true
	default: // A restarted agent reads the release again before it repeats its request.
		return report.RunningPosition != o.rollout.Position && !o.permitsRelease(o.server, o.release)
	}
}

func (o *observation) canRetry() bool {
	return o.channel.FindHookRetry(o.server.Member).Compare(o.entry.RecordPosition) > 0 && !o.cannotRetry()
}

// cannotRetry is false for a silent server, whose retry waits for its return.
func (o *observation) cannotRetry() bool {
	return o.isRemoved() || o.server.Report.RunningPosition.Compare(o.rollout.Position) > 0
}

func (o *observation) isActivating() bool {
	return o.server.isReporting() && o.server.Report.IsActivating && o.requestsGrant()
}

func (o *observation) isObservable() bool {
	return o.isLive && o.needsGrant() && o.hasSucceeded() && !o.hasLeftStep()
}

// isHooklessCanary reports whether the server runs the staged release. Nothing can fail there, but an empty disk must not go back.
func (o *observation) isHooklessCanary() bool { return o.isLive && !o.needsGrant() && o.hasSucceeded() }

func (o *observation) needsGrant() bool { return o.server.Report.HasHooks() || o.plan != nil }

func (o *observation) dropCause() { o.entry.Cause = "" }

// keepRetry lets a retry wait for another grant.
func (o *observation) keepRetry() {
	if o.entry.Cause != "" {
		o.entry.Phase = PhaseRetrying
	}
}

func (o *observation) recordDeparture() {
	if o.keepRetry(); o.isOpen && o.server.Report.MaxFailureCount > 0 {
		o.rollout.DepartureCount++
	}
}

func (o *observation) recordFailedHook() {
	cause := o.server.Report.FailureCause
	if len(cause) > maxCauseLength {
		cause = cause[:maxCauseLength/3] + " ... " + cause[len(cause)-maxCauseLength*3/5:]
	}
	o.entry.Cause, o.entry.RecordPosition = cmp.Or(strings.ToValidUTF8(cause, ""), "the activation has failed"), o.server.Report.FailureRecordPosition
}

func (o *observation) recordCrash() {
	o.entry.Cause, o.entry.RecordPosition = "the host has crashed: it has booted without a logged shutdown", o.fleet.Position
}

func (o *observation) recordFailedHealthCheck() {
	o.entry.Cause, o.entry.RecordPosition = "the health check fails", o.fleet.Position
}

func (o *observation) recordTimeout() {
	o.entry.Cause = fmt.Sprintf("the server was not healthy and reporting within --progress-timeout %s", o.plan.ProgressTimeout)
	o.entry.RecordPosition = o.fleet.Position
}
