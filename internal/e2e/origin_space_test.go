package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAbandonedUploadYieldsItsSpaceOnTheOrigin(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	origin := fleet.Origins[0]
	origin.Stop()
	// One release fits, but not beside the pieces that pass the gate.
	if err := unix.Mount("tmpfs", origin.DataDirectory, "tmpfs", 0, fmt.Sprintf("size=%d", largeSize+uploadQuota/2)); err != nil {
		t.Skipf("mounting a small file system needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(origin.DataDirectory, unix.MNT_DETACH)) })
	origin.Start()
	fleet.WaitUntilRegistered()

	startGatedPublish(fleet, WriteRelease(t, 1, largeSize), "v1").Kill()
	openGate()
	source := WriteRelease(t, 2, largeSize)
	// The origin holds the first upload open until it has noticed the closed connections.
	WaitUntil(t, "the origin accepts the second release", func() bool {
		return fleet.Run("publish", source, "--name", "v2", "--wait").ExitCode == 0
	})
	fleet.RequireActive(source)
}
