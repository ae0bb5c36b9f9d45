package witness

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestQuorumAtEachThreshold(t *testing.T) {
	// A node is continuous (c), restarted (r), emptied (e) or missing (m).
	nodes := map[rune]Node{'c': {HasAnswered: true, IsContinuous: true}, 'r': {HasAnswered: true}, 'e': {HasAnswered: true, HasLostRecords: true}, 'm': {}}
	// The first node is the origin, and the first three are the witnesses.
	for states, expected := range map[string]struct{ withIntactDisks, withEmptyDisks, withoutTracker bool }{
		"rcccm":    {true, true, true},
		"rccrm":    {true, true, true},
		"rcrcm":    {true, false, true},
		"rmmcc":    {false, false, false},
		"ecccm":    {false, false, false},
		"mcccm":    {false, false, false},
		"mcccc":    {true, false, true},
		"mcccr":    {true, false, true},
		"mrrrr":    {true, false, false},
		"mccce":    {true, false, false},
		"eeeee":    {true, true, true},
		"cccmmmmm": {true, true, true},
		"rrcmmmmm": {true, false, true},
		"rccmmmmm": {true, true, true},
		"rrrmmmmm": {true, false, true},
		"ccmmmmmm": {false, false, false},
		"ccemmmmm": {false, false, false},
	} {
		poll := Poll{Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{OriginNames: []string{"0"}, WitnessNames: []string{"0", "1", "2"}}}}
		for index, state := range states {
			node := nodes[state]
			if node.Name, node.IsOrigin = strconv.Itoa(index), index == 0; !node.IsOrigin {
				poll.Newest.Voters.ServerNames = append(poll.Newest.Voters.ServerNames, node.Name)
			}
			poll.Nodes = append(poll.Nodes, node)
		}
		require.Equal(t, expected.withIntactDisks, poll.CheckResumption(true) == nil, "%s with intact disks", states)
		require.Equal(t, expected.withEmptyDisks, poll.CheckResumption(false) == nil, "%s with empty disks", states)
		require.Equal(t, expected.withoutTracker, poll.CheckQuorum() == nil, "%s without a tracker", states)
	}
}

func TestRecordWithoutVotersAwaitsNoDepartedServerOfAnIntactTracker(t *testing.T) {
	poll := Poll{
		Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{WitnessNames: []string{"origin", "retired"}}},
		Nodes:  []Node{{Name: "origin", IsOrigin: true, HasAnswered: true}, {Name: "running", HasAnswered: true}, {Name: "retired", IsOptional: true}},
	}
	require.NoError(t, poll.CheckResumption(true))
	require.ErrorContains(t, poll.CheckResumption(false), "have not answered: retired")
	poll.Nodes[2].IsOptional = false
	require.ErrorContains(t, poll.CheckResumption(true), "have not answered: retired")
}

func TestEmptiedVoterMakesThePollAwaitOtherOrdinaryServers(t *testing.T) {
	poll := Poll{
		Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{OriginNames: []string{"origin"}}},
		Nodes:  []Node{{Name: "origin", IsOrigin: true, HasAnswered: true, HasLostRecords: true}, {Name: "joined"}, {Name: "pod", IsEphemeral: true}},
	}
	require.ErrorContains(t, poll.CheckResumption(false), "1 of 2 nodes may hold a later command but have not answered: joined")
	require.Equal(t, []string{"origin", "joined"}, poll.ListAwaited())
	poll.Nodes[1].HasAnswered = true
	require.NoError(t, poll.CheckResumption(false))
}

func TestPollAwaitsVotersThatItsMembershipLacks(t *testing.T) {
	poll := Poll{
		Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{OriginNames: []string{"origin"}, ServerNames: []string{"a", "b"}}},
		Nodes:  []Node{{Name: "a", HasAnswered: true, IsContinuous: true}},
	}
	require.ErrorContains(t, poll.CheckResumption(false), "2 of 3 nodes may hold a later command but have not answered: origin, b")
	require.Equal(t, []string{"origin", "b"}, poll.ListAwaited())
}

func TestSnapshotWithoutVotersAwaitsServersThatHaveReturnedSince(t *testing.T) {
	// The first two servers had departed at the time of the snapshot. They have returned, and confirmed a command as half of the servers.
	poll := Poll{
		Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{WitnessNames: []string{"a", "b", "c", "origin"}}},
		Nodes:  []Node{{Name: "a", IsOptional: true}, {Name: "b", IsOptional: true}, {Name: "c", HasAnswered: true}, {Name: "origin", IsOrigin: true, HasAnswered: true}},
	}
	knownissue.ExpectFailure(t, "until a command has named voters, a tracker on a snapshot does not await the servers that it knows as departed", poll.CheckOriginRecords() == nil)
}

func TestUpgradeAwaitsNoRetiredNode(t *testing.T) {
	for _, isEphemeral := range []bool{false, true} {
		poll := Poll{
			Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{WitnessNames: []string{"origin", "retired"}}},
			Nodes: []Node{
				{Name: "origin", IsOrigin: true, HasAnswered: true}, {Name: "running", IsEphemeral: isEphemeral, HasAnswered: true},
				{Name: "retired-origin", IsOrigin: true, IsOptional: true}, {Name: "retired", IsEphemeral: isEphemeral, IsOptional: true},
			},
		}
		require.NoError(t, poll.CheckOriginRecords(), "isEphemeral: %t", isEphemeral)
	}
}

func TestOriginsAloneAreNoQuorumWithoutAnOriginThatJoinedLater(t *testing.T) {
	poll := Poll{
		Newest: record.State{Position: record.Position{Sequence: 1}, Voters: record.Voters{OriginNames: []string{"old"}, WitnessNames: []string{"old"}}},
		Nodes:  []Node{{Name: "old", IsOrigin: true, HasAnswered: true}, {Name: "new", IsOrigin: true}, {Name: "pod", IsEphemeral: true}, {Name: "joined"}},
	}
	for _, isContinuous := range []bool{false, true} {
		poll.Nodes[0].IsContinuous = isContinuous
		require.ErrorContains(t, poll.CheckQuorum(), "have not answered: new")
		require.ErrorContains(t, poll.CheckResumption(false), "have not answered: new")
		require.Equal(t, []string{"new"}, poll.ListAwaited())
	}
	require.ErrorContains(t, poll.CheckResumption(true), "have not answered: new", "the disks may be snapshots")
	require.NoError(t, Poll{Newest: poll.Newest, Nodes: poll.Nodes, HasOwnDisks: true}.CheckResumption(true))
	poll.Nodes[1].HasAnswered = true
	require.NoError(t, poll.CheckQuorum())
	require.NoError(t, poll.CheckResumption(false))
}
