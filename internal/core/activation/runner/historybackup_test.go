package runner

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/record"
)

func TestLastGoodReleaseOutlastsBothHistoryFiles(t *testing.T) {
	for name, test := range map[string]struct{ revertsOnFailure, isSameFleet bool }{
		"failed": {isSameFleet: true}, "reverted": {revertsOnFailure: true, isSameFleet: true}, "other fleet": {},
	} {
		t.Run(name, func(t *testing.T) {
			server := newTestServer(t, `test "$1" = v1`)
			server.hook.RevertsOnFailure = test.revertsOnFailure
			server.activateRelease("v1")
			expected := server.activateRelease("v2")
			require.NoError(t, os.RemoveAll(server.directory))
			require.NoError(t, os.Mkdir(server.directory, 0o700))
			if !test.isSameFleet {
				server.inputs.Fleet.Channels = nil
			}

			server.openActivator() // This process ends before its first record.
			activator := server.openActivator()
			activator.decide()
			actual := activator.GetMachine()
			require.Equal(t, computeID("v1"), actual.LastGood.GetID())
			if test.isSameFleet {
				require.Equal(t, []any{expected.Current, expected.Failure}, []any{actual.Current, actual.Failure})
			} else {
				require.Zero(t, actual.Current)
			}
		})
	}
}

func TestBackupAppliesAfterRollbacksHaveReplacedItsPositions(t *testing.T) {
	newHistory := func(sequence uint64) history {
		current := agentstate.Release{Name: "v1", ManifestDigest: computeID("v1"), Position: record.Position{Sequence: sequence}}
		return history{State: agentstate.State{Current: current, Retained: []agentstate.Release{current}}}
	}
	rollback := newRelease("v1", 3)
	state := record.State{Channels: map[string]record.Channel{"a": {Active: rollback, Recent: []record.Release{*rollback, *newRelease("c1", 1)}}}}
	require.False(t, newHistory(2).belongsTo(state, "a"))
	state.Names = state.Names.Bind("a", *rollback)
	require.True(t, newHistory(2).belongsTo(state, "a"))
	require.False(t, newHistory(4).belongsTo(state, "a"))
}

func TestBackupWithAVariantBelongsToTheFleetThatBindsItsName(t *testing.T) {
	variant := record.Release{Variant: "gpu=h100", ManifestDigest: computeID("h100")}
	whole := newRelease("v1", 1).WithVariants([]record.Release{variant})
	backup := history{State: agentstate.State{Current: agentstate.Release{Name: "v1", Variant: variant.Variant, ManifestDigest: variant.ManifestDigest, Position: whole.Position}}}
	state := record.State{Channels: map[string]record.Channel{"a": {Active: newRelease("v12", 12)}}}
	require.False(t, backup.belongsTo(state, "a"))
	state.Names = state.Names.Bind("a", whole)
	require.True(t, backup.belongsTo(state, "a"))
	state.Channels["a"] = record.Channel{Active: newRelease("v12", 12), Recent: []record.Release{*newRelease("v1", 2)}}
	require.False(t, backup.belongsTo(state, "a"), "the release has other files")
}
