package fleetstatus_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

// newFleetSnapshot has one server for each letter of states, relative to v2: succeeded, failed, halted, downloading, new, absent, silent in its hook (l),
// unhealthy, or a canary of v3. The controller has recorded their failures, and no success.
func newFleetSnapshot(channel record.Channel, states string) *fleetstatus.Snapshot {
	options := map[rune]fixture.Option{
		's': runsV2, 'f': fixture.WithActive(v2, fleetstatus.HookFailed), 'h': fixture.WithGrantRequest(v2), 'n': fixture.WithDownload(v2, 1, 1), 'a': fixture.WithSilence(time.Minute),
		'd': func(node *fleetstatus.NodeStatus) {
			fixture.WithActive(v1, fleetstatus.HookSucceeded)(node)
			fixture.WithDownload(v2, 1, 1)(node)
		},
		'c': fixture.WithActive(v3, fleetstatus.HookFailed),
		'u': func(node *fleetstatus.NodeStatus) {
			runsV2(node)
			fixture.WithHealth(rollout.HealthUnhealthy)(node)
		},
		'l': func(node *fleetstatus.NodeStatus) {
			fixture.WithActive(v2, fleetstatus.HookRunning)(node)
			fixture.WithSilence(time.Minute)(node)
		},
	}
	snapshot := fixture.NewSnapshot(channel, fixture.NewOrigin("origin", fixture.WithSealed(v1), fixture.WithSealed(v2)))
	for index, state := range states {
		snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer(fmt.Sprint("server-", index), options[state]))
		if entry, isFailure := map[rune]rollout.Entry{'f': fixture.FailedEntry, 'l': fixture.GrantedEntry}[state]; isFailure {
			fixture.EditRollout(snapshot, v2).Entries[fmt.Sprint("server-", index)] = entry
		} else if state == 'h' {
			fixture.EditRollout(snapshot, v2).Halt = rollout.HaltFailed
		}
	}
	return snapshot
}

func TestRollbackTargetIsTheNewestGoodRelease(t *testing.T) {
	const unknown, succeeded = rollout.ResultNone, rollout.ResultSucceeded
	for name, testCase := range map[string]struct {
		states    string
		isCleared bool
		result    rollout.Result
		// The targets of v3 while it is staged, and once it has replaced v2.
		expectedWhileStaged, expectedOnceActive string
	}{
		"success":               {"ssss", false, unknown, "v2", "v2"},
		"one broken server":     {"sssssssf", false, unknown, "v2", "v2"},
		"late failure":          {"ssf", false, succeeded, "v2", "v2"},
		"failure on a third":    {"ssf", false, unknown, "v1", "v1"},
		"halt":                  {"ssssssssssssffh", false, unknown, "v1", "v1"},
		"late halt of a few":    {"ssssssssssssffh", false, succeeded, "v2", "v2"},
		"late halt of half":     {"ssssffhh", false, succeeded, "v1", "v1"},
		"halt of a hundredth":   {strings.Repeat("s", 297) + "ffh", false, unknown, "v2", "v2"},
		"half are silent":       {"ssll", false, unknown, "", ""},
		"most servers silent":   {"slll", false, unknown, "", ""},
		"most are unhealthy":    {"suuu", false, succeeded, "v1", "v1"},
		"one is unhealthy":      {"sssu", false, succeeded, "v2", "v2"},
		"most failures cleared": {"sfff", true, unknown, "v1", "v1"},
		"one straggler":         {"sssd", false, unknown, "v2", "v2"},
		"new servers":           {"ssssnn", false, unknown, "v2", "v2"},
		"hardly begun":          {"sddd", false, unknown, "v2", "v1"},
		"most servers absent":   {"saaa", false, unknown, "v2", ""},
	} {
		t.Run(name, func(t *testing.T) {
			channel := record.Channel{Active: v2, Staged: v3, PastRollouts: []record.PastRollout{{Release: *v1, Outcome: "succeeded", IsGood: true}}}
			if testCase.isCleared {
				channel.HaltClearedPosition = fixture.NewestPosition
			}
			snapshot := newFleetSnapshot(channel, testCase.states)
			findOutcome := newFinder(fleetstatus.OutcomeUnknown)
			fixture.EditRollout(snapshot, v2).Result = testCase.result
			require.Equal(t, testCase.expectedWhileStaged, snapshot.DescribeDeployment(nil, record.DefaultChannel, "v3", findOutcome).RollbackTarget)

			past := snapshot.DescribeRollout(record.DefaultChannel, v2).DescribeReplacement(v3)
			nodes := []fleetstatus.NodeStatus{snapshot.Nodes[0], fixture.NewServer("a", fixture.WithActive(v3, fleetstatus.HookFailed))}
			for _, node := range snapshot.Nodes {
				if node.Report.RecordPosition = v2.Position; !node.IsReachable {
					nodes = append(nodes, node)
				}
			}
			snapshot = fixture.NewSnapshot(record.Channel{Active: v3, PastRollouts: slices.Insert(channel.PastRollouts, 0, past)}, nodes...)
			deployment := snapshot.DescribeDeployment(nil, record.DefaultChannel, "v3", newFinder(fleetstatus.OutcomeUnknown))
			require.Equal(t, testCase.expectedOnceActive, deployment.RollbackTarget)
			require.Equal(t, deployment.RollbackTarget == "", deployment.Reason != "")
		})
	}
}

func TestReleasesOutlastTheirRecords(t *testing.T) {
	snapshot, findOutcome := newFleetSnapshot(record.Channel{Active: v2, Recent: []record.Release{*v2, *v1}}, "s"), newFinder(fleetstatus.OutcomeUnknown)
	snapshot.State.Names = snapshot.State.Names.Bind(record.DefaultChannel, *fixture.NewRelease("v0", 1))
	entries := snapshot.DescribeHistory(nil, record.DefaultChannel, findOutcome).Entries
	require.Len(t, entries, 2)
	require.Equal(t, []any{"v2", fleetstatus.OutcomeSucceeded, "v1", fleetstatus.OutcomeUnknown}, []any{entries[0].Name, entries[0].Outcome, entries[1].Name, entries[1].Outcome})
	for name, expected := range map[string]bool{"v0": true, "v1": true, "v2": false, "v3": false} {
		require.Equal(t, expected, snapshot.DescribeDeployment(nil, record.DefaultChannel, name, findOutcome).IsReplaced, name)
	}
}

func TestUnfinishedRollbackProvesNothingButWithdrawsLaterReleases(t *testing.T) {
	for isGood, expectedTarget := range map[bool]string{true: "v1", false: ""} {
		rollback, failed := *v1, fixture.NewRelease("v4", 9)
		rollback.IsRollback, rollback.Position.Sequence = true, 8
		snapshot := newFleetSnapshot(record.Channel{Active: failed, PastRollouts: []record.PastRollout{
			newFleetSnapshot(record.Channel{Active: &rollback}, "d").DescribeRollout(record.DefaultChannel, &rollback).DescribeReplacement(failed),
			{Release: *v2, Outcome: "succeeded", IsGood: true}, {Release: *v1, Outcome: "superseded", IsGood: isGood},
		}}, "")
		snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer("a", fixture.WithActive(failed, fleetstatus.HookFailed)))
		require.Equal(t, expectedTarget, snapshot.DescribeDeployment(nil, record.DefaultChannel, "v4", newFinder(fleetstatus.OutcomeUnknown)).RollbackTarget)
	}
}

func TestShortSilenceFailsNoRollout(t *testing.T) {
	history := newFleetSnapshot(record.Channel{Active: v2}, "ssl").DescribeHistory(nil, record.DefaultChannel, newFinder(fleetstatus.OutcomeUnknown))
	require.Equal(t, fleetstatus.OutcomeInProgress, history.Entries[0].Outcome)
}

func TestReportedFailureDoesNotOverrideASignedUnknown(t *testing.T) {
	snapshot := newFleetSnapshot(record.Channel{Active: v2, PastRollouts: []record.PastRollout{{Release: *v1, Outcome: "unknown"}}}, "s")
	require.Equal(t, fleetstatus.OutcomeUnknown, snapshot.DescribeHistory(nil, record.DefaultChannel, newFinder(fleetstatus.OutcomeFailed)).Entries[1].Outcome)
}

func TestRecallOfCanariesKeepsTheActiveReleaseGood(t *testing.T) {
	rollback := *v2
	rollback.IsRollback = true
	channel := record.Channel{Active: &rollback, Staged: v3, PastRollouts: []record.PastRollout{{Release: *fixture.NewRelease(v2.Name, 1), Outcome: "succeeded", IsGood: true}}}
	require.Equal(t, "v2", newFleetSnapshot(channel, "ssssssssssssffh").DescribeDeployment(nil, record.DefaultChannel, "v3", newFinder(fleetstatus.OutcomeFailed)).RollbackTarget)
}

func TestBrokenServersDoNotDiscreditARollbackToAGoodRelease(t *testing.T) {
	rollback := *v2
	rollback.IsRollback = true
	withdrawn, original := *v1, *fixture.NewRelease(v2.Name, 0)
	channel := record.Channel{Active: &rollback, Staged: v3, PastRollouts: []record.PastRollout{
		{Release: withdrawn, Outcome: "succeeded", IsGood: true}, {Release: original, Outcome: "succeeded", IsGood: true},
	}}
	for states, expected := range map[string]string{"fddd": "v2", "ssssff": "v2", "fcddd": "v2", "sfff": ""} {
		require.Equal(t, expected, newFleetSnapshot(channel, states).DescribeDeployment(nil, record.DefaultChannel, "v3", newFinder(fleetstatus.OutcomeFailed)).RollbackTarget, states)
	}
}

func TestUndoneRollbackStillWithdrawsReleases(t *testing.T) {
	first, second := fixture.NewRelease("v1", 4), fixture.NewRelease("v3", 5)
	first.IsRollback, second.IsRollback = true, true
	snapshot := newFleetSnapshot(record.Channel{Active: second, PastRollouts: []record.PastRollout{
		{Release: *first, Outcome: "rolled_back"}, {Release: *v3, Outcome: "rolled_back"},
		{Release: *v2, Outcome: "succeeded", IsGood: true}, {Release: *v1, Outcome: "succeeded", IsGood: true},
	}}, "")
	snapshot.Nodes = append(snapshot.Nodes, fixture.NewServer("a", fixture.WithActive(second, fleetstatus.HookFailed)))
	require.Equal(t, "v1", snapshot.DescribeDeployment(nil, record.DefaultChannel, "v3", newFinder(fleetstatus.OutcomeUnknown)).RollbackTarget)
}

func TestFailedHookDoesNotHideTheStallOfTheFix(t *testing.T) {
	server := fixture.NewServer("a", fixture.WithActive(v2, fleetstatus.HookFailed), fixture.WithStall(v3, 1, "disk is full"))
	node := fixture.NewSnapshot(record.Channel{Active: v2, Staged: v3}, server).DescribeNode(&server, record.DefaultChannel, v3)
	require.Equal(t, "activation hook failed: exit status 1; disk is full", node.Reason)
}

func TestHistoryListsAReleaseThatARecoveryHasMoved(t *testing.T) {
	recovery := &record.Record{State: record.State{Position: v2.Position, Action: record.ActionRecoverGroup}}
	history := newFleetSnapshot(record.Channel{Active: v2}, "s").DescribeHistory([]*record.Record{recovery}, record.DefaultChannel, newFinder(fleetstatus.OutcomeUnknown))
	require.Len(t, history.Entries, 2)
	require.Equal(t, []any{"v2", fleetstatus.OutcomeSucceeded}, []any{history.Entries[1].Name, history.Entries[1].Outcome})
}

func TestRecordedSilenceDoesNotOverrideASignedOutcome(t *testing.T) {
	findOutcome := func(*record.Release) fleetstatus.RecordedOutcome {
		return fleetstatus.RecordedOutcome{Outcome: fleetstatus.OutcomeFailed, IsFailureUnconfirmed: true}
	}
	for _, signed := range []fleetstatus.Outcome{fleetstatus.OutcomeRolledBack, fleetstatus.OutcomeSuperseded} {
		snapshot := newFleetSnapshot(record.Channel{Active: v2, PastRollouts: []record.PastRollout{{Release: *v1, Outcome: string(signed)}}}, "s")
		require.Equal(t, signed, snapshot.DescribeHistory(nil, record.DefaultChannel, findOutcome).Entries[1].Outcome)
	}
}

func TestRollbackToAStagedReleaseWithdrawsOnlyLaterPublications(t *testing.T) {
	rollback := fixture.NewRelease(v2.Name, 4)
	rollback.IsRollback = true
	snapshot := fixture.NewSnapshot(record.Channel{Active: rollback, PastRollouts: []record.PastRollout{
		{Release: *v3, Outcome: "succeeded", IsGood: true}, {Release: *v1, Outcome: "succeeded", IsGood: true},
	}}, fixture.NewServer("a", fixture.WithSealed(v1), fixture.WithSealed(v3), fixture.WithActive(rollback, fleetstatus.HookFailed)))
	for _, release := range []*record.Release{v1, v2, v3} {
		snapshot.State.Names = snapshot.State.Names.Bind(record.DefaultChannel, *release)
	}
	require.Equal(t, "v1", snapshot.DescribeDeployment(nil, record.DefaultChannel, "v2", newFinder(fleetstatus.OutcomeUnknown)).RollbackTarget)
}

func TestSucceededReleaseHasARollbackTargetOnlyWhileMostServersAreUnhealthy(t *testing.T) {
	for states, expected := range map[string]string{"ssf": "", "ssu": "", "suu": "v1"} {
		snapshot := newFleetSnapshot(record.Channel{Active: v2, PastRollouts: []record.PastRollout{{Release: *v1, Outcome: "succeeded", IsGood: true}}}, states)
		fixture.EditRollout(snapshot, v2).Result = rollout.ResultSucceeded
		require.Equal(t, expected, snapshot.DescribeDeployment(nil, record.DefaultChannel, "v2", newFinder(fleetstatus.OutcomeUnknown)).RollbackTarget, states)
	}
}

func TestPreviousReleaseIsNotSkippedWhileItIsStaged(t *testing.T) {
	for staged, expectedError := range map[*record.Release]string{nil: "", fixture.NewRelease("v2", 9): `the earlier release "v2" is staged`} {
		snapshot := newFleetSnapshot(record.Channel{Active: v3, Staged: staged, PastRollouts: []record.PastRollout{
			{Release: *v2, Outcome: "succeeded", IsGood: true}, {Release: *v1, Outcome: "succeeded", IsGood: true},
		}}, "")
		target, err := snapshot.FindPreviousRelease(nil, record.DefaultChannel, newFinder(fleetstatus.OutcomeSucceeded))
		if expectedError == "" {
			require.NoError(t, err)
			require.Equal(t, "v2", target.Name)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestServicesThatAreStoppedUnderACordonDiscreditNoRelease(t *testing.T) {
	for cause, isGood := range map[string]bool{"": true, "the health check fails": false} {
		snapshot := newFleetSnapshot(record.Channel{Active: v2}, "uus")
		state := fixture.EditRollout(snapshot, v2)
		state.Result, snapshot.State.CordonedNames = rollout.ResultSucceeded, []string{"server-0", "server-1"}
		for _, name := range snapshot.State.CordonedNames {
			state.Entries[name] = rollout.Entry{Phase: rollout.PhaseLoaded, Cause: cause}
		}
		require.Equal(t, isGood, snapshot.DescribeRollout(record.DefaultChannel, v2).DescribeReplacement(v3).IsGood, cause)
	}
}

func TestPreviousReleaseOfAPlanThatHasRolledBackToTheStagedOneIsTheActiveOne(t *testing.T) {
	channel := record.Channel{
		Active: v3, Staged: fixture.NewRelease("v2", 9), Canaries: []record.Selector{{Server: "server-0"}},
		Plan:         &record.Plan{ReleasePosition: v3.Position, Fallback: v2, RollsBack: true},
		PastRollouts: []record.PastRollout{{Release: *v2, Outcome: "succeeded", IsGood: true}, {Release: *v1, Outcome: "succeeded", IsGood: true}},
	}
	target, err := newFleetSnapshot(channel.ApplyPlanRollback(), "").FindPreviousRelease(nil, record.DefaultChannel, newFinder(fleetstatus.OutcomeSucceeded))
	require.NoError(t, err)
	require.Equal(t, "v2", target.Name)
}
