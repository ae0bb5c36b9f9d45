package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func (s *server) removeFromFleet() {
	s.killProcess()
	s.isRemoved, s.removalCause = true, membership.RemovalRequested
}

func (s *server) restartWithEmptyDisk() {
	s.killProcess()
	s.disk = serverDisk{}
	s.startProcess()
}

func TestHaltOutlastsTheFailedServers(t *testing.T) {
	for name, injectFault := range map[string]func(*server){
		"killed": (*server).killProcess, "removed": (*server).removeFromFleet, "emptied": (*server).restartWithEmptyDisk,
	} {
		for _, kind := range []defectKind{defectFailsHook, defectKillsHost} {
			w := newWorld(t, 1, nil, 4)
			w.publishAndSettle("v2", defect{kind: kind})
			failedNames := w.listFailedNames("v2")
			for _, failedName := range failedNames {
				injectFault(w.findServer(failedName))
			}
			w.runFor(quiescenceTime) // checkAction limits the attempts to 2.
			require.True(t, w.findRollout("v2").IsHalted(), "%s, defect %d", name, kind)
			require.Subset(t, w.listFailedNames("v2"), failedNames, "%s, defect %d", name, kind)
		}
	}
}

func TestOneFailureBlocksItsServerAndTheSuccess(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{kind: defectFailsHook, serverName: "r0-0"})
	require.Len(t, w.loadTimes["v2"], 3)
	w.servers[0].killProcess()
	w.runFor(quiescenceTime)
	require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result)
	w.servers[0].restartWithEmptyDisk()
	w.waitUntil("the fallback", func() bool { return w.servers[0].servedName == "v1" })
}

func TestClearHaltPermitsTwoMoreFailures(t *testing.T) {
	runWithTrackerFaults(t, []int{6}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.publishAndSettle("v2", defect{kind: defectFailsHook})
		excusedNames := w.listFailedNames("v2")
		w.requireCommit(record.ActionClearHalt, w.clearHalt)
		w.runFor(time.Minute)
		injectFault()
		w.runFor(time.Minute)
		require.Len(t, w.listAttemptedNames("v2"), 2)
		require.Equal(t, w.listAttemptedNames("v2"), w.listFailedNames("v2"))
		require.Len(t, record.MergeNames(excusedNames, w.listFailedNames("v2")), 4)
	})
}

func TestFailuresInOneRackHaltNoOther(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1)
	late := w.servers[3]
	late.stopProcess()
	w.publishAndSettle("v2", defect{kind: defectFailsHook})
	delete(w.defects, "v2")
	late.startProcess()
	w.runFor(time.Minute)
	require.Equal(t, "v2", late.servedName)
	require.Len(t, w.listAttemptedNames("v2"), 2+1)
}

func TestOnlyARollbackToAGoodReleaseIgnoresFailures(t *testing.T) {
	for target, expected := range map[string]int{"v1": 3, "v2": 2} {
		w := newWorld(t, 1, nil, 1, 1, 1)
		w.publishAndSettle("v2", defect{kind: defectFailsHook})
		w.publishAndSettle("v3", defect{})
		w.forgetAttempts()
		w.servers[2].stopProcess()
		w.defects[target] = defect{kind: defectFailsHook}
		w.requireCommit(record.ActionRollback, w.rollBackTo(target))
		w.runFor(time.Minute)
		w.servers[2].startProcess()
		w.runFor(time.Minute)
		require.Len(t, w.listAttemptedNames(target), expected, target)
	}
}

func TestNewServerSkipsEveryFailedRelease(t *testing.T) {
	w := newWorld(t, 1, nil, 3)
	w.publishAndSettle("v2", defect{kind: defectHangsHook})
	w.publishAndSettle("v3", defect{kind: defectFailsHook})
	joined := w.addServer("r0", 3, nil)
	w.runFor(time.Minute)
	require.Equal(t, "v1", joined.servedName)
}

func TestCleanExitIsAFailureOnlyDuringTheHook(t *testing.T) {
	for kind, expected := range map[defectKind][]string{defectNone: nil, defectHangsHook: {"r0-0"}} {
		w := newWorld(t, 1, nil, 2)
		w.defects["v2"] = defect{kind: kind}
		w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
		w.runFor(rollout.ObservationPeriod / 2)
		w.servers[0].stopProcess()
		w.runFor(quiescenceTime)
		require.Equal(t, expected, w.listFailedNames("v2"))
	}
}

func TestCrashIsAFailureOnlyDuringTheObservation(t *testing.T) {
	for name, endOutage := range map[string]func(*server){
		"restarted": (*server).startProcess, "emptied": (*server).restartWithEmptyDisk, "removed": (*server).removeFromFleet,
	} {
		for uptime, expected := range map[time.Duration][]string{rollout.ObservationPeriod - time.Second: {"r0-0"}, rollout.ObservationPeriod + 3*time.Second: nil} {
			w := newWorld(t, 1, nil, 2)
			canary := w.servers[0]
			w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
			w.waitUntil("the canary", func() bool { return canary.servedName == "v2" })
			w.schedule(uptime, canary.killProcess)
			w.requireCommit(record.ActionClearHalt, w.clearHalt) // It excuses no later crash.
			w.runFor(uptime + rebootTime)
			endOutage(canary)
			w.runFor(quiescenceTime)
			require.Equal(t, expected, w.listFailedNames("v2"), "%s after %s", name, uptime)
		}
	}
}

func TestCrashOfACanaryIsNoFailureOfTheEarlierRelease(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.defects["v2"], w.defects["v3"] = defect{kind: defectHangsHook, serverName: "r1-0"}, defect{kind: defectKillsHost}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("the canary", func() bool { return w.servers[0].servedName == "v2" })
	w.requireCommit(record.ActionStage, w.stageRelease("v3", record.Selector{Server: "r0-0"}))
	w.runFor(quiescenceTime)
	require.Equal(t, []string{"r0-0"}, w.listFailedNames("v3"))
	require.Empty(t, w.listFailedNames("v2"))
}

func TestCordonOfTheFailedServersEndsAHalt(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{kind: defectFailsHook})
	delete(w.defects, "v2")
	w.requireCommit(record.ActionCordon, w.cordonServers(w.listFailedNames("v2")...))
	w.requireSuccess("v2")
}

func TestRetryOfALaterCanaryDefersNoRollback(t *testing.T) {
	w, plan := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = true }, 5), newRackPlan()
	plan.Steps, plan.MaxFailureCount, plan.BakeDuration = nil, 1, time.Hour
	w.defects["v2"], w.defects["v3"] = defect{kind: defectFailsHook, serverName: "r0-0"}, defect{kind: defectFailsHook}
	w.deployUntilBaking(plan)
	w.requireCommit(record.ActionStage, w.stageRelease("v3", record.Selector{Server: "r0-0"}))
	w.runFor(time.Minute)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.runFor(time.Minute)
	require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result)
	w.servers[1].servedName = ""
	w.runFor(time.Minute)
	require.Equal(t, rollout.ResultRolledBack, w.findRollout("v2").Result)
}

func TestRetryOfACanaryThatAwaitsALaterReleaseDefersNoRollback(t *testing.T) {
	for _, reverts := range []bool{true, false} {
		w, plan := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = reverts }, 5), newRackPlan()
		plan.Steps, plan.MaxFailureCount, plan.BakeDuration = nil, 1, time.Hour
		w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0"}
		w.deployUntilBaking(plan)
		w.servers[0].verifiedAt[computeDigest("v3")] = w.now + 24*time.Hour
		w.requireCommit(record.ActionStage, w.stageRelease("v3", record.Selector{Server: "r0-0"}))
		w.runFor(time.Minute)
		w.requireCommit(record.ActionRetryHook, retryHooks)
		w.runFor(time.Minute)
		require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result, "reverts: %t", reverts)
		w.servers[1].servedName = ""
		w.runFor(time.Minute)
		require.Equal(t, rollout.ResultRolledBack, w.findRollout("v2").Result, "reverts: %t", reverts)
	}
}
