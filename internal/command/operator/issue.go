package operator

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

const (
	// commandTimeout bounds one attempt to commit a record. After a conflict it counts from the
	// start of that submission: the competing record does not prove that the group still has a majority.
	commandTimeout = 12 * time.Second
	// optionalCallTimeout bounds a call to a party that the command can do without.
	optionalCallTimeout = 2 * time.Second
)

// errConflict reports that another record has taken the position of a submitted one.
var errConflict = errors.New("another command has committed a record first")

// stateChange turns next, a copy of the newest state at the next position, into the
// desired state, and sets its Action. It is called again after each conflict.
type stateChange func(next *record.State) error

// changeChannel is issueRecord for a change to the Operator's channel.
func (o *Operator) changeChannel(ctx context.Context, edit func(*channelEdit) error) (*record.Record, error) {
	return o.issueRecord(ctx, editChannel(o.channel, edit))
}

// readChannel returns the Operator's channel in state, for the methods that change nothing.
func (o *Operator) readChannel(state record.State) *channelEdit {
	state.ActionChannel = o.channel
	return &channelEdit{Channel: state.GetChannel(o.channel), next: &state}
}

// issueRecord applies change to the newest state, and returns a committed record that
// has its effect. Unless an error wraps ErrOutcomeUnknown, change has had no effect.
func (o *Operator) issueRecord(ctx context.Context, change stateChange) (*record.Record, error) {
	var options trackerclient.HeadOptions
	var parent *record.Record
	for deadline := time.Now().Add(commandTimeout); ; {
		head, err := o.readHead(ctx, deadline, options)
		if err != nil {
			return nil, err
		}
		if !head.HasGroup() {
			if err := o.formGroup(ctx, deadline); err != nil {
				return nil, fmt.Errorf("%w: cannot form the tracker group: %w", ErrUnchanged, err)
			}
			options.NeedsGroup = true
			continue
		}
		parent = record.SelectNewer(parent, head.Newest)
		child, err := o.signChange(parent, change)
		if err != nil || child == parent {
			// The commit checks the parent of a new record. Any other result needs a current one.
			if options.IsConfirmed {
				return child, err
			}
			options.IsConfirmed = true
			continue
		}
		submittedAt := time.Now()
		switch newest, err := o.commitRecord(ctx, o.trackers, parent, child, deadline); {
		case errors.Is(err, errConflict):
			parent, deadline, options.IsConfirmed = record.SelectNewer(parent, newest), submittedAt.Add(commandTimeout), false
		case err != nil:
			return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		default:
			return child, nil
		}
	}
}

func (o *Operator) readHead(ctx context.Context, deadline time.Time, options trackerclient.HeadOptions) (*trackerclient.Head, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	head, err := o.trackers.GetWritableHead(ctx, options)
	if err != nil {
		return nil, fmt.Errorf("%w: no tracker can commit a record: %w", ErrUnchanged, err)
	}
	return head, nil
}

// commitRecord returns child once it is final, or else errConflict with a newer record.
func (o *Operator) commitRecord(ctx context.Context, trackers *trackerclient.Client, parent, child *record.Record, deadline time.Time,
) (*record.Record, error) {
	submittedAt := time.Now()
	receipt, err := trackers.SubmitRecord(ctx, parent, child, time.Until(deadline))
	if err != nil {
		return nil, err
	}
	if !receipt.IsCommitted {
		return receipt.Newest, errConflict
	}
	o.writeMarker()
	isWitnessed := consensus.IsWitnessed(receipt.WitnessCount, receipt.ServerCount)
	if isWitnessed && time.Since(submittedAt) < consensus.WitnessLease {
		return child, nil
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if _, err := trackers.GetWritableHead(ctx, trackerclient.HeadOptions{IsConfirmed: true, NeedsGroup: true}); err != nil {
		return nil, fmt.Errorf("the group lost its majority while it committed record %s: %w", child.State.Position, err)
	}
	if !isWitnessed {
		o.warnOnce.Do(func() {
			o.progress.printLinef("Only %d of %d servers have stored record %s so far. The trackers keep it for the others.",
				receipt.WitnessCount, receipt.ServerCount, child.State.Position)
		})
	}
	return child, nil
}

// signChange returns the child of parent, or parent itself if change has no effect on it.
func (o *Operator) signChange(parent *record.Record, change stateChange) (*record.Record, error) {
	previous := parent.GetState()
	position, err := record.ComputeNextPosition(o.credentials, previous.Position)
	if err != nil {
		return nil, err
	}
	next := previous.Clone()
	next.Position, next.ParentDigest, next.ActionChannel = position, parent.GetDigest(), ""
	if err := change(&next); err != nil {
		return nil, err
	}
	if parent != nil && !hasEffect(previous, next) {
		return parent, nil
	}
	next.Operator, next.CreatedAt = describeOperator(), time.Now()
	return record.Sign(o.credentials, next)
}

// hasEffect reports whether nodes would act differently on next than on previous.
func hasEffect(previous, next record.State) bool {
	isKeyRotated := next.Position.Generation != previous.Position.Generation
	next.Position, next.ParentDigest, next.Action, next.ActionChannel = previous.Position, previous.ParentDigest, previous.Action, previous.ActionChannel
	return isKeyRotated || !reflect.DeepEqual(previous, next)
}
