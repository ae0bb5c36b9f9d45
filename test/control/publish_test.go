package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestFailingReleaseReachesAtMostTwoServersOfARack(t *testing.T) {
	w := newWorld(t, 1, nil, 12)
	w.defects["v2"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.runFor(quiescenceTime)
	require.Len(t, w.listSwitchedNames(), 2)
	w.requireHalt(w.listSwitchedNames()...)

	for _, name := range w.listSwitchedNames() {
		w.findServer(name).killProcess()
		w.findServer(name).disk = serverDisk{}
	}
	w.restartTrackers(true)
	w.runFor(quiescenceTime)
	require.Len(t, w.listSwitchedNames(), 2, "the failures are lost, so the rollout starts halted")
	w.requireCommit(record.ActionRollback, w.rollBackToFirst())
	w.requireSuccess("v1")
}

func TestDeadServerHoldsItsSlotOnlyAgainstItsRelease(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.defects["v2"] = defect{kind: defectKillsHost}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.runFor(quiescenceTime)
	require.Len(t, w.listSwitchedNames(), 1)
	require.Empty(t, w.listFailedNames())
	w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
	w.requireSuccess("v3")
}

func TestRollbackAtAnyMomentKeepsTheRackLimit(t *testing.T) {
	runSeeds(t, func(w *world) {
		w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
		w.runFor(w.drawDuration(12 * time.Second))
		for _, each := range w.servers {
			delete(each.verifiedAt, computeDigest("v1")) // A rollback reads the release again.
		}
		w.requireCommit(record.ActionRollback, w.rollBackToFirst())
		w.requireSuccess("v1")
	})
}

func TestFailureOfACanaryOutlastsItsPosition(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	w.defects["v2"] = defect{kind: defectDegrades, delay: time.Second, serverName: canaryName}
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: canaryName}))
	w.waitUntil("the failure", func() bool { return len(w.listFailedNames()) > 0 })
	w.requireCommit(record.ActionStage, w.stageRelease("v2"))
	w.requireCommit(record.ActionActivate, w.promoteStaged)
	w.requireHalt(canaryName)
	w.requireOnlyCanary()
	w.requireCommit(record.ActionCordon, w.cordonServers(canaryName))
	w.requireSuccess("v2")
}

func TestCrashDuringAHookRevertsToTheFallbackOfTheGrant(t *testing.T) {
	w := newWorld(t, 1, func(config *agentstate.Config) { config.RevertsOnFailure = true }, 1)
	only := w.servers[0]
	w.defects["v2"] = defect{kind: defectKillsHost}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("the crash", func() bool { return only.isDown })
	only.rebootHost()
	w.waitUntil("the revert", func() bool { return only.servedName == "v1" })
	require.Equal(t, []string{canaryName}, w.listFailedNames())
}

func TestReleaseThatFailsLateSparesMostServers(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	w.defects["v2"] = defect{kind: defectDegrades, delay: 30 * time.Second}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.runFor(quiescenceTime)
	knownissue.ExpectFailure(t, "publish has no bake", len(w.listSwitchedNames()) > len(w.servers)/2)
}

func TestCrashOfACanaryWithoutHooksIsNoFailure(t *testing.T) {
	w := newWorld(t, 1, func(config *agentstate.Config) {
		config.HasActivationHook, config.HasPreActivationHook, config.HasHealthCheck = false, false, false
	}, 4)
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: canaryName}))
	w.waitUntil("the entry of the canary", func() bool { return w.findRollout("v2").GetEntry(canaryName).HasLoaded() })
	w.findServer(canaryName).rebootHost()
	w.runFor(quiescenceTime)
	require.Empty(t, w.listFailedNames())
}

func TestDrainedServersThatAreCutOffDuringARollbackKeepTheirSlots(t *testing.T) {
	w := newWorld(t, 1, nil, 8)
	listDrained := func() []*server {
		return slices.DeleteFunc(slices.Clone(w.servers), func(each *server) bool { return !each.isDrained })
	}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("v2 on two servers", func() bool { return len(w.listSwitchedNames()) >= 2 })
	w.defects["v2"] = defect{kind: defectHangsHook}
	w.runFor(10 * time.Second)
	drained := listDrained()
	require.Len(t, drained, 2)
	for _, each := range drained {
		each.verifiedAt[computeDigest("v1")] = w.now + time.Minute // a slow reread
	}
	w.requireCommit(record.ActionRollback, w.rollBackToFirst())
	w.runFor(2 * time.Second)
	for _, each := range drained {
		each.side = 1 // checkRackLimit still counts it.
		w.schedule(2*time.Minute, func() { each.side = 0 })
	}
	w.requireSuccess("v1")
}

func TestServersThatLeaveDuringTheirHooksStopAnUnprovenRelease(t *testing.T) {
	w := newWorld(t, 1, nil, 8)
	w.makeEphemeral()
	w.defects["v2"] = defect{kind: defectHangsHook}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.runUntil(quiescenceTime, func() bool {
		for each := range w.switched["v2"] {
			each.stopProcess()
		}
		return false
	})
	require.Len(t, w.listSwitchedNames(), 2)
	require.Empty(t, w.listFailedNames())
	clear(w.defects)
	w.requireCommit(record.ActionClearHalt, clearHalt)
	w.requireSuccess("v2")
}
