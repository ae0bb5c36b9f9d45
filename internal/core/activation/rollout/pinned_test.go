package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// newPinnedRack returns eight servers that have pinned v2, which v3 has replaced.
func newPinnedRack() (record.State, []Server) {
	fleet, servers := newLargeFleet()
	fleet.Position.Sequence++
	fleet.Channels["llm"] = record.Channel{Active: &record.Release{Name: "v3", Position: fleet.Position}}
	for index := range servers[:8] {
		servers[index].Report.PinnedName = "v2"
	}
	return fleet, servers[:8]
}

func listGrantedIndexes(state State, fleet record.State, servers []Server) (indexes []int) {
	for index, server := range servers {
		if state.Assign(fleet, "llm", server.Member, server.Report).Grant.Position != (record.Position{}) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestReplacedReleaseIsGrantedOnlyIfPinnedAndPermitted(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*record.State, []Server)
		expected []int
	}{
		"pinned":          {func(*record.State, []Server) {}, []int{0}},
		"outdated record": {func(_ *record.State, servers []Server) { servers[0].Report.PinnedName = "" }, []int{1}},
		"oldest first":    {func(_ *record.State, servers []Server) { servers[5].Report.RunningPosition.Sequence = 0 }, []int{5}},
		"cordon":          {func(fleet *record.State, servers []Server) { fleet.CordonedNames = []string{servers[0].Name} }, []int{1}},
		"pause":           {func(fleet *record.State, _ []Server) { fleet.Limits.IsPaused = true }, nil},
		"rollback":        {func(fleet *record.State, _ []Server) { fleet.Channels["llm"].Active.IsRollback = true }, nil},
	} {
		fleet, servers := newPinnedRack()
		test.edit(&fleet, servers)
		state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
		require.Equal(t, test.expected, listGrantedIndexes(state, fleet, servers), name)
	}
}

func TestFailuresHaltAReplacedRelease(t *testing.T) {
	fleet, servers := newPinnedRack()
	input, position := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}, servers[0].Report.AwaitedPosition
	state := Advance(State{}, input)
	for index := range 2 {
		require.Equal(t, []int{index}, listGrantedIndexes(state, fleet, servers))
		servers[index].Report = Report{
			RunningName: "v2", RunningPosition: position, FailedName: "v2", FailedPosition: position, FailureRecordPosition: position, MaxReloadPercent: 25, MaxFailureCount: 2,
		}
		state = Advance(state, input)
	}
	require.Empty(t, listGrantedIndexes(state, fleet, servers))
	require.Equal(t, []record.Position{position}, state.Assign(fleet, "llm", servers[2].Member, servers[2].Report).BlockedPositions)
}
