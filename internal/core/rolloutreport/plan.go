package rolloutreport

import (
	"slices"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// applyPlanFailures reports whether the controller has halted or rolled back the plan of the open rollout, and marks the servers that have caused that.
// The controller records the failure and the rollback in one change, so no snapshot has both the failure and the release.
func (r *rollout) applyPlanFailures(snapshot *fleetstatus.Snapshot) bool {
	report := &r.Report
	state := snapshot.Controller.Channels[r.Key.Channel].FindRollout(report.Position)
	if state == nil || state.Result != controller.ResultRolledBack && !r.isPlanHalted(snapshot, state) {
		return false
	}
	for _, failure := range snapshot.Controller.ListFailures(snapshot.State, r.Key.Channel, report.Position) {
		server := r.Progress.Servers[failure.NodeName]
		if server == nil || server.HasFailed {
			continue
		}
		if server.IsDone {
			report.DoneCount, report.ActivatedCount = report.DoneCount-1, max(report.ActivatedCount-1, 0)
		}
		report.FailedCount++
		server.IsDone, server.HasFailed, server.Reason = false, true, failure.Cause
	}
	r.addSample(report.ActivatedCount, false)
	return true
}

// isPlanHalted reports whether state has a plan that a failure has halted. The halt outlasts the replacement of the release.
func (r *rollout) isPlanHalted(snapshot *fleetstatus.Snapshot, state *controller.Rollout) bool {
	failures := snapshot.ListFailures(r.Key.Channel, &record.Release{Name: state.ReleaseName, Position: state.Position})
	isFinal := func(failure controller.Failure) bool { return !failure.IsRetrying }
	return state.HasPlan && state.Result == controller.ResultNone && state.IsHalted() && slices.ContainsFunc(failures, isFinal)
}

// hasPlanJustSucceeded reports whether the open rollout awaited only its bake or the controller at the last step, and has since succeeded.
func (r *rollout) hasPlanJustSucceeded(snapshot *fleetstatus.Snapshot) bool {
	if r.Progress.Cause != CauseBake && r.Report.DoneCount < r.Report.ServerCount {
		return false
	}
	return snapshot.HasRolloutSucceeded(r.Key.Channel, r.Report.Position) || slices.ContainsFunc(snapshot.State.GetChannel(r.Key.Channel).PastRollouts, func(past record.PastRollout) bool {
		return past.Release.Position == r.Report.Position && fleetstatus.Outcome(past.Outcome) == fleetstatus.OutcomeSucceeded
	})
}
