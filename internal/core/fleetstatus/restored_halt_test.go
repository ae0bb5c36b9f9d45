package fleetstatus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/test/knownissue"
)

func TestEndOfARestoredHaltIsNoSuccessWhileServersArePending(t *testing.T) {
	runsHook, granted := fixture.WithActive(v2, fleetstatus.HookRunning), rollout.Entry{Phase: rollout.PhaseGranted}
	for name, test := range map[string]struct {
		options              []fixture.Option
		entry                rollout.Entry
		hasLoaded, isPending bool
	}{
		"download":      {options: []fixture.Option{runsV1, fixture.WithDownload(v2, 1, 1)}, isPending: true},
		"grant request": {options: []fixture.Option{runsV1, fixture.WithGrantRequest(v2)}, isPending: true},
		"hook":          {options: []fixture.Option{runsHook}, entry: granted, isPending: true},
		"activated":     {options: []fixture.Option{runsV2}},
		"absent":        {options: []fixture.Option{runsV1, fixture.WithSilence(rollout.LossTimeout)}},
		"new server":    {options: []fixture.Option{fixture.WithDownload(v2, 1, 1)}},
		"exempt hook":   {options: []fixture.Option{runsHook}, entry: rollout.Entry{Phase: rollout.PhaseGranted, IsExempt: true}},
		"repeated hook": {options: []fixture.Option{runsHook}, entry: granted, hasLoaded: true},
	} {
		snapshot := newFleetSnapshot(record.Channel{Active: v2}, "sf")
		snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer("server-2", test.options...))
		state := fixture.EditRollout(snapshot, v2)
		state.Result, state.LacksHistory, state.Halt, state.HaltingCount = rollout.ResultSucceeded, true, rollout.HaltFailed, 1
		state.Entries["server-2"] = test.entry
		if controlled := snapshot.Controller.Channels[record.DefaultChannel]; test.hasLoaded {
			controlled.LoadedPositions = map[string]record.Position{"server-2": v2.Position}
			snapshot.Controller.Channels[record.DefaultChannel] = controlled
		}
		require.Equal(t, fleetstatus.OutcomeFailed, snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome, name)

		// The failure is then tolerated or excused.
		state.Halt, state.HaltingCount = rollout.HaltNone, 0
		for _, state.Entries["server-1"] = range []rollout.Entry{fixture.FailedEntry, {Phase: rollout.PhaseExcused}} {
			status := snapshot.DescribeRollout(record.DefaultChannel, v2)
			require.Equal(t, map[bool]fleetstatus.Outcome{true: fleetstatus.OutcomeInProgress, false: fleetstatus.OutcomeSucceeded}[test.isPending], status.Outcome, name)
			require.Equal(t, !test.isPending, status.HasSucceeded(), name)
			require.Empty(t, status.ListBlockingFailures(), name)
		}
		state.LacksHistory = false
		require.Equal(t, fleetstatus.OutcomeSucceeded, snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome, name)
	}
}

func TestRetryOfAToleratedFailureWithdrawsNoRestoredSuccess(t *testing.T) {
	for name, isSilent := range map[string]bool{"running retry": false, "silent retry": true} {
		snapshot := newFleetSnapshot(record.Channel{Active: v2, Plan: &record.Plan{ReleasePosition: v2.Position, MaxFailureCount: 2}}, "sssfl")
		state, retried := fixture.EditRollout(snapshot, v2), &snapshot.Nodes[len(snapshot.Nodes)-1]
		retry := rollout.Entry{Phase: rollout.PhaseGranted, Cause: "exit status 1", IsRetry: true}
		if retried.IsReachable = !isSilent; isSilent {
			retry.Presence, state.RackHalts = rollout.PresenceSilent, map[topology.Location]rollout.Halt{retried.Location: rollout.HaltSuspended}
		}
		state.Result, state.LacksHistory, state.Entries[retried.Name] = rollout.ResultSucceeded, true, retry
		past := snapshot.DescribeRollout(record.DefaultChannel, v2).DescribeReplacement(v3)
		require.Equal(t, []any{"succeeded", true}, []any{past.Outcome, past.IsGood}, name)
	}
}

func TestPendingServersDiscreditARestoredSuccessOnlyIfTheyAreMostServers(t *testing.T) {
	for states, isGood := range map[string]bool{"sssdd": true, "ssddd": false} {
		snapshot := newFleetSnapshot(record.Channel{Active: v2}, states)
		state := fixture.EditRollout(snapshot, v2)
		state.Result, state.LacksHistory = rollout.ResultSucceeded, true
		require.Equal(t, isGood, snapshot.DescribeRollout(record.DefaultChannel, v2).DescribeReplacement(v3).IsGood, states)
	}
}

func TestEndOfARestoredHaltIsNoSuccessWhileServersAwaitTheirFirstRelease(t *testing.T) {
	snapshot := newFleetSnapshot(record.Channel{Active: v2}, "sfhhhhh")
	state := fixture.EditRollout(snapshot, v2)
	state.Result, state.LacksHistory, state.HaltingCount = rollout.ResultSucceeded, true, 1
	require.Equal(t, fleetstatus.OutcomeFailed, snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome)
	state.Halt, state.HaltingCount, state.Entries["server-1"] = rollout.HaltNone, 0, rollout.Entry{Phase: rollout.PhaseExcused}
	knownissue.ExpectFailure(t, "the success of emptied trackers on one server counts again once the restored halt has ended",
		snapshot.DescribeRollout(record.DefaultChannel, v2).Outcome == fleetstatus.OutcomeSucceeded)
}
