package consensus_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

func TestSwitchesContinueAfterTheOriginIsLostAndOnlyTheTrackerHasRebooted(t *testing.T) {
	w := newFormedWorld(t, 1, 4)
	tracker, origin, votingServer, otherServers := w.trackers[0], w.nodes[0], w.nodes[1], w.nodes[2:]
	w.waitForVoters(1, 0, 1)
	w.kill(otherServers...)
	w.requireCommand()
	w.kill(origin)
	w.reboot(tracker)
	w.start(otherServers...)
	isBlocked := w.confirmAt(tracker, time.Minute) == nil && w.confirmAt(votingServer, time.Minute) == nil

	w.start(votingServer)
	require.Equal(t, w.confirmed, w.confirmAt(tracker, 12*time.Second), w.describe())
	knownissue.ExpectFailure(t, "no switch is confirmed until the voting server restarts too", isBlocked)
}

func TestSoleTrackerThatCanDialNoServerConfirmsACommandWithoutItsOrigin(t *testing.T) {
	w := newWorld(t, 1, 1, 4)
	origin, servers := w.nodes[0], w.nodes[1:]
	for _, server := range servers {
		server.isBehindFirewall = true
	}
	w.formGroup(w.trackers...)
	w.kill(origin)
	isConfirmed := w.runCommand()

	w.start(origin)
	w.requireCommand()
	knownissue.ExpectFailure(t, "the group has two voters, so no command is confirmed while the origin is down", !isConfirmed)
}
