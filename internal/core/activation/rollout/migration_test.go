package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// newSixthVersionState returns a state with one rollout of v2 that has entries, after an earlier rollout of that name with earlierEntries.
func newSixthVersionState(fleet record.State, halt Halt, entries, earlierEntries []*trackerpb.RolloutEntry) State {
	earlierPosition := fleet.Position
	earlierPosition.Sequence--
	return DecodeState(&trackerpb.ControllerChange{
		Version: 7, RecordPosition: record.EncodePosition(fleet.Position),
		Channels: []*trackerpb.ChannelChange{{Name: "llm", Rollouts: []*trackerpb.RolloutChange{
			{Position: record.EncodePosition(earlierPosition), ReleaseName: "v2", Entries: earlierEntries},
			{Position: record.EncodePosition(fleet.Position), ReleaseName: "v2", Halt: uint32(halt), V6InheritsFailures: true, Entries: entries},
		}}},
	})
}

func TestEntriesOfTheSixthVersionAreMigrated(t *testing.T) {
	fleet, _ := newLargeFleet()
	for name, test := range map[string]struct {
		stored    *trackerpb.RolloutEntry
		expected  Phase
		isFailure bool
	}{
		"absent":            {&trackerpb.RolloutEntry{V6Phase: 1}, PhaseNone, false},
		"granted":           {&trackerpb.RolloutEntry{V6Phase: 3}, PhaseGranted, false},
		"retried":           {&trackerpb.RolloutEntry{V6Phase: 3, Cause: "exit status 1"}, PhaseGranted, true},
		"silent in a hook":  {&trackerpb.RolloutEntry{V6Phase: 3, V6Presence: 2}, PhaseGranted, false},
		"lost in a hook":    {&trackerpb.RolloutEntry{V6Phase: 3, V6Presence: 3}, PhaseFailed, true},
		"observed":          {&trackerpb.RolloutEntry{V6Phase: 4}, PhaseLoaded, false},
		"departed":          {&trackerpb.RolloutEntry{V6Phase: 4, V6Presence: 1}, PhaseFormer, false},
		"lost after a hook": {&trackerpb.RolloutEntry{V6Phase: 4, V6Presence: 3}, PhaseFaulted, true},
		"crashed":           {&trackerpb.RolloutEntry{V6Phase: 4, Cause: "crash"}, PhaseFaulted, true},
		"confirmed":         {&trackerpb.RolloutEntry{V6Phase: 5}, PhaseLoaded, false},
		"failed":            {&trackerpb.RolloutEntry{V6Phase: 6, Cause: "exit status 1"}, PhaseFailed, true},
		"excused":           {&trackerpb.RolloutEntry{V6Phase: 7}, PhaseExcused, false},
	} {
		test.stored.NodeName = "a"
		state := newSixthVersionState(fleet, HaltNone, []*trackerpb.RolloutEntry{test.stored}, nil)
		actual := state.Channels["llm"].FindRollout(fleet.Position).GetEntry("a")
		require.Equal(t, []any{test.expected, test.isFailure}, []any{actual.Phase, actual.isFailure()}, name)
		require.Equal(t, state, DecodeState(EncodeState(state)), name)
	}
}

func TestMigratedHaltStandsUntilACommand(t *testing.T) {
	fleet, servers := newLargeFleet()
	input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:8]}}
	inherited := []*trackerpb.RolloutEntry{{NodeName: "a", V6Phase: 6, Cause: "exit status 1"}}
	state := Advance(Advance(newSixthVersionState(fleet, HaltFailed, nil, inherited), input), input)
	require.Empty(t, listGrantedIndexes(state, fleet, servers[:8]))
	require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), 1)
	input.Fleet.CordonedNames = []string{"a"}
	require.Equal(t, []int{0}, listGrantedIndexes(Advance(state, input), fleet, servers[:8]))
}

func TestRecoveryHaltsAnUnfinishedRollout(t *testing.T) {
	for name, test := range map[string]struct {
		position record.Position
		isHalted bool
	}{
		"command":      {record.Position{Generation: 1, Sequence: 3}, false},
		"key rotation": {record.Position{Generation: 2, Sequence: 1}, false},
		"recovery":     {record.Position{Generation: 1, Epoch: 1, Sequence: 1}, true},
	} {
		fleet, servers := newLargeFleet()
		state := newSixthVersionState(fleet, HaltNone, nil, nil)
		position := fleet.Position
		fleet.Position = test.position
		state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:8]}})
		require.Equal(t, test.isHalted, state.Channels["llm"].FindRollout(position).IsHalted(), name)
	}
}
