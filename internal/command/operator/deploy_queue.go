package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

// A replaced plan has no steps, bakes or rollback any more, so no server may finish its release, and a stream of deploy
// commands would activate nothing. Instead, a rollout that has overtaken or waited for another is pinned, as in package
// supersession, and a deployment delays its commit until that has ended. The last one of those that wait then wins.

const (
	// maxStallTime is how long a deployment waits for a stalled rollout. It exceeds an election, and the start of a download.
	maxStallTime = 10 * time.Second
	// commitTurnTime is how long a deployment that has waited leaves to each later publication, whose commit would replace its plan at once.
	commitTurnTime = 250 * time.Millisecond
	// failureReportTime lets the command of a failed plan report that, where it would otherwise end as superseded.
	failureReportTime = time.Second
)

// isActivePinned reports whether the active release of channel has replaced an unfinished rollout, or has waited for one.
func isActivePinned(channel record.Channel) bool {
	if plan := channel.GetPlan(); plan != nil && plan.HasWaited {
		return true
	}
	hasOvertaken := len(channel.PastRollouts) > 0 && channel.PastRollouts[0].Outcome == string(fleetstatus.OutcomeSuperseded)
	return hasOvertaken && channel.Active != nil && !channel.Active.IsRollback
}

// findRunningRollout returns the rollout at position, or the rollback of its plan, if that is active and can finish without a command, or nil.
func findRunningRollout(snapshot *fleetstatus.Snapshot, channelName string, position record.Position) *fleetstatus.Rollout {
	active := snapshot.State.GetChannel(channelName).Active
	if active == nil || active.Position != position && active.Position != position.GetPlanRollbackPosition() {
		return nil
	}
	status := snapshot.DescribeRollout(channelName, active)
	if status.Outcome != fleetstatus.OutcomeInProgress || status.IsPaused || len(status.Servers) == 0 {
		return nil
	}
	return status
}

// WaitForTurn returns once the pinned rollout that precedes the deployment of the release called name has ended, if there is one.
// It then sets plan.HasWaited. It waits for no second rollout, which would be that of an earlier deployment that has waited too.
func (o *Operator) WaitForTurn(ctx context.Context, name string, plan *record.Plan) error {
	headCtx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	head, err := o.trackers.GetHead(headCtx)
	if err != nil {
		return nil //nolint:nilerr // The commit reports an outage.
	}
	state := head.Newest.GetState()
	channel := state.GetChannel(o.channel)
	isPending := isNamed(channel.Staged, name) || slices.ContainsFunc(channel.Publications, func(publication record.Publication) bool { return publication.ReleaseName == name })
	if !isActivePinned(channel) || !isPending || isNamed(channel.Active, name) {
		return nil
	}
	var options trackerclient.WatchOptions
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		options.OnOutage = func(error) {}
	}
	awaited, staged, progressedAt := channel.Active, channel.Staged, time.Now()
	var isWaiting, hasSucceeded bool
	// Even if that rollout has just ended, this deployment supersedes those that have waited for it.
	plan.HasWaited = len(channel.Publications) > 0 && channel.Publications[0].ReleaseName != name
	err = o.trackers.WatchSnapshots(ctx, options, func(snapshot *fleetstatus.Snapshot) (isDone bool, _ error) {
		if snapshot.State.Position.Compare(state.Position) < 0 {
			return false, nil
		}
		pinned := findRunningRollout(snapshot, o.channel, awaited.Position)
		if channel, hasSucceeded = snapshot.State.GetChannel(o.channel), snapshot.HasRolloutSucceeded(o.channel, awaited.Position); pinned == nil {
			return true, nil
		}
		if !isWaiting {
			isWaiting, plan.HasWaited = true, true
			o.progress.printLinef("Release %s waits for the rollout of %s, since that has itself overtaken or waited for another. --replace ends that rollout instead.", name, awaited.Name)
		}
		if pinned.Condition.Kind != fleetstatus.ConditionStalled || !snapshot.HasLeader() {
			progressedAt = time.Now()
		}
		return time.Since(progressedAt) > maxStallTime, nil
	})
	if err == nil && isWaiting {
		delay := commitTurnTime * time.Duration(countLaterPublications(channel, name))
		if !hasSucceeded {
			delay += failureReportTime
		}
		wakeup.Sleep(ctx, delay)
	}
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return fmt.Errorf("%w: %w; was waiting for the rollout of release %q", ErrUnchanged, err, awaited.Name)
	}
	if isNamed(staged, name) && !isNamed(channel.Active, name) && (channel.Staged == nil || channel.Staged.Position != staged.Position) {
		return fmt.Errorf("release %q was %w while it waited for the rollout of release %q", name, ErrSuperseded, awaited.Name)
	}
	return nil
}

// waitForTurn is Operator.WaitForTurn after the upload, which the origin may lose meanwhile. confirmVariants covers the variants.
func (p *publisher) waitForTurn(ctx context.Context) error {
	if err := p.operator.WaitForTurn(ctx, p.request.Name, p.request.Plan); err != nil || !p.request.Plan.HasWaited || len(p.variants) > 0 {
		return err
	}
	return p.confirmCopy(ctx)
}

// countLaterPublications returns the number of publications that follow the last one of the release called name, or all without one.
func countLaterPublications(channel record.Channel, name string) (count int) {
	for _, publication := range channel.Publications {
		if count++; publication.ReleaseName == name {
			count = 0
		}
	}
	return count
}
