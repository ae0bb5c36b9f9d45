package operator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

// A new group refuses a rollback until enough servers have reported to it.
const (
	recallTimeout    = 15 * time.Second
	recallRetryDelay = 500 * time.Millisecond
)

// RecallDiscardedReleases follows RecoverGroup with releases as RecoveryOptions.Releases. It rolls back to each of those
// in whose channel servers may keep a discarded release, and updates recovery. A halt or a plan refuses that like any rollback.
func (o *Operator) RecallDiscardedReleases(ctx context.Context, recovery *Recovery, releases []string) error {
	state, effectiveState := recovery.Committed.State, o.ApplyPlanRollbacks(ctx, recovery.Committed.State)
	choices, err := parseReleaseChoices(state.ListChannelNames(), releases)
	problems := []error{err}
	defer func(channel string) { o.channel = channel }(o.channel)
	for _, o.channel = range slices.Sorted(maps.Keys(choices)) {
		channel := state.GetChannel(o.channel)
		target := channel.Active
		if !matchesName(target, choices[o.channel]) {
			target = channel.GetPlanRollback()
		} else if fallback := effectiveState.GetChannel(o.channel).Active; !isSameRelease(fallback, target) {
			problems = append(problems, fmt.Errorf("the group is recovered, but the plan of release %q in channel %q has rolled back to %q", target.Name, o.channel, fallback.Name))
			continue
		} else if recovery.KeptDiscardedReleases[o.channel] == "" {
			continue
		}
		if err := o.rollBackWithRetries(ctx, target.Name); err != nil {
			problems = append(problems, fmt.Errorf("the group is recovered, but the rollback to release %q in channel %q has failed: %w", target.Name, o.channel, err))
			continue
		}
		delete(recovery.KeptDiscardedReleases, o.channel)
	}
	if head, err := o.trackers.GetHead(ctx); err == nil && len(choices) > 0 && head.Newest.Includes(recovery.Committed) {
		recovery.Committed = head.Newest
	}
	return errors.Join(problems...)
}

// ApplyPlanRollbacks returns state with the rollbacks of failed plans, which no record has. It returns state itself if no tracker answers.
func (o *Operator) ApplyPlanRollbacks(ctx context.Context, state record.State) record.State {
	if snapshot, err := o.fetchOptionalSnapshot(ctx); err == nil {
		return snapshot.Controller.ApplyRollbacks(state)
	}
	return state
}

var errNoLongerActive = errors.New("its plan has rolled back, or another command has replaced it")

// rollBackWithRetries rolls back to the release called name while that is active, or the fallback of the active one's plan.
func (o *Operator) rollBackWithRetries(ctx context.Context, name string) error {
	checkSelected := func(channel *channelEdit) (isNeeded bool, err error) {
		if !isNamed(channel.Active, name) && !isNamed(channel.GetPlanRollback(), name) {
			return false, errNoLongerActive
		}
		return true, nil
	}
	for deadline := time.Now().Add(recallTimeout); ; {
		_, err := o.rollBackIfNeeded(ctx, name, false, checkSelected)
		if err == nil || errors.Is(err, errNoLongerActive) || time.Now().After(deadline) || !wakeup.Sleep(ctx, recallRetryDelay) {
			return err
		}
	}
}
