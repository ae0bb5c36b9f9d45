package activation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

func TestRepairRepeatsAFailedHookUnlessARevertIsDue(t *testing.T) {
	for revertsOnFailure, expected := range map[bool]fleetstatus.HookState{false: fleetstatus.HookPending, true: fleetstatus.HookFailed} {
		server := newTestDisk(t)
		server.revertsOnFailure = revertsOnFailure
		activator, damaged := server.openActivator(`[ "$1" = v1 ]`), server.newCandidate("v2", 2)
		require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)))
		require.NoError(t, activator.Activate(t.Context(), damaged))
		activator.ReloadRepairedRelease(damaged.Release.GetID())
		require.Equal(t, expected, activator.GetStatus().HookState)
	}
}
