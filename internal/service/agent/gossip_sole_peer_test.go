package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/agent/agentpb"
)

// The targets of an exchange are random, so the test takes many samples of the delay.
func TestServerWithOneReachablePeerReceivesEachRecordWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, solePeerName = 100, "r3:0"
		network := newTestNetwork(t, 4, 10, fakeSession{})
		server := network.nodes["r0:0"]
		var callCount atomic.Int64
		callPeer := server.callPeer
		server.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
			if callCount.Add(1); address != solePeerName {
				return nil, context.DeadlineExceeded
			}
			return callPeer(ctx, address, request)
		}
		// Only the server gossips: a peer that has a tracker offers no record.
		network.goroutines.Go(func() { server.run(t.Context()) })

		for sequence := uint64(1); sequence <= recordCount; sequence++ {
			changed, publishedAt := server.ledger.WatchChanges(), time.Now()
			network.giveRecord(solePeerName, sequence)
			select {
			case <-changed:
			case <-time.After(24 * time.Hour):
				require.FailNow(t, "the server has not received the record", "sequence: %d", sequence)
			}
			synctest.Wait()
			network.requireSequence("r0:0", sequence)
			require.Less(t, time.Since(publishedAt), time.Minute, "sequence: %d", sequence)
		}
		// An idle server repeats only the peer that answers, and searches no further.
		callCount.Store(0)
		time.Sleep(100 * gossipInterval)
		require.Less(t, callCount.Load(), int64(300))
	})
}

func TestServerWithOneReachablePeerAsksItForAConfirmationInTheFirstRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const serverName, solePeerName = "r1:0", "r3:0"
		n := newConfirmerNetwork(t, 4, 10)
		own := n.confirmers[serverName]
		fetchNewest := own.fetchNewest
		own.fetchNewest = func(ctx context.Context, address string, request *consensuspb.NewestRequest) (*record.Record, []string, error) {
			if address != solePeerName {
				<-ctx.Done()
				return nil, nil, ctx.Err()
			}
			return fetchNewest(ctx, address, request)
		}
		own.peers.search.recordAnswer(n.nodes[solePeerName].peers.getSelf())
		require.True(t, n.waitForConfirmation(serverName, roundTimeout))
	})
}
