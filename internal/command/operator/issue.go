package operator

import (
	"context"
	"fmt"
	"reflect"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/upload"
)

// optionalCallTimeout bounds a call to a party that the command can do without.
const optionalCallTimeout = 2 * time.Second

// stateChange turns next, a copy of the newest state at the next position, into the
// desired state, and sets its Action. It is called again after each conflict.
type stateChange func(next *record.State) error

// issueRecord applies change to the newest state and returns the fleet's newest
// record, which has the effect of change. It works without an origin, as far as rule allows.
func (o *Operator) issueRecord(ctx context.Context, rule staleHeadRule, change stateChange) (*record.Record, error) {
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	newest, hasQuorum := head.Newest, o.warnWithoutQuorum(head)
	// An origin that an isolated tracker cannot reach may still answer this host.
	if len(head.Origins) > 0 && (head.Origins[0].IsReady || !hasQuorum) {
		origin := head.Origins[0]
		originCtx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
		defer cancel()
		newest, err = o.issueAtOrigin(originCtx, origin.Address, newest, change, rule.selectOriginAdjustment(hasQuorum))
		if err == nil {
			return o.confirmRecord(ctx, newest, change)
		}
		if ctx.Err() != nil || !isOriginError(err) {
			return nil, err
		}
		o.progress.printLinef("Continuing without origin %s at %s: %v", origin.Name, origin.Address, err)
	}
	if err := rule.checkHead(head, o.credentials.GetIdentity().Generation); err != nil {
		return nil, err
	}
	if len(head.Origins) > 0 && rule.warning != "" {
		o.progress.printLinef("Warning: no origin answers, so %s.", rule.warning)
	}
	return o.issueAtTrackers(ctx, newest, rule, change)
}

func (o *Operator) warnWithoutQuorum(head *trackerclient.Head) (hasQuorum bool) {
	err := head.CheckQuorum()
	if err != nil {
		o.progress.printLinef("Warning: %v.", err)
	}
	return err == nil
}

// issueAtOrigin returns the newest record that it has seen, also with an error.
func (o *Operator) issueAtOrigin(ctx context.Context, address string, parent *record.Record, change stateChange, adjustPosition positionAdjustment,
) (*record.Record, error) {
	client, _, err := o.dialOrigin(ctx, address, 0, "")
	if err != nil {
		return parent, err
	}
	defer client.Close()
	committed, err := o.commitChange(ctx, client, parent, change, adjustPosition)
	if err != nil {
		return record.SelectNewer(parent, client.GetNewest()), err
	}
	return committed, nil
}

// commitChange commits change at the origin, on top of parent or any newer record.
func (o *Operator) commitChange(ctx context.Context, client *upload.Client, parent *record.Record, change stateChange, adjustPosition positionAdjustment,
) (*record.Record, error) {
	for {
		parent = record.SelectNewer(parent, client.GetNewest())
		next, err := o.signChange(parent, change, adjustPosition)
		if err != nil || next == parent {
			return next, err
		}
		isCommitted, err := client.CommitRecord(ctx, parent, next)
		switch {
		case err != nil:
			return nil, originError{err}
		case isCommitted:
			return next, nil
		case record.SelectNewer(parent, client.GetNewest()) == parent:
			return nil, fmt.Errorf("the origin refused record %s without holding a newer one", next.State.Position)
		}
	}
}

// issueAtTrackers has no compare-and-swap, so it checks afterwards that no
// concurrent record has replaced the change.
func (o *Operator) issueAtTrackers(ctx context.Context, parent *record.Record, rule staleHeadRule, change stateChange) (*record.Record, error) {
	next, err := o.signChange(parent, change, rule.adjustPosition)
	if err != nil {
		return nil, err
	}
	newest, err := o.submitRecord(ctx, next)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return o.checkEffect(next, newest, change)
}

// confirmRecord passes a record that the origin has committed to the trackers.
// The origin spreads it too, so an unreachable tracker is no failure.
func (o *Operator) confirmRecord(ctx context.Context, committed *record.Record, change stateChange) (*record.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	newest, err := o.submitRecord(ctx, committed)
	if err != nil {
		o.progress.printLinef("The origin has committed record %s, but no tracker has confirmed it: %v", committed.State.Position, err)
		return committed, nil
	}
	return o.checkEffect(committed, newest, change)
}

// submitRecord returns the newest record after the trackers have received issued.
func (o *Operator) submitRecord(ctx context.Context, issued *record.Record) (*record.Record, error) {
	if err := o.trackers.SubmitRecord(ctx, issued.Envelope); err != nil {
		return nil, err
	}
	head, err := o.trackers.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	return record.SelectNewer(issued, head.Newest), nil
}

// checkEffect returns newest if it is issued, or a later record that keeps the effect of change.
func (o *Operator) checkEffect(issued, newest *record.Record, change stateChange) (*record.Record, error) {
	if newest == issued {
		return newest, nil
	}
	if next, err := o.signChange(newest, change, keepPosition); err == nil && next == newest {
		return newest, nil
	}
	return nil, fmt.Errorf("record %s was %w by record %s (%s by %q)",
		issued.State.Position, ErrSuperseded, newest.State.Position, newest.State.Action, newest.State.Operator)
}

// signChange returns the successor of parent, or parent itself if change has no effect on it.
func (o *Operator) signChange(parent *record.Record, change stateChange, adjustPosition positionAdjustment) (*record.Record, error) {
	previous := parent.GetState()
	position, err := record.ComputeNextPosition(o.credentials, previous.Position)
	if err != nil {
		return nil, err
	}
	next := previous.Clone()
	next.Position = adjustPosition(previous.Position, position)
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
	next.Position, next.Action = previous.Position, previous.Action
	return isKeyRotated || !reflect.DeepEqual(previous, next)
}
