package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestImportedFailureEndsOnlyByASuccess(t *testing.T) {
	fleet, servers := newLargeFleet()
	for expected, report := range map[int]Report{
		0: {RunningName: "v2", RunningPosition: fleet.Position, IsLoaded: true},
		1: {RunningName: "fix", RunningPosition: record.Position{Generation: 1, Sequence: 9}, IsLoaded: true},
	} {
		state := State{}.ImportRollout(fleet, "llm", fleet.Position, false, map[topology.Member]ImportedResult{servers[0].Member: ImportedFailure})
		servers[0].Report = report
		state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}})
		require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), expected)
	}
}

func TestImportedFailureOfAnInterruptedHookEndsWithItsReport(t *testing.T) {
	fleet, servers := newLargeFleet()
	for expected, failedPosition := range map[int]record.Position{0: {}, 1: fleet.Position} {
		state := State{}.ImportRollout(fleet, "llm", fleet.Position, false, map[topology.Member]ImportedResult{servers[0].Member: ImportedFailure})
		servers[0].Report = Report{RunningName: "v2", RunningPosition: fleet.Position, FailedPosition: failedPosition}
		state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}})
		require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), expected)
	}
}

func TestImportedCrashOutlastsTheRebootOfItsServer(t *testing.T) {
	fleet, servers := newLargeFleet()
	state := State{}.ImportRollout(fleet, "llm", fleet.Position, false, map[topology.Member]ImportedResult{servers[0].Member: ImportedCrash})
	require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), 1)
	// The hook had succeeded before the crash, and the upgraded agent knows of no fault.
	servers[0].Report = Report{RunningName: "v2", RunningPosition: fleet.Position, IsLoaded: true}
	state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}})
	require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), 1)

	channel := fleet.Channels["llm"]
	channel.HookRetryPosition = newTestRelease("", 3).Position
	fleet.Channels["llm"] = channel
	require.Empty(t, Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}}).ListFailures(fleet, "llm", fleet.Position))
}
