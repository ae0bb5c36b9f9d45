package operator

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// RetryHooks runs the failed activation hook again on the servers called names or, without names, on every
// server. It returns the rollout that those servers are to complete, and those that have reported a failure.
func (o *Operator) RetryHooks(ctx context.Context, names []string) (rollout *Rollout, failedNames []string, err error) {
	var selectors []record.Selector
	for _, name := range record.MergeNames(names) {
		selectors = append(selectors, record.Selector{Server: name})
	}
	var snapshot *fleetstatus.Snapshot
	committed, err := o.changeChannel(ctx, func(channel *channelEdit) (err error) {
		if channel.Active == nil && len(channel.Canaries) == 0 {
			return fmt.Errorf("no release has been activated in channel %q", o.channel)
		}
		channel.next.Action, channel.HookRetryPosition, channel.HookRetrySelectors = record.ActionRetryHook, channel.next.Position, selectors
		if snapshot, err = o.trackers.GetSnapshot(ctx); err != nil {
			return fmt.Errorf("%w: cannot list the servers: %w", ErrUnchanged, err)
		}
		return o.checkSelectors(ctx, selectors)
	})
	if err != nil {
		return nil, nil, err
	}
	channel := committed.State.GetChannel(o.channel)
	var failedCanaries []record.Selector
	for _, server := range snapshot.DescribeChannel(o.channel).Target.Servers {
		if server.HookState == fleetstatus.HookFailed && (len(names) == 0 || slices.Contains(names, server.Name)) {
			if failedNames = append(failedNames, server.Name); channel.SelectRelease(server.Source.Member) != channel.Active {
				failedCanaries = append(failedCanaries, record.Selector{Server: server.Name})
			}
		}
	}
	switch {
	case len(failedCanaries) > 0:
		return newRollout(committed.State, o.channel, channel.Staged.Name, failedCanaries), failedNames, nil
	case channel.Active == nil:
		return newRollout(committed.State, o.channel, channel.Staged.Name, channel.Canaries), failedNames, nil
	default:
		return newRollout(committed.State, o.channel, channel.Active.Name, selectors), failedNames, nil
	}
}
