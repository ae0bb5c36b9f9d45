package operator

import (
	"context"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

// supersessionCheckInterval is how often a publication reads the newest record.
const supersessionCheckInterval = 500 * time.Millisecond

// reservation is the rank of one publication in the order of its channel. The
// publication is superseded once a rollback, or a publication that reserved later,
// is committed. It is immutable, and its methods are safe for concurrent use.
type reservation struct {
	operator    *Operator
	releaseName string
	// committed is the record that made the reservation.
	committed *record.Record
}

// reserveOrder commits a reservation. A publication calls it before it reads its source.
func (o *Operator) reserveOrder(ctx context.Context, releaseName string) (*reservation, error) {
	committed, err := o.changeChannel(ctx, func(channel *channelEdit) error {
		channel.addPublication(releaseName)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return &reservation{operator: o, releaseName: releaseName, committed: committed}, nil
}

// announceUpload lets servers download release, which may be a draft. It may be repeated.
func (r *reservation) announceUpload(ctx context.Context, release record.Release) error {
	_, err := r.operator.changeChannel(ctx, func(channel *channelEdit) error { return channel.announceUpload(r.committed.State.Position, release) })
	return err
}

// withdrawUpload stops the download of a publication that has failed.
func (r *reservation) withdrawUpload(ctx context.Context) error {
	_, err := r.operator.changeChannel(ctx, func(channel *channelEdit) error {
		channel.withdrawPublication(r.committed.State.Position)
		return nil
	})
	return err
}

// commitRelease returns a committed record in which release is active or staged,
// and the staged release that it has discarded, if any.
func (r *reservation) commitRelease(ctx context.Context, release record.Release, isStaged bool) (committed *record.Record, discarded *record.Release, err error) {
	committed, err = r.operator.changeRollout(ctx, func(channel *channelEdit) error {
		discarded = channel.Staged
		err := channel.commitRelease(r.committed.State.Position, release, isStaged)
		if isSameRelease(discarded, channel.Staged) || isSameRelease(discarded, channel.Active) {
			discarded = nil
		}
		return err
	})
	return committed, discarded, err
}

// watchSupersession returns ErrSuperseded once commitRelease is certain to, or nil
// when ctx ends. It outlasts an outage of the trackers.
func (r *reservation) watchSupersession(ctx context.Context) error {
	renewedAt := time.Now()
	for wakeup.Sleep(ctx, supersessionCheckInterval) {
		head, err := r.operator.trackers.GetHead(ctx)
		if err != nil {
			continue
		}
		channel := r.operator.readChannel(head.Newest.GetState())
		if target := getTarget(channel.Channel); target != nil && target.Name == r.releaseName {
			continue // commitRelease compares the content
		}
		if channel.findPublication(r.committed.State.Position) == nil && record.ComparePositions(head.Newest, r.committed) > 0 {
			return channel.newSupersededError(r.releaseName)
		}
		if time.Since(renewedAt) > record.LeaseDuration/3 {
			startTime := time.Now()
			if _, err := r.operator.changeChannel(ctx, func(channel *channelEdit) error {
				return channel.renewPublication(r.committed.State.Position, r.releaseName)
			}); err == nil {
				renewedAt = startTime
			}
		}
	}
	return nil
}
