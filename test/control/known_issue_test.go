package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestServersWithHooksFinishWithoutATrackerMajority(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v2"]) == 1 })
	w.trackers[0].isDown, w.trackers[1].isDown = true, true
	w.runFor(quiescenceTime)
	knownissue.ExpectFailure(t, "servers with hooks and a verified copy activate nothing without a majority of the trackers", len(w.loadTimes["v2"]) < len(w.servers))
}

func TestSnapshotDuringAHookIsNoCrashAfterTheTrackersAreEmptied(t *testing.T) {
	for _, emptiesTrackers := range []bool{false, true} {
		w := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = true }, 1, 1, 1)
		restored := w.servers[0]
		w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
		w.waitUntil("the hook", func() bool { return restored.machine.Current.Name == "v2" })
		snapshot := restored.disk
		w.requireSuccess("v2")
		restored.killProcess()
		if emptiesTrackers {
			w.restartTrackers(make([]trackerDisk, len(w.trackers)))
		}
		restored.disk = snapshot
		restored.startProcess()
		w.runFor(quiescenceTime)
		if emptiesTrackers {
			knownissue.ExpectFailure(t, "a server that starts from a snapshot taken during its hook reverts a good release", restored.machine.Current.Name == "v1")
		}
		require.Equal(t, "v2", restored.machine.Current.Name)
	}
}
