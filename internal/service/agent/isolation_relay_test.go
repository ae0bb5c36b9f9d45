package agent

import (
	"context"
	"fmt"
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
			requireEndOfCollection(t, detector, &callCount)
		})
	}
}

// requireEndOfCollection ends the pending switch of detector.
func requireEndOfCollection(t *testing.T, detector *isolationDetector, callCount *atomic.Int64) {
	t.Helper()
	detector.checkIsolation(false, false)
	time.Sleep(2 * (maxCollectionDepth + 1) * gossipInterval)
	callCount.Store(0)
	time.Sleep(maxAnswerAge)
	require.Zero(t, callCount.Load(), "the collection must end after the last request of the server")
}

func TestServerOfALargeFleetConfirmsASwitchThroughTwoRelays(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		detector := startRelayChain(t, smallFleetSize+1, []string{"r0:0", "r0:1", "r0:2"}, &callCount)
		require.True(t, waitForPeerConfirmation(detector, new(peerConfirmation), 5*time.Minute))
		requireEndOfCollection(t, detector, &callCount)
	})
}

func TestServerConfirmsASwitchThroughFiveRelays(t *testing.T) {
	var isConfirmed bool
	synctest.Test(t, func(t *testing.T) {
		detector := startRelayChain(t, 16, []string{"r0:0", "r0:1", "r0:2", "r0:3", "r0:4", "r0:5"}, new(atomic.Int64))
		isConfirmed = waitForPeerConfirmation(detector, new(peerConfirmation), 5*time.Minute)
	})
	knownissue.ExpectFailure(t, "a server without hooks that is five relays from the voters activates no release", !isConfirmed)
}

// countTimelyConfirmations gives each of names a pending switch in turn, and returns how many are confirmed within two minutes before
// the first that is not. The racks r0 to r4 are a site whose only link to the other 35 servers is r0:0.
func countTimelyConfirmations(t *testing.T, names []string) (confirmedCount int) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network, detectors := newTestNetwork(t, 12, 5, fakeSession{}), map[string]*isolationDetector{}
		isInSite := func(name string) bool { return name[2] == ':' && name < "r5" }
		for name, node := range network.nodes {
			network.giveRecord(name, 1)
			close(node.recordConfirmed)
			detectors[name] = newIsolationDetector(node, func() bool { return true })
			callPeer := node.callPeer
			node.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
				if isInSite(name) != isInSite(address) && name != "r0:0" && address != "r0:0" {
					return nil, context.DeadlineExceeded
				}
				return callPeer(ctx, address, request)
			}
		}
		network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
		for _, name := range names {
			detectors[name].checkIsolation(false, true)
			if !waitForPeerConfirmation(detectors[name], new(peerConfirmation), 2*maxAnswerAge) {
				return
			}
			detectors[name].checkIsolation(false, false)
			confirmedCount++
		}
	})
	return confirmedCount
}

func TestLateServersOfALargeFleetFindTheOnlyRelayOfTheirSite(t *testing.T) {
	require.Equal(t, 1, countTimelyConfirmations(t, []string{"r0:0"}), "the relay itself reaches a quorum")
	var names []string
	for index := range 20 {
		names = append(names, fmt.Sprintf("r%d:%d", 1+index/5, index%5))
	}
	require.Equal(t, len(names), countTimelyConfirmations(t, names))
}
