package trackerclient

import (
	"context"
	"errors"
	"time"

	"rackswarm/internal/core/events"
	"rackswarm/internal/service/eventlog"
	"rackswarm/internal/support/wakeup"
)

// eventPollInterval separates the requests of EventReader.WaitForEvents.
const eventPollInterval = 250 * time.Millisecond

// EventReader merges the event logs of all trackers. It is not safe for concurrent use.
type EventReader struct {
	client  *Client
	cursors map[string]eventlog.Cursor // by address
	// fetched are the events before cursors that have yet to be added to returned.
	fetched  []*events.Event
	returned *events.Index
}

// NewEventReader returns a reader at the oldest retained event.
func (c *Client) NewEventReader() *EventReader {
	return &EventReader{client: c, cursors: map[string]eventlog.Cursor{}, returned: events.NewIndex()}
}

// ReadEvents returns the events that no earlier call has returned, oldest first and with their gaps. A failed call loses none.
func (r *EventReader) ReadEvents(ctx context.Context) ([]*events.Event, error) {
	type response struct {
		address string
		page    eventlog.Page
	}
	for hasMore := true; hasMore; {
		// Only the leader may have the newest events, so a slow tracker is awaited once.
		selectGracePeriod := func(response) time.Duration {
			if len(r.cursors) == 0 {
				return outsiderTimeout
			}
			return answerGracePeriod
		}
		responses, err := callTrackersWithGrace(ctx, r.client.addresses, selectGracePeriod, func(ctx context.Context, address string) (response, error) {
			page, err := eventlog.FetchPage(ctx, r.client.dialer, address, r.cursors[address])
			return response{address, page}, err
		})
		if err != nil {
			return nil, err
		}
		hasMore = false
		for _, received := range responses {
			r.cursors[received.address], hasMore = received.page.Next, hasMore || received.page.HasMore
			r.fetched = append(r.fetched, received.page.Events...)
		}
	}
	merged := r.returned.MergeEvents(r.fetched)
	r.fetched = nil
	return merged, nil
}

// WaitForEvents repeats ReadEvents until that returns an event. It outlasts unreachable trackers, and calls onOutage at the start of each outage.
func (r *EventReader) WaitForEvents(ctx context.Context, onOutage func(error)) ([]*events.Event, error) {
	for isUnreachable := false; wakeup.Sleep(ctx, eventPollInterval); {
		batch, err := r.ReadEvents(ctx)
		if len(batch) > 0 || err != nil && !errors.Is(err, ErrUnreachable) {
			return batch, err
		}
		if err != nil && !isUnreachable {
			onOutage(err)
		}
		isUnreachable = err != nil
	}
	return nil, ctx.Err()
}
