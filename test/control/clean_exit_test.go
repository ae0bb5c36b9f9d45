package control

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// restartCleanly stops the agent by SIGTERM, and starts it after gap.
func (s *server) restartCleanly(gap time.Duration, emptiesDisk bool) {
	s.stopProcess()
	if s.world.runFor(gap); emptiesDisk {
		s.disk = serverDisk{}
	}
	s.startProcess()
}

func TestOnlyACrashBeforeAnEmptyDiskFailsAPlan(t *testing.T) {
	for hasCrashed, expected := range map[bool]rollout.Result{false: rollout.ResultSucceeded, true: rollout.ResultRolledBack} {
		w := newWorld(t, 1, nil, 2, 1)
		w.deployUntilBaking(newRackPlan())
		w.servers[0].restartCleanly(time.Second, false)
		if w.runFor(5 * time.Second); hasCrashed {
			w.servers[0].restartWithEmptyDisk()
		} else {
			w.servers[0].restartCleanly(0, true)
		}
		require.Equal(t, expected, w.waitForResult("v2"))
	}
}

func TestRestartOfEphemeralAgentsEndsNoBake(t *testing.T) {
	for _, addedCount := range []int{1, 3} {
		w, plan := newWorld(t, 1, nil, 1, addedCount), newRackPlan()
		w.makeEphemeral(defaultExpireAfter)
		w.deployUntilBaking(plan)
		w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
		bakeEnd := w.now + plan.BakeDuration
		for _, each := range w.servers[1:] {
			each.restartCleanly(3*time.Second, false)
			w.runFor(3 * time.Second)
		}
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
		require.GreaterOrEqual(t, w.now, bakeEnd, "%d added servers", addedCount)
	}
}

func TestReplacementOfTheAddedServersRepeatsTheBake(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 1, 1), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	w.deployUntilBaking(plan)
	w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	w.servers[1].stopProcess()
	w.runFor(10 * time.Second)
	replacement := w.addServer("r1", 1, nil)
	replacement.verifiedAt[computeDigest("v2")] = w.now + 2*rollout.LossTimeout
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
	require.Equal(t, "v2", replacement.servedName)
	require.GreaterOrEqual(t, w.now-replacement.servedSince, plan.BakeDuration)
}

func TestScaleInOfTheAddedServersStallsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.makeEphemeral(defaultExpireAfter)
	w.deployUntilBaking(newRackPlan())
	w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	w.servers[1].stopProcess()
	exitTime := w.now
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
	require.InDelta(t, rollout.LossTimeout, w.now-exitTime, float64(time.Second), "the step waits for a replacement")
}

func TestShrinkingStepKeepsItsFailureTolerated(t *testing.T) {
	for name, shrinkStep := range map[string]func(*world){
		"failed server exits":        func(w *world) { w.servers[0].stopProcess() },
		"failed server expires":      func(w *world) { w.servers[0].killProcess() },
		"failed server is removed":   func(w *world) { w.servers[0].removeFromFleet() },
		"healthy server exits":       func(w *world) { w.servers[1].stopProcess() },
		"healthy server is cordoned": func(w *world) { w.requireCommit(record.ActionCordon, w.cordonServers("r0-1")) },
	} {
		w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
		w.makeEphemeral(10 * time.Second)
		plan.MaxFailureCount, w.defects["v2"] = 1, defect{kind: defectFailsHook, serverName: "r0-0"}
		w.deployUntilBaking(plan)
		shrinkStep(w)
		if strings.HasPrefix(name, "healthy") { // No server of the step can finish a bake until another joins it.
			w.runFor(quiescenceTime)
			require.False(t, w.findRollout("v2").HasHalt(), name)
			require.Equal(t, 1, w.findRollout("v2").MissingCount, name)
			require.False(t, w.attempts["v2"][w.servers[2]] || w.attempts["v2"][w.servers[3]], name)
			w.addServer("r0", 2, nil)
		}
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), name)
	}
}

func TestExitDuringTheHookFailsNoRollbackToAGoodRelease(t *testing.T) {
	for _, isEphemeral := range []bool{false, true} {
		w := newWorld(t, 1, nil, 4)
		w.publishAndSettle("v2", defect{})
		w.servers[0].isEphemeral, w.defects["v1"] = isEphemeral, defect{kind: defectStopsAgent, serverName: "r0-0"}
		w.requireCommit(record.ActionRollback, w.rollBackTo("v1"))
		w.runFor(rollout.LossTimeout / 2)
		require.Equal(t, rollout.ResultSucceeded, w.findRollout("v1").Result, "ephemeral: %t", isEphemeral)
		require.Empty(t, w.listFailedNames("v1"))
	}
}

func TestUnheardExitInALaterStepSuspendsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 3)
	w.deployUntilBaking(newRackPlan())
	w.runFor(time.Second)
	w.servers[3].side = 1
	w.servers[3].stopProcess()
	w.restartTrackers(w.backUpTrackers())
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestCleanExitThatNoTrackerHearsFailsNoGoodPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1)
	w.deployUntilBaking(newRackPlan())
	w.runFor(time.Second)
	w.servers[0].side = 1
	w.servers[0].stopProcess()
	w.restartTrackers(w.backUpTrackers())
	knownissue.ExpectFailure(t, "a clean exit while every tracker is down rolls back a good release", w.waitForResult("v2") == rollout.ResultRolledBack)
}

func TestCrashAfterAnUnheardRestartFailsAPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1)
	w.deployUntilBaking(newRackPlan())
	w.runFor(time.Second)
	w.servers[0].side = 1
	w.servers[0].restartCleanly(0, false)
	w.servers[0].killProcess()
	w.restartTrackers(w.backUpTrackers())
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
}

func TestStepWhoseOnlyServerExitsBeforeItsGrantIsStalled(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.makeEphemeral(defaultExpireAfter)
	w.servers[0].verifiedAt[computeDigest("v2")] = time.Hour
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.runFor(time.Second)
	w.servers[0].stopProcess()
	w.runFor(quiescenceTime)
	require.Equal(t, 1, w.findRollout("v2").MissingCount)
	require.Empty(t, w.attempts["v2"])
}
