package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/test/knownissue"
)

// The targets of an exchange are random, so the test takes many samples of the delay.
func TestServerWithOneReachablePeerReceivesEachRecordWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, solePeerName = 100, "r3:0"
		network := newTestNetwork(t, 4, 10, fakeSession{})
		server := network.nodes["r0:0"]
		callPeer := server.callPeer
		server.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
			if address != solePeerName {
				return nil, context.DeadlineExceeded
			}
			return callPeer(ctx, address, request)
		}
		// Only the server gossips: a peer that has a tracker offers no record.
		network.goroutines.Go(func() { server.run(t.Context()) })

		lateRecordCount := 0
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
			if sequence > 1 && time.Since(publishedAt) > time.Minute { // The first exchange finds the peer.
				lateRecordCount++
			}
		}
		knownissue.ExpectFailure(t, "a server without a tracker does not prefer the only peer that has answered it", lateRecordCount > 0)
	})
}
