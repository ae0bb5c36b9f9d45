package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOriginEvictsNoReleaseThatOnlyAServerOfAnotherChannelKeeps(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	smallOrigin := fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, smallOrigin, 2*largeSize+largeSize/2)
	fleet.StartOrigin("ams", "--retain-releases", "1")
	fleet.StartAgent("ams", "r1", "--channel", "staging")
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 1, largeSize), "--name", "s1", "--channel", "staging", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 9, smallSize), "--name", "s2", "--channel", "staging", "--wait")
	publishSequence(t, fleet, 1, 2, largeSize, "--copies", "2")
	smallOrigin.Stop()
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1")
	smallOrigin.Start()
	var isRefused bool
	WaitUntil(t, "the origin refuses v3, or evicts for it", func() bool {
		isRefused = strings.Contains(fleet.Run("status", "--json").Stdout, "disk is full")
		return isRefused || strings.Contains(smallOrigin.ReadStderr(), "another release needs its space")
	})
	require.True(t, isRefused)
	fleet.MustRun("rollback", "v1")
}
