package operator

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

func TestWaitFailsOnlyForFinalFailures(t *testing.T) {
	type options = []fixture.Option
	runsHook, hasFailed := fixture.WithActive(awaited, fleetstatus.HookRunning), fixture.WithActive(awaited, fleetstatus.HookFailed)
	for name, test := range map[string]struct {
		server        options
		entry         controller.Entry
		halt          controller.Halt
		isRetried     bool
		expectedError error
	}{
		"has yet to get the retry": {options{hasFailed}, fixture.FailedEntry, controller.HaltFailed, true, nil},
		"runs its hook again":      {options{runsHook}, fixture.FailedEntry, controller.HaltFailed, true, nil},
		"has just succeeded":       {options{runsAwaited}, fixture.FailedEntry, controller.HaltFailed, true, nil},
		"is absent for its retry":  {options{hasFailed, isAbsent}, fixture.FailedEntry, controller.HaltFailed, true, ErrActivationFailed},
		"may be cut off":           {options{runsHook, isAbsent}, fixture.GrantedEntry, controller.HaltNone, false, nil},
		"crashed, with a halt":     {options{runsAwaited}, fixture.CrashedEntry, controller.HaltFailed, false, ErrActivationFailed},
		"crashed, without a halt":  {options{runsAwaited}, fixture.CrashedEntry, controller.HaltNone, false, nil},
		"has a new disk":           {options{fixture.WithGrantRequest(awaited)}, fixture.FailedEntry, controller.HaltNone, false, ErrActivationFailed},
	} {
		channel := record.Channel{Active: awaited}
		if test.isRetried {
			channel.HookRetryPosition = fixture.NewestPosition
		}
		snapshot := fixture.NewSnapshot(channel, fixture.NewServer("failed", test.server...), fixture.NewServer("waiting", fixture.WithGrantRequest(awaited)))
		state := fixture.EditRollout(snapshot, awaited)
		if state.Entries["failed"], state.Halt = test.entry, test.halt; test.isRetried {
			snapshot.Controller.RecordPosition.Sequence-- // The controller suspends the halt once it has the retry.
		}
		isDone, err := checkWait(snapshot, UnavailableLimit{percent: 100})
		require.False(t, isDone, name)
		require.ErrorIs(t, err, test.expectedError, name)
	}
}

// checkWait returns the result of a new wait for awaited after snapshot.
func checkWait(snapshot *fleetstatus.Snapshot, limit UnavailableLimit) (isDone bool, err error) {
	channel := snapshot.State.GetChannel(record.DefaultChannel)
	return (&rolloutWait{rollout: newAwaitedRollout(channel, channel.Canaries...), limit: limit, printer: newProgressPrinter(io.Discard)}).handleSnapshot(snapshot)
}

func TestWaitAwaitsTheControllerWhereThatCanRecordTheSuccess(t *testing.T) {
	type servers = []fleetstatus.NodeStatus
	healthy, dead := fixture.NewServer("a", runsAwaited, fixture.WithHealth(controller.HealthHealthy)), fixture.NewServer("dead", isAbsent)
	for name, test := range map[string]struct {
		servers      servers
		result       controller.Result
		groupProblem string
		expected     bool
	}{
		"not recorded":      {servers{healthy, dead}, controller.ResultNone, "", false},
		"recorded":          {servers{healthy, dead}, controller.ResultSucceeded, "", true},
		"no hooks":          {servers{fixture.NewServer("a", runsAwaited)}, controller.ResultNone, "", true},
		"no leader":         {servers{healthy}, controller.ResultNone, "no leader", true},
		"most servers down": {servers{healthy, dead, fixture.NewServer("other", isAbsent)}, controller.ResultNone, "", true},
	} {
		snapshot := fixture.NewSnapshot(record.Channel{Active: awaited}, test.servers...)
		fixture.EditRollout(snapshot, awaited).Result, snapshot.Group.Problem = test.result, test.groupProblem
		isDone, err := checkWait(snapshot, UnavailableLimit{percent: 100})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, isDone, name)
	}
}

func TestUnhealthyServerIsNotDone(t *testing.T) {
	for health, expected := range map[controller.Health][]bool{controller.HealthUnhealthy: {false, true}, controller.HealthUnknown: {false, false}} {
		snapshot := fixture.NewSnapshot(record.Channel{Active: awaited}, fixture.NewServer("a", runsAwaited), fixture.NewServer("b", runsAwaited, fixture.WithHealth(health)))
		fixture.EditRollout(snapshot, awaited).Result = controller.ResultSucceeded
		for maxCount, expectedIsDone := range expected {
			isDone, err := checkWait(snapshot, UnavailableLimit{count: maxCount})
			if health == controller.HealthUnhealthy && maxCount == 0 {
				require.ErrorIs(t, err, ErrActivationFailed)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, expectedIsDone, isDone, "%s with --max-unavailable %d", health, maxCount)
		}
	}
}

func TestFailureOfARemovedServerEndsTheWait(t *testing.T) {
	snapshot := fixture.NewSnapshot(record.Channel{Active: awaited}, fixture.NewServer("a", runsAwaited, fixture.WithHook(0)))
	fixture.EditRollout(snapshot, awaited).Entries["removed"] = fixture.FailedEntry
	_, err := checkWait(snapshot, UnavailableLimit{})
	require.ErrorContains(t, err, "activation failed on removed")
}

func TestWaitNamesATrackerThatDidNotAnswer(t *testing.T) {
	channel := record.Channel{Active: awaited}
	snapshot := fixture.NewSnapshot(channel, fixture.NewServer("a", runsAwaited))
	snapshot.State.Trackers.Addresses, snapshot.Trackers = []string{"first:7070", "second:7070"}, []fleetstatus.Tracker{{Address: "first:7070"}}
	var output strings.Builder
	wait := &rolloutWait{rollout: newAwaitedRollout(channel), printer: newProgressPrinter(&output)}
	_, err := wait.run(t.Context(), snapshotSequence{snapshot})
	require.Contains(t, output.String(), "tracker second:7070 did not answer")
	require.NotContains(t, output.String(), "first:7070")
	require.NoError(t, err)
}

func TestWaitNamesTheHookOfAServerWhoseLastReportWasLost(t *testing.T) {
	channel := record.Channel{Active: awaited}
	snapshot := fixture.NewSnapshot(channel, fixture.NewServer("done", runsAwaited), fixture.NewServer("crashed", fixture.WithDownload(awaited, 1, 1), isAbsent))
	fixture.EditRollout(snapshot, awaited).Entries["crashed"] = fixture.GrantedEntry
	progress, err := newAwaitedRollout(channel).measureProgress(snapshot)
	require.NoError(t, err)
	isComplete, _ := progress.checkCompletion(UnavailableLimit{count: 1})
	require.False(t, isComplete)
	require.Contains(t, progress.describePending(1), "crashed (unreachable, hook running")
}

func TestWaitOmitsOnlyAMinorityOfUnreachableEphemeralServers(t *testing.T) {
	isEphemeral := func(node *fleetstatus.NodeStatus) { node.IsEphemeral = true }
	servers := []fleetstatus.NodeStatus{fixture.NewServer("a", runsAwaited), fixture.NewServer("b", isAbsent, isEphemeral), fixture.NewServer("c", isAbsent, isEphemeral)}
	for serverCount, expected := range map[int]bool{2: true, 3: false} {
		isDone, err := checkWait(fixture.NewSnapshot(record.Channel{Active: awaited}, servers[:serverCount]...), UnavailableLimit{})
		require.NoError(t, err)
		require.Equal(t, expected, isDone, "%d servers", serverCount)
	}
}

func TestRollbackWaitCountsUnreachableEphemeralServers(t *testing.T) {
	rollback := new(*awaited)
	rollback.IsRollback = true
	channel, done := record.Channel{Active: rollback}, fixture.NewServer("a", runsAwaited)
	silent := fixture.NewServer("b", isAbsent, func(node *fleetstatus.NodeStatus) { node.IsEphemeral = true })
	for name, test := range map[string]struct {
		expiredNames  []string
		limit         UnavailableLimit
		expectedError string
	}{
		"removed by an operator": {},
		"expired":                {expiredNames: []string{"b", "earlier"}, expectedError: "may still run the withdrawn release: b;"},
		"expired within a limit": {expiredNames: []string{"b", "earlier"}, limit: UnavailableLimit{count: 1}},
	} {
		wait := &rolloutWait{rollout: newAwaitedRollout(channel), limit: test.limit, printer: newProgressPrinter(io.Discard)}
		isDone, err := wait.handleSnapshot(fixture.NewSnapshot(channel, done, silent))
		require.NoError(t, err, name)
		require.Equal(t, test.limit.count == 1, isDone, name)

		snapshot := fixture.NewSnapshot(channel, done)
		snapshot.ExpiredNames = test.expiredNames
		if isDone, err = wait.handleSnapshot(snapshot); test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError, name)
		}
		require.Equal(t, test.expectedError == "", isDone, name)
	}
}
