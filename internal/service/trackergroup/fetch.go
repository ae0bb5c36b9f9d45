package trackergroup

import (
	"context"
	"sync"
	"time"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// FindHead polls the trackers at addresses concurrently, and returns the first newest record that satisfies isSought, or nil.
// Unlike a record in an operator's request, the result is known to be committed.
func (g *Group) FindHead(ctx context.Context, addresses []string, isSought func(*record.Record) bool) *record.Record {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	heads := make(chan *record.Record, len(addresses))
	var polls sync.WaitGroup
	for _, address := range addresses {
		polls.Go(func() {
			status := &consensuspb.Status{}
			if g.dialer.Call(ctx, address, trackerpb.PathPoll, &consensuspb.PollRequest{}, status, maxPollSize) != nil {
				return
			}
			if head, err := record.Verify(g.dialer.GetCredentials(), status.GetEnvelope()); err == nil && isSought(head) {
				heads <- head
				cancel()
			}
		})
	}
	polls.Wait()
	close(heads)
	return <-heads
}

// fetchParent catches up with the tracker from which an operator has read parent, which may be nil.
func (g *Group) fetchParent(ctx context.Context, parent, proposed *record.Record) {
	g.mutex.Lock()
	isKnown := g.replica.GetNewest().Includes(parent)
	g.mutex.Unlock()
	if isKnown {
		return
	}
	addresses := record.MergeNames(parent.State.Trackers.Addresses, proposed.State.Trackers.Addresses)
	head := g.FindHead(ctx, addresses, func(head *record.Record) bool { return head.Includes(parent) })
	g.applyInput(func(now time.Time) { g.replica.AddCommitted(now, head) })
}
