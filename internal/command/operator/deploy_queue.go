package operator

import (
	"context"
	"fmt"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

// A replaced plan has no steps, bakes or rollback any more, so no server may finish its release, and a stream of deploy
// commands would activate nothing. Instead, a rollout that has overtaken or waited for another is pinned, as in package
// supersession. A deployment stays staged until that has ended, and the next one replaces it there.

// maxStallTime is how long a deployment waits for a stalled rollout. It exceeds an election, and the start of a download.
const maxStallTime = 10 * time.Second

// isActivePinned reports whether the active release of channel has replaced an unfinished rollout, or has waited for one.
func isActivePinned(channel record.Channel) bool {
	if plan := channel.GetPlan(); plan != nil && plan.HasWaited {
		return true
	}
	hasOvertaken := len(channel.PastRollouts) > 0 && channel.PastRollouts[0].Outcome == string(fleetstatus.OutcomeSuperseded)
	return hasOvertaken && channel.Active != nil && !channel.Active.IsRollback
}

// findPinnedRollout returns the rollout of the active release if that is pinned, and can still finish without a command, or nil.
func findPinnedRollout(snapshot *fleetstatus.Snapshot, channelName string) *fleetstatus.Rollout {
	channel := snapshot.State.GetChannel(channelName)
	if !isActivePinned(channel) {
		return nil
	}
	status := snapshot.DescribeRollout(channelName, channel.Active)
	if status.Outcome != fleetstatus.OutcomeInProgress || status.IsPaused || len(status.Servers) == 0 {
		return nil
	}
	return status
}

// hasPinnedRollout reports whether a deployment must wait in channel, which is unedited. Without an answer of the trackers, WaitForTurn decides.
func (o *Operator) hasPinnedRollout(ctx context.Context, channel *channelEdit) bool {
	if !isActivePinned(channel.Channel) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	snapshot, err := o.trackers.GetSnapshot(ctx)
	return err != nil || findPinnedRollout(snapshot.WithState(*channel.next), o.channel) != nil
}

// WaitForTurn returns once no pinned rollout precedes the staged release called name, or that is no longer staged.
// hasWaited is the value for record.Plan.HasWaited.
func (o *Operator) WaitForTurn(ctx context.Context, name string) (hasWaited bool, err error) {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return false, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	state := head.Newest.GetState()
	if channel := state.GetChannel(o.channel); !isNamed(channel.Staged, name) || !isActivePinned(channel) {
		return false, nil
	}
	var options trackerclient.WatchOptions
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		options.OnOutage = func(error) {}
	}
	progressedAt := time.Now()
	err = o.trackers.WatchSnapshots(ctx, options, func(snapshot *fleetstatus.Snapshot) (isDone bool, _ error) {
		if snapshot.State.Position.Compare(state.Position) < 0 {
			return false, nil
		}
		pinned := findPinnedRollout(snapshot, o.channel)
		if pinned == nil || !isNamed(snapshot.State.GetChannel(o.channel).Staged, name) {
			return true, nil
		}
		if !hasWaited {
			hasWaited = true
			o.progress.printLinef("Release %s waits for the rollout of %s, since that has itself overtaken or waited for another. --replace ends that rollout instead.", name, pinned.ReleaseName)
		}
		if pinned.Condition.Kind != fleetstatus.ConditionStalled || !snapshot.HasLeader() {
			progressedAt = time.Now()
		}
		return time.Since(progressedAt) > maxStallTime, nil
	})
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return hasWaited, fmt.Errorf("release %q is staged, and its plan is not committed; repeat the command: %w", name, err)
	}
	return hasWaited, nil
}
