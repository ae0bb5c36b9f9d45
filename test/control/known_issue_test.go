package control

import (
	"testing"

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
