package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestReportOfAWrongVariantFailsNoServer(t *testing.T) {
	fleet, servers := newLargeFleet()
	servers = servers[:3]
	servers[0].Report = Report{RunningName: "v2", IsLoaded: true, MaxReloadPercent: 25}
	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Empty(t, state.ListFailures(fleet, "llm", fleet.Position))
}

// newRelabeledServer returns a server that has entry in the rollout of v2, and requests another variant of v2.
func newRelabeledServer(entry Entry) (record.State, State, Server) {
	fleet, servers := newLargeFleet()
	server := servers[0]
	server.Report.RunningName, server.Report.RunningPosition, entry.Location = "v2", record.Position{}, server.Location
	var channel Channel
	channel.addRollout(fleet.Position, "v2").Entries[server.Name] = entry
	return fleet, State{Channels: map[string]Channel{"llm": channel}}, server
}

func TestHaltWithholdsAnotherVariant(t *testing.T) {
	for _, phase := range []Phase{PhaseLoaded, PhaseFormer} {
		for _, failedNames := range [][]string{{"a"}, {"a", "b"}} {
			fleet, state, server := newRelabeledServer(Entry{Phase: phase})
			for _, name := range failedNames {
				state.Channels["llm"].Rollouts[0].Entries[name] = Entry{Phase: PhaseFailed, Cause: "exit status 1", Location: server.Location}
			}
			state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": {server}}})
			isGranted := state.Assign(fleet, "llm", server.Member, server.Report).Grant.Position == fleet.Position
			require.Equal(t, len(failedNames) < server.Report.MaxFailureCount, isGranted, "phase %d, failures on %q", phase, failedNames)
		}
	}
}

func TestCrashCountsAfterARestartWithOtherLabels(t *testing.T) {
	for _, phase := range []Phase{PhaseGranted, PhaseLoaded} {
		fleet, state, server := newRelabeledServer(Entry{Phase: phase, BootID: 1})
		server.Report.BootID = 2
		state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": {server}}})
		require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), 1)
	}
}

func TestServerThatHasLeftItsStepWaitsForAnotherVariant(t *testing.T) {
	fleet, state, server := newRelabeledServer(Entry{Phase: PhaseLoaded})
	channel := fleet.Channels["llm"]
	channel.Plan = &record.Plan{ReleasePosition: fleet.Position, Steps: []record.Step{{{Labels: "gpu=a100"}}}}
	require.Equal(t, BlockStep, state.Channels["llm"].FindBlock(channel, channel.Active, server.Member, server.Report))
	server.Labels = "gpu=a100"
	require.Equal(t, BlockNone, state.Channels["llm"].FindBlock(channel, channel.Active, server.Member, server.Report))
}
