package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestToleratedCrashHaltsNoRack(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 1, 1)
	plan := record.Plan{Steps: []record.Step{{{Server: "r0-0"}, {Rack: "r1"}, {Rack: "r2"}}}, BakeDuration: 10 * time.Second, MaxFailureCount: 2, RollsBack: true}
	w.deployUntilBaking(plan)
	w.servers[0].killProcess()
	w.waitUntil("a result or a halt", func() bool { return w.findRollout("v2").Result != rollout.ResultNone || w.findRollout("v2").IsHalted() })
	require.False(t, w.findRollout("v2").IsHalted())
	w.requireSuccess("v2")
}

func TestToleratedFailuresHaltNothingAfterTheSuccess(t *testing.T) {
	runWithTrackerFaults(t, []int{3, 3, 3}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		late := w.findServer("r1-2")
		late.stopProcess()
		w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-1"}
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 10 * time.Second, MaxFailureCount: 3}))
		w.waitUntil("the first bake", func() bool { return w.findRollout("v2").IsBaking })
		w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r2-1"}
		w.waitForResult("v2")
		require.Equal(t, []string{"r0-1", "r2-1"}, w.listFailedNames("v2"))
		w.runFor(time.Second)
		injectFault()
		late.startProcess()
		w.runFor(time.Minute)
		require.Equal(t, "v2", late.servedName)
	})
}

func TestRetryForAServerThatIsGoneDefersNoRollback(t *testing.T) {
	for _, isEphemeral := range []bool{true, false} {
		w, plan := newWorld(t, 1, nil, 4, 1), newRackPlan()
		plan.MaxFailureCount, w.defects["v2"], w.servers[0].isEphemeral = 1, defect{kind: defectFailsHook, serverName: "r0-0"}, isEphemeral
		w.deployUntilBaking(plan)
		w.servers[0].stopProcess()
		w.requireCommit(record.ActionRetryHook, retryHooks)
		w.servers[1].servedName = ""
		require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
	}
}

func TestRetryOfAnInheritedFailureWaitsForItsStep(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r1-0"}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.waitForResult("v2")
	w.requireSuccess("v1")
	clear(w.defects)
	clear(w.loadTimes["v2"])
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.requireSuccess("v2") // checkStep requires the order.
}

func TestUnhealthyEarlierCanaryFailsThePlan(t *testing.T) {
	runWithTrackerFaults(t, []int{1, 1, 1}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r2-0"}))
		w.runFor(2 * rollout.ObservationPeriod)
		w.deployUntilBaking(newRackPlan())
		injectFault()
		w.servers[2].servedName = ""
		require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
		require.Equal(t, []string{"r0-0", "r2-0"}, w.listAttemptedNames("v2"))
	})
}

func TestServerThatIsNeverSeenHealthyReturnsItsGrant(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{})
	w.forgetAttempts()
	w.requireCommit(record.ActionRollback, w.rollBackTo("v1"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v1"]) == 1 })
	first := w.findServer(w.listAttemptedNames("v1")[0])
	first.side = 1
	w.waitUntil("the hook", func() bool { return first.servedName == "v1" })
	first.servedName = ""
	w.waitUntil("the failed check", func() bool { return first.report.Health == rollout.HealthUnhealthy })
	first.side = 0
	w.runFor(time.Minute)
	require.Len(t, w.attempts["v1"], 4)
}

func TestMaintenanceUnderACordonFailsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 1)
	w.deployUntilBaking(newRackPlan())
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.runFor(time.Second)
	w.servers[0].servedName = ""
	w.runFor(5 * time.Second)
	w.servers[0].killProcess()
	w.servers[0].servedName = "v2"
	w.servers[0].startProcess()
	w.runFor(5 * time.Second)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestRevertedCanaryFollowsTheRollbackOfAPlan(t *testing.T) {
	w := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = true }, 2, 1)
	w.deployUntilBaking(newRackPlan())
	w.defects["v3"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionStage, w.stageRelease("v3", record.Selector{Server: "r0-0"}))
	w.runFor(20 * time.Second)
	w.servers[1].servedName = ""
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
	w.requireSuccess("v1")
}

func TestPowerLossOfOneServerFailsNoGoodPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1)
	w.deployUntilBaking(newRackPlan())
	w.servers[0].killProcess()
	w.schedule(rebootTime, w.servers[0].startProcess)
	knownissue.ExpectFailure(t, "a power loss during the bake rolls back a good release", w.waitForResult("v2") == rollout.ResultRolledBack)
}

func TestPlanFailsOnMostOfTheServersThatAStepAdds(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 3, 1), newRackPlan()
	plan.MaxFailureCount, w.defects["v2"] = 1, defect{kind: defectFailsHook, serverName: "r1-0"}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
}

func TestScaleInLowersNoToleratedPercentage(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	plan.MaxFailurePercent, w.defects["v2"] = 25, defect{kind: defectFailsHook, serverName: "r0-0"}
	w.deployUntilBaking(plan)
	w.servers[3].stopProcess()
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestToleratedFailuresHaltNoFallbackOfTheNextPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 6)
	late := w.findServer("r1-5")
	late.stopProcess()
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r1-0,r1-1"}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 20 * time.Second, MaxFailureCount: 2}))
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
	require.Equal(t, []string{"r1-0", "r1-1"}, w.listFailedNames("v2"))
	w.requireCommit(record.ActionDeploy, w.deployRelease("v3", newRackPlan()))
	late.startProcess()
	w.runFor(time.Minute)
	require.Equal(t, "v2", late.servedName)
}

func TestPlanFailsOnTheReplacementsOfItsStep(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	plan.MaxFailureCount, plan.BakeDuration = 2, 5*time.Minute
	w.deployUntilBaking(plan)
	first, second := w.addServer("r0", 2, nil), w.addServer("r0", 3, nil)
	w.waitUntil("the replacements", func() bool { return first.servedName == "v2" && second.servedName == "v2" })
	w.runFor(5 * time.Second)
	w.servers[0].stopProcess()
	w.servers[1].stopProcess()
	w.runFor(5 * time.Second)
	first.servedName, second.servedName = "", ""
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
}

func TestScaleInBesideAToleratedFailureStallsNoPlan(t *testing.T) {
	for stepIndex, rack := range []string{"r0", "r1"} {
		w, plan := newWorld(t, 1, nil, 4, 4), newRackPlan()
		w.makeEphemeral(defaultExpireAfter)
		plan.MaxFailureCount, plan.BakeDuration = 2, 30*time.Second
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
		w.waitUntil("the bake", func() bool { return w.findRollout("v2").StepIndex == stepIndex && w.findRollout("v2").IsBaking })
		w.findServer(rack+"-0").servedName, w.findServer(rack+"-1").servedName = "", ""
		w.findServer(rack + "-2").stopProcess()
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), rack)
	}
}

// spreadsAfterRestore reports whether v2 passes a dead server of step 2, which has serverCount servers, after a restore of the trackers to step 1.
func spreadsAfterRestore(t *testing.T, serverCount int) bool {
	t.Helper()
	w := newWorld(t, 1, nil, 1, serverCount, 2)
	w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}, {{Rack: "r1"}}}, BakeDuration: 20 * time.Second})
	backups := w.backUpTrackers()
	w.waitUntil("the second bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	w.findServer("r1-0").killProcess()
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.restartTrackers(backups)
	w.runFor(2 * time.Minute)
	return w.findServer("r2-0").servedName == "v2"
}

func TestRestoredTrackersKeepTheHaltOfALaterStep(t *testing.T) {
	for _, serverCount := range []int{1, 3} {
		require.False(t, spreadsAfterRestore(t, serverCount), "servers in step 2: %d", serverCount)
	}
}
