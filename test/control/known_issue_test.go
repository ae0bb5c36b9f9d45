package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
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

func TestOutdatedTrackersMissNoCrashOfAServerThatTheyLastSawDown(t *testing.T) {
	passesStep := func(isBackupOutdated bool) bool {
		w, plan := newWorld(t, 1, nil, 3, 1), newRackPlan()
		canary := w.servers[0]
		plan.RollsBack = false
		canary.stopProcess()
		w.deployUntilBaking(plan)
		w.runFor(time.Second)
		backups := w.backUpTrackers()
		canary.startProcess()
		w.waitUntil("the activation", func() bool { return w.findRollout("v2").Entries["r0-0"].Phase == rollout.PhaseObserved })
		if w.runFor(time.Second); !isBackupOutdated {
			backups = w.backUpTrackers()
		}
		canary.killProcess()
		w.runFor(2 * rollout.SilenceTimeout)
		w.restartTrackers(backups)
		w.runFor(3 * plan.BakeDuration)
		return w.servers[3].servedName == "v2"
	}
	require.False(t, passesStep(false))
	knownissue.ExpectFailure(t, "trackers with an outdated state take a crashed canary for down before its turn", passesStep(true))
}
