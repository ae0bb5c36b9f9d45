package operator

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rolloutreport"
	"rackswarm/internal/format/record"
)

// RollBackToPrevious is RollBack to the result of fleetstatus.Snapshot.FindPreviousRelease.
// isChanged is false if the channel was already rolled back.
func (o *Operator) RollBackToPrevious(ctx context.Context, skipsRehash bool) (rollout *Rollout, isChanged bool, err error) {
	observed, target, err := o.findPreviousRelease(ctx)
	if err != nil {
		return nil, false, err
	}
	rollout, err = o.rollBackIfNeeded(ctx, target.Name, skipsRehash, func(channel *channelEdit) (isNeeded bool, err error) {
		current := channel.Channel
		isChanged, err = checkPreviousTarget(observed, current, target.Name)
		return isChanged, err
	})
	return rollout, isChanged, err
}

// findPreviousRelease also returns the confirmed state of the channel from which it has selected target.
func (o *Operator) findPreviousRelease(ctx context.Context) (observed record.Channel, target *record.Release, err error) {
	head, err := o.readConfirmedHead(ctx)
	if err != nil {
		return observed, nil, err
	}
	defer func() {
		if err != nil {
			err = fmt.Errorf("%w: %w", ErrUnchanged, err)
		}
	}()
	records, err := o.trackers.ListRecords(ctx)
	if err != nil {
		return observed, nil, err
	}
	reports, err := o.trackers.ListReports(ctx, o.channel, "")
	if err != nil {
		return observed, nil, err
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return observed, nil, err
	}
	snapshot = snapshot.WithState(head.Newest.GetState())
	target, err = snapshot.FindPreviousRelease(records, o.channel, rolloutreport.NewOutcomeFinder(reports))
	return snapshot.State.GetChannel(o.channel), target, err
}

// checkPreviousTarget reports whether current still needs the rollback to targetName, which was selected from observed.
func checkPreviousTarget(observed, current record.Channel, targetName string) (isNeeded bool, err error) {
	switch {
	case fleetstatus.IsRolledBack(current) && current.Active.Name == targetName:
		return false, nil
	case isSelectedByPublication(observed, current, current.Active) && !current.Active.IsRollback && current.Active.Name != targetName && len(current.Canaries) == 0,
		isSelectedByPublication(observed, current, current.Staged) && reflect.DeepEqual(observed.Active, current.Active) && len(current.Canaries) == 0 && !hasLaterCanaries(observed, current):
		return true, nil // The rollback supersedes a publication that began before it.
	case !reflect.DeepEqual(observed.Active, current.Active), !reflect.DeepEqual(observed.Staged, current.Staged), len(observed.Canaries) != len(current.Canaries):
		return false, fmt.Errorf("the rollback to release %q was %w by %s, and has changed nothing", targetName, ErrSuperseded, describeTarget(current))
	default:
		return true, nil
	}
}

// hasLaterCanaries reports whether a release that current has replaced as the staged one got canaries after observed.
func hasLaterCanaries(observed, current record.Channel) bool {
	return slices.ContainsFunc(current.EarlierCanaries, func(canary record.EarlierCanary) bool {
		position := canary.Release.SelectedPosition
		return (observed.Staged == nil || observed.Staged.SelectedPosition != position) &&
			!slices.ContainsFunc(observed.EarlierCanaries, func(known record.EarlierCanary) bool { return known.Release.SelectedPosition == position })
	})
}
