package agent

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent/agentpb"
	"rackswarm/internal/support/wakeup"
	"rackswarm/test/knownissue"
)

// restartNode gives every node the first record, marks all but one as caught up, and starts the catch-up of that one.
func (n *testNetwork) restartNode(name string) *gossip {
	for other, node := range n.nodes {
		if n.giveRecord(other, 1); other != name {
			close(node.caughtUp)
			close(node.recordConfirmed)
		}
	}
	n.goroutines.Go(func() { n.nodes[name].catchUp(n.t.Context()) })
	return n.nodes[name]
}

func TestCaughtUpPeerOfAnIsolatedRackConfirmsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 2, 2, fakeSession{})
		var isHealed atomic.Bool
		network.isCut = func(a, b topology.Location) bool { return a != b && !isHealed.Load() }
		restarted := network.restartNode("r0:0")
		network.giveRecord("r1:0", 2)
		network.giveRecord("r1:1", 2)
		time.Sleep(time.Hour)
		require.False(t, restarted.isCaughtUp())

		isHealed.Store(true)
		<-restarted.recordConfirmed
		network.requireSequence("r0:0", 2)
	})
}

func TestRestartedServerCatchesUpWithALargeFleetWithoutATracker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 5, 40, fakeSession{})
		restarted := network.restartNode("r0:0")
		time.Sleep(2 * catchUpDelay)
		require.True(t, restarted.isCaughtUp())
		require.LessOrEqual(t, network.remoteCallCount.Load(), int64(100+maxDirectRequestCount))
	})
}

func TestOnlyAPeerThatCannotCountAsExitedReplacesTheOrigin(t *testing.T) {
	for _, peer := range []struct{ wasSuspended, isGroupConfirmed, expected bool }{{false, true, true}, {true, true, false}, {false, false, false}} {
		synctest.Test(t, func(t *testing.T) {
			session := fakeSession{wasSuspended: peer.wasSuspended, groupConfirmed: make(chan struct{})}
			if peer.isGroupConfirmed {
				close(session.groupConfirmed)
			}
			network := newTestNetwork(t, 1, 2, session)
			peers := network.nodes["r0:1"].peers
			origin := topology.Member{Name: "origin", Address: "r0:0", IsOrigin: true} // Another node answers there.
			peers.setFleet(topology.NewFleet(append(slices.Clone(peers.getFleet().ListMembers()), origin), nil))
			restarted := network.restartNode("r0:1")
			time.Sleep(time.Hour)
			require.Equal(t, peer.expected, restarted.isCaughtUp(), "%+v", peer)
		})
	}
}

func TestServerWithAnEmptyDiskIsNotPartOfItsOwnMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 1, fakeSession{})
		network.isCut = func(_, b topology.Location) bool { return b.Rack == "r2" }
		network.nodes["r0:0"].continuity.HasStartedEmpty = true
		restarted := network.restartNode("r0:0")
		time.Sleep(time.Hour)
		require.False(t, restarted.isCaughtUp())
	})
}

func TestRelayedAnswerFromBeforeTheStartDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 5, 1, fakeSession{})
		relay, restarted := network.nodes["r1:0"], network.nodes["r0:0"]
		collectAnswers := func(node *gossip, name string) {
			time.Sleep(time.Second)
			node.exchangeWithAll(t.Context(), []topology.Member{{Name: name, Address: name}})
			time.Sleep(time.Second)
		}
		collectAnswers(relay, "r2:0")
		restarted.startedAt = time.Now()
		collectAnswers(restarted, "r1:0")
		require.Error(t, restarted.buildPoll().CheckQuorum())

		collectAnswers(relay, "r2:0")
		collectAnswers(restarted, "r1:0")
		require.NoError(t, restarted.buildPoll().CheckQuorum())
	})
}

func TestCatchUpWithoutARecordDoesNotConfirmALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := fakeSession{caughtUp: make(chan struct{}), recordConfirmed: make(chan struct{}), isConnected: true}
		close(session.caughtUp)
		network := newTestNetwork(t, 3, 1, session)
		network.isCut = func(a, b topology.Location) bool { return a != b }
		network.startAll((*gossip).catchUp)
		node := network.nodes["r0:0"]
		require.True(t, node.isCaughtUp())
		network.giveRecord("r0:0", 1)
		time.Sleep(time.Hour)
		require.False(t, node.isCaughtUp() || wakeup.IsClosed(node.recordConfirmed))

		close(session.recordConfirmed)
		<-node.recordConfirmed
	})
}

func TestNodeWithoutARecordDoesNotFollowTheHostThatItCallsInAnotherFleet(t *testing.T) {
	network := newTestNetwork(t, 1, 2, fakeSession{trackerAddresses: []string{"production:7070"}})
	network.nodes["r0:1"].session = fakeSession{trackerAddresses: []string{"staging:7070"}}
	network.giveRecord("r0:1", 1)
	caller := network.nodes["r0:0"]
	require.Nil(t, caller.exchangeRecords(t.Context(), topology.Member{Name: "r0:1", Address: "r0:1"}))
	require.Nil(t, caller.ledger.GetNewest())
}

func TestLostDiskIsRememberedUntilAWorkingGroupConfirmsARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 1, 1, fakeSession{})
		// The process catches up at once, as it would with its peers.
		startProcess := func() (node *gossip, groupConfirmed chan struct{}) {
			session := fakeSession{caughtUp: make(chan struct{}), groupConfirmed: make(chan struct{})}
			session.recordConfirmed = session.caughtUp
			close(session.caughtUp)
			node = newGossip(network.nodes["r0:0"].ledger, session, network.nodes["r0:0"].peers, network.nodes["r0:0"].logger)
			network.goroutines.Go(func() { node.catchUp(t.Context()) })
			synctest.Wait()
			return node, session.groupConfirmed
		}
		network.giveRecord("r0:0", 1)
		startProcess()
		node, groupConfirmed := startProcess()
		require.True(t, node.isCaughtUp() && node.hasLostDisk())

		close(groupConfirmed)
		synctest.Wait()
		require.False(t, node.hasLostDisk())
		node, _ = startProcess()
		require.False(t, node.hasLostDisk())
	})
}

func TestServersOfANewFleetConfirmItsFirstRecordWithoutATracker(t *testing.T) {
	for emptyNodeCount, expected := range map[int]bool{2: false, 5: true} {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, 5, 1, fakeSession{emptyNodeCount: emptyNodeCount})
			network.isCut = func(a, b topology.Location) bool { return a.Rack == "r4" || b.Rack == "r4" }
			network.nodes["r0:0"].continuity.HasStartedEmpty, network.nodes["r1:0"].continuity.HasStartedEmpty = true, true
			network.giveRecord("r2:0", 1)
			network.startAll((*gossip).catchUp)
			time.Sleep(time.Hour)
			require.Equal(t, expected, network.nodes["r0:0"].isCaughtUp())
		})
	}
}

// nameVotersAndLoseOrigin gives every node a record whose only witness is an origin that
// is gone. It returns the servers, of which the first is a voter, and the second is none.
func (n *testNetwork) nameVotersAndLoseOrigin() []topology.Member {
	members, voters := n.nodes["r0:0"].peers.getFleet().ListMembers(), record.Voters{OriginNames: []string{"origin"}, WitnessNames: []string{"origin"}}
	for index := range record.MaxVoterCount {
		voters.ServerNames = append(voters.ServerNames, members[index*(len(members)/record.MaxVoterCount)].Name)
	}
	slices.Sort(voters.ServerNames)
	signed, err := record.Sign(n.credentials.Operator, record.State{
		FleetID: n.credentials.Operator.GetFleetID(), Position: record.Position{Generation: 1, Sequence: 1}, Action: record.ActionResume, Operator: "test", Voters: voters,
	})
	require.NoError(n.t, err)
	origin := topology.Member{Name: "origin", Address: "r5:0", IsOrigin: true} // Another node answers there.
	fleet := topology.NewFleet(append(slices.Clone(members), origin), nil)
	for _, node := range n.nodes {
		node.peers.setFleet(fleet)
		_, err := node.ledger.Accept(signed.Envelope)
		require.NoError(n.t, err)
	}
	return members
}

// restartAllButSurvivor returns how many servers of a large fleet without trackers and origins have yet to catch up after 20 s.
func restartAllButSurvivor(t *testing.T, isSurvivorVoter bool) (waitingCount int) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 12, 20, fakeSession{})
		members := network.nameVotersAndLoseOrigin()
		survivor := network.nodes[members[0].Name]
		if !isSurvivorVoter {
			survivor = network.nodes[members[1].Name]
		}
		close(survivor.caughtUp)
		close(survivor.recordConfirmed)
		survivor.session = fakeSession{groupConfirmed: survivor.caughtUp}
		network.startAll(func(node *gossip, ctx context.Context) {
			if node != survivor {
				node.catchUp(ctx)
			}
		})
		time.Sleep(20 * time.Second)
		for _, node := range network.nodes {
			if !node.isCaughtUp() {
				waitingCount++
			}
		}
	})
	return waitingCount
}

func TestRestartedServersOfALargeFleetFindTheirOnlyContinuousVoter(t *testing.T) {
	require.Zero(t, restartAllButSurvivor(t, true))
}

func TestRestartedServersCatchUpBesideAContinuousServerThatIsNoVoter(t *testing.T) {
	knownissue.ExpectFailure(t, "without trackers and an origin, restarted servers wait unless a voter has kept running", restartAllButSurvivor(t, false) > 0)
}

func TestRelayedContinuityFromBeforeTheStartDoesNotCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newTestNetwork(t, 1, 2, fakeSession{}).nodes["r0:0"]
		time.Sleep(time.Second)
		for _, relayed := range []struct {
			ageMilliseconds        int64
			isContinuous, expected bool
		}{{2000, true, false}, {500, false, false}, {400, true, true}} {
			answers := []*agentpb.Answer{{NameHash: xxhash.Sum64String("r0:1"), AgeMilliseconds: relayed.ageMilliseconds, IsContinuous: relayed.isContinuous}}
			node.merged.addAnswers(&agentpb.GossipResponse{Answers: answers}, time.Now(), false)
			require.Equal(t, relayed.expected, slices.ContainsFunc(node.buildPoll().Nodes, func(other witness.Node) bool { return other.IsContinuous }), "%+v", relayed)
		}
	})
}
