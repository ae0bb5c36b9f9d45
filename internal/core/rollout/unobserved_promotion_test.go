package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestRestartedTrackersKnowTheStepOfAPlanThatTheyHaveStarted(t *testing.T) {
	fleet, servers := newLargeFleet()
	active := fleet.Channels["llm"].Active
	fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{ReleasePosition: active.Position, Steps: []record.Step{{{Server: servers[0].Name}}}}}
	servers[1].IsReachable = false
	for unobservedPosition, expected := range map[record.Position]Phase{newTestRelease("", 1).Position: PhaseAbsent, active.Position: PhaseUnknown} {
		channel := Channel{UnobservedPosition: unobservedPosition}
		channel.addRollout(active.Position, "v2").LacksHistory = true
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}, IsNewCluster: true})
		require.Equal(t, expected, state.Channels["llm"].FindRollout(active.Position).Entries[servers[1].Name].Phase, unobservedPosition)
	}
}

func TestRestartedTrackersSuspectNoEmptyServerInAPlanThatTheyHaveStarted(t *testing.T) {
	fleet, servers := newLargeFleet()
	active := fleet.Channels["llm"].Active
	fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{ReleasePosition: active.Position, Steps: []record.Step{{{Server: servers[0].Name}}}}}
	servers[0].Report, servers[1].Report = Report{RunningName: "v1", RunningPosition: newTestRelease("v1", 1).Position, IsLoaded: true}, Report{}
	for unobservedPosition, expected := range map[record.Position]bool{newTestRelease("", 1).Position: false, active.Position: true} {
		channel := Channel{UnobservedPosition: unobservedPosition}
		channel.addRollout(active.Position, "v2").LacksHistory = true
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}, IsNewCluster: true})
		require.Equal(t, expected, state.Channels["llm"].FindRollout(active.Position).Entries[servers[1].Name].HasLostDisk, unobservedPosition)
	}
}
