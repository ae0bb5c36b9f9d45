package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestLogStartsFromNoStateOfMembersThatARecoveryHasOmitted(t *testing.T) {
	omitted := State{Version: 9, RecordPosition: record.Position{Generation: 1, Epoch: 1, Sequence: 5}}
	for _, position := range []record.Position{{Generation: 1, Epoch: 2, Sequence: 1}, {Generation: 2, Sequence: 1}} {
		recovered := State{Version: 7, RecordPosition: position}
		for _, states := range [][2]State{{omitted, recovered}, {recovered, omitted}} {
			log := Log{}.ApplyEntry(NewContribution("a", states[0])).ApplyEntry(NewContribution("b", states[1]))
			require.Equal(t, position, log.State.RecordPosition)
		}
	}
}

// advanceAfterForeignRollback returns the state after a plan's success, and a server that reports the plan's rollback.
// recoveryCount is the number of recoveries since the plan's start.
func advanceAfterForeignRollback(lacksHistory bool, recoveryCount uint64) (State, record.State, Server) {
	return advanceAfterRollback(lacksHistory, recoveryCount, 0)
}

// advanceAfterRollback is advanceAfterForeignRollback for a server whose record has serverEpoch.
func advanceAfterRollback(lacksHistory bool, recoveryCount, serverEpoch uint64) (State, record.State, Server) {
	fleet, servers := newLargeFleet()
	servers[1].RecordPosition = fleet.Position
	fleet.Position.Epoch, servers[1].RecordPosition.Epoch = recoveryCount, serverEpoch
	active := fleet.Channels["llm"].Active
	fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{
		ReleasePosition: active.Position, Steps: []record.Step{{{Server: servers[0].Name}}}, Fallback: newTestRelease("v1", 1), RollsBack: true,
	}}
	servers[0].Report = Report{RunningName: "v2", RunningPosition: active.Position, IsLoaded: true}
	servers[1].Report = Report{RunningName: "v1", RunningPosition: active.Position.GetPlanRollbackPosition(), IsLoaded: true}
	var channel Channel
	rollout := channel.addRollout(active.Position, "v2")
	rollout.Result, rollout.StepIndex, rollout.PredatesCluster, rollout.LacksHistory = ResultSucceeded, 1, true, lacksHistory
	return Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers[:2]}}), fleet, servers[1]
}

func TestRollbackByOmittedMembersChangesNoSuccessWithAKnownHistory(t *testing.T) {
	for lacksHistory, expected := range map[bool]Result{false: ResultSucceeded, true: ResultRolledBack} {
		state, fleet, _ := advanceAfterForeignRollback(lacksHistory, 1)
		require.Equal(t, expected, state.Channels["llm"].FindRollout(fleet.Channels["llm"].Active.Position).Result, "lacksHistory %t", lacksHistory)
	}
}

func TestRollbackThatRestoredTrackersHaveLostOutranksTheirSuccess(t *testing.T) {
	state, fleet, _ := advanceAfterForeignRollback(false, 0)
	require.Equal(t, ResultRolledBack, state.Channels["llm"].FindRollout(fleet.Position).Result)
}

func TestRollbackByARecoveredSideChangesNoSuccessOfTheOther(t *testing.T) {
	state, fleet, _ := advanceAfterRollback(false, 0, 1)
	require.Equal(t, ResultSucceeded, state.Channels["llm"].FindRollout(fleet.Position).Result)
}

func TestServerThatOmittedMembersHaveRolledBackActivatesTheSucceededRelease(t *testing.T) {
	state, fleet, server := advanceAfterForeignRollback(false, 1)
	require.Zero(t, state.Channels["llm"].RollbackPosition)
	selected := SelectRelease(fleet, "llm", server.Member, server.Report, state.Assign(fleet, "llm", server.Member, server.Report))
	isSelectable := selected != nil && selected.Name == "v2" && selected.Position.Compare(server.Report.RunningPosition) > 0
	knownissue.ExpectFailure(t, "the server's position is above that of the active release, so it keeps the fallback until the next command", !isSelectable)
}
