package activation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestFailedRevertOfARestoredServerFallsBackToItsBackup(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, later := server.openActivator(`[ "$1" = v1 ]`), server.newCandidate("v2", 2)
	setChannel(activator, record.Channel{Recent: []record.Release{*later.Release}, PastRollouts: []record.PastRollout{{Release: *later.Release, IsGood: true}}})
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)))
	activator.mutex.Lock()
	activator.history = activator.history.markRestored()
	activator.mutex.Unlock()
	activator.StoreCompletePosition(later.Release.Position)
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v3", 3)))
	require.NoError(t, activator.Revert(t.Context(), later.Release.GetID(), later.Switch))
	status := activator.GetStatus()
	require.Equal(t, fleetstatus.HookFailed, status.HookState)
	knownissue.ExpectFailure(t, "no revert to the backup's release follows a failed revert to a later rollout", !status.NeedsRevert)
}

func TestRevertPrefersAGoodRolloutAfterAMissedRollback(t *testing.T) {
	server := newTestDisk(t)
	server.revertsOnFailure = true
	activator, withdrawn := server.openActivator(`[ "$1" = v2 ]`), server.newCandidate("v2", 2)
	rollback, good := server.newCandidate("v1", 3).Release, server.newCandidate("v3", 4).Release
	rollback.IsRollback = true
	setChannel(activator, record.Channel{ReplacedRollback: rollback, Recent: []record.Release{*good, *rollback, *withdrawn.Release}, PastRollouts: []record.PastRollout{
		{Release: *good, IsGood: true}, {Release: *rollback, IsGood: true}, {Release: *withdrawn.Release},
	}})
	require.NoError(t, activator.Activate(t.Context(), withdrawn))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v4", 5)))
	require.True(t, activator.GetStatus().NeedsRevert)
	knownissue.ExpectFailure(t, "a revert waits for the release of a missed rollback, which every node may have deleted", activator.GetStatus().LastGoodDigest == rollback.GetID())
}
