package activation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

func TestRestoredServerRevertsToNoWithdrawnRestagedRelease(t *testing.T) {
	server := newTestDisk(t)
	activator := server.openActivator("true")
	first, fix, restaged := server.newCandidate("v1", 1).Release, server.newCandidate("v1.1", 3).Release, server.newCandidate("v2", 4).Release
	last, rollback := server.newCandidate("v3", 5).Release, server.newCandidate("v1.1", 6).Release
	rollback.IsRollback = true
	state := record.State{Channels: map[string]record.Channel{record.DefaultChannel: {
		Active: rollback, Recent: []record.Release{*rollback, *last, *restaged, *first},
		PastRollouts: []record.PastRollout{{Release: *last}, {Release: *restaged, IsGood: true}, {Release: *fix, IsGood: true}, {Release: *first, IsGood: true}},
	}}}
	for _, release := range []*record.Release{first, restaged, fix, last} {
		state.Names = state.Names.Bind(record.DefaultChannel, *release)
	}
	activator.config.Group.config.Attempts.getState = func() record.State { return state }
	failed := newEntry(rollback)
	failed.HookState = fleetstatus.HookFailed
	target, _ := activator.findRevertTarget(history{}.addEntry(newEntry(first)).markRestored(), failed)
	require.Equal(t, "v1", target.Name)
}
