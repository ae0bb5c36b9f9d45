package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/trackerclient"
)

// The numbers of servers that a status line and an error name.
const (
	statusNameCount = 5
	errorNameCount  = 50
)

// ErrActivationFailed reports that an activation hook failed, or that a rack halted its activation.
var ErrActivationFailed = errors.New("activation failed")

// WaitForRollout returns the number of servers once every known server that the
// rollout concerns, and at least one, has completed it. It fails if an activation
// hook fails or the release is superseded. Its errors name the pending servers.
// If ctx has a deadline, that bounds an outage of the trackers instead of RetryTimeout.
func (o *Operator) WaitForRollout(ctx context.Context, rollout *Rollout) (serverCount int, err error) {
	var status atomic.Pointer[string]
	status.Store(new("Waiting for a tracker"))
	defer o.progress.showStatus(func() string { return *status.Load() })()

	var progress *rolloutProgress
	handleStatus := func(fleet *fleetstatus.Fleet) (isDone bool, err error) {
		isFirst := progress == nil
		if err := o.refreshRollout(ctx, rollout, fleet); err != nil {
			return false, err
		}
		progress = new(rollout.measureProgress(fleet))
		if len(progress.failedHooks) > 0 {
			return false, fmt.Errorf("%w: the activation hook failed on %s", ErrActivationFailed, describeServers(progress.failedHooks, errorNameCount))
		}
		status.Store(new(describeRollout(fleet, *progress)))
		if isFirst && !progress.isComplete() {
			o.progress.printLinef("Waiting for %s", progress.describePending(statusNameCount))
		}
		return progress.isComplete(), nil
	}
	err = o.trackers.WatchStatus(ctx, handleStatus)
	for _, hasDeadline := ctx.Deadline(); hasDeadline && ctx.Err() == nil && errors.Is(err, trackerclient.ErrUnreachable); {
		status.Store(new("Waiting for a tracker: " + err.Error()))
		err = o.trackers.WatchStatus(ctx, handleStatus)
	}
	if err == nil {
		return progress.serverCount, nil
	}
	if ctx.Err() != nil {
		err = context.Cause(ctx)
	} else if errors.Is(err, trackerclient.ErrUnreachable) {
		err = fmt.Errorf("%w; the servers continue without a tracker, and with --timeout the command waits for one", err)
	}
	if progress != nil && len(progress.failedHooks) == 0 {
		err = fmt.Errorf("%w; was waiting for %s", err, progress.describePending(errorNameCount))
		if slices.ContainsFunc(progress.pending, func(server *fleetstatus.Node) bool { return server.State == fleetstatus.StateUnreachable }) {
			err = fmt.Errorf("%w; remove a retired server with remove-node", err)
		}
	}
	return 0, fmt.Errorf("rollout of release %q is incomplete: %w", rollout.Release.Name, err)
}

// refreshRollout fetches the record that fleet reports, if it is newer than the rollout's.
func (o *Operator) refreshRollout(ctx context.Context, rollout *Rollout, fleet *fleetstatus.Fleet) error {
	if fleet.RecordPosition.Compare(rollout.position) <= 0 {
		return nil
	}
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return err
	}
	if state := head.Newest.GetState(); state.Position.Compare(rollout.position) > 0 {
		return rollout.applyState(state)
	}
	return nil
}

func describeRollout(fleet *fleetstatus.Fleet, progress rolloutProgress) string {
	prefix := ""
	switch summary := fleetstatus.Summarize(fleet); {
	case fleet.IsPaused:
		prefix = "Paused. "
	case summary.TimeRemaining > 0:
		prefix = fmt.Sprintf("%s verified, %s/s per server, about %s left. ",
			fleetstatus.FormatPercentage(summary.GetFraction()), fleetstatus.FormatSize(summary.BytesPerSecond), summary.TimeRemaining)
	}
	return prefix + "Waiting for " + progress.describePending(statusNameCount)
}
