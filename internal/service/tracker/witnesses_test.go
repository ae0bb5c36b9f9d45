package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// restartWithRecord returns nodeCount disconnected nodes that hold a record, after a restart of their tracker.
func (f *fixture) restartWithRecord(nodeCount int) []*fakeNode {
	nodes := f.startFleet(nodeCount)
	f.publish("v1")
	f.advance(time.Second)
	require.NoError(f.t, f.save())
	f.restart(f.directory)
	return nodes
}

func TestHalfOfTheServersConfirmNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.restartWithRecord(4)
		f.connect(nodes[:2]...)
		f.advance(time.Minute)
		require.NoError(t, f.CheckReadiness(), "status needs no majority")
		require.ErrorContains(t, f.checkWitnesses(f.startedAt), "only 2 of 4 servers")
		require.False(t, nodes[0].settings.GetIsCaughtUp())

		f.connect(nodes[2])
		f.advance(time.Second)
		require.NoError(t, f.checkWitnesses(f.startedAt))
		require.True(t, nodes[0].settings.GetIsCaughtUp())
		require.Error(t, f.checkWitnesses(time.Now().Add(time.Second)), "an earlier report does not count")
	})
}

func TestServerWithAnEmptyDiskCountsOnlyIfAllAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.restartWithRecord(3)
		nodes[1].records, nodes[2].records = nil, nil
		f.connect(nodes[:2]...)
		f.advance(time.Minute)
		require.NotEmpty(t, nodes[1].records)
		require.ErrorContains(t, f.checkWitnesses(f.startedAt), "only 1 of 3 servers")

		f.connect(nodes[2])
		f.advance(time.Second)
		require.NoError(t, f.checkWitnesses(f.startedAt))
	})
}

func TestOnlyTheFirstRecordWaitsForStalledServers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleet(3)
		for _, expected := range []time.Duration{witnessStallTimeout, 0} {
			position, startedAt := f.publish("v1").State.Position, time.Now()
			f.exchangeMessages(nodes[0])
			storedCount, witnessCount := f.waitForWitnesses(t.Context(), position)
			require.Equal(t, []int{1, 3}, []int{storedCount, witnessCount})
			require.InDelta(t, expected, time.Since(startedAt), float64(10*time.Millisecond))
		}
	})
}

func TestLoopbackMemberDoesNotResumeBesideAnotherTracker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.submit(record.State{Trackers: record.TrackerGroup{ID: 1, Addresses: []string{"localhost:7070"}}})
		hello := f.startFleet(1)[0].session.hello
		hello.TrackerAddress, hello.ConfiguredAddresses = "ams:7070", []string{"ams:7070"}
		require.NoError(t, f.checkWitnesses(f.startedAt))
		hello.ConfiguredAddresses = []string{"ams:7070", "fra:7070"}
		require.ErrorContains(t, f.checkWitnesses(f.startedAt), `may also denote the tracker at "fra:7070"`)
	})
}
