package activation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessThatExitsBeforeItsFirstDecisionHasNotCrashed(t *testing.T) {
	server := newTestServer(t, "true")
	require.True(t, server.activateRelease("v1").IsObserved)
	expected := server.openActivator().GetMachine()
	activator := server.openActivator()
	require.Equal(t, expected, activator.GetMachine())
	require.Zero(t, activator.GetMachine().Fault)

	activator.decide()
	require.Contains(t, server.openActivator().GetMachine().Fault.Cause, "crashed")
	require.Contains(t, server.openActivator().GetMachine().Fault.Cause, "crashed", "a failed start erases no crash")
}
