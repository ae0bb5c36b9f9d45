package membership

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func newEphemeral(index int) Registration {
	return Registration{Member: newMember("pod-"+strconv.Itoa(index), 1), ExpireAfter: time.Minute}
}

// 100,000 replacements are four days of a fleet of 10,000 that replaces 10% an hour, and twice MaxEntryCount.
func TestExpiredNamesNeitherAccumulateNorReturn(t *testing.T) {
	const fleetSize, replacementCount = 10_000, 100_000
	var tracker, connected, stale Table
	require.NoError(t, tracker.Add(newMember("retired", 1)))
	for index := range fleetSize {
		require.NoError(t, tracker.Register(newEphemeral(index)))
	}
	require.NoError(t, stale.Merge(tracker.ListChanges(0)))
	require.NoError(t, tracker.Remove("retired"))
	var sentVersion uint64
	for index := range replacementCount {
		require.NoError(t, tracker.Remove(newEphemeral(index).Name))
		require.NoError(t, tracker.Register(newEphemeral(fleetSize+index)))
		if (index+1)%1000 == 0 {
			require.NoError(t, connected.Merge(tracker.ListChanges(sentVersion)))
			sentVersion = tracker.GetVersion()
		}
	}
	require.LessOrEqual(t, len(tracker.ListChanges(0).GetMembers()), fleetSize+shardCount*maxShardTombstoneCount+1)
	expected := tracker.GetDigest()
	require.Equal(t, expected, connected.GetDigest())

	require.NoError(t, tracker.Merge(stale.ListChanges(0)))
	require.Equal(t, expected, tracker.GetDigest(), "a stale table has added a removed name")
	require.NoError(t, stale.Merge(tracker.ListChanges(0)))
	require.Equal(t, expected, stale.GetDigest())
	require.Len(t, stale.ListMembers(), fleetSize)
}

func TestConcurrentCompactionsConverge(t *testing.T) {
	const nameCount = 4 * shardCount * maxShardTombstoneCount
	tables := []*Table{{}, {}}
	for tableIndex, table := range tables {
		for index := range nameCount {
			require.NoError(t, table.Register(newEphemeral(index)))
			if index%(2+tableIndex) == 0 {
				require.NoError(t, table.Remove(newEphemeral(index).Name))
			}
		}
	}
	first, second := tables[0].ListChanges(0), tables[1].ListChanges(0)
	require.NoError(t, tables[0].Merge(second))
	require.NoError(t, tables[1].Merge(first))
	require.Equal(t, tables[0].GetDigest(), tables[1].GetDigest())
	for index := 1; index < nameCount; index += 6 {
		require.True(t, tables[0].IsRegistered(newEphemeral(index)), "neither table has removed index %d", index)
	}
}

func TestCauseOfARemovalOutlastsTheNextRemovals(t *testing.T) {
	var table Table
	for index := range 2 * shardCount * maxShardTombstoneCount {
		require.NoError(t, table.Register(newEphemeral(index)))
		require.NoError(t, table.RemoveWithCause(newEphemeral(index).Name, RemovalDeparted))
		require.EqualValues(t, RemovalDeparted, table.FindEntry(newEphemeral(max(index-shardCount, 0)).Name).GetRemovalCause(), "index %d", index)
	}
}

func TestRemovalKeepsTheCleanExitOfAnOrdinaryNode(t *testing.T) {
	var table Table
	require.NoError(t, table.Add(newMember("retired", 1)))
	require.NoError(t, table.MarkDeparted("retired", record.Position{}))
	require.NoError(t, table.Remove("retired"))
	require.EqualValues(t, RemovalDeparted, table.FindEntry("retired").GetRemovalCause())
}
