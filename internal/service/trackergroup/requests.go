package trackergroup

import (
	"context"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/record"
)

// resendInterval separates the repetitions of a proposal or a read, which Raft drops while it has no leader.
const resendInterval = 500 * time.Millisecond

// repeatUntil applies input every resendInterval until isDone, which runs with the mutex held, reports true.
func (g *Group) repeatUntil(ctx context.Context, input func(now time.Time), isDone func() bool) error {
	var resendAt time.Time
	var wasWritable bool
	for {
		g.mutex.Lock()
		hasEnded, stepped := isDone(), g.stepped
		g.mutex.Unlock()
		if hasEnded {
			return nil
		}
		if isWritable := g.GetView().RecordError == nil; time.Now().After(resendAt) || isWritable != wasWritable {
			resendAt, wasWritable = time.Now().Add(resendInterval), isWritable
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
		return err == nil || len(g.replica.ListAddresses()) == 0
	})
	return err
}

// Commit proposes proposed, a child of parent, until the ledger shows its outcome, or can no longer show it, or ctx ends.
func (g *Group) Commit(ctx context.Context, parent, proposed *record.Record, ownAddress string) consensus.Outcome {
	ledger := g.config.Ledger
	// The operator has read parent from a tracker, which may be ahead of this one. That of a recovery may be pending.
	// An empty ledger receives a group's records only from its members, since the operator may list two fleets.
	if proposed.State.Action != record.ActionRecoverGroup && (ledger.GetNewest() != nil || !parent.HasGroup()) {
		g.fetchParent(ctx, parent, proposed)
	}
	_ = g.repeatUntil(ctx, func(now time.Time) {
		g.replica.Propose(now, proposed)
		g.replica.AddOwnAddress(now, ownAddress)
	}, func() bool {
		return !g.replica.CanCommit(proposed) && record.ComparePositions(ledger.GetNewest(), g.replica.GetNewest()) == 0
	})
	return consensus.FindOutcome(ledger.GetNewest(), parent, proposed)
}

// ConfirmNewest returns nil once the ledger holds every record that was committed before the call.
func (g *Group) ConfirmNewest(ctx context.Context) error {
	var firstID uint64
	return g.repeatUntil(ctx, func(now time.Time) {
		if readID := g.replica.StartRead(now); firstID == 0 {
			firstID = readID
		}
	}, func() bool { return firstID != 0 && g.replica.IsReadFinished(firstID) })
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

// RestartVoter is as in consensus.Replica.
func (g *Group) RestartVoter() { g.applyInput(g.replica.RestartVoter) }
