package e2e

import (
	"slices"
	"strings"
	"testing"

	"rackswarm/test/knownissue"
)

// publishVariantsToTwoOrigins publishes two variants with --allow-eviction. The first origin has room for 10 MiB but not
// for 14 MiB, and the second for both after evictions.
func publishVariantsToTwoOrigins(t *testing.T, firstSizeBytes, secondSizeBytes int) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	fleet.StartTracker()
	small, large := fleet.StartOrigin("ams", "--retain-releases", "1"), fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, small, 16<<20)
	restartOnSmallDisk(t, large, 34<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 7, 4<<20, "--copies", "2")
	source := WriteFiles(t, map[string][]byte{"a/model.bin": GenerateBytes(8, firstSizeBytes), "b/model.bin": GenerateBytes(9, secondSizeBytes)})
	fleet.MustRun("publish", source, "--name", "v8", "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction", "--copies", "1")
	return fleet
}

func TestLaterVariantFollowsTheFirstToTheOriginWithRoom(t *testing.T) {
	t.Parallel()
	waitForHolders(t, publishVariantsToTwoOrigins(t, 14<<20, 10<<20), 1, "v8")
}

func TestEarlierVariantFollowsTheLastToTheOriginWithRoom(t *testing.T) {
	t.Parallel()
	waitForHolders(t, publishVariantsToTwoOrigins(t, 10<<20, 14<<20), 1, "v8")
}

func TestOriginWithRoomThatWasDownAtTheCommitReceivesAllVariants(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	first, second, large := fleet.StartOrigin("ams", "--retain-releases", "1"), fleet.StartOrigin("ams", "--retain-releases", "1"), fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, first, 20<<20)
	restartOnSmallDisk(t, second, 16<<20)
	restartOnSmallDisk(t, large, 34<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 7, 4<<20, "--copies", "3")
	large.Stop()
	source := WriteFiles(t, map[string][]byte{"a/model.bin": GenerateBytes(8, 14<<20), "b/model.bin": GenerateBytes(9, 10<<20)})
	fleet.MustRun("publish", source, "--name", "v8", "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction", "--copies", "1")
	large.Start()
	isHeld := false
	WaitUntil(t, "an origin holds v8, or the large one lacks space", func() bool {
		isHeld = slices.Contains(listHeldReleases(t, fleet, 1), "v8")
		return isHeld || strings.Contains(large.ReadStderr(), "disk is full")
	})
	knownissue.ExpectFailure(t, "no origin holds all variants if the one with room for them was down at the commit", !isHeld)
}
