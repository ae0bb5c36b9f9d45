package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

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
	require.Empty(t, w.findAttemptsAfterLostDisks(make([]trackerDisk, len(w.trackers))))
	w.requireCommit(record.ActionClearHalt, w.clearHalt)
	w.requireSuccess("v2")
}

func TestHaltOutlastsRestoredTrackersAndEmptiedServers(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-1"}
	w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Server: "r0-0"}}, {{Server: "r0-1"}}}, BakeDuration: 10 * time.Second})
	require.Empty(t, w.listFailedNames("v2"))
	require.Empty(t, w.findAttemptsAfterLostDisks(w.backUpTrackers()))
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")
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
	require.Empty(t, w.loadTimes["v2"])
	require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"))
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")
}

func TestHaltOutlastsRemovedServersAndRepeatedLossesOfTheTrackers(t *testing.T) {
	for _, kind := range []defectKind{defectFailsHook, defectKillsHost} {
		w := newWorld(t, 1, nil, 4)
		w.publishAndSettle("v2", defect{kind: kind})
		failedNames := w.listFailedNames("v2")
		clear(w.defects)
		for _, name := range failedNames {
			w.findServer(name).removeFromFleet()
			w.findServer(name).removalCause = membership.RemovalUnknown // Emptied trackers have no tombstone.
		}
		for range 2 {
			w.restartTrackers(make([]trackerDisk, len(w.trackers)))
			w.runFor(quiescenceTime)
			require.Empty(t, w.loadTimes["v2"], "defect %d", kind)
			require.Equal(t, failedNames, w.listFailedNames("v2"), "defect %d", kind)
		}
	}
}

func TestOutdatedBackupRestoresNoFailure(t *testing.T) {
	for _, action := range []record.Action{record.ActionRetryHook, record.ActionClearHalt} {
		runWithTrackerFaults(t, []int{2, 2}, func(t *testing.T, w *world, injectFault func()) {
			t.Helper()
			plan, outdated := record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 2 * time.Minute}, w.findServer("r1-0")
			w.defects["v2"], w.servers[0].isEphemeral = defect{kind: defectFailsHook, serverName: "r0-0"}, true
			w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
			w.waitUntil("the backup", func() bool { return outdated.disk.state.FailureBackup != nil })
			outdated.stopProcess()
			clear(w.defects)
			w.requireCommit(action, map[record.Action]func(*edit){record.ActionRetryHook: retryHooks, record.ActionClearHalt: w.clearHalt}[action])
			w.runFor(time.Minute)
			w.servers[0].stopProcess()
			injectFault()
			w.runFor(20 * time.Second)
			outdated.startProcess()
			require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), action)
			require.Empty(t, w.listFailedNames("v2"), action)
		})
	}
}

func TestRestoredTrackersSuspectTheFirstServerOfALaterStep(t *testing.T) {
	for _, delay := range []time.Duration{0, 12 * time.Second, 2 * rollout.LossTimeout} {
		w := newWorld(t, 1, nil, 1, 3, 3)
		w.defects["v2"] = defect{kind: defectKillsHost, serverName: "r1-0,r1-1,r1-2"}
		w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}, {{Rack: "r1"}}}, BakeDuration: 20 * time.Second})
		backups := w.backUpTrackers()
		w.waitUntil("the crash", func() bool { return slices.ContainsFunc(w.servers, func(each *server) bool { return each.isDown }) })
		clear(w.defects)
		w.runFor(delay)
		w.restartTrackers(backups)
		w.runFor(quiescenceTime)
		require.Len(t, w.attempts["v2"], 2, "restore after %s", delay)
	}
}

// listFailedNamesAfterEmptiedTrackers removes r0-0, on which v2 has failed, and twice restarts the trackers with empty disks.
func (w *world) listFailedNamesAfterEmptiedTrackers() []string {
	w.runFor(time.Minute)
	require.Equal(w.t, []string{"r0-0"}, w.listFailedNames("v2"))
	w.servers[0].removeFromFleet()
	w.servers[0].removalCause = membership.RemovalUnknown // Emptied trackers have no tombstone.
	for range 2 {
		w.restartTrackers(make([]trackerDisk, len(w.trackers)))
		w.runFor(quiescenceTime)
	}
	return w.listFailedNames("v2")
}

func TestFailureOfARemovedServerOutlastsEmptiedTrackersWithoutAHalt(t *testing.T) {
	for _, isCanary := range []bool{true, false} {
		w := newWorld(t, 1, nil, 3, 2)
		w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0"}
		if isCanary {
			w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
		} else {
			w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
			require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
		}
		require.Equal(t, []string{"r0-0"}, w.listFailedNamesAfterEmptiedTrackers(), "canary: %t", isCanary)
		w.requireCommit(record.ActionClearHalt, w.clearHalt)
		w.runFor(time.Second)
		w.restartTrackers(make([]trackerDisk, len(w.trackers)))
		w.runFor(quiescenceTime)
		require.Empty(t, w.listFailedNames("v2"), "canary: %t", isCanary)
	}
}

// replaceFailedRelease lets v2 fail on r0-0, as a canary or in a plan, and then replaces it by v3.
func (w *world) replaceFailedRelease(isCanary bool) {
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0"}
	if isCanary {
		w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
		w.runFor(time.Minute)
		w.requireCommit(record.ActionStage, w.stageRelease("v3", record.Selector{Server: "r0-0"}))
		return
	}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	require.Equal(w.t, rollout.ResultRolledBack, w.waitForResult("v2"))
	w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
}

func TestFailureOfAReplacedReleaseOutlastsEmptiedTrackers(t *testing.T) {
	for _, isCanary := range []bool{false, true} {
		w := newWorld(t, 1, nil, 3, 2)
		w.replaceFailedRelease(isCanary)
		require.Equal(t, []string{"r0-0"}, w.listFailedNamesAfterEmptiedTrackers(), "canary: %t", isCanary)
		w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-1"}))
		w.runFor(time.Second)
		require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"), "canary: %t", isCanary)
	}
}

func TestFailureOfAReplacedReleaseOutlastsAClearHaltOfAnother(t *testing.T) {
	runWithTrackerFaults(t, []int{3, 2}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.replaceFailedRelease(false)
		w.requireSuccess("v3")
		w.requireCommit(record.ActionClearHalt, w.clearHalt)
		w.runFor(time.Second)
		injectFault()
		w.runFor(quiescenceTime)
		require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"))
	})
}

func TestOutdatedFailureOfAReplacedReleaseFailsNoLaterPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 2)
	outdated := w.findServer("r1-1")
	w.replaceFailedRelease(false)
	w.requireSuccess("v3")
	hideFromTrackers(outdated)
	clear(w.defects)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.requireSuccess("v2")
	hideFromTrackers(w.servers[:4]...)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	outdated.startProcess()
	w.runFor(2 * rollout.LossTimeout)
	for _, each := range w.servers[:4] {
		each.startProcess()
	}
	w.requireSuccess("v2")
	require.Empty(t, w.listFailedNames("v2"))
}
