package trackergroup

import (
	"cmp"
	"context"
	"errors"
	"time"
	"unicode/utf8"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

const (
	// resendInterval separates the repetitions of a proposal or a read, which Raft drops while it has no leader.
	resendInterval = 250 * time.Millisecond
	// handoverTimeout bounds the delay of a clean stop.
	handoverTimeout = 5 * time.Second
)

// repeatUntil applies input every resendInterval, and after each change of the View, until isDone reports true. Both run with the mutex held.
func (g *Group) repeatUntil(ctx context.Context, input func(now time.Time), isDone func() bool) error {
	var resendAt time.Time
	var lastView *View
	for {
		g.mutex.Lock()
		hasEnded, stepped := isDone(), g.stepped
		g.mutex.Unlock()
		if hasEnded {
			return nil
		}
		if view := g.GetView(); time.Now().After(resendAt) || view != lastView {
			resendAt, lastView = time.Now().Add(resendInterval), view
			g.applyInput(input)
		}
		select {
		case <-stepped:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// WaitUntilWritable returns nil once this tracker can commit, or else, when ctx ends, why it cannot.
// ownAddress is the one at which an operator has reached it.
func (g *Group) WaitUntilWritable(ctx context.Context, ownAddress string) error {
	var err error
	_ = g.repeatUntil(ctx, func(now time.Time) { g.replica.AddOwnAddress(now, ownAddress) }, func() bool {
		err = g.replica.CheckAcceptsRecords()
		return err == nil && g.isLedgerCurrent() || errors.Is(err, consensus.ErrNoGroup)
	})
	return err
}

// isLedgerCurrent requires the mutex.
func (g *Group) isLedgerCurrent() bool {
	return g.config.Ledger.GetNewest().Includes(g.replica.GetNewest())
}

// Commit proposes proposed, a child of parent, until the ledger shows its outcome, or can no longer show it, or ctx ends.
// source is nil unless proposed forms or recovers the group.
func (g *Group) Commit(ctx context.Context, parent, proposed *record.Record, source *consensus.Source, ownAddress string) consensus.Outcome {
	ledger, isRecovery := g.config.Ledger, proposed.State.Action == record.ActionRecoverGroup
	// An empty ledger receives a group's records only from its members, since the operator may list two fleets.
	if !isRecovery && (ledger.GetNewest() != nil || !parent.HasGroup()) {
		g.fetchParent(ctx, parent, proposed)
	}
	_ = g.repeatUntil(ctx, func(now time.Time) {
		if source != nil {
			g.replica.Offer(now, proposed, source)
		} else {
			g.replica.Propose(now, proposed)
		}
		g.replica.AddOwnAddress(now, ownAddress)
	}, func() bool {
		lacksParent := !isRecovery && parent.Includes(ledger.GetNewest()) && !ledger.GetNewest().Includes(parent)
		return !g.replica.CanCommit(proposed) && g.isLedgerCurrent() && !lacksParent
	})
	return consensus.FindOutcome(ledger.GetNewest(), parent, proposed)
}

// WaitUntilSettled returns nil once the log includes committed, and has the members that it calls for.
func (g *Group) WaitUntilSettled(ctx context.Context, committed *record.Record) error {
	return g.repeatUntil(ctx, func(time.Time) {}, func() bool { return g.replica.IsSettled() && g.replica.GetState().Head.Includes(committed) })
}

// ConfirmNewest returns nil once the ledger holds every record that was committed before the call.
func (g *Group) ConfirmNewest(ctx context.Context) error {
	var firstID uint64
	var confirmed *record.Record
	return g.repeatUntil(ctx, func(now time.Time) {
		if confirmed == nil {
			firstID = cmp.Or(firstID, g.replica.StartRead(now))
		}
	}, func() bool {
		if confirmed == nil && firstID != 0 && g.replica.IsReadFinished(firstID) {
			confirmed = g.replica.GetState().Head
		}
		return confirmed != nil && g.config.Ledger.GetNewest().Includes(confirmed)
	})
}

// CommitMembers returns nil once the log includes entries.
func (g *Group) CommitMembers(ctx context.Context, entries []*trackerpb.Member) error {
	return g.repeatUntil(ctx, func(now time.Time) { g.replica.ProposeMembers(now, entries) }, func() bool {
		entries = g.replica.ListMissingMembers(entries)
		return len(entries) == 0
	})
}

// HandOver prepares the group for the stop of this process, while Run continues; see consensus.Replica.StartHandover.
func (g *Group) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), handoverTimeout)
	defer cancel()
	g.applyInput(g.replica.StartHandover)
	if g.repeatUntil(ctx, g.requestPolls, g.replica.IsHandedOver) != nil {
		g.config.Logger.Warn("stopping before the tracker group has taken over", "timeout", handoverTimeout)
	}
}

// ProposeControllerEntry is as in consensus.Replica.
func (g *Group) ProposeControllerEntry(entry *trackerpb.ControllerEntry) {
	g.applyInput(func(now time.Time) { g.replica.ProposeControllerEntry(now, entry) })
}

// ProposeDelivery is as in consensus.Replica.
func (g *Group) ProposeDelivery(eventID string) {
	g.applyInput(func(now time.Time) { g.replica.ProposeDelivery(now, eventID) })
}

// AddAlias lets the group record address, at which a client has called this tracker, unless that is a member's.
func (g *Group) AddAlias(address string) {
	if len(address) <= membership.MaxFieldSize && utf8.ValidString(address) && !g.config.Ledger.GetNewest().GetState().Trackers.HasMember(address) {
		g.applyInput(func(now time.Time) { g.replica.ProposeAlias(now, address) })
	}
}

// SetWebhook is as in consensus.Replica.
func (g *Group) SetWebhook(hasWebhook bool) {
	g.applyInput(func(time.Time) { g.replica.SetWebhook(hasWebhook) })
}

// SetNodes is as in consensus.Replica.
func (g *Group) SetNodes(nodes consensus.Nodes) {
	g.applyInput(func(now time.Time) { g.replica.SetNodes(now, nodes) })
	g.viewChanges.Notify()
}

// ReadState calls read, which must not block or keep its argument, with the applied state.
func (g *Group) ReadState(read func(*consensus.State)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	read(g.replica.GetState())
}

// GetPending is as in consensus.Replica.
func (g *Group) GetPending() *record.Record {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.replica.GetPending()
}

// AddOwnAddress is as in consensus.Replica.
func (g *Group) AddOwnAddress(address string) {
	g.applyInput(func(now time.Time) { g.replica.AddOwnAddress(now, address) })
}
