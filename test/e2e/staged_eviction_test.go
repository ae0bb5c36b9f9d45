package e2e

import (
	"slices"
	"testing"
)

// evictForStagedRelease returns a fleet of two origins that retain two releases, of which the second has evicted v1 for the staged v3.
func evictForStagedRelease(t *testing.T) *Fleet {
	t.Helper()
	const releaseSize = 8 << 20
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "2")
	small := fleet.StartOrigin("ams", "--retain-releases", "2")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, small, releaseSize*5/2)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 2, releaseSize, "--copies", "2")
	publishSequence(t, fleet, 3, 3, releaseSize, "--stage", "--copies", "1")
	waitForHolders(t, fleet, 2, "v3")
	return fleet
}

func TestOriginEvictsForAStagedReleaseWhatItsActivationExpiresOnBothOrigins(t *testing.T) {
	t.Parallel()
	evictForStagedRelease(t).MustRun("rollback", "v1")
}

func TestOriginExpiresACopyThatHasConfirmedTheEvictionOfAnother(t *testing.T) {
	t.Parallel()
	fleet := evictForStagedRelease(t)
	fleet.MustRun("activate", "v3")
	WaitUntil(t, "the first origin has deleted v1", func() bool { return slices.Equal([]string{"v2", "v3"}, listHeldReleases(t, fleet, 1)) })
}
