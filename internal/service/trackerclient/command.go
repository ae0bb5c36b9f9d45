package trackerclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// HeadOptions select the guarantees of GetWritableHead.
type HeadOptions struct {
	// IsConfirmed makes the head include every record committed before the call, at
	// the cost of a round trip between the trackers. Otherwise it may lag briefly.
	IsConfirmed bool
	// NeedsGroup disregards a tracker that knows of no group.
	NeedsGroup bool
}

// GetWritableHead returns the head of the first tracker that can commit a record,
// or that knows of no group. It waits for one for RetryTimeout.
func (c *Client) GetWritableHead(ctx context.Context, options HeadOptions) (*Head, error) {
	consistency := trackerpb.HeadRequest_CONSISTENCY_WRITABLE
	if options.IsConfirmed {
		consistency = trackerpb.HeadRequest_CONSISTENCY_CONFIRMED
	}
	head, err := raceTrackers(ctx, c.addresses, RetryTimeout, func(ctx context.Context, address string) (*Head, error) {
		head, err := c.requestHead(ctx, address, consistency)
		if err == nil && options.NeedsGroup && !head.HasGroup() {
			return nil, transport.NewStatusError(http.StatusServiceUnavailable, "it has not received the fleet's newest record")
		}
		if err == nil && head.IsMinority && len(head.Forks) > 0 {
			return nil, transport.NewStatusError(http.StatusConflict, "most servers would ignore the command, since %v", record.NewForkError(head.Newest, head.Forks[0]))
		}
		return head, err
	})
	if err == nil {
		c.history.selectRecord(head.Newest)
	}
	return head, err
}

// GetConfirmedHead returns a head that includes every record committed before the call. A tracker without a group may
// have lost its disk, or be about to join one. So its head counts only if most of the client's trackers answer, and none has a group.
func (c *Client) GetConfirmedHead(ctx context.Context) (*Head, error) {
	head, err := c.GetWritableHead(ctx, HeadOptions{IsConfirmed: true})
	if err != nil || head.HasGroup() || len(c.addresses) == 1 {
		return head, err
	}
	trackers := c.DiscoverTrackers(ctx)
	answered := slices.DeleteFunc(slices.Clone(trackers), func(tracker *DiscoveredTracker) bool { return tracker.Err != nil })
	if 2*len(answered) > len(trackers) && !slices.ContainsFunc(answered, func(tracker *DiscoveredTracker) bool { return tracker.Head.HasGroup() }) {
		return head, nil
	}
	return c.GetWritableHead(ctx, HeadOptions{IsConfirmed: true, NeedsGroup: true})
}

// Receipt is the certain outcome of a submission.
type Receipt struct {
	IsCommitted bool
	// Newest is set unless IsCommitted. It is a competing child of the parent, or descends from one.
	Newest *record.Record
}

// SubmitRecord proposes child, whose parent is nil in a new fleet, until it is confirmed
// or rejected, or timeout passes. After an error the record may yet take effect.
func (c *Client) SubmitRecord(ctx context.Context, parent, child *record.Record, timeout time.Duration) (*Receipt, error) {
	return c.submitRecord(ctx, parent, child, timeout, &trackerpb.SubmitRequest{})
}

// SubmitProvisional is SubmitRecord for a record that confirms no command, and so need not wait for the group to add members.
func (c *Client) SubmitProvisional(ctx context.Context, parent, child *record.Record, timeout time.Duration) (*Receipt, error) {
	return c.submitRecord(ctx, parent, child, timeout, &trackerpb.SubmitRequest{IsProvisional: true})
}

func (c *Client) submitRecord(ctx context.Context, parent, child *record.Record, timeout time.Duration, options *trackerpb.SubmitRequest) (*Receipt, error) {
	patch := child.EncodePatch(parent)
	return raceTrackers(ctx, c.addresses, timeout, func(ctx context.Context, address string) (*Receipt, error) {
		request := &trackerpb.SubmitRequest{Envelope: patch, TrackerAddress: address, IsProvisional: options.GetIsProvisional(), Backup: options.GetBackup()}
		var response trackerpb.SubmitResponse
		err := c.call(ctx, address, trackerpb.PathSubmit, request, &response)
		if parent != nil && transport.HasStatus(err, http.StatusBadRequest) { // The tracker may lack parent.
			request.Envelope, request.ParentEnvelope = child.Envelope, parent.Envelope
			err = c.call(ctx, address, trackerpb.PathSubmit, request, &response)
		}
		if err != nil {
			return nil, err
		}
		if response.GetIsCommitted() {
			c.history.selectRecord(child)
		}
		newest, err := c.verifyRecord(response.GetNewestEnvelope(), parent)
		return &Receipt{IsCommitted: response.GetIsCommitted(), Newest: newest}, err
	})
}

// raceTrackers repeats attempt on every address concurrently, and returns the first
// success. Its error has the last cause of each address.
func raceTrackers[T any](ctx context.Context, addresses []string, timeout time.Duration, attempt func(context.Context, string) (T, error)) (T, error) {
	raceContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	successes, failures := make(chan T, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	startedAt := time.Now()
	for index, address := range addresses {
		calls.Go(func() {
			cause := errNoAnswer
			for {
				attemptContext, cancelAttempt := context.WithTimeout(raceContext, commandAttemptTimeout)
				value, err := attempt(attemptContext, address)
				if cancelAttempt(); err == nil {
					successes <- value
					cancel()
					return
				}
				if raceContext.Err() == nil {
					cause = err
				}
				if isPermanent(cause) || !wakeup.Sleep(raceContext, retryDelay) {
					failures[index] = explainFailure(address, time.Since(startedAt), cause)
					return
				}
			}
		})
	}
	calls.Wait()
	if len(successes) > 0 {
		return <-successes, nil
	}
	var zero T
	if errors.Is(ctx.Err(), context.Canceled) {
		return zero, ctx.Err()
	}
	return zero, errors.Join(failures...)
}

var errNoAnswer = errors.New("no answer")

// explainFailure describes the last error of a call that has been repeated for elapsed.
func explainFailure(address string, elapsed time.Duration, err error) error {
	switch {
	case transport.HasStatus(err, http.StatusNotFound):
		return fmt.Errorf("%s is a rackswarm node, but not a tracker, or one of another version: %w", address, err)
	case isPermanent(err), transport.HasStatus(err, http.StatusServiceUnavailable):
		return fmt.Errorf("tracker %s: %w", address, err)
	default:
		return fmt.Errorf("tracker %s is %w after %s: %w", address, ErrUnreachable, elapsed.Round(time.Second), err)
	}
}

// GetFirstSnapshot is GetSnapshot for the tracker that answers first, which may know only part of the fleet.
func (c *Client) GetFirstSnapshot(ctx context.Context) (*fleetstatus.Snapshot, error) {
	return raceTrackers(ctx, c.addresses, RetryTimeout, func(ctx context.Context, address string) (*fleetstatus.Snapshot, error) {
		snapshot, err := c.readSnapshot(ctx, address)
		return snapshot, cmp.Or(err, c.history.checkTracker(address))
	})
}
