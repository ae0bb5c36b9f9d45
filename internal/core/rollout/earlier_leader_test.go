package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestLeaderOfAnEarlierVersionEndsNoHaltOfAStepThatServersHaveJoined(t *testing.T) {
	fleet, servers := newLargeFleet()
	servers = servers[:3]
	active, failed := fleet.Channels["llm"].Active, &servers[0]
	step := record.Step{{Server: servers[0].Name}, {Server: servers[1].Name}, {Server: servers[2].Name}}
	fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{
		ReleasePosition: active.Position, Steps: []record.Step{step}, Fallback: newTestRelease("v1", 1), MaxFailureCount: 2,
	}}
	failed.Report = Report{RunningName: "v2", RunningPosition: active.Position, FailedName: "v2", FailedPosition: active.Position, MaxReloadPercent: 100}
	advance := func(state State, serverCount int) (next State, isHalted bool) {
		next = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:serverCount]}, ListeningTime: LossTimeout})
		return next, next.Channels["llm"].FindRollout(active.Position).IsHalted()
	}
	halted, _ := advance(State{}, 1)
	halted, isHalted := advance(halted, 3)
	require.True(t, isHalted)

	// An earlier version does not decode halting_count, and derives the halt from the present servers.
	encoded := EncodeState(halted)
	for _, rollout := range encoded.GetChannels()[0].GetRollouts() {
		rollout.HaltingCount = 0
	}
	_, isHalted = advance(DecodeState(encoded), 3)
	knownissue.ExpectFailure(t, "a leader without halting_count ends the halt of a step that servers have joined", !isHalted)
}
