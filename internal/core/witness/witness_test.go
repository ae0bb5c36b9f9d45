package witness

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func listCandidates(rackSize int) []Candidate {
	candidates := []Candidate{{Member: topology.Member{Location: topology.Location{Site: "ams"}, Name: "origin", IsOrigin: true}, IsAvailable: true}}
	for _, site := range []string{"ams", "fra", "lon"} {
		for index := range 2 * rackSize {
			location := topology.Location{Site: site, Rack: fmt.Sprint("r", index/rackSize)}
			candidates = append(candidates, Candidate{Member: topology.Member{Location: location, Name: fmt.Sprint(site, index)}, IsAvailable: true})
		}
	}
	return candidates
}

func TestSelectionSpansSitesAndRacksAndKeepsWitnesses(t *testing.T) {
	candidates := listCandidates(2)
	require.Equal(t, []string{"ams0", "fra0", "fra2", "lon0", "origin"}, SelectVoters(record.Voters{}, candidates).WitnessNames)

	previous := record.Voters{WitnessNames: []string{"ams3", "fra1", "lon1", "lon3", "origin"}}
	require.Equal(t, previous.WitnessNames, SelectVoters(previous, candidates).WitnessNames)
	candidates[slices.IndexFunc(candidates, func(candidate Candidate) bool { return candidate.Name == "fra1" })].IsAvailable = false
	actual := SelectVoters(previous, candidates)
	require.Equal(t, []string{"ams3", "fra0", "lon1", "lon3", "origin"}, actual.WitnessNames)
	require.Contains(t, actual.ServerNames, "fra1")

	for index := range candidates[1:] {
		candidates[1+index].IsAvailable = false
	}
	require.Empty(t, SelectVoters(previous, candidates).WitnessNames)
}

func TestVotersOfALargeFleetSpanItsRacksAndAreAvailable(t *testing.T) {
	candidates := listCandidates(40)
	first := SelectVoters(record.Voters{}, candidates)
	require.Len(t, first.ServerNames, record.MaxVoterCount)
	rackCounts := map[topology.Location]int{}
	for _, candidate := range candidates[1:] {
		rackCounts[candidate.Location] += countIf(first.HasName(candidate.Name))
	}
	for location, count := range rackCounts {
		require.GreaterOrEqual(t, count, record.MaxVoterCount/len(rackCounts), location)
	}
	require.Equal(t, first, SelectVoters(first, candidates))

	for index := range candidates {
		candidates[index].IsAvailable = candidates[index].Site == "ams"
	}
	require.Equal(t, "ams", slices.Max(SelectVoters(first, candidates).ServerNames)[:3])
}

func TestVotersAreInProportionToTheSites(t *testing.T) {
	for _, test := range []struct{ siteSizes, expected []int }{
		{[]int{32, 16}, []int{21, 11}}, {[]int{464, 16}, []int{31, 1}}, {[]int{1000, 2, 2}, []int{30, 1, 1}}, {[]int{40, 40}, []int{16, 16}},
	} {
		var candidates []Candidate
		for site, size := range test.siteSizes {
			for index := range size {
				member := topology.Member{Location: topology.Location{Site: fmt.Sprint(site)}, Name: fmt.Sprint(site, "-", index)}
				candidates = append(candidates, Candidate{Member: member, IsAvailable: true})
			}
		}
		voters, actual := SelectVoters(record.Voters{}, candidates), make([]int, len(test.siteSizes))
		for _, name := range voters.ServerNames {
			actual[name[0]-'0']++
		}
		require.Equal(t, test.expected, actual)
		require.Equal(t, voters, SelectVoters(voters, candidates))
	}
}

func TestTrackerHostAloneNeedsHalfOfAllKnownServers(t *testing.T) {
	copies := NewCopies(record.State{Voters: record.Voters{OriginNames: []string{"origin"}, ServerNames: []string{"pilot"}}})
	copies.AddNode(Holder{Name: "origin", IsOrigin: true, IsColocated: true, HasStored: true})
	copies.AddNode(Holder{Name: "pilot", IsColocated: true, HasStored: true})
	copies.AddNode(Holder{Name: "a"})
	require.NoError(t, copies.CheckDurable())
	copies.AddNode(Holder{Name: "b"})
	require.ErrorContains(t, copies.CheckDurable(), "only the tracker's own host")
}

func TestCopies(t *testing.T) {
	voters := record.Voters{OriginNames: []string{"origin"}, ServerNames: []string{"a", "b", "c", "x"}, WitnessNames: []string{"a", "b", "origin"}}
	for name, test := range map[string]struct {
		stored, awaited, exited []string
		expected                bool
	}{
		"no node":                                {},
		"a majority of the witnesses":            {stored: []string{"a", "b"}, awaited: []string{"c", "origin"}, expected: true},
		"a minority of them":                     {stored: []string{"a", "c", "x"}, awaited: []string{"b"}},
		"the origin and one server":              {stored: []string{"origin", "x"}, expected: true},
		"a minority of the servers":              {stored: []string{"a"}, exited: []string{"origin", "b", "c", "x"}},
		"the origin, while a server is silent":   {stored: []string{"origin"}, exited: []string{"a", "b", "c"}},
		"the origin, after every server exited":  {stored: []string{"origin"}, exited: []string{"a", "b", "c", "x"}, expected: true},
		"no witness, while one is silent":        {stored: []string{"c", "x"}, exited: []string{"a", "b"}},
		"no witness, after every witness exited": {stored: []string{"c", "x"}, exited: []string{"a", "b", "origin"}},
		"nodes that no record has named":         {stored: []string{"new", "newer"}, exited: []string{"a", "b", "c", "x", "origin"}},
	} {
		copies := NewCopies(record.State{Voters: voters})
		for _, node := range slices.Concat(test.stored, test.awaited, test.exited) {
			hasExited := slices.Contains(test.exited, node)
			copies.AddNode(Holder{Name: node, IsOrigin: node == "origin", HasStored: slices.Contains(test.stored, node), IsReachable: !hasExited, HasExited: hasExited})
		}
		require.Equal(t, test.expected, copies.IsComplete() && copies.CheckDurable() == nil, name)
	}
}

func TestHalfOfTheWitnessesDoNotCompleteACommand(t *testing.T) {
	copies := NewCopies(record.State{Voters: record.Voters{WitnessNames: []string{"a", "b"}}})
	copies.AddNode(Holder{Name: "a", IsReachable: true, HasStored: true})
	copies.AddNode(Holder{Name: "b", IsReachable: true})
	require.False(t, copies.IsComplete())
}

func TestEphemeralServersConfirmNothing(t *testing.T) {
	copies := NewCopies(record.State{})
	copies.AddNode(Holder{Name: "pod", IsEphemeral: true, HasStored: true})
	require.ErrorContains(t, copies.CheckDurable(), "only ephemeral servers")
	copies.AddNode(Holder{Name: "origin", IsOrigin: true, HasExited: true})
	require.ErrorContains(t, copies.CheckDurable(), "no origin has stored it")
}

func TestNewVotersCountOnlyOnceTheirPredecessorsHaveStoredTheChange(t *testing.T) {
	next := record.State{Position: record.Position{Sequence: 2}, Voters: record.Voters{OriginNames: []string{"old"}}}
	ReplaceVoters(&next, record.Voters{OriginNames: []string{"new", "old"}})
	for _, hasOldStoredVoters := range []bool{false, true} {
		copies := NewCopies(next)
		copies.AddNode(Holder{Name: "new", IsOrigin: true, HasStored: true, HasStoredVoters: true})
		copies.AddNode(Holder{Name: "old", IsOrigin: true, HasStoredVoters: hasOldStoredVoters})
		require.Equal(t, hasOldStoredVoters, copies.CheckDurable() == nil)
		require.Equal(t, hasOldStoredVoters, copies.CanReplaceVoters())
	}
}

func TestVotersWithoutWitnessesAreLessStrictThanPreviousOnesWithAny(t *testing.T) {
	voters := record.Voters{OriginNames: []string{"origin"}, ServerNames: []string{"a", "b"}}
	state := record.State{Voters: voters, PreviousVoters: voters}
	require.False(t, HasStricterPreviousVoters(state))
	state.PreviousVoters.WitnessNames = []string{"a"}
	require.True(t, HasStricterPreviousVoters(state))
}
