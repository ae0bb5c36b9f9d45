package events

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestRevokedRetryIsAFailureOnlyIfItsHookFails(t *testing.T) {
	t.Parallel()
	newPosition := func(sequence uint64) record.Position { return record.Position{Generation: 1, Sequence: sequence} }
	release := &record.Release{Name: "v1", Position: newPosition(1), SelectedPosition: newPosition(1)}
	fleet, channel := record.State{Position: release.Position}, record.Channel{Active: release}
	server := rollout.Server{Member: topology.Member{Name: "a"}, Report: rollout.Report{AwaitedPosition: release.Position, MaxReloadPercent: 25, MaxFailureCount: 1}}
	var state rollout.State
	details := map[string]string{} // by ID
	advanceState := func() rollout.Entry {
		fleet.Channels = map[string]record.Channel{"llm": channel}
		state = rollout.Advance(state, rollout.Input{Fleet: fleet, Servers: map[string][]rollout.Server{"llm": {server}}})
		current := state.Channels["llm"].FindRollout(release.Position)
		for _, event := range listFailures("llm", current) {
			details[event.ID] = event.Detail
		}
		return current.Entries["a"]
	}
	pending := server.Report
	failHook := func() {
		server.Report.AwaitedPosition, server.Report.FailureCause = record.Position{}, "exit status 1"
		server.Report.FailedName, server.Report.FailedPosition, server.Report.FailureRecordPosition = release.Name, release.Position, fleet.Position
		require.Equal(t, rollout.PhaseFailed, advanceState().Phase)
	}
	advanceState()
	failHook()
	require.Len(t, details, 1)

	fleet.Position, server.Report = newPosition(2), pending
	channel.HookRetryPosition = fleet.Position
	require.Equal(t, rollout.PhaseGranted, advanceState().Phase)
	server.Report.AwaitedPosition, fleet.CordonedNames = record.Position{}, []string{"a"}
	require.Equal(t, rollout.PhaseRetrying, advanceState().Phase)
	require.Len(t, details, 1)
	failHook()
	require.Len(t, details, 2)
}
