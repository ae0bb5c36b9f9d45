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
	selectors := buildServerSelectors(names)
	var snapshot *fleetstatus.Snapshot
	committed, err := o.changeChannel(ctx, func(channel *channelEdit) (err error) {
		if channel.Active == nil && len(channel.Canaries) == 0 {
			return fmt.Errorf("no release has been activated in channel %q", o.channel)
		}
		if snapshot, err = o.trackers.GetSnapshot(ctx); err != nil {
			return fmt.Errorf("%w: cannot list the servers: %w", ErrUnchanged, err)
		}
		// A record holds one retry, so it includes the servers that have yet to act on the previous one.
		pendingNames := listPendingRetries(snapshot, o.channel, channel.HookRetryPosition, channel.HookRetrySelectors)
		channel.next.Action, channel.HookRetryPosition, channel.HookRetrySelectors = record.ActionRetryHook, channel.next.Position, nil
		if len(names) > 0 {
			channel.HookRetrySelectors = buildServerSelectors(slices.Concat(names, pendingNames))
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
	case len(failedCanaries) > 0 && len(failedCanaries) == len(failedNames):
		return newRollout(committed.State, o.channel, channel.Staged.Name, failedCanaries), failedNames, nil
	case channel.Active == nil:
		return newRollout(committed.State, o.channel, channel.Staged.Name, channel.Canaries), failedNames, nil
	default:
		rollout = newRollout(committed.State, o.channel, channel.Active.Name, selectors)
		rollout.awaitsCanaries = true
		return rollout, failedNames, nil
	}
}

func buildServerSelectors(names []string) (selectors []record.Selector) {
	for _, name := range record.MergeNames(names) {
		selectors = append(selectors, record.Selector{Server: name})
	}
	return selectors
}

// listPendingRetries returns the servers of selectors, or of the whole channel, whose failure precedes the retry at retryPosition.
func listPendingRetries(snapshot *fleetstatus.Snapshot, channel string, retryPosition record.Position, selectors []record.Selector) (names []string) {
	for _, server := range snapshot.ListServers(channel) {
		report := server.Report.FindChannel(channel)
		if report != nil && report.FailedPosition != (record.Position{}) && report.FailureRecordPosition.Compare(retryPosition) < 0 && isSelected(server, selectors) {
			names = append(names, server.Name)
		}
	}
	return names
}
