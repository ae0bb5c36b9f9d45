package tracker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// signFirstRecord returns the first record of a fleet whose sole tracker has address.
func (f *fixture) signFirstRecord(groupID uint64, address string) *record.Record {
	signed, err := record.Sign(f.fleet.Operator, record.State{
		Position: record.Position{Sequence: 1, Nonce: groupID}, Trackers: record.TrackerGroup{ID: groupID, Addresses: []string{address}},
	})
	require.NoError(f.t, err)
	return signed
}

func TestEmptyTrackerDoesNotFollowTheStrayNodeThatConnectsFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes, expected := f.startFleet(2), f.signFirstRecord(1, "production:7070")
		for _, peer := range nodes {
			peer.records = []*record.Record{expected}
		}
		stray := newFakeNode("stray", "192.0.2.9:1")
		stray.records = []*record.Record{f.signFirstRecord(2, "staging:7070")}
		require.NoError(t, stray.table.Add(newFakeNode("its peer", "192.0.2.9:2").member))

		f.restart(t.TempDir())
		f.connect(stray)
		f.advance(time.Second)
		f.connect(nodes...)
		f.advance(minCatchUpTime)
		require.NoError(t, f.CheckReadiness())
		require.Equal(t, expected, f.ledger.GetNewest())
		require.Len(t, f.listStates(), len(nodes))
		require.Zero(t, stray.receivedEntryCount)
		require.False(t, stray.settings.GetIsCaughtUp())
		require.Equal(t, fleetstatus.WarningStrayNode, f.listWarnings()[0].Kind)

		f.disconnect(stray)
		require.Empty(t, f.listWarnings())
	})
}

func TestEmptiedNodeDoesNotBringTheMembershipOfAnotherFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.storeAdopted(f.signFirstRecord(1, "production:7070"))
		nodes, emptied := f.startFleet(2), newFakeNode("emptied", "192.0.2.9:1")
		f.connect(emptied)
		require.NoError(t, emptied.table.Add(newFakeNode("its peer", "192.0.2.9:2").member))
		for _, stored := range [][]*record.Record{nil, {f.signFirstRecord(2, "staging:7070")}} {
			emptied.records = stored
			message := emptied.buildReport()
			message.Membership = emptied.table.ListChanges(0)
			require.NoError(t, f.handleMessage(emptied.session, message, time.Now()))
		}
		f.advance(2 * requestRetryDelay)
		require.True(t, emptied.isClosed)
		require.Len(t, f.listStates(), len(nodes))
	})
}

func TestNodeOfASecondHistoryIsDescribedAsUnreachable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.storeAdopted(f.signFirstRecord(1, "production:7070"))
		f.startFleet(2)
		forked, stray := newFakeNode("forked", "192.0.2.9:1"), newFakeNode("stray", "192.0.2.9:2")
		forked.records, stray.records = []*record.Record{f.signFirstRecord(2, "production:7070")}, []*record.Record{f.signFirstRecord(3, "staging:7070")}
		f.connect(forked, stray)
		f.advance(time.Second)
		actual := f.describeForkedNodes()
		require.Len(t, actual, 1)
		require.Equal(t, "forked", actual[0].GetMember().GetName())
		require.Contains(t, actual[0].GetUnreachableReason(), "another history")
	})
}

func TestEmptiedTrackerDoesNotFollowAnotherFleetWhoseTrackersAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		strays, foreign := f.startFleet(3), f.signFirstRecord(2, "staging:7070")
		for _, stray := range strays {
			stray.records = []*record.Record{foreign}
		}
		f.restart(t.TempDir())
		f.connect(strays...)
		f.advance(2 * maxCatchUpTime)
		require.Nil(t, f.ledger.GetNewest())
		require.NoError(t, f.CheckReadiness())

		f.ownAddress = "staging:7070" // The operator has moved the member's name to this tracker.
		f.advance(maxCatchUpTime)
		require.Equal(t, foreign, f.ledger.GetNewest())
	})
}

func TestPinnedTrackerFollowsOnlyItsFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		own, stray, emptiedStray := newFakeNode("own", "192.0.2.9:1"), newFakeNode("stray", "192.0.2.9:2"), newFakeNode("emptied", "192.0.2.9:3")
		own.records, stray.records = []*record.Record{f.signFirstRecord(1, "replaced:7070")}, []*record.Record{f.signFirstRecord(2, "production:7070")}
		emptiedStray.pinnedFleetName = "staging"
		require.NoError(t, f.ledger.PinFleet(own.records[0].State.GetFleetName()))
		f.connect(stray, emptiedStray)
		f.advance(maxCatchUpTime)
		require.Nil(t, f.ledger.GetNewest())
		require.Error(t, f.checkAuthorization(nil, stray.records[0]))

		f.connect(own)
		f.advance(maxCatchUpTime)
		require.Equal(t, own.records[0], f.ledger.GetNewest())
		require.Len(t, f.listStates(), 1)
		require.Len(t, f.listWarnings(), 1)
		require.Contains(t, f.listWarnings()[0].Text, `ignoring nodes ["emptied" "stray"]`)
		require.ErrorContains(t, f.ledger.PinFleet("staging"), "the data directory belongs to")
	})
}
