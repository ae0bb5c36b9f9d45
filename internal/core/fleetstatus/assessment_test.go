package fleetstatus_test

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestHaltThatACommandMayHaveEndedDoesNotCount(t *testing.T) {
	laterPosition := fixture.NewestPosition
	laterPosition.Sequence++
	for _, channel := range []record.Channel{{Active: v2, HaltClearedPosition: laterPosition}, {Active: v2, HookRetryPosition: laterPosition}} {
		status := newFleetSnapshot(channel, "ffh").DescribeRollout(record.DefaultChannel, v2)
		require.False(t, status.IsHalted())
		require.Equal(t, fleetstatus.OutcomeInProgress, status.Outcome)
	}
	snapshot := newFleetSnapshot(record.Channel{Active: v2}, "ffh")
	require.True(t, snapshot.DescribeRollout(record.DefaultChannel, v2).IsHalted())
	snapshot.State.CordonedNames = []string{"server-0", "server-1"}
	require.False(t, snapshot.DescribeRollout(record.DefaultChannel, v2).IsHalted())
}

func TestRolloutWithoutItsHistoryIsHaltedUntilClearHalt(t *testing.T) {
	for expected, channel := range map[fleetstatus.Outcome]record.Channel{
		fleetstatus.OutcomeFailed:     {Active: v2},
		fleetstatus.OutcomeInProgress: {Active: v2, HaltClearedPosition: fixture.NewestPosition},
	} {
		snapshot := fixture.NewSnapshot(channel, fixture.NewServer("a", runsV1, fixture.WithGrantRequest(v2)))
		state := fixture.EditRollout(snapshot, v2)
		state.LacksHistory, state.Halt = true, rollout.HaltFailed
		status := snapshot.DescribeRollout(record.DefaultChannel, v2)
		require.Equal(t, expected, status.Outcome)
		require.Equal(t, expected == fleetstatus.OutcomeFailed, strings.Contains(status.Condition.Detail, fleetstatus.ReasonLostHistory))
	}
}

func TestFailureOnACanaryOfTheFixHasAReason(t *testing.T) {
	server := fixture.NewServer("canary", fixture.WithSealed(v2), fixture.WithActive(v3, fleetstatus.HookSucceeded))
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Staged: v3, Canaries: []record.Selector{{Server: "canary"}}}, server)
	fixture.EditRollout(snapshot, v2).Entries["canary"] = fixture.FailedEntry
	require.Equal(t, "failed: 1 of 1 server: activation hook failed: exit status 1; it now runs release v3", snapshot.DescribeChannel(record.DefaultChannel).Condition.String())
}

func TestWaitingServerHasTheReasonOfTheController(t *testing.T) {
	plan := &record.Plan{ReleasePosition: v2.Position, Steps: []record.Step{{{Server: "c"}}}, BakeDuration: time.Minute}
	for _, test := range []struct {
		plan            *record.Plan
		state           rollout.Rollout
		entry           rollout.Entry // of another server
		groupProblem    string
		expectedReason  string
		expectedKind    fleetstatus.ConditionKind
		expectedOutcome fleetstatus.Outcome
	}{
		{nil, rollout.Rollout{}, rollout.Entry{}, "", "waiting for a slot of rack ams/r1", "activating", "in_progress"},
		{nil, rollout.Rollout{}, rollout.Entry{}, "no leader", "waiting for a majority of the trackers", "stalled", "in_progress"},
		{plan, rollout.Rollout{}, rollout.Entry{}, "", "waiting for step 2 of the plan; step 1 is activating", "activating", "in_progress"},
		{plan, rollout.Rollout{IsBaking: true}, rollout.Entry{}, "", "step 1 is baking until its servers have been healthy for 1m0s", "activating", "in_progress"},
		{plan, rollout.Rollout{}, fixture.FailedEntry, "", "waiting for step 2", "activating", "in_progress"},
		{plan, rollout.Rollout{Halt: rollout.HaltFailed}, fixture.FailedEntry, "", `halted in the fleet: release "v2" has failed on a`, "halted", "activation_failed"},
		{nil, rollout.Rollout{Halt: rollout.HaltFailed}, fixture.FailedEntry, "", `halted in the fleet: release "v2" has failed on a`, "halted", "activation_failed"},
		{nil, rollout.Rollout{}, rollout.Entry{Phase: rollout.PhaseGranted, Location: topology.Location{Site: "ams", Rack: "r1"}}, "", "waiting for a to free a slot", "stalled", "in_progress"},
	} {
		snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Plan: test.plan},
			fixture.NewServer("b", runsV1, fixture.WithGrantRequest(v2)), fixture.NewServer("c", runsV1, fixture.WithGrantRequest(v2)))
		state := fixture.EditRollout(snapshot, v2)
		state.Halt, state.IsBaking, state.Entries["a"], snapshot.Group.Problem = test.state.Halt, test.state.IsBaking, test.entry, test.groupProblem
		status := snapshot.DescribeRollout(record.DefaultChannel, v2)
		require.Contains(t, status.Servers[0].Reason, test.expectedReason)
		require.Equal(t, []any{test.expectedKind, test.expectedOutcome}, []any{status.Condition.Kind, status.Outcome}, test.expectedReason)
	}
}

func TestServerThatWaitsForEarlierTrackersNamesTheUpgrade(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2}, fixture.NewServer("a", runsV1, fixture.WithGrantRequest(v2)))
	snapshot.Trackers = []fleetstatus.Tracker{{}}
	require.Contains(t, snapshot.DescribeFleet("", testTime).Servers[0].Reason, "upgrade every tracker")
}

func TestOnlyTheControllerDeclaresTheSuccessOfServersWithHooks(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2}, fixture.NewServer("a", runsV2, fixture.WithHealth(rollout.HealthHealthy)))
	require.Equal(t, fleetstatus.OutcomeInProgress, snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome)
	fixture.EditRollout(snapshot, v2).Result = rollout.ResultSucceeded
	status := snapshot.DescribeRollout(record.DefaultChannel, v2)
	require.Equal(t, []any{fleetstatus.OutcomeSucceeded, "active: healthy on 1 of 1 server"}, []any{status.Outcome, status.Condition.String()})
	require.Equal(t, fleetstatus.OutcomeInProgress, newFleetSnapshot(record.Channel{Active: v2}, "saaa").DescribeRollout(record.DefaultChannel, v2).Outcome)
}

func TestStatusShowsThatEveryServiceIsDown(t *testing.T) {
	snapshot := newFleetSnapshot(record.Channel{Active: v2}, strings.Repeat("u", 16))
	fixture.EditRollout(snapshot, v2).Result = rollout.ResultSucceeded
	require.Regexp(t, `State: +failed: 16 of 16 servers: health check failed.*\nServers: +16: 16 failed`, fleetstatus.FormatStatus(snapshot, "", fleetstatus.TextOptions{}))
	document, err := json.Marshal(snapshot.DescribeFleet("", testTime))
	require.NoError(t, err)
	require.Contains(t, string(document), `"unhealthy_count":16`)
	require.Equal(t, 16, strings.Count(string(document), `"health":"unhealthy"`))
}

func TestMergeTakesTheNewestControllerAndItsRollback(t *testing.T) {
	channel := record.Channel{Active: v2, Plan: &record.Plan{ReleasePosition: v2.Position, Fallback: v1, RollsBack: true}}
	stale, current := newFleetSnapshot(channel, "l"), newFleetSnapshot(channel, "f")
	current.Controller.Version++
	current.Controller.Channels[record.DefaultChannel] = rollout.Channel{RollbackPosition: channel.GetPlanRollback().Position}
	for _, sources := range [][]fleetstatus.AgedSnapshot{{{Snapshot: stale}, {Snapshot: current}}, {{Snapshot: current}, {Snapshot: stale}}} {
		merged := fleetstatus.MergeSnapshots(sources, fleetstatus.AgedSnapshot{})
		require.Equal(t, "v2", merged.DescribeChannel(record.DefaultChannel).RolledBackRelease)
		entries := merged.DescribeHistory(nil, record.DefaultChannel, newFinder(fleetstatus.OutcomeSucceeded)).Entries
		require.Equal(t, []any{"v1", "by the plan of v2", "v2", fleetstatus.OutcomeFailed}, []any{entries[0].Name, entries[0].Detail, entries[1].Name, entries[1].Outcome})
	}
}

func TestStepThatHasLostItsOnlyServerIsNotBaking(t *testing.T) {
	plan := &record.Plan{ReleasePosition: v2.Position, Steps: []record.Step{{{Server: "c"}}}, BakeDuration: time.Minute}
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Plan: plan},
		fixture.NewServer("b", runsV1, fixture.WithGrantRequest(v2)), fixture.NewServer("c", runsV2))
	fixture.EditRollout(snapshot, v2).IsBaking = true
	require.Equal(t, "step 1 of 2 (c) is baking until its servers have been healthy for 1m0s", snapshot.DescribePlan(record.DefaultChannel, plan).DescribeProgress())

	snapshot.Nodes[1].IsReachable, snapshot.Nodes[1].SilentTime, snapshot.Uptime = false, fleetstatus.AbsenceTimeout, fleetstatus.AbsenceTimeout
	require.False(t, snapshot.DescribePlan(record.DefaultChannel, plan).IsBaking)
	require.Equal(t, "step 1 of 2 (c) has no reachable, uncordoned server", snapshot.DescribePlan(record.DefaultChannel, plan).DescribeProgress())
	require.Contains(t, snapshot.DescribeRollout(record.DefaultChannel, v2).Servers[0].Reason, "step 1 has no reachable, uncordoned server")
}
