package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// PlanResult describes a deployment when the wait for its plan ended.
type PlanResult struct {
	*WaitResult

	// Plan is nil if the release was activated without one.
	Plan *fleetstatus.Plan `json:"plan,omitempty"`
	// FailedStep counts from 1. It is 0 unless the plan has failed.
	FailedStep int `json:"failed_step"`
	// RollbackRelease is empty unless the plan has started its rollback. IsRolledBack is set once every available server has completed that.
	RollbackRelease string `json:"rollback_release"`
	IsRolledBack    bool   `json:"is_rolled_back"`
}

// planRollbackError reports that the controller has replaced the release of a rollout by the fallback of its plan.
type planRollbackError struct {
	rollout  *Rollout
	snapshot *fleetstatus.Snapshot
}

func (e *planRollbackError) Error() string {
	return fmt.Sprintf("%v; its plan rolls back to release %q", e.rollout.describeFailure(e.snapshot), e.snapshot.State.GetChannel(e.rollout.Channel).Active.Name)
}

func (e *planRollbackError) Unwrap() error { return ErrActivationFailed }

// describeFailure returns ErrActivationFailed with the step and the failures that the controller has recorded.
func (r *Rollout) describeFailure(snapshot *fleetstatus.Snapshot) error {
	var details string
	if r.plan != nil {
		details = " in " + fleetstatus.EscapeText(snapshot.DescribePlan(r.Channel, r.plan).DescribeStep())
	}
	if failures := snapshot.ListFailures(r.Channel, &r.Release); len(failures) > 0 {
		details += " on " + describeFailures(failures)
	}
	return fmt.Errorf("%w%s", ErrActivationFailed, details)
}

func describeFailures(failures []controller.Failure) string {
	descriptions := make([]string, len(failures))
	for index, failure := range failures {
		descriptions[index] = fmt.Sprintf("%s (%s)", failure.NodeName, failure.Cause)
	}
	return fleetstatus.EscapeText(fleetstatus.JoinNames(descriptions, errorNameCount))
}

// WaitForPlan returns once the controller has recorded the success of rollout. It returns ErrActivationFailed once
// the plan has halted, or once its rollback has ended. It changes nothing. The result is never nil.
func (o *Operator) WaitForPlan(ctx context.Context, rollout *Rollout) (*PlanResult, error) {
	return waitForPlan(ctx, o.trackers, rollout, o.progress)
}

func waitForPlan(ctx context.Context, trackers snapshotWatcher, rollout *Rollout, printer *progressPrinter) (*PlanResult, error) {
	wait := &rolloutWait{rollout: rollout, printer: printer, followsPlan: true}
	waitResult, err := wait.run(ctx, trackers)
	result, snapshot := &PlanResult{WaitResult: waitResult}, cmp.Or(wait.progress.Load(), &rolloutProgress{}).snapshot
	rollback, isRollingBack := errors.AsType[*planRollbackError](err)
	if isRollingBack {
		snapshot = rollback.snapshot
	}
	if snapshot != nil && rollout.plan != nil {
		result.Plan = snapshot.DescribePlan(rollout.Channel, rollout.plan)
	}
	if errors.Is(err, ErrActivationFailed) {
		result.FailedStep = cmp.Or(result.Plan, &fleetstatus.Plan{}).StepNumber
		result.addFailures(snapshot.ListFailures(rollout.Channel, &rollout.Release))
	}
	if !isRollingBack {
		return result, err
	}
	failure := fmt.Errorf("release %q: %w", rollout.Release.Name, rollout.describeFailure(snapshot))
	result.RollbackRelease = snapshot.State.GetChannel(rollout.Channel).Active.Name
	printer.printLinef("The plan has failed, and the trackers have started its rollback to release %s.", result.RollbackRelease)
	wait = &rolloutWait{rollout: newRollout(snapshot.State, rollout.Channel, result.RollbackRelease, nil), limit: UnavailableLimit{percent: 100}, printer: printer}
	wait.rollout.excusesUnmatched, wait.rollout.failedName, wait.rollout.failedSelection = true, rollout.Release.Name, rollout.Release.SelectedPosition
	rollbackResult, err := wait.run(ctx, trackers)
	if result.IsRolledBack = err == nil; errors.Is(err, ErrSuperseded) { // Another rollback would withdraw the later release.
		return result, fmt.Errorf("%s; the rollback has started, but the %w", failure.Error(), err)
	} else if err != nil {
		return result, fmt.Errorf("%w; the rollback has started, but the %s", failure, err.Error())
	}
	result.UnavailableServers, result.UnavailableCount = rollbackResult.UnavailableServers, rollbackResult.UnavailableCount
	var exceptions string
	if progress := wait.progress.Load(); rollbackResult.UnfinishedCount > 0 {
		exceptions = ", but not on " + progress.describeServers(progress.listUnfinished(), statusNameCount)
	}
	return result, fmt.Errorf("%w; rolled back to release %q on %d of %s%s; to deploy it again, first run publish --stage, and then clear-halt",
		failure, result.RollbackRelease, rollbackResult.DoneCount, fleetstatus.FormatCount(rollbackResult.ServerCount, "server"), exceptions)
}

// addFailures lists the servers of failures as failed. A rollback may have begun before any snapshot showed them so.
func (r *WaitResult) addFailures(failures []controller.Failure) {
	names := fleetstatus.ListFailureNames(failures)
	if len(names) == 0 {
		return
	}
	r.FailedServers, r.UnfinishedServers = record.MergeNames(r.FailedServers, names), record.MergeNames(r.UnfinishedServers, names)
	r.FailedCount, r.UnfinishedCount, r.ServerCount = len(r.FailedServers), len(r.UnfinishedServers), max(r.ServerCount, len(r.UnfinishedServers))
	r.DoneCount = r.ServerCount - r.UnfinishedCount
	for _, failure := range failures {
		r.Reasons[failure.NodeName] = string(fleetstatus.StateFailed) + ": " + failure.Cause
	}
}

// checkPlan is rolloutProgress.checkCompletion for a wait that only the controller's result ends.
func (w *rolloutWait) checkPlan(progress *rolloutProgress) (isComplete bool, err error) {
	status := progress.status
	if status.LacksHistory() {
		return false, fmt.Errorf("%w: %s", ErrActivationFailed, fleetstatus.ReasonLostHistory)
	}
	if status.Outcome == fleetstatus.OutcomeFailed && len(status.ListBlockingFailures()) > 0 {
		return false, fmt.Errorf("%w; the rollout has halted, and is not rolled back; run rollback, deploy a fix, or run retry-hook, cordon or clear-halt",
			w.rollout.describeFailure(progress.snapshot))
	}
	if status.Plan != nil && status.Plan.LaterRelease != "" {
		return false, fmt.Errorf("release %q was %w by release %q on most servers of %s, which therefore cannot finish; activate that release if it works, publish a fix, or run rollback",
			status.ReleaseName, ErrSuperseded, status.Plan.LaterRelease, fleetstatus.EscapeText(status.Plan.DescribeStep()))
	}
	if status.Plan != nil && status.Plan.DescribeProgress() != w.printedStep {
		w.printedStep = status.Plan.DescribeProgress()
		w.printer.printLinef("Release %s: %s.", status.ReleaseName, w.printedStep)
	}
	// The counts of the result need each server's answer to this wait.
	if !status.HasSucceeded() || slices.ContainsFunc(progress.servers[phasePending], func(server *fleetstatus.NodeStatus) bool {
		return server.IsReachable && !server.IsDuplicate && !server.IsConfirmed
	}) {
		return false, nil
	}
	// A repeated command may find a success that the servers no longer bear out.
	switch counts := status.PhaseCounts; {
	case counts[fleetstatus.PhaseUnhealthy] > counts[fleetstatus.PhaseActive]:
		return false, fmt.Errorf("%w after the end of the plan: the health check fails on %d of %s",
			ErrActivationFailed, counts[fleetstatus.PhaseUnhealthy], fleetstatus.FormatCount(len(status.Servers), "server"))
	default:
		return counts[fleetstatus.PhaseActive] > 0, nil
	}
}
