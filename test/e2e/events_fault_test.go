package e2e

import (
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/events"
)

func TestEventsOutlastTheRestoreOfASoleTracker(t *testing.T) {
	t.Parallel()
	fleet, backup := StartFleet(t, 1), filepath.Join(CreateDirectory(t), "backup")
	tracker := fleet.Trackers[0]
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	fleet.waitForEvent("rollout_succeeded v1")
	tracker.Stop()
	CopyTree(t, tracker.DataDirectory, backup)
	tracker.Start()
	publishSequence(t, fleet, 2, 2, smallSize, "--wait")
	expected := fleet.waitForEvent("rollout_succeeded v2")
	require.NotContains(t, summarizeEvents(expected), "gap")

	tracker.Stop()
	tracker.EraseDataDirectory()
	CopyTree(t, backup, tracker.DataDirectory)
	tracker.Start()
	require.Equal(t, expected, fleet.waitForEvent("rollout_succeeded v2"))
}

func TestEventsFollowWaitsForATrackerAndPrintsOnlyEvents(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	publishSequence(t, fleet, 1, 1, smallSize)
	result := fleet.Run("events", "--follow", "--json", "--after", "unknown")
	result.RequireFailure(t, 1, "no tracker that answered has this event")
	require.Empty(t, result.Stdout)
	result = fleet.Run("events", "--follow", "--json", "--since", "invalid")
	result.RequireFailure(t, 2)
	require.Empty(t, result.Stdout)

	fleet.Trackers[0].Stop()
	follower := fleet.StartCommand("events", "--follow", "--json")
	follower.WaitForStderr("waiting for a tracker")
	fleet.Trackers[0].Start()
	waitForEventLine(t, &follower.stdout, "publish v1")
}

func TestEventsFollowWaitsForATrackerThatHasTheLastEvent(t *testing.T) {
	t.Parallel()
	fleet := startEventFleet(t)
	fleet.waitForLeadingTracker()
	fleet.Trackers[0].Stop()
	publishSequence(t, fleet, 2, 2, smallSize, "--wait")
	listed := fleet.waitForEvent("rollout_succeeded v2")
	for _, tracker := range fleet.Trackers[1:] {
		tracker.Stop()
	}
	fleet.Trackers[0].Start()
	fleet.Trackers[0].WaitForStderr("caught up")
	follower := fleet.StartCommand("events", "--follow", "--json", "--after", listed[len(listed)-1].ID)
	follower.WaitForStderr("waiting for a tracker")
	for _, tracker := range fleet.Trackers[1:] {
		tracker.Start()
	}
	fleet.waitForLeadingTracker()
	fleet.MustRun("pause")
	followed := append([]string{"publish v2"}, summarizeEvents(waitForEventLine(t, &follower.stdout, "pause"))...)
	require.Equal(t, []string{"pause"}, followed[1:])
}

func TestRotationIsNotLoggedUnderThePreviousSigner(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.MustRun("resume")
	publisher := issueCredentials(t, fleet, "ci", "--publisher", "--channel", "default")
	runWithCredentials(t, fleet, publisher, "publish", WriteRelease(t, 1, smallSize), "--name", "v1").RequireSuccess(t)
	fleet.MustRun("rotate-key")
	listed := slices.DeleteFunc(fleet.waitForEvent("rotate-key"), func(event *events.Event) bool { return event.Signer != "ci" })
	require.Equal(t, []string{"publish v1"}, summarizeEvents(listed))
}

func TestAnotherTrackerPostsWhileTheSenderCannotReachTheWebhook(t *testing.T) {
	t.Parallel()
	var accepted lockedBuffer
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if body, err := io.ReadAll(request.Body); err == nil {
			_, _ = accepted.Write(append(body, '\n'))
		}
	}))
	t.Cleanup(receiver.Close)
	fleet := startEventFleet(t, "--webhook", receiver.URL)
	fleet.waitForLeadingTracker()
	sender := slices.MinFunc(fleet.Trackers, func(a, b *Node) int { return cmp.Compare(a.Address, b.Address) })
	sender.Stop()
	sender.Args[slices.Index(sender.Args, receiver.URL)] = "http://" + ReserveAddress(t)
	sender.Start()
	fleet.waitForLeadingTracker()
	fleet.MustRun("pause")
	waitForEventLine(t, &accepted, "pause")
}
