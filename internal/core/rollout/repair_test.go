package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRetryAfterARepairEndsAHaltOnlyByItsSuccess(t *testing.T) {
	fleet, allServers := newLargeFleet()
	running := Report{RunningName: "v2", RunningPosition: fleet.Position, MaxReloadPercent: 25, MaxFailureCount: 1}
	failed, pending, loaded := running, running, running
	failed.FailedPosition, failed.FailureRecordPosition, failed.FailedName = fleet.Position, fleet.Position, "v2"
	pending.AwaitedPosition, loaded.IsLoaded = fleet.Position, true
	repaired := pending
	repaired.IsRetryAfterRepair = true

	servers := allServers[:4]
	applyReport := func(state State, report Report) State {
		servers[0].Report = report
		return Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	}
	listGranted := func(state State) (indexes []int) {
		for index, server := range servers {
			if state.Assign(fleet, "llm", server.Member, server.Report).GrantedPosition == fleet.Position {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	isHalted := func(state State) bool { return state.Channels["llm"].FindRollout(fleet.Position).IsHalted() }

	state := applyReport(applyReport(State{}, servers[0].Report), failed)
	require.Empty(t, listGranted(applyReport(state, pending)))
	state = applyReport(state, repaired)
	require.Equal(t, []int{0}, listGranted(state))
	state = applyReport(state, pending)
	require.Equal(t, []int{0}, listGranted(state))
	require.Equal(t, HaltSuspended, state.Channels["llm"].FindRollout(fleet.Position).GetHalt(servers[0].Location))
	require.True(t, isHalted(applyReport(state, failed)))
	require.Empty(t, listGranted(applyReport(state, failed)))
	require.False(t, applyReport(state, loaded).Channels["llm"].FindRollout(fleet.Position).HasHalt())
}
