package operator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

const (
	// supersessionCheckInterval is how often a publication reads the newest record.
	supersessionCheckInterval = 500 * time.Millisecond
	// renewalInterval leaves time for two attempts before the lease lapses.
	renewalInterval = record.LeaseDuration / 3
	// withdrawalTimeout bounds the time that a failed or interrupted publication adds to its exit.
	withdrawalTimeout = 2 * time.Second
)

// reservation is the lease of one publication, and its rank in the order of its channel. The
// publication is superseded once a rollback, or a publication that reserved later, is committed.
// It is immutable, and its methods are safe for concurrent use.
type reservation struct {
	operator    *Operator
	releaseName string
	// position is that of the last record that reserveOrder signed.
	position  record.Position
	committed *record.Record
}

// reserveOrder commits a reservation. A publication calls it before it reads its source.
// After an error, the result is valid only for withdrawLease.
func (o *Operator) reserveOrder(ctx context.Context, releaseName string) (reserved *reservation, err error) {
	reserved = &reservation{operator: o, releaseName: releaseName}
	isLapsed := o.newLapseCheck(ctx)
	reserved.committed, err = o.changeChannel(ctx, func(channel *channelEdit) error {
		// An attempt that was reported as a conflict may have been committed.
		channel.withdrawPublication(reserved.position)
		channel.isLapsed = isLapsed
		channel.addPublication(releaseName)
		removeAbandonedChannel(channel.next, isLapsed)
		reserved.position = channel.next.Position
		return nil
	})
	return reserved, err
}

// keepLease renews the lease until ctx ends, and then returns nil. It returns earlier, with the
// error of commitRelease, once that is certain to fail. It outlasts an outage of the trackers.
func (r *reservation) keepLease(ctx context.Context) error {
	for renewedAt := time.Now(); wakeup.Sleep(ctx, supersessionCheckInterval); {
		head, err := r.operator.trackers.GetHead(ctx)
		if err != nil || head.Newest.GetState().Position.Compare(r.position) < 0 {
			continue
		}
		channel := r.operator.readChannel(head.Newest.State)
		if channel.findPublication(r.position) == nil {
			if channel.isTargetName(r.releaseName) {
				return nil // commitRelease compares the content.
			}
			return channel.explainEnd(r.position, r.releaseName)
		}
		if startTime := time.Now(); startTime.Sub(renewedAt) >= renewalInterval {
			if _, err := r.operator.changeChannel(ctx, func(channel *channelEdit) error { return channel.renewPublication(r.position, r.releaseName) }); err == nil {
				renewedAt = startTime
			}
		}
	}
	return nil
}

// announceUpload lets servers download release, which may be a draft. It may be repeated.
func (r *reservation) announceUpload(ctx context.Context, release record.Release) error {
	_, err := r.operator.changeChannel(ctx, func(channel *channelEdit) error {
		channel.reserved = r.committed.State.GetChannel(r.operator.channel)
		return channel.announceUpload(r.position, release)
	})
	return err
}

// withdrawLease ends a publication that has failed with cause, also if ctx has ended.
// If the trackers do not answer in time, the lease lapses instead.
func (r *reservation) withdrawLease(ctx context.Context, cause error) {
	// Another command to the trackers would only delay the report of their failure.
	isTrackerFailure := ctx.Err() == nil && (errors.Is(cause, ErrOutcomeUnknown) || errors.Is(cause, ErrUnchanged))
	if r == nil || r.position == (record.Position{}) || isTrackerFailure {
		return
	}
	// The error of an interrupted command calls a repetition safe.
	isInterrupted := ctx.Err() != nil && !errors.Is(cause, ErrSuperseded)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
	defer cancel()
	_, _ = r.operator.changeChannel(ctx, func(channel *channelEdit) error {
		if isInterrupted {
			channel.interruptPublication(r.position)
		} else if channel.withdrawPublication(r.position); errors.Is(cause, ErrSuperseded) {
			channel.next.Names = channel.next.Names.MarkSuperseded(r.operator.channel, r.releaseName)
		}
		return nil
	})
}

// commitRelease returns a committed record in which release is active or staged,
// and the staged release that it has discarded, if any.
func (r *reservation) commitRelease(ctx context.Context, release record.Release, treeDigest manifest.Digest, request *PublishRequest,
	prepareRetention func(*channelEdit),
) (committed *record.Record, discarded *record.Release, err error) {
	isLapsed := r.operator.newLapseCheck(ctx)
	var snapshot *fleetstatus.Snapshot
	committed, err = r.operator.changeRollout(ctx, func(channel *channelEdit) error {
		// A command that had nothing to change when it started does not undo one that has committed since.
		if request.IsStaged && r.operator.readChannel(r.committed.State).isTargetName(release.Name) && !channel.isTargetName(release.Name) {
			return channel.explainEnd(r.position, release.Name)
		}
		discarded, channel.isLapsed, channel.plan = channel.Staged, isLapsed, request.Plan
		channel.getSnapshot = func() *fleetstatus.Snapshot {
			if snapshot == nil {
				snapshot = r.operator.waitForCanaryReports(ctx, channel)
			}
			return snapshot
		}
		channel.reserved = r.committed.State.GetChannel(r.operator.channel)
		channel.wasNameUnused = !r.operator.readChannel(r.committed.State).isNameUsed(release.Name)
		channel.treeDigest = treeDigest
		prepareRetention(channel)
		err := channel.commitRelease(r.position, release, request.IsStaged)
		if isSameRelease(discarded, channel.Staged) || isSameRelease(discarded, channel.Active) {
			discarded = nil
		}
		return err
	})
	return committed, discarded, err
}

// newLapseCheck returns a channelEdit.isLapsed that asks the trackers at its first call. Without an answer, no lease has lapsed.
func (o *Operator) newLapseCheck(ctx context.Context) func(record.Publication) bool {
	getSnapshot := sync.OnceValues(func() (*fleetstatus.Snapshot, error) { return o.fetchOptionalSnapshot(ctx) })
	return func(publication record.Publication) bool {
		snapshot, err := getSnapshot()
		isListedIn := func(name string) bool {
			return (&channelEdit{Channel: snapshot.State.GetChannel(name)}).findPublication(publication.Position) != nil
		}
		return err == nil && snapshot.State.Position.Compare(publication.RenewedPosition) >= 0 && !slices.ContainsFunc(snapshot.State.ListChannelNames(), isListedIn)
	}
}

// fetchOptionalSnapshot returns the snapshot of the first tracker that answers within optionalCallTimeout.
func (o *Operator) fetchOptionalSnapshot(ctx context.Context) (*fleetstatus.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, optionalCallTimeout)
	defer cancel()
	return o.trackers.GetFirstSnapshot(ctx)
}
