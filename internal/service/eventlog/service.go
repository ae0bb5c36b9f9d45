// Package eventlog serves the audit log of a tracker, and delivers it to a webhook.
//
// The events are part of the group's replicated state. A delivery holds no lock, so a webhook delays no command and no rollout.
package eventlog

import (
	"context"
	"log/slog"
	"time"

	"github.com/cenkalti/backoff/v5"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/events"
	"rackswarm/internal/service/trackergroup"
	"rackswarm/internal/support/wakeup"
)

const (
	// maxRetryInterval limits the mean delay between two attempts.
	maxRetryInterval = 20 * time.Second
	// takeoverTimeout is how long the deliveries of a member fail before the next one posts too.
	takeoverTimeout = deliveryTimeout
	// checkInterval is the longest time between two searches for an undelivered event.
	checkInterval = 500 * time.Millisecond
)

// Group is the part of trackergroup.Group that a Service uses.
type Group interface {
	GetView() *trackergroup.View
	ReadState(read func(*consensus.State))
	ProposeDelivery(eventID string)
	SetWebhook(hasWebhook bool)
}

// Service is the part of one tracker in the audit log.
type Service struct {
	group   Group
	webhook *Webhook // may be nil
	logger  *slog.Logger
	changes wakeup.Signal
}

// NewService returns the handler of Path. webhook may be nil.
func NewService(group Group, webhook *Webhook, logger *slog.Logger) *Service {
	return &Service{group: group, webhook: webhook, logger: logger, changes: wakeup.NewSignal()}
}

// NotifyChange makes Run search for new events. It never blocks.
func (s *Service) NotifyChange() { s.changes.Notify() }

// isSender reports whether this tracker is in a working group, in which no member that precedes it has a working webhook.
func (s *Service) isSender() bool {
	view := s.group.GetView()
	for _, member := range view.Members {
		if member.IsSelf || member.HasWebhook {
			return member.IsSelf && view.WriteError == nil
		}
	}
	return false
}

// Run posts each undelivered event while this tracker is the sender, until ctx is cancelled.
func (s *Service) Run(ctx context.Context) {
	if s.webhook == nil {
		return
	}
	delays := backoff.NewExponentialBackOff()
	delays.MaxInterval = maxRetryInterval
	var postedID string // of the last event that the webhook has accepted from this process
	var failingSince time.Time
	for s.group.SetWebhook(true); ctx.Err() == nil; {
		var gap, event *events.Event
		s.group.ReadState(func(state *consensus.State) { gap, event = state.Events.FindUndelivered(postedID) })
		if s.group.ProposeDelivery(postedID); event == nil || !s.isSender() {
			waitContext, cancel := context.WithTimeout(ctx, checkInterval)
			s.changes.Wait(waitContext)
			cancel()
			continue
		}
		startTime := time.Now()
		err := s.deliverEvent(ctx, gap, event)
		if err == nil {
			if postedID = event.ID; !failingSince.IsZero() {
				s.logger.Info("webhook accepts events again")
				delays.Reset()
				s.group.SetWebhook(true)
			}
			failingSince = time.Time{}
			continue
		}
		if failingSince.IsZero() && ctx.Err() == nil {
			s.logger.Warn("webhook has not accepted an event; retrying", "event_id", event.ID, "error", err)
			failingSince = startTime
		}
		takeover := time.AfterFunc(takeoverTimeout-time.Since(failingSince), func() { s.group.SetWebhook(false) })
		wakeup.Sleep(ctx, delays.NextBackOff())
		takeover.Stop()
	}
}

// deliverEvent posts gap, unless that is nil, and then event.
func (s *Service) deliverEvent(ctx context.Context, gap, event *events.Event) error {
	if gap != nil {
		if err := s.webhook.postEvent(ctx, gap); err != nil {
			return err
		}
	}
	return s.webhook.postEvent(ctx, event)
}
