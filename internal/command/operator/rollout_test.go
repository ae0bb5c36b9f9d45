package operator

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

// The releases of the wait tests, in their order. The tests wait for awaited.
var (
	earlier, awaited, later = fixture.NewRelease("v1", 1), fixture.NewRelease("v2", 2), fixture.NewRelease("v3", 3)

	runsAwaited = fixture.WithActive(awaited, fleetstatus.HookSucceeded)
	isAbsent    = fixture.WithSilence(fleetstatus.AbsenceTimeout)
)

func newAwaitedRollout(channel record.Channel, selectors ...record.Selector) *Rollout {
	return newRollout(fixture.NewSnapshot(channel).State, record.DefaultChannel, awaited.Name, selectors)
}

// addGrantsAndHalts gives each server that runs the hook of awaited a grant under its last record, and halts those that request one.
func addGrantsAndHalts(snapshot *fleetstatus.Snapshot) *fleetstatus.Snapshot {
	for _, node := range snapshot.Nodes {
		switch report := node.Report.FindChannel(record.DefaultChannel); {
		case report == nil:
		case report.AwaitedPosition == awaited.Position && node.IsReachable && !snapshot.State.IsCordoned(node.Name):
			fixture.AddHalt(snapshot, awaited, "removed")
		case report.HasSwitchedTo(awaited) && report.HookState.IsUnfinished() && !node.IsReachable:
			entry := fixture.GrantedEntry
			entry.RecordPosition = node.Report.RecordPosition
			fixture.EditRollout(snapshot, awaited).Entries[node.Name] = entry
		}
	}
	return snapshot
}

func TestClassifyServer(t *testing.T) {
	type options = []fixture.Option
	active, staged := record.Channel{Active: awaited}, record.Channel{Active: earlier, Staged: awaited}
	laterCanary := record.Channel{Active: awaited, Staged: later, Canaries: []record.Selector{{Server: "a"}}}
	otherContent, earlierActivation := fixture.NewRelease("other", 2), fixture.NewRelease(awaited.Name, 1)
	otherContent.Name = awaited.Name
	laterAlias := *later
	laterAlias.ManifestDigest = awaited.ManifestDigest
	cleared := record.Channel{Active: awaited, HaltClearedPosition: fixture.NewestPosition}
	failsAgain := func(node *fleetstatus.NodeStatus) {
		node.Report.Channels[0].FailureRecordPosition = fixture.NewestPosition
	}
	isStale := fixture.WithConfirmation(false)
	lacksRecord := func(node *fleetstatus.NodeStatus) { node.Report.RecordPosition.Sequence-- }
	withHook := func(state fleetstatus.HookState) fixture.Option { return fixture.WithActive(awaited, state) }
	for name, testCase := range map[string]struct {
		channel  record.Channel
		options  options
		expected fleetstatus.Phase
	}{
		"active":                             {active, options{runsAwaited}, phaseDone},
		"active without a hook":              {active, options{withHook(fleetstatus.HookNone)}, phaseDone},
		"report predates the command":        {active, options{runsAwaited, isStale}, phasePending},
		"died before the command":            {active, options{runsAwaited, isAbsent}, fleetstatus.PhaseUnavailable},
		"died after confirming":              {active, options{runsAwaited, isAbsent, fixture.WithConfirmation(true)}, phaseDone},
		"other content at the same position": {active, options{fixture.WithSealed(awaited), fixture.WithActive(otherContent, "")}, phasePending},
		"earlier activation of the content":  {active, options{fixture.WithActive(earlierActivation, "")}, phasePending},
		"runs a later release":               {active, options{fixture.WithSealed(awaited), fixture.WithActive(later, "")}, fleetstatus.PhaseSkipped},
		"canary of a later release":          {laterCanary, options{fixture.WithActive(later, "")}, fleetstatus.PhaseSkipped},
		"later release with the same files":  {laterCanary, options{fixture.WithActive(&laterAlias, "")}, fleetstatus.PhaseSkipped},
		"active but under repair":            {active, options{fixture.WithDownload(awaited, 1, 1), runsAwaited}, phasePending},
		"only holds the release":             {active, options{fixture.WithSealed(awaited)}, phasePending},
		"hook running":                       {active, options{withHook(fleetstatus.HookRunning)}, phasePending},
		"hook failed":                        {active, options{withHook(fleetstatus.HookFailed)}, fleetstatus.PhaseFailed},
		"hook failed before a restart":       {active, options{withHook(fleetstatus.HookFailed), isStale}, phasePending},
		"hook failed, then died":             {active, options{withHook(fleetstatus.HookFailed), isAbsent}, fleetstatus.PhaseFailed},
		"died in the hook":                   {active, options{withHook(fleetstatus.HookRunning), isAbsent}, fleetstatus.PhaseSilent},
		"died in an earlier release's hook":  {active, options{fixture.WithActive(earlier, fleetstatus.HookRunning), isAbsent}, fleetstatus.PhaseUnavailable},
		"hook failed before clear-halt":      {cleared, options{withHook(fleetstatus.HookFailed)}, fleetstatus.PhaseUnavailable},
		"failed and died before clear-halt":  {cleared, options{withHook(fleetstatus.HookFailed), isAbsent}, fleetstatus.PhaseUnavailable},
		"hook failed after clear-halt":       {cleared, options{withHook(fleetstatus.HookFailed), failsAgain}, fleetstatus.PhaseFailed},
		"died in the hook before clear-halt": {cleared, options{withHook(fleetstatus.HookRunning), lacksRecord, isAbsent}, fleetstatus.PhaseUnavailable},
		"died in the hook after clear-halt":  {cleared, options{withHook(fleetstatus.HookRunning), isAbsent}, fleetstatus.PhaseSilent},
		"halted":                             {active, options{fixture.WithGrantRequest(awaited)}, fleetstatus.PhaseHalted},
		"halted before the record":           {active, options{fixture.WithGrantRequest(awaited), lacksRecord}, phasePending},
		"halted on another release":          {active, options{fixture.WithGrantRequest(earlier)}, phasePending},
		"reconnecting":                       {active, options{fixture.WithSilence(time.Second)}, phasePending},
		"never reported":                     {active, options{fixture.WithoutReport}, fleetstatus.PhaseUnavailable},
		"staged":                             {staged, options{fixture.WithSealed(awaited)}, phaseDone},
		"staged before the command":          {staged, options{fixture.WithSealed(awaited), isStale}, phasePending},
		"staged another release":             {staged, options{fixture.WithSealed(later)}, phasePending},
	} {
		t.Run(name, func(t *testing.T) {
			progress, err := newAwaitedRollout(testCase.channel).measureProgress(addGrantsAndHalts(fixture.NewSnapshot(testCase.channel, fixture.NewServer("a", testCase.options...))))
			require.NoError(t, err)
			require.Len(t, progress.servers[testCase.expected], 1, "actual: %v", progress.servers)
		})
	}
}

func TestGrantedServerWithoutAReportIsNotUnavailable(t *testing.T) {
	channel := record.Channel{Active: awaited}
	snapshot := fixture.NewSnapshot(channel, fixture.NewServer("crashed", fixture.WithoutReport), fixture.NewServer("dead", isAbsent))
	fixture.EditRollout(snapshot, awaited).Entries["crashed"] = fixture.GrantedEntry
	fixture.EditRollout(snapshot, earlier).Entries["dead"] = fixture.GrantedEntry
	progress, err := newAwaitedRollout(channel).measureProgress(snapshot)
	require.NoError(t, err)
	result := progress.buildResult()
	require.Equal(t, [][]string{{}, {"dead"}}, [][]string{result.FailedServers, result.UnavailableServers})
}

func TestRolloutIsSupersededOnlyWhenItCannotComplete(t *testing.T) {
	canaries := []record.Selector{{Site: "ams"}}
	restaged := fixture.NewRelease(awaited.Name, 9)
	active, staged := newAwaitedRollout(record.Channel{Active: awaited}), newAwaitedRollout(record.Channel{Staged: awaited})
	canary := newAwaitedRollout(record.Channel{Staged: awaited, Canaries: canaries}, canaries...)
	for name, testCase := range map[string]struct {
		rollout  *Rollout
		channel  record.Channel
		expected error
	}{
		"later publication":      {active, record.Channel{Active: later}, ErrSuperseded},
		"later upload and stage": {active, record.Channel{Active: awaited, Staged: later, Publications: fixture.ListPublications(later)}, nil},
		"rollback to itself":     {active, record.Channel{Active: restaged}, nil},
		"rolled back and staged": {active, record.Channel{Active: earlier, Staged: restaged}, ErrSuperseded},
		"staged, then activated": {staged, record.Channel{Active: awaited}, nil},
		"staged, then replaced":  {staged, record.Channel{Staged: later}, ErrSuperseded},
		"canary aborted":         {canary, record.Channel{Active: earlier, Staged: restaged}, ErrSuperseded},
	} {
		_, err := testCase.rollout.measureProgress(fixture.NewSnapshot(testCase.channel))
		require.ErrorIs(t, err, testCase.expected, name)
	}
}

func TestUnavailableLimit(t *testing.T) {
	for text, expected := range map[string]int{"0": 0, "3": 3, " 1% ": 4, "0.1 %": 0, "2.5%": 12, "100%": 480} {
		var limit UnavailableLimit
		require.NoError(t, limit.UnmarshalText([]byte(text)))
		require.Equal(t, expected, limit.computeCount(480), text)
	}
	for _, text := range []string{"", "%", "-1", "1.5", "101%", "-1%", "NaN%", "two", "0x10"} {
		require.ErrorContains(t, new(UnavailableLimit).UnmarshalText([]byte(text)), "expected a number of servers", text)
	}
}

// snapshotSequence yields its snapshots, and then waits for the end of the context.
type snapshotSequence []*fleetstatus.Snapshot

func (s snapshotSequence) WatchSnapshots(ctx context.Context, _ trackerclient.WatchOptions, handle func(*fleetstatus.Snapshot) (bool, error)) error {
	for _, snapshot := range s {
		if isDone, err := handle(snapshot); isDone || err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestWaitResult(t *testing.T) {
	channel := record.Channel{Active: awaited}
	newSequence := func(servers ...fleetstatus.NodeStatus) snapshotSequence {
		return snapshotSequence{addGrantsAndHalts(fixture.NewSnapshot(channel, servers...))}
	}
	done, dead := fixture.NewServer("done", runsAwaited), fixture.NewServer("dead", isAbsent)
	staleTracker := newSequence(done)
	staleTracker[0].State.Position.Sequence--
	for name, testCase := range map[string]struct {
		snapshots          snapshotSequence
		selectors          []record.Selector
		limit              int
		expectedError      error
		expectedUnfinished []string
		expectedOutput     string
	}{
		"all done":              {snapshots: newSequence(done, fixture.NewOrigin("origin"))},
		"other channel's":       {snapshots: newSequence(done, fixture.NewServer("b", fixture.WithChannel("asr"), isAbsent))},
		"unselected is dead":    {snapshots: newSequence(done, dead), selectors: []record.Selector{{Server: "done"}}},
		"dead within the limit": {snapshots: newSequence(done, dead), limit: 1, expectedUnfinished: []string{"dead"}},
		"dead above the limit": {
			snapshots: newSequence(done, dead), expectedError: context.DeadlineExceeded, expectedUnfinished: []string{"dead"},
			expectedOutput: "Waiting for 1 of 2 servers, all unreachable (--max-unavailable 1 succeeds",
		},
		"none done": {snapshots: newSequence(dead), limit: 1, expectedError: context.DeadlineExceeded, expectedUnfinished: []string{"dead"}},
		"no server": {snapshots: newSequence(), expectedError: context.DeadlineExceeded, expectedOutput: "the first server"},
		"slow server is not excused": {
			snapshots: newSequence(done, fixture.NewServer("slow\x1b", fixture.WithStall(awaited, 250_000, "disk is full"))), limit: 1,
			expectedError: context.DeadlineExceeded, expectedUnfinished: []string{"slow\x1b"}, expectedOutput: `slow\x1b (downloading, 25%: disk is full)`,
		},
		"died in the hook": {
			snapshots: newSequence(done, fixture.NewServer("crashed", fixture.WithActive(awaited, fleetstatus.HookRunning), isAbsent)), limit: 1,
			expectedError: context.DeadlineExceeded, expectedUnfinished: []string{"crashed"}, expectedOutput: "crashed (unreachable, hook running",
		},
		"failed hook": {
			snapshots: newSequence(done, fixture.NewServer("bad", fixture.WithActive(awaited, fleetstatus.HookFailed))), limit: 1,
			expectedError: ErrActivationFailed, expectedUnfinished: []string{"bad"},
		},
		"halted": {
			snapshots: newSequence(done, fixture.NewServer("held", fixture.WithGrantRequest(awaited))), limit: 1,
			expectedError: ErrActivationFailed, expectedUnfinished: []string{"held"},
		},
		"tracker lacks the record": {snapshots: staleTracker, expectedError: context.DeadlineExceeded, expectedOutput: "Waiting for a tracker"},
		"superseded": {
			snapshots:     append(newSequence(fixture.NewServer("slow")), fixture.NewSnapshot(record.Channel{Active: later})),
			expectedError: ErrSuperseded, expectedUnfinished: []string{"slow"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 2*plainLineInterval)
				defer cancel()
				var output strings.Builder
				wait := &rolloutWait{
					rollout: newAwaitedRollout(channel, testCase.selectors...), limit: UnavailableLimit{count: testCase.limit}, printer: newProgressPrinter(&output),
				}
				result, err := wait.run(ctx, testCase.snapshots)
				require.ErrorIs(t, err, testCase.expectedError)
				require.ElementsMatch(t, testCase.expectedUnfinished, result.UnfinishedServers)
				require.Len(t, result.Reasons, result.ServerCount-result.DoneCount)
				require.Contains(t, output.String(), testCase.expectedOutput)
			})
		})
	}
}

// Whatever the servers report, a wait ends as the outcome and the condition of its rollout say, and no upload changes either.
func TestWaitAgreesWithStatus(t *testing.T) {
	activations := []fixture.Option{
		runsAwaited, fixture.WithSealed(awaited), fixture.WithGrantRequest(awaited), fixture.WithDownload(awaited, 1, 1),
		fixture.WithActive(awaited, fleetstatus.HookRunning), fixture.WithActive(awaited, fleetstatus.HookFailed), fixture.WithActive(earlier, fleetstatus.HookFailed),
	}
	rapid.Check(t, func(t *rapid.T) {
		channel := record.Channel{Active: awaited}
		if rapid.Bool().Draw(t, "is cleared") {
			channel.HaltClearedPosition = fixture.NewestPosition
		}
		snapshot := fixture.NewSnapshot(channel, fixture.NewServer("done", runsAwaited))
		for _, name := range []string{"a", "b"} {
			server := fixture.NewServer(name, rapid.SampledFrom(activations).Draw(t, "activation"))
			switch rapid.IntRange(0, 2).Draw(t, "availability") {
			case 1:
				isAbsent(&server)
			case 2:
				snapshot.State.CordonedNames = append(snapshot.State.CordonedNames, name)
			}
			snapshot.Nodes = append(snapshot.Nodes, server)
		}
		snapshot.Group.Problem = "no leader" // so that the servers' reports decide the outcome
		expected := addGrantsAndHalts(snapshot).DescribeChannel(record.DefaultChannel).Headline
		channel.Publications = fixture.ListPublications(later)
		snapshot.State.Channels[record.DefaultChannel] = channel
		progress, err := newAwaitedRollout(channel).measureProgress(snapshot)
		require.NoError(t, err)
		require.Equal(t, expected.Condition, progress.status.Condition)

		isComplete, err := progress.checkCompletion(UnavailableLimit{percent: 100})
		counts := expected.PhaseCounts
		require.Equal(t, counts[fleetstatus.PhaseActive]+counts[fleetstatus.PhaseUnavailable]+counts[fleetstatus.PhaseCleared] == progress.serverCount, isComplete)
		hasRunOnHalf := 2*counts[fleetstatus.PhaseActive] >= progress.serverCount
		require.Equal(t, expected.Outcome == fleetstatus.OutcomeSucceeded, isComplete && hasRunOnHalf)
		if err != nil {
			require.Contains(t, []fleetstatus.ConditionKind{fleetstatus.ConditionFailed, fleetstatus.ConditionHalted}, snapshot.DescribeChannel(record.DefaultChannel).Condition.Kind)
		}
	})
}

func TestWaitDoesNotCallAClearedServerUnreachable(t *testing.T) {
	channel := record.Channel{Active: awaited, HaltClearedPosition: fixture.NewestPosition}
	progress, err := newAwaitedRollout(channel).measureProgress(fixture.NewSnapshot(channel,
		fixture.NewServer("done", runsAwaited), fixture.NewServer("dead", isAbsent), fixture.NewServer("cleared", fixture.WithActive(awaited, fleetstatus.HookFailed))))
	require.NoError(t, err)
	require.Contains(t, progress.describePending(statusNameCount), "all unreachable or excused by clear-halt (--max-unavailable 2")
}
