package tracker

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

type fakeQueue struct {
	hasBacklog  bool
	streamLimit int
}

func (q *fakeQueue) HasBacklog(time.Time) bool { return q.hasBacklog }
func (q *fakeQueue) GetStreamLimit() int       { return q.streamLimit }

func (f *fixture) replaceQueue(hasBacklog bool) *fakeQueue {
	queue := &fakeQueue{hasBacklog: hasBacklog, streamLimit: 1 << 16}
	f.handshakes = queue
	return queue
}

// startLargeFleet makes the tracker pace 100 nodes as it would 10,000.
func (f *fixture) startLargeFleet() []*fakeNode {
	f.replaceQueue(false)
	nodes := f.startFleet(100)
	f.sessionCount += 10_000 - len(nodes)
	return nodes
}

func TestBurstOfJoinsSharesFewEncodedDeltas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, deltas := newFixture(t), map[*byte]bool{}
		f.replaceQueue(false)
		for index := range 10_000 {
			joined := newFakeNode(fmt.Sprint("node-", index), "192.0.2.1:1")
			f.connect(joined)
			message, err := f.takeMessage(joined.session)
			require.NoError(t, err)
			require.Less(t, len(message.GetMembership().GetMembers()), minCompressedEntryCount)
			if compressed := message.GetCompressedMembership(); compressed != nil {
				deltas[&compressed[0]] = true
			}
		}
		require.Len(t, deltas, 10, "one for each doubling of the table")
		require.Equal(t, 5*time.Second, f.computeReportInterval())
	})
}

func TestRecordAndConfirmationNeverPrecedeTheMembership(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		observer := f.startLargeFleet()[0]
		addNode := func(name string) *fakeNode {
			joined := newFakeNode(name, "192.0.2.2:1")
			f.connect(joined)
			f.advance(reconcileInterval)
			return joined
		}
		addNode("first")
		second := addNode("second")
		f.advance(2 * reconcileInterval)
		require.Nil(t, observer.table.FindEntry("second"), "the change waits for the next batch")
		require.True(t, f.isConfirmed(second.session))
		require.False(t, second.settings.GetIsCaughtUp())
		f.advance(2 * reconcileInterval)
		require.NotNil(t, observer.table.FindEntry("second"))
		require.True(t, second.settings.GetIsCaughtUp())

		addNode("third")
		require.Nil(t, observer.table.FindEntry("third"))
		f.publish("v1")
		f.exchangeMessages(observer)
		require.Len(t, observer.records, 1)
		require.NotNil(t, observer.table.FindEntry("third"))
	})
}

func TestCatchUpWaitsForQueuedHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		queue := f.replaceQueue(true)
		f.connect(newFakeNode("empty", "192.0.2.1:1"))
		f.advance(maxCatchUpTime + time.Second)
		require.Error(t, f.CheckReadiness())
		queue.hasBacklog = false
		f.advance(reconcileInterval)
		require.NoError(t, f.CheckReadiness())
	})
}

func TestOverloadCountsNeitherAsSilenceNorAsHealth(t *testing.T) {
	for name, setOverload := range map[string]func(*fixture, bool){
		"handshakes": func(f *fixture, isOverloaded bool) { f.replaceQueue(isOverloaded) },
		"reports": func(f *fixture, isOverloaded bool) {
			if f.finishLagProbe(time.Now()); isOverloaded {
				f.load.probeStartedAt = time.Now().Add(-maxReportLag)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f, leaderSince := newFixture(t), time.Now()
				nodes := f.startFleet(2)
				listServers := func() []rollout.Server { return f.listControlledServers(leaderSince)[record.DefaultChannel] }
				nodes[0].details = &trackerpb.Details{Channels: []*trackerpb.ChannelDetails{{Name: record.DefaultChannel, ActiveRelease: "v1"}}}
				f.disconnect(nodes[1])

				setOverload(f, true)
				f.advance(2 * rollout.RemovalDelay)
				require.Zero(t, listServers()[0].HealthyTime)
				require.LessOrEqual(t, listServers()[1].Presence, rollout.PresenceReconnecting)
				snapshot := f.GetSnapshot()
				require.False(t, snapshot.IsAbsent(&snapshot.Nodes[1]))

				setOverload(f, false)
				f.advance(10 * time.Second)
				require.Equal(t, 10*time.Second, listServers()[0].HealthyTime)
				require.Equal(t, rollout.PresenceSilent, listServers()[1].Presence)
			})
		})
	}
}

func TestWaitForAnUploadSlotIsNoSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(20 * maxTableRequestCount)
		f.restart(t.TempDir())
		leaderSince := time.Now()
		for _, peer := range nodes {
			require.NoError(t, peer.table.Remove("former-"+peer.member.Name)) // Each table then has its own digest.
			f.connect(peer)
		}
		f.advance(rollout.SilenceTimeout + time.Second)
		servers := f.listControlledServers(leaderSince)[record.DefaultChannel]
		require.True(t, slices.ContainsFunc(servers, func(server rollout.Server) bool { return server.Presence != rollout.PresenceReporting }))
		for _, server := range servers {
			require.LessOrEqual(t, server.Presence, rollout.PresenceReconnecting)
		}
	})
}

func TestCommandPassesBlockedSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startFleet(2)
		f.sessionGate.Lock()
		f.submit(record.State{Action: record.ActionPause})
		require.EqualValues(t, 2, f.buildHead().GetServerCount())
	})
}

func TestReportIntervalFollowsTheLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		peer := f.startFleet(1)[0]
		for _, expected := range []time.Duration{2, 4, 8, 8} {
			f.load.probeStartedAt = time.Now().Add(-maxReportLag)
			f.finishLagProbe(time.Now())
			f.advance(adjustmentInterval)
			require.Equal(t, expected, peer.settings.GetReportInterval()/time.Second)
		}
		for _, expected := range []time.Duration{4, 2, 1, 1} {
			f.advance(adjustmentInterval)
			f.finishLagProbe(time.Now())
			f.advance(reconcileInterval)
			require.Equal(t, expected, peer.settings.GetReportInterval()/time.Second)
		}
	})
}

func TestStreamAboveTheLimitIsRefusedWithTheCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.replaceQueue(false).streamLimit = 2
		f.startFleet(2)
		_, err := f.handleHello(f.fleet.Node.GetIdentity(), newFakeNode("extra", "192.0.2.2:1").buildHello(), func() {}, time.Now())
		require.ErrorIs(t, err, errLimitReached)
		require.ErrorContains(t, err, "limit of 2 streams, which follows from the tracker's RLIMIT_NOFILE")
	})
}
