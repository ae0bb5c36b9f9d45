package agent

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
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
				detectors[name] = newIsolationDetector(node, func() bool { return false })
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

// isIsolatedInChain reports whether a server of the third of five racks is isolated after a while. The
// first has the origin, and the controller if it has a link to the second, which is the only way to the others.
func isIsolatedInChain(t *testing.T, rackSize int, hasLink, areTrackersSilent bool) (isIsolated bool) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network, detectors := newTestNetwork(t, 5, rackSize, fakeSession{}), map[string]*isolationDetector{}
		network.isCut = func(a, b topology.Location) bool {
			return (a.Rack == "r0") != (b.Rack == "r0") && (!hasLink || a.Rack != "r1" && b.Rack != "r1")
		}
		members := slices.Clone(network.nodes["r0:0"].peers.getFleet().ListMembers())
		members[slices.IndexFunc(members, func(member topology.Member) bool { return member.Name == "r0:0" })].IsOrigin = true
		for name, node := range network.nodes {
			node.peers.setFleet(topology.NewFleet(members, nil))
			network.giveRecord(name, 1)
			close(node.recordConfirmed)
			detectors[name] = newIsolationDetector(node, func() bool { return areTrackersSilent })
			rack := node.peers.getSelf().Rack
			detectors[name].checkIsolation(rack == "r0" || rack == "r1" && hasLink, true)
		}
		time.Sleep(time.Millisecond)
		network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
		time.Sleep(answerRefreshAge)
		isIsolated = detectors["r2:0"].checkIsolation(false, true)
	})
	return isIsolated
}

func TestMajorityBehindAPartitionIsIsolated(t *testing.T) {
	for _, rackSize := range []int{2, 20} {
		require.True(t, isIsolatedInChain(t, rackSize, false, true), "the origin and one server may have confirmed a rollback")
		require.False(t, isIsolatedInChain(t, rackSize, false, false), "trackers that have exited commit nothing")
		require.False(t, isIsolatedInChain(t, rackSize, true, true), "a peer relays the origin's answer")
	}
}

func TestServersFinishAfterAPowerLossOfTheTrackerAndTheOrigin(t *testing.T) {
	knownissue.ExpectFailure(t, "four of five racks activate nothing, since the power loss of the first looks like a partition", isIsolatedInChain(t, 2, false, true))
}

func TestOnlyAServerThatCannotCountAsExitedNeedsNoOrigin(t *testing.T) {
	for _, self := range []struct{ wasSuspended, isGroupConfirmed, isIsolated bool }{{false, true, false}, {true, true, true}, {false, false, true}} {
		session := fakeSession{wasSuspended: self.wasSuspended, groupConfirmed: make(chan struct{})}
		if self.isGroupConfirmed {
			close(session.groupConfirmed)
		}
		network := newTestNetwork(t, 1, 1, session)
		node := network.nodes["r0:0"]
		origin := topology.Member{Name: "origin", Address: "origin", IsOrigin: true}
		node.peers.setFleet(topology.NewFleet(append(slices.Clone(node.peers.getFleet().ListMembers()), origin), nil))
		network.giveRecord("r0:0", 1)
		close(node.recordConfirmed)
		detector := newIsolationDetector(node, func() bool { return true })
		require.Equal(t, self.isIsolated, detector.checkIsolation(false, true), "%+v", self)
	}
}

// The answers of new servers are not relayed until a group confirms them, so no server reaches a majority of a large fleet.
func TestNewServersOfALargeFleetFindTheirOnlyContinuousVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, detectors := newTestNetwork(t, 6, 20, fakeSession{}), map[string]*isolationDetector{}
		signed, err := record.Sign(network.credentials.Operator, record.State{
			FleetID: network.credentials.Operator.GetFleetID(), Position: record.Position{Generation: 1, Sequence: 1}, Action: record.ActionResume, Operator: "test",
			Voters: record.Voters{OriginNames: []string{"origin"}, ServerNames: []string{"r0:0"}},
		})
		require.NoError(t, err)
		groupConfirmed := make(chan struct{})
		close(groupConfirmed)
		network.nodes["r0:0"].session = fakeSession{groupConfirmed: groupConfirmed}
		origin := topology.Member{Name: "origin", Address: "r5:0", IsOrigin: true} // It is gone, and another node answers there.
		fleet := topology.NewFleet(append(slices.Clone(network.nodes["r0:0"].peers.getFleet().ListMembers()), origin), nil)
		for name, node := range network.nodes {
			node.peers.setFleet(fleet)
			_, err := node.ledger.Accept(signed.Envelope)
			require.NoError(t, err)
			node.continuity.HasStartedEmpty = true
			close(node.caughtUp)
			close(node.recordConfirmed)
			detectors[name] = newIsolationDetector(node, func() bool { return false })
			detectors[name].checkIsolation(false, true)
		}
		time.Sleep(time.Millisecond)
		network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
		for range 3 * maxAnswerAge / (fastRoundCount * fastRoundInterval) {
			time.Sleep(fastRoundCount * fastRoundInterval)
			for name, detector := range detectors {
				require.False(t, detector.checkIsolation(false, true), name)
			}
		}
	})
}

func TestPeerCollectsTheAnswersThatAServerCannotReach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, detectors := newTestNetwork(t, 5, 1, fakeSession{}), map[string]*isolationDetector{}
		network.isCut = func(a, b topology.Location) bool { return a.Rack == "r0" && b.Rack != "r1" }
		for name, node := range network.nodes {
			network.giveRecord(name, 1)
			close(node.recordConfirmed)
			detectors[name] = newIsolationDetector(node, func() bool { return false })
		}
		time.Sleep(time.Millisecond)
		require.True(t, detectors["r0:0"].checkIsolation(false, true))
		network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
		time.Sleep(fastRoundCount * fastRoundInterval)
		require.False(t, detectors["r0:0"].checkIsolation(false, true))
	})
}

func TestOnlyARecentAnswerShowsThatAVoterIsContinuous(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groupConfirmed := make(chan struct{})
		close(groupConfirmed)
		network := newTestNetwork(t, 1, 3, fakeSession{})
		self, voter, relay := network.nodes["r0:0"], network.nodes["r0:1"], network.nodes["r0:2"]
		voter.session = fakeSession{groupConfirmed: groupConfirmed}
		origin := topology.Member{Name: "origin", Address: "origin", IsOrigin: true}
		fleet := topology.NewFleet(append(slices.Clone(self.peers.getFleet().ListMembers()), origin), nil)
		for name, node := range network.nodes {
			node.peers.setFleet(fleet)
			network.giveRecord(name, 1)
			close(node.recordConfirmed)
		}
		detector := newIsolationDetector(self, func() bool { return true })
		requestAnswer := func(from, to *gossip) {
			time.Sleep(time.Second)
			require.True(t, newIsolationDetector(from, nil).requestAnswer(t.Context(), to.peers.getSelf(), 0))
		}
		relayAnswer := func() {
			requestAnswer(relay, voter)
			requestAnswer(self, relay)
		}
		relayAnswer()
		require.False(t, detector.checkIsolation(false, true), "a relayed answer shows continuity")
		voter.session = fakeSession{}
		relayAnswer()
		require.False(t, detector.checkIsolation(false, true), "a later one without it ends none")
		time.Sleep(maxAnswerAge)
		relayAnswer()
		require.True(t, detector.checkIsolation(false, true), "and renews none")

		voter.session = fakeSession{groupConfirmed: groupConfirmed}
		requestAnswer(self, voter)
		require.False(t, detector.checkIsolation(false, true))
		time.Sleep(time.Second)
		detector.checkIsolation(true, true)
		require.True(t, detector.checkIsolation(false, true))
		voter.session = fakeSession{}
		relayAnswer()
		require.True(t, detector.checkIsolation(false, true), "the continuous answer precedes the last contact with the controller")
	})
}

func TestServerWithoutTheLeaderNoticesASecondPartition(t *testing.T) {
	for _, areTrackersSilent := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, 3, 1, fakeSession{})
			var isCut atomic.Bool
			network.isCut = func(a, b topology.Location) bool { return a != b && isCut.Load() }
			for name, node := range network.nodes {
				network.giveRecord(name, 1)
				close(node.recordConfirmed)
			}
			detector := newIsolationDetector(network.nodes["r0:0"], func() bool { return areTrackersSilent })
			network.goroutines.Go(func() { detector.run(t.Context(), func() {}) })
			require.True(t, detector.checkIsolation(false, true))
			time.Sleep(maxAnswerAge / 2)
			require.False(t, detector.checkIsolation(false, true))

			isCut.Store(true)
			verifiedAt := time.Now()
			detector.requestAnswersSince(verifiedAt)
			for range 2 {
				require.Equal(t, !areTrackersSilent, detector.hasAnswersSince(verifiedAt), "only silent trackers may have committed a rollback")
				time.Sleep(gossipTimeout)
			}
			isCut.Store(false)
			time.Sleep(2 * fastRoundInterval)
			require.True(t, detector.hasAnswersSince(verifiedAt))
			detector.requestAnswersSince(time.Now())
			synctest.Wait()
			require.True(t, detector.hasAnswersSince(time.Now()), "the requests await no round")
		})
	}
}
