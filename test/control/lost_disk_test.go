package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestCrashInAHookOutlastsTheDisk(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, rebootTime} {
		w := newWorld(t, 1, nil, 1, 1)
		w.defects["v2"] = defect{kind: defectKillsHost}
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
		w.waitUntil("the crash", func() bool { return w.servers[0].isDown })
		clear(w.defects)
		w.runFor(outage)
		w.servers[0].restartWithEmptyDisk()
		require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"), "outage of %s", outage)
	}
}

func TestHaltOutlastsTheDisksOfTheTrackersAndTheFailedServers(t *testing.T) {
	for _, hasPlan := range []bool{false, true} {
		w := newWorld(t, 1, nil, 4)
		w.defects["v2"] = defect{kind: defectFailsHook}
		command := map[bool]func(*edit){false: w.publishRelease("v2"), true: w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Server: "r0-0"}}}, BakeDuration: time.Second})}[hasPlan]
		w.requireCommit(record.ActionPublish, command)
		w.runFor(time.Minute)
		failedNames := w.listFailedNames("v2")
		clear(w.defects)
		w.forgetAttempts()
		w.restartTrackers(make([]trackerDisk, len(w.trackers)))
		for _, name := range failedNames {
			w.findServer(name).restartWithEmptyDisk()
		}
		w.runFor(quiescenceTime)
		require.Empty(t, w.listAttemptedNames("v2"), "plan: %t", hasPlan)
		w.requireCommit(record.ActionClearHalt, w.clearHalt)
		w.requireSuccess("v2")
	}
}

func TestEmptiedServersOfAFinishedRolloutNeedNoCommand(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{})
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	for _, each := range w.servers[1:] {
		each.restartWithEmptyDisk()
		each.servedName = ""
	}
	w.requireSuccess("v2")
}

func TestEmptiedCanaryReturnsToTheReleaseOfItsPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 2)
	canary := w.findServer("r1-0")
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r1-0"}))
	w.waitUntil("the canary", func() bool { return canary.servedName == "v2" })
	w.runFor(time.Second)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Server: "r0-0"}}}, BakeDuration: time.Hour}))
	canary.stopProcess()
	w.runFor(time.Second)
	canary.restartWithEmptyDisk()
	w.runFor(time.Minute)
	require.Equal(t, []string{"v2", "v1"}, []string{canary.machine.LastGood.Name, w.findServer("r1-1").servedName})
	require.Empty(t, w.listFailedNames("v2"))
}

func TestLateFailureRollsNothingBackAfterTheTrackersLoseASuccess(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 1)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.requireSuccess("v2")
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r1-1"}
	w.addServer("r1", 1, nil)
	w.runFor(time.Minute)
	for _, each := range w.servers[:3] {
		each.side = 1
	}
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(quiescenceTime)
	w.servers[0].side = 0
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestPlanKeepsItsStepAfterTheTrackersLoseTheirDisks(t *testing.T) {
	for name, retireCanary := range map[string]func(*world){
		"cordoned":  func(w *world) { w.requireCommit(record.ActionCordon, w.cordonServers("r0-0")) },
		"removed":   func(w *world) { w.servers[0].isEphemeral = true; w.servers[0].stopProcess() },
		"unhealthy": func(w *world) { w.servers[0].servedName = "" },
	} {
		w, plan := newWorld(t, 1, nil, 3, 3, 3), newPlan(true)
		plan.MaxFailureCount = 1
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
		w.waitUntil("the second bake", func() bool { return len(w.loadTimes["v2"]) == 3 })
		retireCanary(w)
		w.runFor(5 * time.Second)
		w.servers[1].side, w.servers[2].side = 1, 1
		w.restartTrackers(make([]trackerDisk, len(w.trackers)))
		w.runFor(20 * time.Second)
		w.servers[1].side, w.servers[2].side = 0, 0
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), name)
	}
}

func TestCopyOfACanaryEndsNoBakeAfterTheTrackersRestart(t *testing.T) {
	runWithTrackerFaults(t, []int{1, 2}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.deployUntilBaking(newRackPlan())
		injectFault()
		w.runFor(20 * time.Second)
		clone := w.addServer("r1", 2, nil)
		clone.disk, clone.isRestored = w.servers[0].disk, true
		clone.startProcess()
		w.runFor(20 * time.Second)
		require.Zero(t, w.findRollout("v2").StepIndex)
	})
}

func TestHaltOutlastsARebuiltServerAndThenTheDisksOfTheTrackers(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
	plan.RollsBack = false
	w.deployUntilBaking(plan)
	w.servers[0].killProcess()
	w.servers[0].startProcess()
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.servers[0].restartCleanly(time.Second, true)
	w.runFor(time.Minute)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(quiescenceTime)
	require.Equal(t, []string{"r0-0", "r0-1"}, w.listAttemptedNames("v2"))
	w.requireCommit(record.ActionClearHalt, w.clearHalt)
	w.requireSuccess("v2")
	require.Equal(t, "v2", w.servers[0].machine.Current.Name)
}

func TestEmptiedServerLoadsNoEarlierReleaseOnceItsEntryIsGone(t *testing.T) {
	for name, dropEntry := range map[string]func(*world){
		"ephemeral exit": func(w *world) { w.servers[0].isEphemeral = true; w.servers[0].stopProcess() },
		"clear-halt": func(w *world) {
			w.servers[0].killProcess()
			w.runFor(15 * time.Second)
			w.requireCommit(record.ActionClearHalt, w.clearHalt)
		},
	} {
		w, plan := newWorld(t, 1, nil, 2, 1), newRackPlan()
		plan.BakeDuration = time.Hour
		w.deployUntilBaking(plan)
		dropEntry(w)
		w.runFor(time.Second)
		w.requireCommit(record.ActionDeploy, w.deployRelease("v3", record.Plan{Steps: []record.Step{{{Server: "r1-0"}}}, BakeDuration: time.Hour}))
		w.runFor(10 * time.Second)
		w.servers[0].restartWithEmptyDisk()
		w.runFor(time.Minute)
		require.Empty(t, w.servers[0].machine.Current.Name, name)
	}
}

func TestNewServerGetsTheFallbackLongAfterTheTrackersLostTheirDisks(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(time.Minute)
	w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Server: "r0-0"}}}, BakeDuration: time.Hour})
	w.runFor(time.Second)
	w.restartTrackers(w.backUpTrackers())
	w.runFor(20 * time.Second)
	added := w.addServer("r1", 1, nil)
	w.runFor(time.Minute)
	require.Equal(t, "v1", added.servedName)
}

func TestReturningNameAwaitsItsStepAfterARollback(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 1)
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.requireSuccess("v2")
	w.servers[0].isEphemeral = true
	w.servers[0].stopProcess()
	w.runFor(time.Second)
	w.requireCommit(record.ActionRollback, w.rollBackTo("v1"))
	w.runFor(time.Minute)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Server: "r1-0"}}}, BakeDuration: time.Hour}))
	w.runFor(10 * time.Second)
	w.servers[0].restartWithEmptyDisk()
	w.runFor(time.Minute)
	require.Equal(t, "v1", w.servers[0].machine.Current.Name)
}

func TestReturningNameAwaitsItsStepAfterALaterRelease(t *testing.T) {
	for _, wasCanary := range []bool{false, true} {
		w := newWorld(t, 1, nil, 2, 1)
		if wasCanary {
			w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
		} else {
			w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
		}
		w.runFor(time.Minute)
		require.Equal(t, "v2", w.servers[0].servedName)
		w.servers[0].isEphemeral = true
		w.servers[0].stopProcess()
		w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
		w.requireSuccess("v3")
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Server: "r1-0"}}}, BakeDuration: time.Hour}))
		w.runFor(10 * time.Second)
		w.servers[0].restartWithEmptyDisk()
		w.runFor(time.Minute)
		require.Equal(t, "v3", w.servers[0].machine.Current.Name, "canary: %t", wasCanary)
	}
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
		require.Equal(t, []string{"v2", "v2"}, []string{restored.machine.Current.Name, restored.servedName})
	}
}

func TestCrashInAHookRevertsAfterTheTrackersAreEmptied(t *testing.T) {
	for emptiesAfterCrash, expectedCrashCount := range map[bool]int{false: 1, true: 2} {
		w := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = true }, 1, 1)
		crashing, crashCount := w.servers[0], 0
		w.defects["v2"], crashing.verifiedAt[computeDigest("v2")] = defect{kind: defectKillsHost}, w.now+30*time.Second
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Minute}))
		if emptiesAfterCrash {
			w.waitUntil("the crash", func() bool { return crashing.isDown })
		}
		w.restartTrackers(make([]trackerDisk, len(w.trackers)))
		for crashCount <= expectedCrashCount && w.runUntil(quiescenceTime, func() bool { return crashing.isDown }) {
			crashCount++
			crashing.startProcess()
		}
		require.Equal(t, expectedCrashCount, crashCount)
		require.Equal(t, "v1", crashing.servedName)
		require.Equal(t, []string{"r0-0"}, w.listAttemptedNames("v2"))
		require.True(t, w.findRollout("v2").IsHalted())
	}
}

func TestReturnWithACopyOfTheDiskEndsOnlyACleanExit(t *testing.T) {
	for name, test := range map[string]struct {
		stop      func(*server)
		hasFailed bool
	}{"crash": {(*server).killProcess, true}, "clean exit": {(*server).stopProcess, false}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, nil, 1, 2)
			canary := w.servers[0]
			w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Minute})
			backup := canary.disk
			test.stop(canary)
			w.runFor(2 * rollout.LossTimeout)
			canary.disk, canary.isRestored = backup, true
			canary.startProcess()
			w.runFor(5 * time.Minute)
			if require.Equal(t, test.hasFailed, w.findRollout("v2").IsHalted()); test.hasFailed {
				require.Equal(t, "v1", w.servers[1].servedName)
				w.requireCommit(record.ActionRetryHook, retryHooks)
			}
			w.requireSuccess("v2")
		})
	}
}

func TestMaintenanceDirectlyAfterASuccessIsNoFailure(t *testing.T) {
	for _, isCordoned := range []bool{false, true} {
		t.Run(fmt.Sprint("cordon: ", isCordoned), func(t *testing.T) {
			w := newWorld(t, 1, nil, 1, 2)
			restored := w.servers[0]
			backup := restored.disk
			w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 5 * time.Second})
			if !isCordoned {
				backup = restored.disk
			}
			if w.requireSuccess("v2"); isCordoned {
				w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
			}
			restored.killProcess()
			w.runFor(2 * rollout.SilenceTimeout)
			restored.disk, restored.isRestored = backup, true
			restored.startProcess()
			w.runFor(10 * time.Second)
			w.requireCommit(record.ActionUncordon, w.cordonServers())
			w.runFor(quiescenceTime)
			require.Empty(t, w.listFailedNames("v2"))
		})
	}
}

func TestQuickReturnWithAnEarlierDiskErasesNoCrash(t *testing.T) {
	hasHalted := func(downtime time.Duration) bool {
		w := newWorld(t, 1, nil, 1, 2)
		canary, backup := w.servers[0], w.servers[0].disk
		w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Minute})
		canary.killProcess()
		w.runFor(downtime)
		canary.disk, canary.isRestored = backup, true
		canary.startProcess()
		w.runFor(20 * time.Second)
		return w.findRollout("v2").IsHalted()
	}
	require.True(t, hasHalted(2*rollout.SilenceTimeout))
	knownissue.ExpectFailure(t, "a crash does not count if the server returns with an earlier disk before it counts as silent", !hasHalted(time.Second))
}

func TestPartitionAfterAnExplainedRestoreFailsNoPlan(t *testing.T) {
	w := newWorld(t, 1, func(config *activationstate.Config) {
		config.HasActivationHook, config.HasPreActivationHook, config.HasHealthCheck = false, false, false
	}, 1, 2)
	canary := w.servers[0]
	w.deployUntilBaking(newRackPlan())
	backup := canary.disk
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.runFor(time.Second)
	canary.killProcess()
	w.runFor(2 * rollout.SilenceTimeout)
	canary.disk, canary.isRestored = backup, true
	canary.startProcess()
	w.runFor(5 * time.Second)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	w.runFor(5 * time.Second)
	canary.side = 1
	w.waitUntil("the silence", func() bool { return w.findRollout("v2").Entries["r0-0"].IsSilent() })
	canary.side = 0
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestSecondStartOnACopyOfTheDiskErasesNoCrash(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 2)
	canary := w.servers[0]
	w.deployUntilBaking(newRackPlan())
	canary.killProcess()
	w.runFor(2 * rollout.SilenceTimeout)
	canary.side, canary.isRestored = 1, true
	canary.startProcess()
	w.runFor(3 * time.Second)
	canary.stopProcess()
	w.runFor(3 * time.Second)
	canary.side = 0
	canary.startProcess()
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
}

func TestSecondRestoreOfAServerWithoutHooksErasesNoCrash(t *testing.T) {
	findResult := func(hasFirstRestore bool) rollout.Result {
		w := newWorld(t, 1, func(config *activationstate.Config) {
			config.HasActivationHook, config.HasPreActivationHook, config.HasHealthCheck = false, false, false
		}, 1, 2)
		canary := w.servers[0]
		w.deployUntilBaking(newRackPlan())
		backup := canary.disk
		stopAndRestore := func(stop func()) {
			stop()
			w.runFor(2 * rollout.SilenceTimeout)
			canary.disk, canary.isRestored = backup, true
			canary.startProcess()
			w.runFor(5 * time.Second)
		}
		if hasFirstRestore {
			stopAndRestore(canary.stopProcess)
			require.Empty(t, w.listFailedNames("v2"))
		}
		stopAndRestore(canary.killProcess)
		return w.waitForResult("v2")
	}
	require.Equal(t, rollout.ResultRolledBack, findResult(false))
	knownissue.ExpectFailure(t, "a crash does not count if a second restore of a server without hooks follows it", findResult(true) == rollout.ResultSucceeded)
}
