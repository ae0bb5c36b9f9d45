package activation

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestLastGoodReleaseOutlastsBothHistoryFiles(t *testing.T) {
	for name, test := range map[string]struct{ revertsOnFailure, isSameFleet bool }{
		"failed": {isSameFleet: true}, "reverted": {revertsOnFailure: true, isSameFleet: true}, "other fleet": {},
	} {
		t.Run(name, func(t *testing.T) {
			const hookCommand = `test "$1" = v1`
			server := newTestDisk(t)
			server.revertsOnFailure = test.revertsOnFailure
			activator, good := server.openActivator(hookCommand), server.newCandidate("v1", 1)
			require.NoError(t, activator.Activate(t.Context(), good))
			require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v2", 2)))
			if test.revertsOnFailure {
				require.NoError(t, activator.Revert(t.Context(), good.Release.GetID(), good.Switch))
			}
			expected := server.openActivator(hookCommand).GetStatus()
			require.NoError(t, os.RemoveAll(server.directory))
			require.NoError(t, os.Mkdir(server.directory, 0o700))
			var state record.State
			if test.isSameFleet {
				state.Channels = map[string]record.Channel{record.DefaultChannel: {Recent: []record.Release{*good.Release}}}
			}

			server.openActivator(hookCommand) // This process ends before its first record.
			activator = server.openActivator(hookCommand)
			backup := activator.LoadBackup()
			require.NotNil(t, backup)
			activator.RestoreBackup(backup, state)
			require.Equal(t, good.Release.GetID(), activator.GetStatus().LastGoodDigest)
			if test.isSameFleet {
				expected.IsFromBackup = true
				require.Equal(t, expected, activator.GetStatus())
			} else {
				require.Zero(t, activator.GetStatus().Position)
			}
		})
	}
}

func TestBackupAppliesAfterRollbacksHaveReplacedItsPositions(t *testing.T) {
	server := newTestDisk(t)
	activated, checkpoint, rollback := server.newCandidate("v1", 2).Release, server.newCandidate("c1", 1).Release, server.newCandidate("v1", 3).Release
	state := record.State{Channels: map[string]record.Channel{"a": {Active: rollback, Recent: []record.Release{*rollback, *checkpoint}}}}
	require.False(t, history{}.addEntry(newEntry(activated)).belongsTo(state, "a"))
	state.Names = state.Names.Bind("a", *activated)
	require.True(t, history{}.addEntry(newEntry(activated)).belongsTo(state, "a"))
	require.False(t, history{}.addEntry(newEntry(server.newCandidate("v1", 4).Release)).belongsTo(state, "a"))
}
