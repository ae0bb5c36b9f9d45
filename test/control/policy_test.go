package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// quiescenceTime exceeds every timeout of the controller.
const quiescenceTime = 3 * time.Minute

// trackerFaults are the ways in which the trackers lose their processes and disks. backups precede the rollout.
var trackerFaults = map[string]func(w *world, backups []trackerDisk){
	"none":          func(*world, []trackerDisk) {},
	"leader killed": func(w *world, _ []trackerDisk) { w.findLeader().isDown = true },
	"all restarted": func(w *world, _ []trackerDisk) { w.restartTrackers(w.backUpTrackers()) },
	"all restored":  func(w *world, backups []trackerDisk) { w.restartTrackers(backups) },
	"all emptied":   func(w *world, _ []trackerDisk) { w.restartTrackers(make([]trackerDisk, len(w.trackers))) },
}

func (w *world) backUpTrackers() (backups []trackerDisk) {
	for _, member := range w.trackers {
		backups = append(backups, member.disk.clone())
	}
	return backups
}

func (w *world) restartTrackers(disks []trackerDisk) {
	for index, member := range w.trackers {
		member.disk = disks[index].clone()
		member.startProcess()
	}
}

// runWithTrackerFaults runs test once for each of trackerFaults, which test applies by calling injectFault.
func runWithTrackerFaults(t *testing.T, rackSizes []int, test func(t *testing.T, w *world, injectFault func())) {
	t.Helper()
	for name, fault := range trackerFaults {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, nil, rackSizes...)
			backups := w.backUpTrackers()
			test(t, w, func() { fault(w, backups) })
		})
	}
}

func (w *world) publishAndSettle(name string, found defect) {
	w.defects[name] = found
	w.requireCommit(record.ActionPublish, w.publishRelease(name))
	w.runFor(quiescenceTime)
}

func TestFailedHooksHaltTheRack(t *testing.T) {
	runWithTrackerFaults(t, []int{8}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.publishAndSettle("v2", defect{kind: defectFailsHook})
		injectFault()
		w.runFor(quiescenceTime)
		require.Len(t, w.listAttemptedNames("v2"), 2)
		require.True(t, w.findRollout("v2").IsHalted())

		w.requireCommit(record.ActionRollback, w.rollBackTo("v1"))
		w.requireSuccess("v1")
	})
}

func TestSilentServerKeepsItsSlot(t *testing.T) {
	runWithTrackerFaults(t, []int{8}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.publishAndSettle("v2", defect{kind: defectKillsHost})
		require.True(t, w.findRollout("v2").IsHalted())
		injectFault()
		w.runFor(quiescenceTime)
		require.Len(t, w.listAttemptedNames("v2"), 1)
		require.Equal(t, w.listAttemptedNames("v2"), w.listFailedNames("v2"))

		w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
		w.requireSuccess("v3")
	})
}

func TestHaltOutlastsHostsThatCrashOnceAndStayUp(t *testing.T) {
	runWithTrackerFaults(t, []int{40}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.publishAndSettle("v2", defect{kind: defectCrashesOnce, delay: 8 * time.Second})
		attemptedNames := w.listAttemptedNames("v2")
		require.LessOrEqual(t, len(attemptedNames), 20)
		injectFault()
		w.runFor(quiescenceTime)
		require.Equal(t, attemptedNames, w.listAttemptedNames("v2"))
		require.Equal(t, attemptedNames, w.listFailedNames("v2"))
	})
}

func TestFailuresInTwoRacksHaltAThird(t *testing.T) {
	for _, kind := range []defectKind{defectFailsHook, defectKillsHost} {
		w := newWorld(t, 1, nil, 1, 1, 1)
		w.servers[2].stopProcess()
		w.publishAndSettle("v2", defect{kind: kind})
		w.servers[2].startProcess()
		joined := w.addServer("r3", 0, nil)
		w.runFor(quiescenceTime)
		require.Equal(t, []string{"r0-0", "r1-0"}, w.listAttemptedNames("v2"))
		require.Equal(t, "v1", joined.servedName, "a new server gets the fallback")
	}
}

func TestCanaryFailureOutlastsRemovalAndRestaging(t *testing.T) {
	for _, found := range []defect{{kind: defectFailsHook}, {kind: defectKillsHost}, {kind: defectCrashesOnce, delay: 30 * time.Second}, {kind: defectDegrades, delay: 2 * time.Minute}} {
		w := newWorld(t, 1, nil, 2, 2)
		w.defects["v2"] = found
		w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
		w.runFor(quiescenceTime)
		w.servers[0].removeFromFleet()
		w.requireCommit(record.ActionStage, w.stageRelease("v3"))
		w.restartTrackers(w.backUpTrackers())
		w.requireCommit(record.ActionStage, w.stageRelease("v2"))
		w.requireCommit(record.ActionActivate, w.promoteStaged)
		w.runFor(quiescenceTime)
		require.Equal(t, []string{"r0-0"}, w.listAttemptedNames("v2"), "%+v", found)
		require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"))

		delete(w.defects, "v2")
		w.requireCommit(record.ActionClearHalt, w.clearHalt)
		w.requireSuccess("v2")
	}
}

func TestServerThatWasAlreadyDeadBlocksNothing(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.servers[0].killProcess()
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("a first server", func() bool { return len(w.loadTimes["v2"]) == 1 })
	w.restartTrackers(w.backUpTrackers())
	w.requireSuccess("v2")
}

func TestNoGrantWithoutAMajority(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v2"]) == 1 })
	leader := w.findLeader()
	followers := slices.DeleteFunc(slices.Clone(w.trackers), func(member *tracker) bool { return member == leader })
	followers[0].isDown, followers[1].isDown = true, true
	w.runFor(quiescenceTime)
	require.Len(t, w.loadTimes["v2"], 1, "the granted activation finishes")
	require.Len(t, w.attempts["v2"], 1)
	followers[0].startProcess()
	w.requireSuccess("v2")
}

func TestPartitionedRacksStopNoOther(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1, 7, 7)
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("the small racks", func() bool { return w.servers[0].servedName == "v2" && w.servers[1].servedName == "v2" })
	w.servers[0].side, w.servers[1].side = 1, 1
	w.requireSuccess("v2")
}

func TestRetryAndCordonEndAHalt(t *testing.T) {
	w := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = true }, 6)
	w.publishAndSettle("v2", defect{kind: defectFailsHook})
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.runFor(quiescenceTime)
	require.Len(t, w.listFailedNames("v2"), 2, "a failed retry reaches no other server")
	delete(w.defects, "v2")
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")

	w.publishAndSettle("v3", defect{kind: defectHangsHook})
	require.Len(t, w.listAttemptedNames("v3"), 1)
	require.Empty(t, w.listFailedNames("v3"), "a running hook is no failure")
	delete(w.defects, "v3")
	w.requireCommit(record.ActionCordon, w.cordonServers(w.listAttemptedNames("v3")...))
	w.requireSuccess("v3")
}

func TestFixTakesOverTheSlotOfAHungHook(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{kind: defectHangsHook})
	w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v3"]) > 0 })
	require.Equal(t, w.listAttemptedNames("v2"), w.listAttemptedNames("v3"))
	w.requireSuccess("v3")
}

func TestSuccessIsFinal(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.servers[3].stopProcess()
	w.publishAndSettle("v2", defect{kind: defectFailsHook, serverName: "r0-3"})
	w.servers[3].startProcess()
	w.runFor(quiescenceTime)
	require.Equal(t, []string{"r0-3"}, w.listFailedNames("v2"))
	require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
}

func TestNewServersNeedNoSlot(t *testing.T) {
	w := newWorld(t, 1, nil, 2)
	for index := range 30 {
		w.addServer("r0", 2+index, func(config *activationstate.Config) { config.MaxReloadPercent = 1 })
	}
	w.runFor(2*time.Second + maxDownloadTime + 3*maxActionDuration)
	require.Len(t, w.loadTimes["v1"], 32)
}

func TestRestoredServerRepeatsNoRollbackThatItHasPassed(t *testing.T) {
	w := newWorld(t, 1, nil, 2)
	w.publishAndSettle("v2", defect{})
	restored, missing := w.servers[0], w.servers[1]
	backup := restored.disk
	missing.stopProcess()
	w.requireCommit(record.ActionRollback, w.rollBackTo("v1"))
	w.requireSuccess("v1")
	w.publishAndSettle("v3", defect{})
	w.requireCommit(record.ActionPause, func(next *edit) { next.fleet.Limits.IsPaused = true })

	restored.stopProcess()
	restored.disk, restored.isRestored = backup, true
	restored.startProcess()
	missing.startProcess()
	w.runFor(quiescenceTime)
	require.Equal(t, "v3", restored.servedName)
	require.Equal(t, "v1", missing.servedName, "a server with the same disk that has missed the rollback follows it")
}

// moveReleases gives the releases new positions, as a recovery does.
func moveReleases(next *edit) {
	position := next.fleet.Position
	for _, release := range []*record.Release{next.Staged, next.Active} {
		if release != nil {
			release.ContinuedPosition, release.Position = release.Position, position
			position.Nonce -= 2
		}
	}
	if next.Plan != nil {
		next.Plan = new(*next.Plan)
		next.Plan.ReleasePosition = next.Active.Position
	}
}

func TestLateSuccessEndsTheFailureOfAMovedRelease(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v2"]) == 1 })
	isolated := w.findServer(w.listAttemptedNames("v2")[0])
	isolated.side = 1
	w.runFor(quiescenceTime)
	w.requireCommit(record.ActionConfirm, moveReleases)
	w.runFor(quiescenceTime)
	require.True(t, w.findRollout("v2").IsHalted())
	require.Len(t, w.attempts["v2"], 1)
	isolated.side = 0
	w.requireSuccess("v2")
}

func TestCrashOfACanaryOutlastsTheTrackersAndAMove(t *testing.T) {
	runWithTrackerFaults(t, []int{2, 2}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.defects["v2"] = defect{kind: defectCrashesOnce, delay: 5 * time.Second}
		w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
		w.runFor(quiescenceTime)
		injectFault()
		w.findLeader()
		w.runFor(sessionTimeout)
		w.requireCommit(record.ActionConfirm, moveReleases)
		w.runFor(quiescenceTime)
		require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"))
	})
}

func TestEmptiedTrackersLearnOfASilentServerLate(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{kind: defectKillsHost})
	for _, each := range w.servers {
		each.side, each.isRemoved = 1, true
	}
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(sessionTimeout)
	for _, each := range w.servers {
		each.side, each.isRemoved = 0, false
	}
	w.runFor(quiescenceTime)
	require.Len(t, w.attempts["v2"], 1)
}

func TestSilenceJustAfterASuccessIsCounted(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.servers[0].killProcess()
	w.servers[1].stopProcess()
	w.runFor(quiescenceTime)
	w.servers[2].killProcess()
	w.runFor(quiescenceTime)
	silentCount, lostCount, otherCount := w.findRollout("v1").CountSilentServers()
	require.Equal(t, []int{1, 1, 3}, []int{silentCount, lostCount, otherCount})
	require.Empty(t, w.listFailedNames("v1"))
	require.False(t, w.findRollout("v1").IsHalted())
}

func TestFailedServerGetsTheFixFirst(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{kind: defectFailsHook, serverName: "r0-3"})
	for _, each := range w.servers {
		each.verifiedAt[computeDigest("v3")] = w.now
	}
	w.servers[3].verifiedAt[computeDigest("v3")] = w.now + 1500*time.Millisecond
	w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v3"]) > 0 })
	require.Equal(t, []string{"r0-3"}, w.listAttemptedNames("v3"))
}

func TestHookThatCrashesItsHostIsRepeatedOnce(t *testing.T) {
	w := newWorld(t, 1, nil, 1)
	w.publishAndSettle("v2", defect{kind: defectKillsHost})
	for _, isCrashExpected := range []bool{true, false} {
		w.servers[0].startProcess()
		w.runFor(quiescenceTime)
		require.Equal(t, isCrashExpected, w.servers[0].isDown)
	}
	delete(w.defects, "v2")
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")
}
