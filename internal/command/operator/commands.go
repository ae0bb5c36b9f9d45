package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// RollBack makes the earlier release called name active again. It works without an origin.
func (o *Operator) RollBack(ctx context.Context, name string) (*Rollout, error) {
	release, err := o.findRelease(ctx, name)
	if err != nil {
		return nil, err
	}
	newest, err := o.changeChannel(ctx, func(channel *channelEdit) error { return channel.rollBackTo(*release) })
	if err != nil {
		return nil, err
	}
	return newRollout(newest.State, o.channel, name, nil), nil
}

// findRelease returns the committed release called name, from the newest record or the trackers' history.
func (o *Operator) findRelease(ctx context.Context, name string) (*record.Release, error) {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	channel := head.Newest.GetState().GetChannel(o.channel)
	if release := findRecent(channel, name); release != nil {
		return release, nil
	}
	history, err := o.trackers.ListRecords(ctx)
	if err != nil {
		return nil, err
	}
	for _, stored := range slices.Backward(history) {
		if release := findRecent(stored.State.GetChannel(o.channel), name); release != nil {
			return release, nil
		}
	}
	if len(channel.Recent) == 0 {
		return nil, fmt.Errorf("unknown release %q: no release has been published in channel %q", name, o.channel)
	}
	var names []string
	for _, release := range channel.Recent {
		names = append(names, fmt.Sprintf("%q", release.Name))
	}
	return nil, fmt.Errorf("unknown release %q: the recent releases are %s", name, strings.Join(names, ", "))
}

// ClearHalt lets a rollout continue that failed activations have halted.
func (o *Operator) ClearHalt(ctx context.Context) (*Rollout, error) {
	committed, err := o.changeChannel(ctx, (*channelEdit).clearHalt)
	if err != nil {
		return nil, err
	}
	channel := committed.State.GetChannel(o.channel)
	if channel.Active == nil || len(channel.Canaries) > 0 {
		return newRollout(committed.State, o.channel, channel.Staged.Name, channel.Canaries), nil
	}
	return newRollout(committed.State, o.channel, channel.Active.Name, nil), nil
}

// Activate switches the servers that match a selector, or every server if there
// is no selector, to the staged release called name.
func (o *Operator) Activate(ctx context.Context, name string, selectors []record.Selector) (*Rollout, error) {
	if err := o.checkSelectors(ctx, selectors); err != nil {
		return nil, err
	}
	newest, err := o.changeChannel(ctx, func(channel *channelEdit) error { return channel.activateStaged(name, selectors) })
	if err != nil {
		return nil, err
	}
	return newRollout(newest.State, o.channel, name, selectors), nil
}

// checkSelectors refuses a selector that matches no server, which is usually a typing error.
func (o *Operator) checkSelectors(ctx context.Context, selectors []record.Selector) error {
	if len(selectors) == 0 {
		return nil
	}
	fleet, err := o.trackers.GetStatus(ctx)
	if err != nil {
		return err
	}
	var problems []error
	for _, selector := range selectors {
		if !slices.ContainsFunc(fleet.Servers, func(server fleetstatus.Node) bool { return selector.Matches(server.GetMember()) }) {
			problems = append(problems, fmt.Errorf("no known server matches %s", describeSelector(selector)))
		}
	}
	return errors.Join(problems...)
}

func describeSelector(selector record.Selector) string {
	var flags []string
	for _, field := range [][2]string{{"site", selector.Site}, {"rack", selector.Rack}, {"server", selector.Server}} {
		if field[1] != "" {
			flags = append(flags, fmt.Sprintf("--%s %q", field[0], field[1]))
		}
	}
	if selector.Percent != 0 {
		flags = append(flags, fmt.Sprintf("--percent %d", selector.Percent))
	}
	return strings.Join(flags, " ")
}

// ChangeLimits applies change to the fleet's limits, records it as action, and returns the result.
func (o *Operator) ChangeLimits(ctx context.Context, action record.Action, change func(*record.Limits)) (record.Limits, error) {
	newest, err := o.issueRecord(ctx, func(next *record.State) error {
		next.Action = action
		change(&next.Limits)
		return nil
	})
	return newest.GetState().Limits, err
}

// GetLimits returns the fleet's limits.
func (o *Operator) GetLimits(ctx context.Context) (record.Limits, error) {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return record.Limits{}, err
	}
	return head.Newest.GetState().Limits, nil
}
