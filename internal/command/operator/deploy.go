package operator

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// deployRelease makes release active under c.plan. A staged release gets a new position
// too, so that the results of its canaries count for no step. changeRollout adds the fallback.
func (c *channelEdit) deployRelease(release record.Release) {
	c.replaceActive(release)
	c.next.Action, c.Plan = record.ActionDeploy, new(*c.plan)
	c.Plan.ReleasePosition = c.Active.Position
}

// deployStaged is deployRelease for the staged release called name. It changes nothing if that is active.
func (c *channelEdit) deployStaged(name string, skipsRehash bool) error {
	switch c.next.Action = record.ActionConfirm; {
	case isNamed(c.Active, name):
	case isNamed(c.Staged, name):
		c.selectStaged(c.next.Position, skipsRehash)
		c.deployRelease(*c.Staged)
	case c.isNameUsed(name):
		return fmt.Errorf("release %q was %w by %s; use rollback to return to it, or publish --stage to distribute it again", name, ErrSuperseded, describeTarget(c.Channel))
	default:
		return fmt.Errorf("release %q is neither staged nor active, so deploy needs its source", name)
	}
	return nil
}

// selectFallback completes the plan that c has just received. snapshot supplies the holders of the releases.
func (c *channelEdit) selectFallback(snapshot *fleetstatus.Snapshot) error {
	c.next.Channels[c.next.ActionChannel] = c.Channel
	c.Plan.Fallback = snapshot.WithState(*c.next).FindFallback(c.next.ActionChannel)
	if c.Plan.RollsBack && c.Plan.Fallback == nil && len(c.PastRollouts) > 0 {
		return fmt.Errorf("cannot deploy release %q with --on-failure rollback: no node holds an earlier release that is known to be good; use --on-failure halt", c.Active.Name)
	}
	return nil
}

// PreviewPlan returns plan as a deployment of the release called name would commit it now, or the reason for which that would be
// refused. It changes nothing. The result is nil if the command would commit no plan, because the release has been activated before.
func (o *Operator) PreviewPlan(ctx context.Context, name string, plan *record.Plan) (*fleetstatus.Plan, error) {
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnchanged, err)
	}
	return previewPlan(snapshot, o.channel, name, plan)
}

func previewPlan(snapshot *fleetstatus.Snapshot, channelName, name string, plan *record.Plan) (*fleetstatus.Plan, error) {
	next := snapshot.State.Clone()
	next.ActionChannel, next.Position.Sequence = channelName, next.Position.Sequence+1
	channel := &channelEdit{Channel: next.GetChannel(channelName), next: &next, plan: plan}
	if channel.isNameUsed(name) && !isNamed(channel.Staged, name) {
		return nil, nil //nolint:nilnil // The command resumes a watch, or is superseded.
	}
	next.Channels = map[string]record.Channel{}
	channel.deployRelease(record.Release{Name: name})
	if active := snapshot.State.GetChannel(channelName).Active; active != nil {
		channel.AddPastRollout(snapshot.DescribeRollout(channelName, active).DescribeReplacement(channel.Active))
	}
	if err := errors.Join(checkSteps(snapshot, channelName, plan), checkFailures(snapshot, channelName, channel.Active), channel.selectFallback(snapshot)); err != nil {
		return nil, err
	}
	return snapshot.DescribePlan(channelName, channel.Plan), nil
}

// checkSteps refuses a step without an uncordoned server, which could never finish, and a selector without any, which is probably mistyped.
func checkSteps(snapshot *fleetstatus.Snapshot, channelName string, plan *record.Plan) error {
	if mismatch := snapshot.DescribeChannelMismatch(channelName); mismatch != "" {
		return errors.New(mismatch)
	}
	for index := range plan.Steps {
		if !slices.ContainsFunc(snapshot.ListServers(channelName), func(server *fleetstatus.NodeStatus) bool {
			return plan.IsInStep(server.Member, index) && !snapshot.State.IsCordoned(server.Name)
		}) {
			return fmt.Errorf("step %d (%s) selects no known server of channel %q that is not cordoned",
				index+1, snapshot.DescribePlan(channelName, plan).Steps[index].Selectors, channelName)
		}
		for _, selector := range plan.Steps[index] {
			if !slices.ContainsFunc(snapshot.ListServers(channelName), func(server *fleetstatus.NodeStatus) bool { return selector.Matches(server.Member) }) {
				return fmt.Errorf("selector %q of step %d matches no known server of channel %q",
					snapshot.DescribePlan(channelName, &record.Plan{Steps: []record.Step{{selector}}}).Steps[0].Selectors, index+1, channelName)
			}
		}
	}
	return nil
}

// DeployStaged makes the staged release called name active under plan. It changes nothing if the release is active.
func (o *Operator) DeployStaged(ctx context.Context, name string, plan *record.Plan, skipsRehash bool) (*Rollout, error) {
	committed, err := o.changeRollout(ctx, func(channel *channelEdit) error {
		channel.plan = plan
		return channel.deployStaged(name, skipsRehash)
	})
	if err != nil {
		return nil, err
	}
	rollout := newRollout(committed.State, o.channel, name, nil)
	o.warnOfUnmatchedServers(ctx, &rollout.Release)
	return rollout, nil
}

// HasPlan reports whether the rollout's plan has the steps and the limits of requested.
func (r *Rollout) HasPlan(requested record.Plan) bool {
	if r.plan == nil {
		return false
	}
	requested.ReleasePosition, requested.Fallback, requested.HasWaited = r.plan.ReleasePosition, r.plan.Fallback, r.plan.HasWaited
	if r.plan.ProgressTimeout == 0 { // as in every plan of an earlier version
		requested.ProgressTimeout = 0
	}
	return reflect.DeepEqual(*r.plan, requested)
}

// FindRolledBackRollout returns the rollout of the release called name, if the rollback of its plan is the active release, or else nil.
func (o *Operator) FindRolledBackRollout(ctx context.Context, name string) *Rollout {
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return nil
	}
	channel := snapshot.State.GetChannel(o.channel)
	failed := fleetstatus.FindRolledBackRelease(channel, channel.Active)
	if !isNamed(failed, name) {
		return nil
	}
	rollout := &Rollout{Channel: o.channel, Release: *failed, position: snapshot.State.Position, hasRun: map[string]bool{}}
	records, _ := o.trackers.ListRecords(ctx) // Without the plan, the result names no step.
	for _, signed := range records {
		if plan := signed.State.GetChannel(o.channel).GetPlan(); plan != nil && plan.ReleasePosition == failed.Position {
			rollout.plan = plan
		}
	}
	return rollout
}

// applyPlanRollback adds the rollback that the controller has started to channel, so that the next record has it.
func (o *Operator) applyPlanRollback(ctx context.Context, channel *channelEdit) error {
	rollback := channel.GetPlanRollback()
	if rollback == nil || o.isPlanSucceeded(channel.Active.Position) {
		return nil
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return fmt.Errorf("%w: cannot read the state of the plan of release %q: %w", ErrUnchanged, channel.Active.Name, err)
	}
	if snapshot.HasRolloutSucceeded(o.channel, channel.Active.Position) {
		o.succeededPlanPosition.Store(new(channel.Active.Position))
	}
	if snapshot.Controller.Channels[o.channel].RollbackPosition == rollback.Position {
		channel.addPlanRollback()
	}
	return nil
}

// addPlanRollback makes GetPlanRollback, which must not be nil, the active release.
func (c *channelEdit) addPlanRollback() {
	if c.Channel = c.ApplyPlanRollback(); !isNamed(c.Staged, c.Active.Name) {
		c.addRecent(*c.Active)
	}
}

// resolveRecord returns signed, which may be nil, or a copy whose State has the result of applyPlanRollback.
func (o *Operator) resolveRecord(ctx context.Context, signed *record.Record) (*record.Record, error) {
	if signed.GetState().GetChannel(o.channel).GetPlanRollback() == nil {
		return signed, nil
	}
	resolved := *signed
	resolved.State = signed.State.Clone()
	return &resolved, editChannel(o.channel, func(channel *channelEdit) error { return o.applyPlanRollback(ctx, channel) })(&resolved.State)
}

func (o *Operator) isPlanSucceeded(position record.Position) bool {
	succeeded := o.succeededPlanPosition.Load()
	return succeeded != nil && *succeeded == position
}

// readRunningPlan returns the progress of the plan of channel, or nil if there is none or it has succeeded.
func (o *Operator) readRunningPlan(ctx context.Context, channel record.Channel) (*fleetstatus.Plan, error) {
	plan := channel.GetPlan()
	if plan == nil {
		return nil, nil //nolint:nilnil // No plan is a result.
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil || snapshot.HasRolloutSucceeded(o.channel, plan.ReleasePosition) {
		return nil, err
	}
	return snapshot.DescribePlan(o.channel, plan), nil
}
