package control

import (
	"slices"
	"testing"
	"time"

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

// findAttemptsAfterLostDisks halts v2, restarts the trackers with disks and the failed servers with empty ones, and returns the other servers that then switch to v2.
func (w *world) findAttemptsAfterLostDisks(disks []trackerDisk) []string {
	w.runFor(time.Minute)
	require.True(w.t, w.findRollout("v2").IsHalted())
	failedNames := w.listFailedNames("v2")
	clear(w.defects)
	w.forgetAttempts()
	w.restartTrackers(disks)
	for _, name := range failedNames {
		w.findServer(name).restartWithEmptyDisk()
	}
	w.runFor(quiescenceTime)
	return slices.DeleteFunc(w.listAttemptedNames("v2"), func(name string) bool { return slices.Contains(failedNames, name) })
}

func TestHaltOfAFirstReleaseOutlastsLostDisks(t *testing.T) {
	w := newWorldWithoutRelease(t, 1, nil, 4)
	w.defects["v2"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	attemptedNames := w.findAttemptsAfterLostDisks(make([]trackerDisk, len(w.trackers)))
	knownissue.ExpectFailure(t, "the halt of a channel's first release ends with the disks of the trackers and the failed servers", len(attemptedNames) > 0)
}

func TestHaltOutlastsRestoredTrackersAndEmptiedServers(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-1"}
	w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Server: "r0-0"}}, {{Server: "r0-1"}}}, BakeDuration: 10 * time.Second})
	require.Empty(t, w.listFailedNames("v2"))
	attemptedNames := w.findAttemptsAfterLostDisks(w.backUpTrackers())
	knownissue.ExpectFailure(t, "a halt ends if the failed servers are emptied, and the trackers restored from before the failures", len(attemptedNames) > 0)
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

func TestHaltOutlastsAServerOnTheFallbackAndThenTheDisksOfTheTrackers(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 1, 1), newRackPlan()
	plan.RollsBack, w.defects["v2"] = false, defect{kind: defectFailsHook}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	clear(w.defects)
	w.servers[0].restartCleanly(time.Second, true)
	w.waitUntil("the fallback", func() bool { return w.servers[0].servedName == "v1" })
	w.runFor(time.Second)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(quiescenceTime)
	knownissue.ExpectFailure(t, "the plan repeats its failed step without a command", len(w.loadTimes["v2"]) > 0)
}
