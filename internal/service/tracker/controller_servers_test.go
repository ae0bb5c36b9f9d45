package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

func (n *fakeNode) setHealth(sequence uint64, health rollout.Health) {
	n.details = &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{{
		Name: record.DefaultChannel, ActiveRelease: "v1", ActivePosition: record.EncodePosition(record.Position{Generation: 1, Sequence: sequence}), Health: string(health),
	}}}
}

func (f *fixture) getOnlyControlledServer(leaderSince time.Time) rollout.Server {
	servers := f.listControlledServers(leaderSince)[record.DefaultChannel]
	require.Len(f.t, servers, 1)
	return servers[0]
}

func TestHealthyTimeCoversOnlyConsecutiveReportsOnOneRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const period = 10 * time.Second
		f := newFixture(t)
		server := f.startFleet(1)[0]
		for index, test := range []struct {
			sequence uint64
			health   rollout.Health
			isSilent bool
			expected time.Duration
		}{
			{1, rollout.HealthHealthy, false, period - reconcileInterval},
			{1, rollout.HealthHealthy, false, 2*period - reconcileInterval},
			{1, rollout.HealthUnknown, false, 0},
			{1, rollout.HealthHealthy, false, period - reconcileInterval},
			{2, rollout.HealthHealthy, false, period - reconcileInterval},
			{2, rollout.HealthHealthy, true, period - reconcileInterval},
		} {
			server.setHealth(test.sequence, test.health)
			server.isSilent = test.isSilent
			f.advance(period)
			require.Equal(t, test.expected, f.getOnlyControlledServer(f.startedAt).HealthyTime, "period %d", index)
		}
	})
}

func TestSilenceCountsOnlyWhileTheTrackerLeadsAndRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startFleet(1)[0].isSilent = true
		f.advance(rollout.RemovalDelay)
		require.Equal(t, rollout.PresenceSilent, f.getOnlyControlledServer(f.startedAt).Presence)
		require.LessOrEqual(t, f.getOnlyControlledServer(time.Now().Add(-time.Second)).Presence, rollout.PresenceReconnecting)
		time.Sleep(time.Minute)
		require.LessOrEqual(t, f.getOnlyControlledServer(f.startedAt).Presence, rollout.PresenceReconnecting, "the tracker was paused")
	})
}

func TestServerThatOnlyAFollowerReachesIsReachable(t *testing.T) {
	for _, isMember := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			leader, follower := newFixture(t), newFixture(t)
			if isMember {
				leader.disconnect(leader.startFleet(1)[0])
			}
			server := follower.startFleet(1)[0]
			server.setHealth(1, rollout.HealthHealthy)
			follower.advance(time.Minute)
			response, err := follower.listRelayedReports(t.Context(), &trackerpb.RelayRequest{NodeNames: []string{server.member.Name}})
			require.NoError(t, err)
			leader.storeRelayedReports(response.GetNodes())
			require.Equal(t, follower.getOnlyControlledServer(follower.startedAt), leader.getOnlyControlledServer(leader.startedAt))
			leader.advance(relayTimeout)
			require.NotEqual(t, rollout.PresenceReporting, leader.getOnlyControlledServer(leader.startedAt).Presence)
		})
	}
}

func TestGapBetweenHealthyReportsIsNoHealthyTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		server := f.startFleet(1)[0]
		server.setHealth(1, rollout.HealthHealthy)
		for _, server.isSilent = range []bool{false, true, false} {
			f.advance(4 * time.Second)
		}
		require.Equal(t, 8*time.Second-2*reconcileInterval, f.getOnlyControlledServer(f.startedAt).HealthyTime)
	})
}

func TestServerBecomesReachableTogetherWithItsReport(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		servers := f.startFleet(2)
		f.advance(time.Second)
		f.restart(t.TempDir())
		f.connect(servers...)
		// The table of the first server makes the digest of the second known, and no pass of the reconciler precedes its next report.
		upload := servers[0].buildReport()
		upload.Membership = servers[0].table.ListChanges(0)
		require.NoError(t, f.handleMessage(servers[0].session, upload, time.Now()))
		require.NoError(t, f.handleMessage(servers[1].session, servers[1].buildReport(), time.Now()))

		known := f.nodes[servers[1].member.Name]
		require.True(t, known.isReachable(time.Now()))
		require.Same(t, servers[1].session.report, known.lastReport)
	})
}

func TestShutdownCoversOnlyABootInWhichNoProcessFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		startProcess := func(bootID uint64) *fakeNode {
			process := newFakeNode("server", "192.0.2.3:1")
			process.details = &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{{Name: record.DefaultChannel, BootId: bootID}}}
			f.connect(process)
			f.advance(minCatchUpTime)
			return process
		}
		f.depart(startProcess(1))
		rebooted := startProcess(2)
		require.Equal(t, uint64(1), f.getOnlyControlledServer(f.startedAt).ShutdownBootID)
		f.depart(rebooted)
		startProcess(2)
		require.Zero(t, f.getOnlyControlledServer(f.startedAt).ShutdownBootID)
	})
}
