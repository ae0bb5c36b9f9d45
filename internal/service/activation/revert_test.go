package activation

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

func TestCancelledRevertLeavesTheServiceOfAFinishedHook(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	// The first hook starts a service, which holds a lock until the directory is removed. The hook of the revert blocks.
	activator := server.openActivator(fmt.Sprintf(`cd '%s'; [ "$1" = v1 ] || exit 1
		if [ -e serving ]; then touch reverting; sleep 600; fi
		flock lock sh -c 'touch serving; while [ -e serving ]; do sleep 0.05; done' &`, server.directory))
	good := server.newCandidate("v1", 1)
	require.NoError(t, activator.Activate(t.Context(), good))
	waitForFile(t, filepath.Join(server.directory, "serving"))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v2", 2)))
	cancelAtFile(t, filepath.Join(server.directory, "reverting"), ErrSuperseded, func(ctx context.Context) error { return activator.Revert(ctx, good.Release.GetID(), good.Switch) })
	require.True(t, isLocked(t, filepath.Join(server.directory, "lock")))
}

func TestFailedReleaseWithTheLastGoodFilesIsReverted(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, good, renamed := server.openActivator(`[ "$1" = v1 ]`), server.newCandidate("v1", 1), server.newCandidate("v1", 2)
	renamed.Release.Name = "v2"
	require.NoError(t, activator.Activate(t.Context(), good))
	require.NoError(t, activator.Activate(t.Context(), renamed))
	require.NoError(t, activator.Revert(t.Context(), good.Release.GetID(), good.Switch))
	status := activator.GetStatus()
	require.Equal(t, []any{"v1", fleetstatus.HookSucceeded, true}, []any{status.Name, status.HookState, status.IsReverted()})
}

// setChannel makes channel the default one of the activator's newest record.
func setChannel(activator *Activator, channel record.Channel) {
	activator.config.Group.config.Attempts.getState = func() record.State {
		return record.State{Channels: map[string]record.Channel{record.DefaultChannel: channel}}
	}
}

func TestRevertNeedsNoHistory(t *testing.T) {
	server := newTestDisk(t)
	good := server.newCandidate("v1", 1)
	server.revertsOnFailure, server.activeDigest = true, good.Release.GetID()
	activator := server.openActivator(`[ "$1" = v1 ]`)
	setChannel(activator, record.Channel{Recent: []record.Release{*good.Release}})
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v2", 2)))
	require.NoError(t, activator.Revert(t.Context(), good.Release.GetID(), good.Switch))
	require.Equal(t, fleetstatus.HookSucceeded, activator.GetStatus().HookState)
}

func TestRevertFollowsAMissedRollback(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, rollback := server.openActivator(`[ "$1" = withdrawn ]`), server.newCandidate("v1", 3)
	setChannel(activator, record.Channel{ReplacedRollback: rollback.Release, Recent: []record.Release{*rollback.Release}})
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("withdrawn", 2)))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("fix", 4)))
	require.NoError(t, activator.Revert(t.Context(), activator.GetStatus().LastGoodDigest, rollback.Switch))
	require.Equal(t, "v1", activator.GetStatus().Name)
	require.False(t, activator.GetStatus().NeedsRevert, "although the hook of the revert has failed")
}

func TestRevertSkipsARollbackWhoseHookHasFailed(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, good, rollback := server.openActivator(`[ "$1" = v2 ]`), server.newCandidate("v2", 2), server.newCandidate("v1", 3)
	setChannel(activator, record.Channel{ReplacedRollback: rollback.Release, Recent: []record.Release{*rollback.Release}})
	for _, candidate := range []Candidate{good, rollback, server.newCandidate("v3", 4)} {
		require.NoError(t, activator.Activate(t.Context(), candidate))
	}
	require.Equal(t, good.Release.GetID(), activator.GetStatus().LastGoodDigest)
}

func TestRevertSkipsARollbackThatIsNoLongerRecent(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, good := server.openActivator(`[ "$1" = v2 ]`), server.newCandidate("v2", 2)
	setChannel(activator, record.Channel{ReplacedRollback: server.newCandidate("v1", 3).Release})
	require.NoError(t, activator.Activate(t.Context(), good))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v12", 20)))
	require.Equal(t, good.Release.GetID(), activator.GetStatus().LastGoodDigest)
}

func TestRevertOfACanaryFollowsTheActiveRollback(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, rollback := server.openActivator(`[ "$1" != fix ]`), server.newCandidate("v1", 3)
	rollback.Release.IsRollback = true
	setChannel(activator, record.Channel{Active: rollback.Release, Recent: []record.Release{*rollback.Release}})
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("withdrawn", 2)))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("fix", 4)))
	require.NoError(t, activator.Revert(t.Context(), activator.GetStatus().LastGoodDigest, rollback.Switch))
	require.Equal(t, "v1", activator.GetStatus().Name)
}

func TestRevertSkipsAnUndoneRollback(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, good, rollback := server.openActivator(`[ "$1" = v2 ]`), server.newCandidate("v2", 2), server.newCandidate("v1", 3)
	setChannel(activator, record.Channel{
		ReplacedRollback: rollback.Release, Recent: []record.Release{*rollback.Release},
		PastRollouts: []record.PastRollout{{Release: *server.newCandidate("v2", 4).Release, IsGood: true}},
	})
	require.NoError(t, activator.Activate(t.Context(), good))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v3", 5)))
	require.Equal(t, good.Release.GetID(), activator.GetStatus().LastGoodDigest)
}

func TestHistoryIsIncompleteIfNoSymlinkShowsWhetherASwitchTookPlace(t *testing.T) {
	server := newTestDisk(t)
	activator := server.openActivator("")
	activator.StoreCompletePosition(record.Position{})
	require.NotNil(t, server.openActivator("").GetCompletePosition())
	require.NoError(t, activator.prepareHistory(newEntry(server.newCandidate("v1", 1).Release)))
	require.Nil(t, server.openActivator("").GetCompletePosition())
}

func TestRunningHookInTheHistorysBackupCausesNoRevert(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, release := server.openActivator("true"), server.newCandidate("v2", 2).Release
	running := newEntry(release)
	running.HookState = fleetstatus.HookRunning
	stored := history{}.addEntry(newEntry(server.newCandidate("v1", 1).Release)).addEntry(running)
	activator.RestoreBackup(&Backup{stored}, record.State{Channels: map[string]record.Channel{record.DefaultChannel: {Recent: []record.Release{*release}}}})
	require.Equal(t, fleetstatus.HookPending, activator.GetStatus().HookState)
}

func TestRestoreExcusesAnUnfinishedHookOnlyOnce(t *testing.T) {
	repeated := history{}.addEntry(entry{Name: "v2", HookState: fleetstatus.HookRunning}).markRestored().getLatest()
	repeated.HookState = fleetstatus.HookRunning
	require.Equal(t, repeated, history{}.addEntry(repeated).markRestored().getLatest())
}

func TestRepeatedRollbackToTheLoadedReleaseRunsNoHook(t *testing.T) {
	server := newTestDisk(t)
	activator := server.openActivator(fmt.Sprintf(`mkdir '%s/loaded'`, server.directory)) // fails on its second run
	for index := range uint64(3) {
		require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1+index)))
		require.Equal(t, fleetstatus.HookSucceeded, activator.GetStatus().HookState)
	}
}

func TestRestoreExcusesAnUnfinishedHookThatIsExemptFromHalts(t *testing.T) {
	stored := history{}.addEntry(entry{Name: "v1", HookState: fleetstatus.HookRunning, IsExemptFromHalt: true})
	require.Equal(t, fleetstatus.HookPending, stored.markRestored().getLatest().HookState)
}

func TestFirstCrashDuringTheHookOfAProvenReleaseCausesNoRevert(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, rollback := server.openActivator("true"), server.newCandidate("v1", 3)
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v2", 2)))
	next := newEntry(rollback.Release)
	next.HookState, server.activeDigest = fleetstatus.HookPending, rollback.Release.GetID()
	for _, expected := range []bool{false, true} {
		require.NoError(t, activator.prepareHistory(next)) // The process crashes after this write.
		activator = server.openActivator("true")
		require.Equal(t, expected, activator.GetStatus().NeedsRevert)
		require.False(t, activator.GetStatus().HasHookCrashed, "a pause or a halt would withhold the hook that replaces the revert")
		next = activator.getHistory().getLatest()
	}
}

func TestRevertFollowsAMissedRollbackBeforeARecall(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, withdrawn := server.openActivator(`[ "$1" = v2 ]`), server.newCandidate("v2", 2)
	rollback, recall := server.newCandidate("v1", 3).Release, server.newCandidate("v3", 5).Release
	rollback.IsRollback, recall.IsRollback = true, true
	setChannel(activator, record.Channel{ReplacedRollback: recall, Recent: []record.Release{*recall, *rollback, *withdrawn.Release}, PastRollouts: []record.PastRollout{
		{Release: *rollback, IsGood: true}, {Release: *withdrawn.Release}, {Release: *server.newCandidate("v1", 1).Release},
	}})
	state := activator.config.Group.getState()
	for _, release := range []*record.Release{rollback, withdrawn.Release, recall} {
		state.Names = state.Names.Bind(record.DefaultChannel, *release)
	}
	activator.config.Group.config.Attempts.getState = func() record.State { return state }
	require.NoError(t, activator.Activate(t.Context(), withdrawn))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v5", 6)))
	require.True(t, activator.GetStatus().NeedsRevert)
	require.Equal(t, recall.GetID(), activator.GetStatus().LastGoodDigest)
	require.Equal(t, rollback, findMissedRollback(state, record.DefaultChannel, newEntry(withdrawn.Release), newEntry(recall)), "the hook of the recall has failed")
}

func TestRestoredServerRevertsToAGoodRolloutAfterItsBackup(t *testing.T) {
	for name, test := range map[string]struct {
		isRestored, isGood bool
		caughtUpSequence   uint64
		expectedName       string
	}{
		"good rollout before the restore":   {true, true, 2, "v2"},
		"good rollout after the restore":    {true, true, 1, "v1"},
		"failed rollout before the restore": {true, false, 2, "v1"},
		"no restore":                        {false, true, 2, "v1"},
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestDisk(t)
			server.revertsOnFailure = true
			activator, later := server.openActivator(`[ "$1" != v3 ]`), *server.newCandidate("v2", 2).Release
			setChannel(activator, record.Channel{Recent: []record.Release{later}, PastRollouts: []record.PastRollout{{Release: later, IsGood: test.isGood}}})
			require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)))
			if test.isRestored {
				activator.mutex.Lock()
				activator.history = activator.history.markRestored()
				activator.mutex.Unlock()
			}
			activator.StoreCompletePosition(server.newCandidate("v1", test.caughtUpSequence).Release.Position)
			require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v3", 3)))
			require.Equal(t, computeDigests(test.expectedName)[0], activator.GetStatus().LastGoodDigest)
			activator.PermitRevertToBackup(activator.GetStatus().Position)
			require.Equal(t, computeDigests("v1")[0], activator.GetStatus().LastGoodDigest)
		})
	}
}

func TestRestoreWithoutHookLeavesTheHookPending(t *testing.T) {
	server := newTestDisk(t)
	activator, candidate := server.openActivator("true"), server.newCandidate("v1", 1)
	require.NoError(t, activator.Activate(t.Context(), candidate))
	require.NoError(t, activator.RestoreWithoutHook(candidate.Switch))
	restarted := server.openActivator("true")
	require.Equal(t, fleetstatus.HookPending, restarted.GetStatus().HookState)
	require.False(t, restarted.GetStatus().HasHookCrashed)
	require.True(t, restarted.getHistory().getLatest().IsExemptFromHalt)
}

func TestRestoredServerRevertsToNoWithdrawnRollout(t *testing.T) {
	server := newTestDisk(t)
	activator := server.openActivator("true")
	first, withdrawn, rollback := server.newCandidate("v1", 1).Release, server.newCandidate("v2", 2).Release, server.newCandidate("v1", 4).Release
	rollback.IsRollback = true
	state := record.State{Channels: map[string]record.Channel{record.DefaultChannel: {
		Active: rollback, Recent: []record.Release{*rollback, *withdrawn}, PastRollouts: []record.PastRollout{{Release: *withdrawn, IsGood: true}},
	}}}
	state.Names = state.Names.Bind(record.DefaultChannel, *first).Bind(record.DefaultChannel, *withdrawn)
	activator.config.Group.config.Attempts.getState = func() record.State { return state }
	failed := newEntry(rollback)
	failed.HookState = fleetstatus.HookFailed
	target, _ := activator.findRevertTarget(history{}.addEntry(newEntry(first)).markRestored(), failed)
	require.Equal(t, "v1", target.Name)
}
