package activation

import (
	"context"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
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

func TestCleanExitThatAFullDiskCannotStoreIsNoCrash(t *testing.T) {
	server := newTestServer(t, "true")
	require.True(t, server.activateRelease("v1").IsObserved)
	activator := server.openActivator()
	activator.decide()
	activator.writeHistory = func(history, string) error { return syscall.ENOSPC } // as on a Btrfs without metadata space
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	activator.Run(ctx)
	require.ErrorIs(t, *activator.saveError.Load(), syscall.ENOSPC)
	knownissue.ExpectFailure(t, "a clean exit that the disk cannot store counts as a crash", server.openActivator().GetMachine().Fault.Cause != "")
}
