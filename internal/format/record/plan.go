package record

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/format/topology"
)

// Limits of a Plan.
const (
	MaxStepCount    = 32
	MaxBakeDuration = 30 * 24 * time.Hour
)

// Step is one step of a Plan. A server belongs to it if any selector matches.
type Step []Selector

// Plan is the operator's instruction for the rollout of a channel's active release.
type Plan struct {
	// ReleasePosition is that of the release to which the plan applies.
	ReleasePosition Position
	// Steps are followed by a last step with every server.
	Steps []Step
	// BakeDuration is how long the servers of each step, the last included, must be healthy.
	BakeDuration time.Duration
	// ProgressTimeout is how long a granted server may fail to be healthy and reporting. 0 waits indefinitely.
	ProgressTimeout time.Duration
	// MaxFailureCount and MaxFailurePercent are the failed servers that the plan tolerates; the higher applies.
	MaxFailureCount, MaxFailurePercent int
	// Fallback is the release of the servers that the plan has not reached, or nil.
	Fallback *Release
	// RollsBack is the operator's consent to a rollback to Fallback if the plan fails.
	RollsBack bool
	// HasWaited is set if the deployment has waited for another rollout, or supersedes one that may have, so that the next one waits for it.
	HasWaited bool
}

// IsInStep reports whether member belongs to the step with stepIndex.
func (p *Plan) IsInStep(member topology.Member, stepIndex int) bool {
	return stepIndex >= len(p.Steps) || matchesAny(p.Steps[stepIndex], member)
}

// FindStepIndex returns the index of the first step to which member belongs.
func (p *Plan) FindStepIndex(member topology.Member) (stepIndex int) {
	for !p.IsInStep(member, stepIndex) {
		stepIndex++
	}
	return stepIndex
}

// GetPlan returns the plan of the active release, or nil.
func (c Channel) GetPlan() *Plan {
	if c.Plan == nil || c.Active == nil || c.Plan.ReleasePosition != c.Active.Position {
		return nil
	}
	return c.Plan
}

// GetPlanRollbackPosition returns the position of the rollback of a plan whose release is at p.
func (p Position) GetPlanRollbackPosition() Position {
	p.Nonce++
	return p
}

// GetPlanRollback returns the rollback to which the plan of the active release consents, or nil. Its position
// directly follows that of the release, so it precedes every later record, and a server never returns from it.
func (c Channel) GetPlanRollback() *Release {
	plan := c.GetPlan()
	if plan == nil || !plan.RollsBack || plan.Fallback == nil {
		return nil
	}
	rollback := *plan.Fallback
	rollback.Position, rollback.ContinuedPosition = plan.ReleasePosition.GetPlanRollbackPosition(), Position{}
	rollback.IsRollback, rollback.IsOnlyStaged, rollback.SelectedPosition, rollback.SkipsRehash = true, false, plan.ReleasePosition, false
	return &rollback
}

// ApplyPlanRollback returns c as if a command had committed GetPlanRollback, or c if there is none.
// It keeps the staged release and the publications, which follow the plan.
func (c Channel) ApplyPlanRollback() Channel {
	if rollback := c.GetPlanRollback(); rollback != nil {
		c.AddPastRollout(PastRollout{Release: *c.Active, Outcome: OutcomeFailed})
		c.Active, c.Plan, c.ReplacedRollback = rollback, nil, nil
	}
	return c
}

// ApplyPlanRollback returns s after Channel.ApplyPlanRollback, if the rollback of the channel called channelName has rollbackPosition.
func (s State) ApplyPlanRollback(channelName string, rollbackPosition Position) State {
	if rollback := s.GetChannel(channelName).GetPlanRollback(); rollback != nil && rollback.Position == rollbackPosition {
		s.Channels = maps.Clone(s.Channels)
		s.Channels[channelName] = s.Channels[channelName].ApplyPlanRollback()
	}
	return s
}

func encodePlan(plan *Plan) *recordpb.Plan {
	if plan == nil {
		return nil
	}
	message := &recordpb.Plan{
		ReleasePosition: EncodePosition(plan.ReleasePosition), BakeMilliseconds: plan.BakeDuration.Milliseconds(),
		MaxFailureCount: int32(plan.MaxFailureCount), MaxFailurePercent: int32(plan.MaxFailurePercent),
		Fallback: EncodeRelease(plan.Fallback), RollsBack: plan.RollsBack, HasWaited: plan.HasWaited, ProgressTimeoutMilliseconds: plan.ProgressTimeout.Milliseconds(),
	}
	for _, step := range plan.Steps {
		message.Steps = append(message.Steps, &recordpb.Step{Selectors: encodeSelectors(step)})
	}
	return message
}

func decodePlan(message *recordpb.Plan, decodeRelease func(*recordpb.Release) *Release) *Plan {
	if message == nil {
		return nil
	}
	plan := &Plan{
		ReleasePosition: DecodePosition(message.GetReleasePosition()),
		BakeDuration:    decodePlanDuration(message.GetBakeMilliseconds()), ProgressTimeout: decodePlanDuration(message.GetProgressTimeoutMilliseconds()),
		MaxFailureCount: int(message.GetMaxFailureCount()), MaxFailurePercent: int(message.GetMaxFailurePercent()),
		Fallback: decodeRelease(message.GetFallback()), RollsBack: message.GetRollsBack(), HasWaited: message.GetHasWaited(),
	}
	for _, step := range message.GetSteps() {
		plan.Steps = append(plan.Steps, decodeSelectors(step.GetSelectors()))
	}
	return plan
}

// decodePlanDuration keeps an invalid value invalid, without an overflow.
func decodePlanDuration(milliseconds int64) time.Duration {
	return time.Duration(min(max(milliseconds, -1), MaxBakeDuration.Milliseconds()+1)) * time.Millisecond
}

// validate accepts a nil plan.
func (p *Plan) validate(recordPosition Position) error {
	if p == nil {
		return nil
	}
	selectors := slices.Concat(p.Steps...)
	switch {
	case len(p.Steps) > MaxStepCount:
		return fmt.Errorf("%d steps exceed the limit of %d", len(p.Steps), MaxStepCount)
	case len(selectors) > MaxCanaryCount:
		return fmt.Errorf("%d selectors of a plan exceed the limit of %d", len(selectors), MaxCanaryCount)
	case slices.ContainsFunc(p.Steps, func(step Step) bool { return len(step) == 0 }):
		return errors.New("a step of the plan has no selector")
	case p.BakeDuration < 0 || p.BakeDuration > MaxBakeDuration:
		return fmt.Errorf("bake duration %s is outside 0 to %s", p.BakeDuration, MaxBakeDuration)
	case p.ProgressTimeout < 0 || p.ProgressTimeout > MaxBakeDuration:
		return fmt.Errorf("progress timeout %s is outside 0 to %s", p.ProgressTimeout, MaxBakeDuration)
	case p.MaxFailureCount < 0 || p.MaxFailurePercent < 0 || p.MaxFailurePercent > 100:
		return fmt.Errorf("the plan tolerates %d failures or %d%%, expected no negative value and at most 100%%", p.MaxFailureCount, p.MaxFailurePercent)
	case p.Fallback != nil && (p.Fallback.IsDraft || p.Fallback.Position.Compare(p.ReleasePosition) >= 0):
		return fmt.Errorf("fallback %q is a draft, or does not precede the plan's release", p.Fallback.Name)
	}
	problems := []error{p.Fallback.validate(recordPosition)}
	for _, selector := range selectors {
		problems = append(problems, selector.validate())
	}
	return errors.Join(problems...)
}
