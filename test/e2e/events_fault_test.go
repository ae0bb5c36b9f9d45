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
	"rackswarm/internal/format/trackerpb"
)

func TestEventsHaveAGapAfterTheRestoreOfATracker(t *testing.T) {
	t.Parallel()
	fleet, backup := StartFleet(t, 1), filepath.Join(CreateDirectory(t), "backup")
	tracker := fleet.Trackers[0]
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	fleet.waitForEvent("rollout_succeeded v1")
	tracker.Stop()
	CopyTree(t, tracker.DataDirectory, backup)
	tracker.Start()
	publishSequence(t, fleet, 2, 2, smallSize, "--wait")
	require.NotContains(t, summarizeEvents(fleet.waitForEvent("rollout_succeeded v2")), "gap")

	tracker.Stop()
	tracker.EraseDataDirectory()
	CopyTree(t, backup, tracker.DataDirectory)
	tracker.Start()
	require.Contains(t, summarizeEvents(fleet.waitForEvent("publish v2")), "gap")
}

// waitForCheckpoint returns once node has stored the checkpoint of event, or a later one.
func waitForCheckpoint(t *testing.T, node *Node, event *events.Event) {
	t.Helper()
	WaitUntil(t, "the node has stored the checkpoint", func() bool {
		var file trackerpb.PeerFile
		require.NoError(t, trackerpb.ReadFile(filepath.Join(node.DataDirectory, "state", "peers.pb"), &file))
		return file.GetEventCheckpoint() >= event.RecordedAt.UnixMicro()
	})
}

func TestGapFollowsARestoreThatLosesNoCommand(t *testing.T) {
	t.Parallel()
	fleet, directory := StartFleet(t, 1), CreateDirectory(t)
	tracker := fleet.Trackers[0]
	restoreTracker := func(name string) {
		tracker.EraseDataDirectory()
		CopyTree(t, filepath.Join(directory, name), tracker.DataDirectory)
		tracker.Start()
	}
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	listed := fleet.waitForEvent("rollout_succeeded v1")
	waitForCheckpoint(t, fleet.Agents[0], listed[len(listed)-1])
	tracker.Stop()
	CopyTree(t, tracker.DataDirectory, filepath.Join(directory, "backup"))
	restoreTracker("backup")

	failing := fleet.StartAgent("ams", "r2", "--activation-hook", "false")
	listed = fleet.waitForEvent("server_failed v1 agent-2")
	require.NotContains(t, summarizeEvents(listed), "gap", "the backup had every event")
	waitForCheckpoint(t, fleet.Agents[0], listed[len(listed)-1])
	tracker.Stop()
	for _, node := range []*Node{failing, fleet.Agents[0], fleet.Origins[0]} {
		node.Stop()
	}
	fleet.Agents[0].Start()
	fleet.Origins[0].Start()
	restoreTracker("backup")
	require.NotContains(t, summarizeEvents(fleet.waitForEvent("gap")), "server_failed v1 agent-2")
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
	followed = removeOptionalSummary(removeOptionalSummary(followed, "publish v2", votersSummary), "pause", votersSummary)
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
