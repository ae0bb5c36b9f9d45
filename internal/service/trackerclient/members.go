package trackerclient

import (
	"context"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/backfill"
)

// backfillDelay spreads the requests of the nodes that have skipped the same records.
const backfillDelay = time.Second

// runStreams keeps one stream for each of ListTrackerAddresses until ctx is cancelled.
func (s *Session) runStreams(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for {
		changed, addresses := s.config.Ledger.WatchChanges(), s.ListTrackerAddresses()
		var streams []*stream
		for _, running := range s.listStreams() {
			if slices.Contains(addresses, running.address) {
				streams = append(streams, running)
			} else {
				running.stop()
			}
		}
		for _, address := range addresses {
			if !slices.ContainsFunc(streams, func(running *stream) bool { return running.address == address }) {
				streamContext, stop := context.WithCancel(ctx)
				added := newStream(s, address, stop)
				streams = append(streams, added)
				workers.Go(func() { added.run(streamContext) })
				workers.Go(func() {
					backfill.FillGaps(streamContext, s.config.Ledger, s.config.Dialer.WithLowPriority(), address, backfillDelay)
				})
			}
		}
		s.streams.Store(&streams)
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// ListTrackerAddresses returns the configured trackers, and the members that the newest record
// names. A loopback member counts only on a host that is configured with a loopback tracker.
func (s *Session) ListTrackerAddresses() []string {
	members := s.config.Ledger.GetNewest().GetState().Trackers.Addresses
	if !slices.ContainsFunc(s.config.Addresses, trackerpb.IsLoopbackAddress) {
		members = slices.DeleteFunc(slices.Clone(members), trackerpb.IsLoopbackAddress)
	}
	return record.MergeNames(s.config.Addresses, members)
}

// ListFleetTrackerAddresses returns the addresses by which a peer without a record recognizes this node's
// fleet. If the node is configured with a member of its group, its other trackers may be another fleet's.
func (s *Session) ListFleetTrackerAddresses() []string {
	members := s.config.Ledger.GetNewest().GetState().Trackers.Addresses
	if slices.ContainsFunc(s.config.Addresses, func(address string) bool { return slices.Contains(members, address) }) {
		return members
	}
	return s.ListTrackerAddresses()
}

func (s *Session) listStreams() []*stream {
	if streams := s.streams.Load(); streams != nil {
		return *streams
	}
	return nil
}
