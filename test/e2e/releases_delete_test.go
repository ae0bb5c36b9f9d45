package e2e

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func listRetainedNames(t *testing.T, fleet *Fleet) []string {
	t.Helper()
	var history struct {
		Names []string `json:"retained_releases"`
	}
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("releases", "--json").Stdout), &history))
	return history.Names
}

func TestReleasesDeleteEndsTheRetention(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	publishSequence(t, fleet, 1, 3, smallSize, "--wait")
	fleet.Run("releases", "delete", "v3").RequireFailure(t, 1, `cannot delete release "v3"`)
	fleet.Run("releases", "delete", "v9").RequireFailure(t, 1, `unknown release "v9"`)
	for _, expected := range []string{`"is_changed":true`, `"is_changed":false`} {
		document := strings.Join(strings.Fields(fleet.MustRun("releases", "delete", "v1", "--json").Stdout), "")
		require.Contains(t, document, expected)
		require.Contains(t, document, `"outcome":"succeeded"`)
	}
	require.Equal(t, []string{"v3", "v2"}, listRetainedNames(t, fleet))
	waitForStoredCount(t, fleet.Agents[0], 2)
	WaitUntil(t, "the origin has two manifests", func() bool { return len(listOriginManifests(t, fleet.Origins[0])) == 2 })
	fleet.Run("rollback", "v1").RequireFailure(t, 1, "cannot roll back")
	require.Contains(t, fleet.MustRun("events").Stdout, "releases: v1")
}

func TestFleetThatPublishesForeverFillsNoOriginWithRoomForEightReleases(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 8*largeSize+largeSize/2)
	publishSequence(t, fleet, 1, 10, largeSize)
	require.Len(t, listRetainedNames(t, fleet), record.DefaultRetainedCount)
}

func TestOriginThatLostItsDiskRefillsEveryRetainedReleaseFromAServer(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	names, origin := publishSequence(t, fleet, 1, 5, smallSize, "--wait"), fleet.Origins[0]
	origin.Stop()
	origin.EraseDataDirectory()
	origin.Start()
	WaitUntil(t, "the origin has every manifest", func() bool { return len(listOriginManifests(t, origin)) == len(names) })
	waitForHolders(t, fleet, 2, names...)
}

func TestFullSecondOriginNamesWhatToDelete(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	small := fleet.StartOrigin("fra")
	fleet.WaitUntilRegistered()
	restartOnSmallDisk(t, small, 2*largeSize+largeSize/2)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 2, largeSize, "--copies", "2")
	publishSequence(t, fleet, 3, 3, largeSize, "--copies", "1", "--allow-eviction")
	small.WaitForStderr("rackswarm releases delete v1")
	require.Equal(t, []string{"v3", "v2", "v1"}, listRetainedNames(t, fleet), "another origin had room")
	fleet.MustRun("releases", "delete", "v1")
	waitForHolders(t, fleet, 2, "v2", "v3")
}

func TestOriginWithALowerCountKeepsTheReleasesThatTheOtherLacks(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	large, small := fleet.Origins[0], fleet.StartOrigin("fra", "--retain-releases", "1")
	fleet.WaitUntilRegistered()
	large.Stop()
	names := publishSequence(t, fleet, 1, 3, smallSize, "--copies", "1")
	large.Start()
	WaitUntil(t, "the releases have moved", func() bool {
		return len(listOriginManifests(t, large)) == len(names) && len(listOriginManifests(t, small)) == 1
	})
	waitForHolders(t, fleet, 1, names...)
}

func TestUploadDeletesTheReleasesBeyondALoweredCount(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithFullOrigin(t, largeSize/2)
	origin := fleet.Origins[0]
	origin.Stop()
	origin.Args = append(origin.Args, "--retain-releases", "2")
	origin.Start()
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 4, 4, largeSize)
	require.Equal(t, []string{"v4", "v3"}, listRetainedNames(t, fleet))
}

func TestPublisherEvictsNoReleaseOfAnotherChannel(t *testing.T) {
	t.Parallel()
	fleet, source := startFleetWithFullOrigin(t, largeSize/2), WriteRelease(t, 4, largeSize)
	publisher := issueCredentials(t, fleet, "ci", "--publisher", "--channel", "sandbox", "--tracker", fleet.Trackers[0].Address)
	args := []string{"publish", source, "--name", "v4", "--channel", "sandbox", "--allow-eviction"}
	require.Contains(t, runWithCredentials(t, fleet, publisher, append(args, "--dry-run")...).RequireSuccess(t).Stdout, "origin-1 lacks space")
	runWithCredentials(t, fleet, publisher, args...).RequireFailure(t, 1, "disk is full", `of channel "sandbox" would not make room`)
	waitForHeldReleases(t, fleet, "v1", "v2", "v3")
	fleet.MustRun(args...)
}

func TestEvictionMakesRoomOnEveryOrigin(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	for _, site := range []string{"ams", "fra"} {
		origin := fleet.StartOrigin(site)
		fleet.WaitUntilRegistered()
		restartOnSmallDisk(t, origin, 3*largeSize+largeSize/2)
	}
	fleet.WaitUntilRegistered()
	waitForHolders(t, fleet, 2, publishSequence(t, fleet, 1, 3, largeSize)...)
	fleet.MustRun("publish", WriteRelease(t, 4, 2*largeSize), "--name", "v4", "--allow-eviction", "--copies", "2")
	waitForHolders(t, fleet, 2, "v3", "v4")
}
