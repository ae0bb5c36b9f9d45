package tracker

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/consensus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// relayFrom stores the answer of follower to a request for names.
func (f *fixture) relayFrom(follower *fixture, names ...string) {
	request := &trackerpb.RelayRequest{NodeNames: names, MembershipDigest: f.replica.GetDigest()}
	response, err := follower.listRelayedReports(f.t.Context(), request)
	require.NoError(f.t, err)
	f.storeRelayedReports(response.GetNodes())
}

func TestCleanExitBehindAFollowerIsNoSilence(t *testing.T) {
	for _, expireAfter := range []time.Duration{0, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			leader, follower := newFixture(t), newFixture(t)
			server := newFakeNode("server", "192.0.2.3:1")
			server.expireAfter = expireAfter
			follower.connect(server)
			follower.advance(minCatchUpTime)
			leader.relayFrom(follower)
			require.Equal(t, rollout.PresenceReporting, leader.getOnlyControlledServer(leader.startedAt).Presence)
			follower.depart(server)
			leader.relayFrom(follower, server.member.Name)
			leader.advance(relayTimeout)
			actual := leader.getOnlyControlledServer(leader.startedAt)
			require.Equal(t, map[bool]rollout.Presence{false: rollout.PresenceShutDown, true: rollout.PresenceRemoved}[expireAfter > 0], actual.Presence)
		})
	}
}

func TestRelayedReportHasTheRecordPositionOfItsServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower := newFixture(t), newFixture(t)
		server, expected := newFakeNode("server", "192.0.2.3:1"), record.Position{Generation: 1, Epoch: 1, Sequence: 1}
		server.details.RecordPosition = record.EncodePosition(expected)
		follower.connect(server)
		follower.advance(minCatchUpTime)
		leader.relayFrom(follower)
		require.Equal(t, expected, leader.getOnlyControlledServer(leader.startedAt).RecordPosition)
	})
}

func TestNewLeaderLearnsOfTheServersThatNoMemberReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower := newFixture(t), newFixture(t)
		follower.disconnect(follower.startFleet(1)[0])
		leader.relayFrom(follower)
		require.NotEqual(t, rollout.PresenceReporting, leader.getOnlyControlledServer(leader.startedAt).Presence)
	})
}

func TestExpiryDoesNotShortenTheSilenceOfAServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, server := newFixture(t), newEphemeralNode("pod")
		server.expireAfter = time.Second
		f.connect(server)
		f.advance(minCatchUpTime)
		f.getOnlyControlledServer(f.startedAt)
		require.NoError(t, f.replica.RemoveWithCause("pod", membership.RemovalExpired))
		require.Equal(t, rollout.PresenceReporting, f.getOnlyControlledServer(f.startedAt).Presence, "another tracker has expired a server that reports to this one")
		f.advance(time.Second)
		f.disconnect(server)
		f.advance(rollout.RemovalDelay / 2)
		require.Equal(t, membership.RemovalExpired, f.findRemovalCause("pod"))
		require.Equal(t, rollout.PresenceSilent, f.getOnlyControlledServer(f.startedAt).Presence)
		f.advance(rollout.RemovalDelay / 2)
		require.Empty(t, f.listControlledServers(f.startedAt)[record.DefaultChannel])
	})
}

func TestLeaderExpiresNoServerThatAFollowerReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower := newFixture(t), newFixture(t)
		lost := newEphemeralNode("pod")
		leader.connect(lost)
		leader.advance(minCatchUpTime)
		leader.disconnect(lost)
		follower.connect(newEphemeralNode("pod"))
		for range 4 {
			follower.advance(reconcileInterval)
			leader.relayFrom(follower, "pod")
			leader.advance(lost.expireAfter / 2)
		}
		require.False(t, leader.replica.IsRemoved("pod"))
	})
}

func TestFollowerAndFormerMemberExpireNoNode(t *testing.T) {
	leader, follower := consensus.Member{Role: consensus.RoleLeader}, consensus.Member{Role: consensus.RoleFollower}
	require.True(t, canExpireNodes([]consensus.Member{{Role: consensus.RoleLeader, IsSelf: true}, follower}))
	require.False(t, canExpireNodes([]consensus.Member{{Role: consensus.RoleWaiting, IsSelf: true}, leader}))
	require.False(t, canExpireNodes([]consensus.Member{follower, follower}))
}

func TestStaleFollowerAddsNoServerWhoseTombstoneIsCompacted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leader, follower := newFixture(t), newFixture(t)
		pod := membership.Registration{Member: newEphemeralNode("pod").member, ExpireAfter: time.Minute}
		require.NoError(t, follower.replica.Register(pod))
		require.NoError(t, leader.replica.Register(pod))
		for index := 0; leader.replica.FindEntry("pod") != nil; index++ {
			require.NoError(t, leader.replica.Register(pod))
			require.NoError(t, leader.replica.RemoveWithCause(pod.Name, membership.RemovalDeparted))
			pod.Name = strconv.Itoa(index)
		}
		leader.relayFrom(follower)
		require.Empty(t, leader.controller.relayedReports)
	})
}
