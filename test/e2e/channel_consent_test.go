package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestConsentInOneChannelEvictsNoLastCopyOfAnotherOnASecondOrigin(t *testing.T) {
	t.Parallel()
	const releaseSize, diskSize = 12 << 20, 20 << 20
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "3")
	fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	for _, origin := range fleet.Origins {
		restartOnSmallDisk(t, origin, diskSize)
	}
	fleet.WaitUntilRegistered()
	shared := WriteRelease(t, 1, releaseSize)
	for channel, laterCount := range map[string]byte{"staging": 1, "prod": 3} {
		fleet.MustRun("publish", shared, "--name", "v1", "--channel", channel, "--copies", "2")
		for index := range laterCount {
			fleet.MustRun("publish", WriteRelease(t, 2+index, 1000), "--name", fmt.Sprint("v", 2+index), "--channel", channel, "--copies", "2")
		}
	}
	// Only the second origin retains v1 for prod.
	fleet.Origins[1].Stop()
	fleet.MustRun("publish", WriteRelease(t, 9, releaseSize), "--name", "v9", "--channel", "staging", "--allow-eviction", "--copies", "1")
	fleet.Origins[1].Start()
	WaitUntil(t, "the second origin keeps v1, and reports a full disk", func() bool {
		return slices.ContainsFunc(strings.Split(fleet.Run("status", "--channel", "staging").Stdout, "\n"), func(line string) bool {
			return strings.Contains(line, "origin-2") && strings.Contains(line, "disk is full")
		})
	})
	fleet.MustRun("rollback", "v1", "--channel", "prod")
}

func TestLaterPublicationInAnotherChannelInheritsNoConsent(t *testing.T) {
	t.Parallel()
	const releaseSize = 12 << 20
	fleet := NewFleet(t)
	fleet.StartTracker()
	first, second := fleet.StartOrigin("ams"), fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, first, 20<<20)
	restartOnSmallDisk(t, second, 27<<20)
	fleet.WaitUntilRegistered()
	shared := WriteRelease(t, 1, releaseSize)
	fleet.MustRun("publish", shared, "--name", "v1", "--channel", "staging", "--copies", "2")
	fleet.MustRun("publish", WriteRelease(t, 2, 1000), "--name", "v2", "--channel", "staging", "--copies", "2")
	fleet.MustRun("publish", WriteRelease(t, 3, releaseSize), "--name", "v3", "--channel", "staging", "--copies", "2", "--allow-eviction")
	first.Stop()
	fleet.MustRun("publish", shared, "--name", "v1", "--channel", "prod", "--copies", "1")
	fleet.MustRun("publish", WriteRelease(t, 4, 1000), "--name", "v4", "--channel", "prod", "--copies", "1")
	first.Start()
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteRelease(t, 5, 5<<20), "--name", "v5", "--channel", "prod", "--copies", "1")
	WaitUntil(t, "the second origin keeps v1, and reports a full disk", func() bool {
		return slices.ContainsFunc(strings.Split(fleet.Run("status", "--channel", "prod").Stdout, "\n"), func(line string) bool {
			return strings.Contains(line, "origin-2") && strings.Contains(line, "disk is full")
		})
	})
	fleet.MustRun("rollback", "v1", "--channel", "prod")
}
