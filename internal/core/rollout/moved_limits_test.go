package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

func TestMovedSuccessKeepsItsToleratedPercentage(t *testing.T) {
	fleet, servers := newMovedFleet()
	fleet.Channels["llm"].Plan.MaxFailurePercent = 20
	var channel Channel
	earlier := channel.addRollout(fleet.Channels["llm"].Active.ContinuedPosition, "v2")
	earlier.Result, earlier.ToleratedCount = ResultSucceeded, 2
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Equal(t, 2, state.Channels["llm"].FindRollout(fleet.Position).ToleratedCount)
}

// advanceWithDiscardedHalt returns the state of a plan that continues earlier, after a server has reported the copy of another history's halt by failure.
func advanceWithDiscardedHalt(t *testing.T, earlier Rollout, failure Entry) Channel {
	t.Helper()
	fleet, servers := newMovedFleet()
	channel := fleet.Channels["llm"]
	fleet.Position.Epoch, channel.Plan.MaxFailureCount, channel.Plan.RollsBack = 1, 2, false
	earlier.Position, earlier.ReleaseName, earlier.PredatesCluster, failure.IsHalting = channel.Active.ContinuedPosition, "v2", true, true
	input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}, ListeningTime: LossTimeout}
	state := Advance(State{Channels: map[string]Channel{"llm": {Rollouts: []*Rollout{&earlier}}}}, input)
	encoded, err := proto.Marshal(&trackerpb.FailureBackup{Epoch: 2 * minIntactEpoch, Rollouts: []*trackerpb.RolloutChange{
		{Position: record.EncodePosition(earlier.Position), ReleaseName: "v2", HaltingCount: 1, Entries: []*trackerpb.RolloutEntry{encodeEntry("other", failure)}},
	}})
	require.NoError(t, err)
	servers[1].Report.FailureBackup = FailureBackup(encoded)
	return Advance(state, input).Channels["llm"]
}

func TestCopyOfADiscardedSilenceHaltsNoMovedPlan(t *testing.T) {
	earlier := Rollout{Entries: map[string]Entry{"other": {Phase: PhaseObserved, Presence: PresenceDeparted}}}
	actual := advanceWithDiscardedHalt(t, earlier, Entry{Phase: PhaseObserved, Presence: PresenceLost})
	require.False(t, actual.FindRollout(newTestRelease("", 9).Position).HasHalt())
}

func TestCopyOfADiscardedHaltKeepsTheFailuresThatHaltAMovedPlan(t *testing.T) {
	earlier := Rollout{HaltingCount: 1, Entries: map[string]Entry{"failed": {Phase: PhaseFailed, Cause: "exit status 1", IsHalting: true}}}
	actual := advanceWithDiscardedHalt(t, earlier, Entry{Phase: PhaseFailed, Cause: "-"})
	require.True(t, actual.FindRollout(newTestRelease("", 9).Position).IsHalted())
	require.True(t, actual.FindRollout(newTestRelease("", 2).Position).Entries["failed"].IsHalting)
}

func TestMovedSuccessRepeatsNoFailedHook(t *testing.T) {
	for _, entry := range []Entry{{Phase: PhaseFailed, Cause: "exit status 1"}, {Phase: PhaseExcused}} {
		fleet, servers := newMovedFleet()
		signed, failed := fleet.Channels["llm"], &servers[1]
		failed.Report = Report{RunningName: "discarded", RunningPosition: newTestRelease("", 5).Position, IsLoaded: true, MaxReloadPercent: 100}
		var channel Channel
		earlier := channel.addRollout(signed.Active.ContinuedPosition, "v2")
		entry.RecordPosition = earlier.Position
		earlier.Result, earlier.ToleratedCount, earlier.Entries[failed.Name] = ResultSucceeded, 1, entry
		input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}
		actual := Advance(Advance(State{Channels: map[string]Channel{"llm": channel}}, input), input).Channels["llm"]
		require.Equal(t, BlockFailure, actual.FindBlock(signed, signed.Active, failed.Member, failed.Report), entry)
		require.False(t, actual.FindRollout(signed.Active.Position).HasHalt())
	}
}

func TestRollbackByOmittedMembersChangesNoSuccessOfAMovedPlan(t *testing.T) {
	fleet, servers := newMovedFleet()
	active := fleet.Channels["llm"].Active
	fleet.Position.Epoch = 1
	for position, expected := range map[record.Position]Result{active.Position: ResultSucceeded, active.ContinuedPosition: ResultRolledBack} {
		var channel Channel
		moved := channel.addRollout(active.Position, "v2")
		moved.Result, moved.PredatesCluster, servers[1].Report.RunningPosition = ResultSucceeded, true, position.GetPlanRollbackPosition()
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
		require.Equal(t, expected, state.Channels["llm"].FindRollout(active.Position).Result, position)
	}
}

func TestExcusedSilenceAfterASuccessfulRetryWithholdsNoMovedRelease(t *testing.T) {
	fleet, servers := newMovedFleet()
	signed, silent := fleet.Channels["llm"], &servers[0]
	signed.HaltClearedPosition = newTestRelease("", 4).Position
	fleet.Channels["llm"] = signed
	silent.Report = Report{RunningName: "discarded", RunningPosition: newTestRelease("", 5).Position, IsLoaded: true, MaxReloadPercent: 100}
	var channel Channel
	channel.addRollout(signed.Active.ContinuedPosition, "v2").Entries[silent.Name] = Entry{
		Phase: PhaseObserved, Presence: PresenceLost, RecordPosition: newTestRelease("", 3).Position,
	}
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Equal(t, BlockNone, state.Channels["llm"].FindBlock(signed, signed.Active, silent.Member, silent.Report))
}

func TestFailuresOfMostServersHaltASuccessIfTheyHaveJoinedSinceThen(t *testing.T) {
	fleet, servers := newMovedFleet()
	fleet.Channels["llm"].Plan.MaxFailureCount = 2
	var channel Channel
	succeeded := channel.addRollout(fleet.Position, "v2")
	succeeded.Result, succeeded.StepIndex = ResultSucceeded, 1
	for _, server := range servers {
		succeeded.Entries[server.Name] = Entry{Phase: PhaseFailed, Cause: "exit status 1", HasJoined: true, Location: server.Location}
	}
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Equal(t, HaltFailed, state.Channels["llm"].FindRollout(fleet.Position).Halt)
}

func TestToleratedFailuresThatReachEmptiedTrackersLateHaltNoSuccess(t *testing.T) {
	fleet, servers := newMovedFleet()
	fleet.Channels["llm"].Plan.MaxFailureCount = 2
	var channel Channel
	succeeded := channel.addRollout(fleet.Position, "v2")
	succeeded.Result, succeeded.StepIndex, succeeded.LacksHistory = ResultSucceeded, 1, true
	for index := range servers {
		servers[index].JoinPosition = fleet.Position
		servers[index].Report = Report{RunningName: "v2", RunningPosition: fleet.Position, FailedName: "v2", FailedPosition: fleet.Position, MaxReloadPercent: 100}
	}
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), 2)
	require.False(t, state.Channels["llm"].FindRollout(fleet.Position).HasHalt())
}

func TestToleratedFailureCountsInNoMajorityAfterASuccess(t *testing.T) {
	fleet, servers := newMovedFleet()
	fleet.Channels["llm"].Plan.MaxFailureCount = 2
	var channel Channel
	succeeded := channel.addRollout(fleet.Position, "v2")
	succeeded.Result, succeeded.StepIndex = ResultSucceeded, 1
	for index, server := range servers {
		succeeded.Entries[server.Name] = Entry{Phase: PhaseFailed, Cause: "exit status 1", HasJoined: index == 0, Location: server.Location}
	}
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Len(t, state.ListFailures(fleet, "llm", fleet.Position), 2)
	require.False(t, state.Channels["llm"].FindRollout(fleet.Position).HasHalt())
}
