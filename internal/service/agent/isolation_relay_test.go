package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/test/knownissue"
)

// startRelayChain starts a rack whose nodes reach each other, except that each name of chain reaches only the adjacent ones.
// The last also reaches the other nodes. It returns the detector of the first, which has a pending switch, and counts all calls.
func startRelayChain(t *testing.T, nodeCount int, chain []string, callCount *atomic.Int64) *isolationDetector {
	t.Helper()
	network, detectors, depths := newTestNetwork(t, 1, nodeCount, fakeSession{}), map[string]*isolationDetector{}, map[string]int{}
	for index, name := range chain {
		depths[name] = len(chain) - index
	}
	for name, node := range network.nodes {
		network.giveRecord(name, 1)
		close(node.recordConfirmed)
		detectors[name] = newIsolationDetector(node, func() bool { return true })
		detectors[name].checkIsolation(depths[name] <= 1, name == chain[0])
		callPeer := node.callPeer
		node.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
			callCount.Add(1)
			if max(depths[name]-depths[address], depths[address]-depths[name]) > 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return callPeer(ctx, address, request)
		}
	}
	network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
	return detectors[chain[0]]
}

func TestServerConfirmsASwitchThroughSeveralRelays(t *testing.T) {
	chain := []string{"r0:0", "r0:1", "r0:2", "r0:3"}
	for length := 3; length <= len(chain); length++ {
		synctest.Test(t, func(t *testing.T) {
			var callCount atomic.Int64
			detector := startRelayChain(t, 12, chain[:length], &callCount)
			require.True(t, waitForPeerConfirmation(detector, new(peerConfirmation), 2*maxAnswerAge), "chain length %d", length)

			detector.checkIsolation(false, false)
			time.Sleep(2 * (maxCollectionDepth + 1) * gossipInterval)
			callCount.Store(0)
			time.Sleep(maxAnswerAge)
			require.Zero(t, callCount.Load(), "the collection must end after the last request of the server")
		})
	}
}

func TestServerOfALargeFleetConfirmsASwitchThroughTwoRelays(t *testing.T) {
	var isConfirmed bool
	synctest.Test(t, func(t *testing.T) {
		detector := startRelayChain(t, smallFleetSize+1, []string{"r0:0", "r0:1", "r0:2"}, new(atomic.Int64))
		isConfirmed = waitForPeerConfirmation(detector, new(peerConfirmation), 5*time.Minute)
	})
	knownissue.ExpectFailure(t, "in a fleet of over 32 nodes, a server without hooks that is two relays from the voters activates no release", !isConfirmed)
}
