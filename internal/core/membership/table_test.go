package membership

import (
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

func newMember(name string, port int) topology.Member {
	return topology.Member{Location: topology.Location{Site: "ams"}, Name: name, Address: fmt.Sprintf("192.0.2.1:%d", port)}
}

func TestReplicasConvergeInAnyMergeOrder(t *testing.T) {
	if seed := flag.Lookup("rapid.seed"); seed.Value.String() == "0" {
		require.NoError(t, seed.Value.Set("1"))
	}
	rapid.Check(t, func(t *rapid.T) {
		replicas := []*Table{{}, {}, {}}
		replica, name := rapid.SampledFrom(replicas), rapid.SampledFrom([]string{"a", "b", "c"})
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				table, member := replica.Draw(t, "replica"), newMember(name.Draw(t, "name"), rapid.IntRange(1, 2).Draw(t, "port"))
				require.NoError(t, table.Add(member))
				require.Contains(t, table.ListMembers(), member)
			},
			"remove": func(t *rapid.T) {
				table, removed := replica.Draw(t, "replica"), name.Draw(t, "name")
				require.NoError(t, table.Remove(removed))
				require.True(t, table.IsRemoved(removed))
			},
			"merge": func(t *rapid.T) {
				require.NoError(t, replica.Draw(t, "destination").Merge(replica.Draw(t, "source").ListChanges(0)))
			},
		})
		var forward, backward Table
		for index := range replicas {
			require.NoError(t, forward.Merge(replicas[index].ListChanges(0)))
			require.NoError(t, backward.Merge(replicas[len(replicas)-1-index].ListChanges(0)))
		}
		require.ElementsMatch(t, forward.ListMembers(), backward.ListMembers())
		for _, table := range append(slices.Clone(replicas), &backward) {
			require.NoError(t, table.Merge(&trackerpb.Membership{Members: forward.ListDifferences(table)}))
			require.Equal(t, forward.GetDigest(), table.GetDigest())
		}
	})
}

func TestListChangesReturnsOnlyNewerEntries(t *testing.T) {
	var table Table
	require.NoError(t, table.Add(newMember("a", 1)))
	version := table.GetVersion()
	require.NoError(t, table.Add(newMember("a", 1)))
	require.Empty(t, table.ListChanges(version).GetMembers())
	require.NoError(t, table.Add(newMember("b", 1)))
	require.Len(t, table.ListChanges(version).GetMembers(), 1)
}

func TestAddRejectsInvalidMember(t *testing.T) {
	cases := map[string]topology.Member{
		"name is empty":              newMember("", 1),
		"exceeds the limit of 255":   newMember(strings.Repeat("x", MaxFieldSize+1), 1),
		"without control characters": newMember("a\nb", 1),
		"site is empty":              {Name: "a", Address: "192.0.2.1:1"},
		"expected HOST:PORT":         {Name: "a", Location: topology.Location{Site: "ams"}, Address: "192.0.2.1"},
	}
	for expected, member := range cases {
		require.ErrorContains(t, new(Table).Add(member), expected)
	}
}

func TestAddRejectsEntryAboveLimit(t *testing.T) {
	var table Table
	for index := range MaxEntryCount {
		require.NoError(t, table.Add(newMember(fmt.Sprint(index), 1)))
	}
	require.ErrorContains(t, table.Add(newMember("extra", 1)), "limit of 70736 node names")
	require.NoError(t, table.Remove("0"))
}

func TestReplacedNodesDoNotAccumulate(t *testing.T) {
	var tracker, node Table
	for index := range 3 * MaxTombstoneCount {
		name := "server-" + strconv.Itoa(index)
		require.NoError(t, tracker.Add(topology.Member{Location: topology.Location{Site: "ams"}, Name: name, Address: "host:1"}))
		require.NoError(t, tracker.Remove(name))
		require.True(t, tracker.IsRemoved(name))
		require.NoError(t, node.Merge(&trackerpb.Membership{Members: []*trackerpb.Member{tracker.FindEntry(name)}}))
	}
	require.Len(t, tracker.ListChanges(0).GetMembers(), MaxTombstoneCount)
	require.Equal(t, tracker.GetDigest(), node.GetDigest())
}

func TestRemovalOfALargeSiteReachesTheNodes(t *testing.T) {
	var tracker, node Table
	for index := range 10_000 {
		require.NoError(t, tracker.Add(newMember(strconv.Itoa(index), 1)))
	}
	require.NoError(t, node.MergeTable(&tracker))
	version := tracker.GetVersion()
	for index := range 10_000 {
		require.NoError(t, tracker.Remove(strconv.Itoa(index)))
	}
	require.NoError(t, node.Merge(tracker.ListChanges(version)))
	require.NoError(t, tracker.MergeTable(&node))
	require.Zero(t, len(tracker.ListMembers())+len(node.ListMembers()))
}

func TestChannelsReplicateWithTheirEntry(t *testing.T) {
	var first, second Table
	member := topology.Member{Location: topology.Location{Site: "ams"}, Name: "a", Address: "a:1"}
	for _, channel := range []string{"asr", "tts"} {
		registration := Registration{Member: member, Channels: []string{channel}}
		require.NoError(t, first.Register(registration))
		require.NotEqual(t, first.GetDigest(), second.GetDigest())
		require.NoError(t, second.Merge(first.ListChanges(0)))
		require.True(t, second.IsRegistered(registration))
	}
	require.Error(t, first.Register(Registration{Member: member, Channels: []string{"no/channel"}}))
}

func TestConcurrentChangesOfOneEntryConverge(t *testing.T) {
	member := topology.Member{Name: "a", Address: "a.invalid:1", Location: topology.Location{Site: "s", Rack: "r"}}
	changes := []func(*Table) error{
		func(table *Table) error { return table.MarkDeparted("a", record.Position{Sequence: 1}) },
		func(table *Table) error {
			return table.Register(Registration{Member: member, Channels: []string{"new"}})
		},
		func(table *Table) error {
			return table.Register(Registration{Member: member, Channels: []string{"newer"}})
		},
		func(table *Table) error { return table.RemoveWithCause("a", RemovalExpired) },
		func(table *Table) error { return table.Remove("a") },
	}
	for index, change := range changes {
		for _, otherChange := range changes[:index] {
			var first, second Table
			require.NoError(t, first.Register(Registration{Member: member, Channels: []string{"old"}}))
			require.NoError(t, second.MergeTable(&first))
			require.NoError(t, change(&first))
			require.NoError(t, otherChange(&second))
			require.NotEqual(t, first.GetDigest(), second.GetDigest(), "replicas exchange entries only if their digests differ")
			isRemoved := first.IsRemoved("a")
			require.NoError(t, first.MergeTable(&second))
			require.NoError(t, second.MergeTable(&first))
			require.Equal(t, first.FindEntry("a").String(), second.FindEntry("a").String())
			require.Equal(t, isRemoved, first.IsRemoved("a"))
		}
	}
}
