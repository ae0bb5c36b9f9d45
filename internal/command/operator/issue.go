package operator

import (
	"context"
	"fmt"
	"net/http"
	"reflect"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
)

// optionalCallTimeout bounds a call to a party that the command can do without.
const optionalCallTimeout = 2 * time.Second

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

// issueRecord applies change to the newest state, and returns a committed record that has its effect.
func (o *Operator) issueRecord(ctx context.Context, change stateChange) (*record.Record, error) {
	for {
		head, err := o.trackers.GetHead(ctx)
		if err != nil {
			return nil, err
		}
		next, err := o.signChange(head.Newest, change)
		if err != nil || next == head.Newest {
			return next, err
		}
		err = o.trackers.SubmitRecord(ctx, next.Envelope)
		if err == nil {
			return next, nil
		}
		if !transport.HasStatus(err, http.StatusConflict) {
			return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
		}
	}
}

// signChange returns the successor of parent, or parent itself if change has no effect on it.
func (o *Operator) signChange(parent *record.Record, change stateChange) (*record.Record, error) {
	previous := parent.GetState()
	position, err := record.ComputeNextPosition(o.credentials, previous.Position)
	if err != nil {
		return nil, err
	}
	next := previous.Clone()
	next.Position, next.ParentDigest, next.ActionChannel = position, parent.GetDigest(), ""
	if len(next.Names) == 0 {
		for _, release := range next.GetChannel(record.DefaultChannel).Recent {
			next.Names = next.Names.Bind(record.DefaultChannel, release)
		}
	}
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
