package agent

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/topology"
	"rackswarm/test/knownissue"
)

func TestOnlyAMinorityWithoutTheControllerIsIsolated(t *testing.T) {
	for _, rackSize := range []int{2, 20} {
		synctest.Test(t, func(t *testing.T) {
			network, detectors := newTestNetwork(t, 6, rackSize, fakeSession{}), map[string]*isolationDetector{}
			network.isCut = func(a, b topology.Location) bool { return (a.Rack == "r0") != (b.Rack == "r0") }
			for name, node := range network.nodes {
				network.giveRecord(name, 1)
				close(node.recordConfirmed)
				detectors[name] = newIsolationDetector(node)
				require.False(t, detectors[name].checkIsolation(true, true))
				require.False(t, detectors[name].checkIsolation(false, false))
				require.True(t, detectors[name].checkIsolation(false, true))
			}
			time.Sleep(time.Millisecond)
			network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
			time.Sleep(fastRoundCount * fastRoundInterval)
			for name, detector := range detectors {
				require.Equal(t, network.nodes[name].peers.getSelf().Rack == "r0", detector.checkIsolation(false, true), name)
			}
			if len(detectors) > smallFleetSize {
				require.Less(t, network.remoteCallCount.Load(), int64(len(detectors)*fastRoundCount), "most answers are relayed")
			}

			// An answer from before the last contact with the controller says nothing about a later partition.
			detector := detectors["r1:0"]
			detector.checkIsolation(true, true)
			require.True(t, detector.checkIsolation(false, true))
		})
	}
}

func TestMajorityBehindAPartitionIsIsolated(t *testing.T) {
	var isIsolated bool
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 1, fakeSession{})
		network.isCut = func(a, b topology.Location) bool { return (a.Rack == "r0") != (b.Rack == "r0") }
		for name, node := range network.nodes {
			network.giveRecord(name, 1)
			close(node.recordConfirmed)
		}
		network.giveRecord("r0:0", 2) // A command needs only an origin and this server.
		detector := newIsolationDetector(network.nodes["r1:0"])
		require.True(t, detector.checkIsolation(false, true))
		network.goroutines.Go(func() { detector.run(t.Context(), func() {}) })
		time.Sleep(fastRoundCount * fastRoundInterval)
		isIsolated = detector.checkIsolation(false, true)
	})
	knownissue.ExpectFailure(t, "servers without hooks that are cut off with most others activate a release that a rollback has withdrawn", !isIsolated)
}

func TestPeerCollectsTheAnswersThatAServerCannotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, detectors := newTestNetwork(t, 5, 1, fakeSession{}), map[string]*isolationDetector{}
		network.isCut = func(a, b topology.Location) bool { return a.Rack == "r0" && b.Rack != "r1" }
		for name, node := range network.nodes {
			network.giveRecord(name, 1)
			close(node.recordConfirmed)
			detectors[name] = newIsolationDetector(node)
		}
		time.Sleep(time.Millisecond)
		require.True(t, detectors["r0:0"].checkIsolation(false, true))
		network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
		time.Sleep(fastRoundCount * fastRoundInterval)
		require.False(t, detectors["r0:0"].checkIsolation(false, true))
	})
}
