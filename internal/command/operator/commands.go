package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// ClearHalt lets a rollout continue that failed activations have halted.
func (o *Operator) ClearHalt(ctx context.Context) (*Rollout, error) {
	var isActiveUnfinished bool
	committed, err := o.changeChannel(ctx, func(channel *channelEdit) error {
		isActiveUnfinished = channel.Active != nil && len(channel.Canaries) > 0 && o.hasUnfinishedServers(ctx, *channel.next)
		return channel.clearHalt()
	})
	if err != nil {
		return nil, err
	}
	channel := committed.State.GetChannel(o.channel)
	if channel.Active == nil || len(channel.Canaries) > 0 && !isActiveUnfinished {
		return newRollout(committed.State, o.channel, channel.Staged.Name, channel.Canaries), nil
	}
	rollout := newRollout(committed.State, o.channel, channel.Active.Name, nil)
	rollout.awaitsCanaries = true
	return rollout, nil
}

// hasUnfinishedServers reports whether a server may have yet to activate the active release of state.
func (o *Operator) hasUnfinishedServers(ctx context.Context, state record.State) bool {
	ctx, cancel := context.WithTimeout(ctx, observationTimeout)
	defer cancel()
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return true
	}
	snapshot.State = state
	counts := snapshot.DescribeRollout(o.channel, state.GetChannel(o.channel).Active).PhaseCounts
	return counts[fleetstatus.PhaseHalted]+counts[fleetstatus.PhaseActivating]+counts[fleetstatus.PhaseDownloading] > 0
}

// ActivateRequest describes an activation of the release called Name.
type ActivateRequest struct {
	Name string
	// Selectors are empty for every server.
	Selectors   []record.Selector
	SkipsRehash bool
	// SkipsSteps ends the running plan of the release, which is otherwise left unchanged.
	SkipsSteps bool
}

// Activate switches the selected servers to the staged release.
func (o *Operator) Activate(ctx context.Context, request ActivateRequest) (*Rollout, error) {
	checkSelectors := sync.OnceValue(func() error { return o.checkSelectors(ctx, request.Selectors) })
	var runningPlan *fleetstatus.Plan
	var keptName string // of a staged release that outlasts the skipped steps
	newest, err := o.changeRollout(ctx, func(channel *channelEdit) (err error) {
		runningPlan, keptName = nil, ""
		if err := cmp.Or(checkSelectors(), channel.activateStaged(request.Name, request.Selectors, request.SkipsRehash)); err != nil || !isNamed(channel.Active, request.Name) {
			return err
		}
		switch runningPlan, err = o.readRunningPlan(ctx, channel.Channel); {
		case err != nil:
			return fmt.Errorf("%w: %w", ErrUnchanged, err)
		case runningPlan != nil && len(request.Selectors) > 0:
			return fmt.Errorf("cannot activate release %q on selected servers: its plan selects them, and is at %s", request.Name, fleetstatus.EscapeText(runningPlan.DescribeStep()))
		case runningPlan != nil && request.SkipsSteps && channel.Staged != nil:
			// A new position would discard the staged release, and take its canaries back.
			channel.Plan, runningPlan, keptName = new(*channel.Plan), nil, channel.Staged.Name
			channel.Plan.Steps, channel.Plan.BakeDuration = nil, 0
		case runningPlan != nil && request.SkipsSteps:
			release := *channel.Active
			release.SelectedPosition, release.SkipsRehash, runningPlan = channel.next.Position, request.SkipsRehash, nil
			channel.replaceActive(release) // Its new position is above a rollback that the controller may be starting.
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if keptName != "" {
		o.progress.warnf("release %q stays staged, so the plan of release %q loses its steps and bakes, but keeps its --max-failures and --on-failure", keptName, request.Name)
	}
	if runningPlan != nil {
		o.progress.warnf("release %q stays under its plan, at %s; --skip-steps ends that", request.Name, runningPlan.DescribeStep())
	}
	return newRollout(newest.State, o.channel, request.Name, request.Selectors), nil
}

// checkSelectors refuses a selector that matches no server, which is usually a typing error.
func (o *Operator) checkSelectors(ctx context.Context, selectors []record.Selector) error {
	if len(selectors) == 0 {
		return nil
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return err
	}
	if mismatch := snapshot.DescribeChannelMismatch(o.channel); mismatch != "" {
		return errors.New(mismatch)
	}
	var problems []error
	for _, selector := range selectors {
		if !slices.ContainsFunc(snapshot.ListServers(o.channel), func(server *fleetstatus.NodeStatus) bool { return selector.Matches(server.Member) }) {
			problems = append(problems, fmt.Errorf("no known server matches %s in channel %q", describeSelector(selector), o.channel))
		}
	}
	return errors.Join(problems...)
}

func describeSelector(selector record.Selector) string {
	var flags []string
	for _, field := range [][2]string{{"site", selector.Site}, {"rack", selector.Rack}, {"server", selector.Server}, {"label", string(selector.Labels)}} {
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
	if head.GroupProblem != "" {
		o.progress.warnf("the limits may be stale: %s", head.GroupProblem)
	}
	for _, warning := range head.Warnings {
		o.progress.warnf("%s", warning)
	}
	return head.Newest.GetState().Limits, nil
}
