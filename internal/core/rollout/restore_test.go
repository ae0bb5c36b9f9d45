package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/test/knownissue"
)

// newMovedFleet returns a fleet whose plan of v2 and its fallback v1 a recovery has moved from the sequences 2 and 1, and two servers on v1.
func newMovedFleet() (record.State, []Server) {
	fleet, servers := newLargeFleet()
	active, fallback := newTestRelease("v2", 9), newTestRelease("v1", 8)
	active.ContinuedPosition, fallback.ContinuedPosition, fleet.Position = fleet.Position, servers[0].Report.RunningPosition, active.Position
	fleet.Channels["llm"] = record.Channel{Active: active, Plan: &record.Plan{
		ReleasePosition: active.Position, Steps: []record.Step{{{Server: servers[0].Name}}}, BakeDuration: time.Hour, Fallback: fallback, RollsBack: true,
	}, Moves: []record.Move{{From: active.ContinuedPosition, To: active.Position}, {From: fallback.ContinuedPosition, To: fallback.Position}}}
	return fleet, servers[:2]
}

func TestConfirmationWithoutThePlanProvesNoSuccess(t *testing.T) {
	for isWithoutPlan, expected := range map[bool]Result{true: ResultNone, false: ResultSucceeded} {
		fleet, servers := newMovedFleet()
		servers[0].Report = Report{RunningName: "v2", RunningPosition: newTestRelease("", 2).Position, IsLoaded: true, IsConfirmed: true, IsConfirmedWithoutPlan: isWithoutPlan}
		state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
		require.Equal(t, expected, state.Channels["llm"].FindRollout(fleet.Position).Result)
	}
}

func TestMovedFallbackReplacesOnlyADiscardedRelease(t *testing.T) {
	fleet, servers := newMovedFleet()
	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	for running, expected := range map[*record.Release]*record.Release{newTestRelease("v1", 1): nil, newTestRelease("discarded", 5): fleet.Channels["llm"].Plan.Fallback} {
		member, report := servers[1].Member, Report{RunningName: running.Name, RunningPosition: running.Position}
		require.Equal(t, expected, SelectRelease(fleet, "llm", member, report, state.Assign(fleet, "llm", member, report)), running.Name)
	}
}

func TestFailureOfARenamedReleaseIsNotInherited(t *testing.T) {
	for recentName, expected := range map[string]int{"v2": 1, "v2~0123abcd": 0} {
		fleet, servers := newMovedFleet()
		channel, failed := fleet.Channels["llm"], newTestRelease(recentName, 5)
		channel.Recent = []record.Release{*failed}
		fleet.Channels["llm"], servers[1].Report.FailedName, servers[1].Report.FailedPosition = channel, "v2", failed.Position
		require.Len(t, Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}).ListFailures(fleet, "llm", fleet.Position), expected)
	}
}

func TestRollbackOfAnotherHistoryChangesNoSuccess(t *testing.T) {
	fleet, servers := newMovedFleet()
	var channel Channel
	channel.addRollout(fleet.Position, "v2").Result, servers[1].Report.RunningPosition = ResultSucceeded, fleet.Position.GetPlanRollbackPosition()
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Zero(t, state.Channels["llm"].RollbackPosition)
}

func TestMovedPlanKeepsItsSuccess(t *testing.T) {
	fleet, servers := newMovedFleet()
	var channel Channel
	channel.addRollout(fleet.Channels["llm"].Active.ContinuedPosition, "v2").Result = ResultSucceeded
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Equal(t, ResultSucceeded, state.Channels["llm"].FindRollout(fleet.Position).Result)
}

func TestMovedFallbackKeepsItsFailuresTolerated(t *testing.T) {
	for toleratedCount, expected := range map[int]Halt{1: HaltFailed, 2: HaltNone} {
		fleet, servers := newMovedFleet()
		fallback := fleet.Channels["llm"].Plan.Fallback
		var channel Channel
		earlier := channel.addRollout(fallback.ContinuedPosition, "v1")
		earlier.Result, earlier.ToleratedCount = ResultSucceeded, toleratedCount
		for index := range servers {
			servers[index].Location, servers[index].Report.IsLoaded, servers[index].Report.MaxFailureCount = servers[0].Location, false, 2
			earlier.Entries[servers[index].Name] = Entry{Phase: PhaseFailed, Cause: "exit status 1", Location: servers[0].Location}
		}
		input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}}
		moved := Advance(Advance(State{Channels: map[string]Channel{"llm": channel}}, input), input).Channels["llm"].FindRollout(fallback.Position)
		require.Equal(t, expected, moved.GetHalt(servers[0].Location), "%d tolerated failures", toleratedCount)
	}
}

func TestMovedPublicationKeepsItsSuccess(t *testing.T) {
	for _, expected := range []Result{ResultNone, ResultSucceeded} {
		fleet, servers := newMovedFleet()
		active := fleet.Channels["llm"].Active
		fleet.Channels["llm"] = record.Channel{Active: active}
		var channel Channel
		channel.addRollout(active.ContinuedPosition, "v2").Result = expected
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
		require.Equal(t, expected, state.Channels["llm"].FindRollout(fleet.Position).Result)
	}
}

// newSuccessBackup returns a server's copy of the success of v2 at position.
func newSuccessBackup(t *testing.T, position record.Position) FailureBackup {
	t.Helper()
	encoded, err := proto.Marshal(&trackerpb.FailureBackup{Epoch: 9, Rollouts: []*trackerpb.RolloutChange{
		{Position: record.EncodePosition(position), ReleaseName: "v2", Result: uint32(ResultSucceeded)},
	}})
	require.NoError(t, err)
	return FailureBackup(encoded)
}

// findResultAfterACrash returns the result of a moved plan in a new cluster, if a server reports a crash at its earlier position.
func findResultAfterACrash(backup FailureBackup) Result {
	fleet, servers := newMovedFleet()
	earlier := fleet.Channels["llm"].Active.ContinuedPosition
	servers[0].Report = Report{RunningName: "v2", RunningPosition: earlier, IsLoaded: true, Fault: "crashed", FaultRecordPosition: earlier, MaxReloadPercent: 100}
	servers[1].Report.FailureBackup = backup
	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}, IsNewCluster: true, ListeningTime: LossTimeout})
	return state.Channels["llm"].FindRollout(fleet.Position).Result
}

func TestCopyOfASuccessPrecedesACrashAtTheEarlierPosition(t *testing.T) {
	fleet, _ := newMovedFleet()
	require.Equal(t, ResultSucceeded, findResultAfterACrash(newSuccessBackup(t, fleet.Channels["llm"].Active.ContinuedPosition)))
}

func TestSuccessThatOnlyAnOmittedTrackerKnewIsFinal(t *testing.T) {
	knownissue.ExpectFailure(t, "without a copy of the success, a later crash rolls the plan back", findResultAfterACrash("") == ResultRolledBack)
}

func TestCopyOfADiscardedSuccessEndsNoHaltOfAMovedPlan(t *testing.T) {
	fleet, servers := newMovedFleet()
	fleet.Channels["llm"].Plan.RollsBack = false
	earlier := fleet.Channels["llm"].Active.ContinuedPosition
	servers[0].Report.FailedName, servers[0].Report.FailedPosition, servers[0].Report.FailureCause = "v2", earlier, "exit status 1"
	var channel Channel
	channel.addRollout(earlier, "v2").PredatesCluster = true
	input := Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}, ListeningTime: LossTimeout}
	state := Advance(State{Channels: map[string]Channel{"llm": channel}}, input)
	require.True(t, state.Channels["llm"].FindRollout(fleet.Position).IsHalted())
	servers[1].Report.FailureBackup = newSuccessBackup(t, earlier)
	actual := Advance(Advance(state, input), input).Channels["llm"].FindRollout(fleet.Position)
	require.Equal(t, ResultNone, actual.Result)
	require.True(t, actual.IsHalted())
}

func TestCopyOfADiscardedPromotionEndsNoFailureOfACanary(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		fleet, servers := newMovedFleet()
		staged := fleet.Channels["llm"].Active
		earlier := staged.ContinuedPosition
		if !isMoved {
			staged = newTestRelease("v2", 2)
		}
		fleet.Channels["llm"] = record.Channel{Active: newTestRelease("v1", 1), Staged: staged}
		var channel Channel
		rollout := channel.addRollout(earlier, "v2")
		rollout.PredatesCluster, rollout.Entries[servers[0].Name] = true, Entry{Phase: PhaseObserved, Cause: "crashed", IsCanary: true, Location: servers[0].Location}
		servers[1].Report.FailureBackup = newSuccessBackup(t, earlier)
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
		require.Len(t, state.ListFailures(fleet, "llm", staged.Position), 1, "moved: %t", isMoved)
	}
}

func TestCopyOfADiscardedPromotionEndsNoFailureOfARestagedCanary(t *testing.T) {
	first, earlier := newTestRelease("v1", 1), newTestRelease("v2", 2)
	for name, selected := range map[string]record.Channel{
		"staged again":       {Active: first, Staged: newTestRelease("v2", 4)},
		"published again":    {Active: newTestRelease("v2", 4)},
		"other staged":       {Active: first, Staged: newTestRelease("v3", 3)},
		"earlier canary":     {Active: first, Staged: newTestRelease("v3", 3), EarlierCanaries: []record.EarlierCanary{{Release: *earlier}}},
		"promoted, replaced": {Active: newTestRelease("v3", 3), PastRollouts: []record.PastRollout{{Release: *earlier}, {Release: *first, IsGood: true}}},
	} {
		fleet, servers := newMovedFleet()
		fleet.Channels["llm"] = selected
		var channel Channel
		rollout := channel.addRollout(earlier.Position, "v2")
		rollout.PredatesCluster, rollout.Entries[servers[0].Name] = true, Entry{Phase: PhaseObserved, Cause: "crashed", IsCanary: true, Location: servers[0].Location}
		servers[1].Report.FailureBackup = newSuccessBackup(t, earlier.Position)
		state := Advance(State{Channels: map[string]Channel{"llm": channel}}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
		assert.Len(t, state.ListFailures(fleet, "llm", earlier.Position), 1, name)
		if staged := selected.Staged; staged != nil && staged.Name == "v2" {
			assert.Len(t, state.ListFailures(fleet, "llm", staged.Position), 1, name)
		}
	}
}
