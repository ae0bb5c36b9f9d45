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
		if channel.Active == nil && len(channel.Canaries)+len(channel.EarlierCanaries) == 0 {
			return fmt.Errorf("no release has been activated in channel %q", o.channel)
		}
		if snapshot, err = o.trackers.GetSnapshot(ctx); err != nil {
			return fmt.Errorf("%w: cannot list the servers: %w", ErrUnchanged, err)
		}
		if err := channel.retryHooks(selectors); err != nil {
			return err
		}
		return o.checkSelectors(ctx, selectors)
	})
	if err != nil {
		return nil, nil, err
	}
	channel := committed.State.GetChannel(o.channel)
	var failedCanaries []record.Selector
	for _, server := range snapshot.DescribeSelectedReleases(o.channel) {
		isNamed, hasFailed := slices.Contains(names, server.Name), server.HookState == fleetstatus.HookFailed || server.Phase == fleetstatus.PhaseFailed || server.IsUnhealthy()
		if isNamed && (hasFailed || server.HookState == fleetstatus.HookPending) || len(names) == 0 && hasFailed && !server.IsCordoned {
			if failedNames = append(failedNames, server.Name); channel.SelectRelease(server.Source.Member) != channel.Active {
				failedCanaries = append(failedCanaries, record.Selector{Server: server.Name})
			}
		}
	}
	switch concernsCanaries := len(failedCanaries) > 0 && len(failedCanaries) == len(failedNames); {
	case concernsCanaries && len(names) > 0:
		return newRollout(committed.State, o.channel, channel.Staged.Name, failedCanaries), failedNames, nil
	case concernsCanaries, channel.Active == nil:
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

// retryHooks requests a retry on the servers of selectors, each of which names one, or on all if there
// is none. Earlier requests to other servers stay in the record, since those may have yet to act on them.
// Beyond the limit, it drops only those from before the active release.
func (c *channelEdit) retryHooks(selectors []record.Selector) error {
	requests := slices.Clone(c.EarlierHookRetries)
	for _, selector := range c.HookRetrySelectors {
		requests = append(requests, record.HookRetry{Position: c.HookRetryPosition, Server: selector.Server})
	}
	if len(c.HookRetrySelectors) == 0 && c.HookRetryPosition != (record.Position{}) {
		requests = []record.HookRetry{{Position: c.HookRetryPosition}}
	}
	requests = slices.DeleteFunc(requests, func(request record.HookRetry) bool {
		return len(selectors) == 0 || slices.Contains(selectors, record.Selector{Server: request.Server})
	})
	droppedCount := max(len(requests)-record.MaxCanaryCount, 0)
	if droppedCount > 0 && (c.Active == nil || requests[droppedCount-1].Position.Compare(c.Active.Position) > 0) {
		return fmt.Errorf("%d earlier requests to named servers exceed the limit of %d for one release; run retry-hook without names, which replaces them",
			len(requests), record.MaxCanaryCount)
	}
	c.EarlierHookRetries = append([]record.HookRetry(nil), requests[droppedCount:]...)
	c.next.Action, c.HookRetryPosition, c.HookRetrySelectors = record.ActionRetryHook, c.next.Position, selectors
	return nil
}
