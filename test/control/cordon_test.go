package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func TestUncordonOfARetiredServerFailsNoPlan(t *testing.T) {
	for name, test := range map[string]struct{ stop, restart func(*server) }{
		"removed":    {(*server).removeFromFleet, func(*server) {}},
		"down":       {(*server).killProcess, func(*server) {}},
		"rebooted":   {(*server).killProcess, (*server).startProcess},
		"empty disk": {(*server).killProcess, (*server).restartWithEmptyDisk},
	} {
		w, plan := newWorld(t, 1, nil, 3, 1), newRackPlan()
		plan.BakeDuration = 5 * time.Minute
		w.deployUntilBaking(plan)
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		w.runFor(time.Second)
		test.stop(w.servers[0])
		w.runFor(2 * rollout.LossTimeout)
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		w.runFor(time.Second)
		test.restart(w.servers[0])
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), name)
	}
}

func TestCrashOutsideACordonFailsThePlan(t *testing.T) {
	for _, isBeforeCordon := range []bool{true, false} {
		w, plan := newWorld(t, 1, nil, 3, 1), newRackPlan()
		plan.BakeDuration = 5 * time.Minute
		w.deployUntilBaking(plan)
		if isBeforeCordon {
			w.servers[0].killProcess()
			w.runFor(2 * rollout.SilenceTimeout)
		}
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		w.runFor(time.Second)
		w.servers[0].killProcess()
		w.runFor(2 * rollout.LossTimeout)
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		if !isBeforeCordon {
			w.servers[0].startProcess()
			w.runFor(10 * time.Second)
			require.Empty(t, w.listFailedNames("v2"))
			w.servers[0].killProcess()
		}
		require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"), "before the cordon: %t", isBeforeCordon)
	}
}

func TestStepDoesNotPassOnAServerThatIsDownSinceItsCordon(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.deployUntilBaking(newRackPlan())
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.runFor(time.Second)
	w.servers[0].killProcess()
	w.runFor(2 * rollout.SilenceTimeout)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	w.runFor(quiescenceTime)
	require.Equal(t, "v1", w.servers[1].servedName)
	require.Zero(t, w.findRollout("v2").StepIndex)
	w.servers[0].startProcess()
	w.requireSuccess("v2")
}

// findResultAfterMaintenance returns the result of a plan whose step has a tolerated failure, and a healthy server that is killed under a cordon.
func findResultAfterMaintenance(t *testing.T, restart func(*server)) rollout.Result {
	t.Helper()
	w, plan := newWorld(t, 1, nil, 2, 3), newRackPlan()
	plan.MaxFailureCount, plan.BakeDuration, w.defects["v2"] = 2, 5*time.Minute, defect{kind: defectFailsHook, serverName: "r0-0"}
	w.deployUntilBaking(plan)
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-1"))
	w.runFor(time.Second)
	w.servers[1].killProcess()
	w.runFor(2 * rollout.LossTimeout)
	restart(w.servers[1])
	w.runFor(10 * time.Second)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	return w.waitForResult("v2")
}

func TestPowerOffUnderACordonFailsNoPlanWithAToleratedFailure(t *testing.T) {
	require.Equal(t, rollout.ResultSucceeded, findResultAfterMaintenance(t, (*server).startProcess))
}

func TestEmptyDiskUnderACordonFailsNoPlanWithAToleratedFailure(t *testing.T) {
	require.Equal(t, rollout.ResultSucceeded, findResultAfterMaintenance(t, (*server).restartWithEmptyDisk))
}

func TestRemovalUnderACordonFailsNoPlanWithAToleratedFailure(t *testing.T) {
	require.Equal(t, rollout.ResultSucceeded, findResultAfterMaintenance(t, func(cordoned *server) {
		cordoned.removeFromFleet()
		cordoned.world.schedule(time.Minute, func() { cordoned.world.addServer("r0", 2, nil) })
	}))
}

func TestCordonedFailureOffsetsNoOtherFailure(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 2, 3), newRackPlan()
	plan.MaxFailureCount, plan.BakeDuration = 2, 5*time.Minute
	w.deployUntilBaking(plan)
	w.servers[0].servedName = ""
	w.runFor(5 * time.Second)
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.servers[0].restartWithEmptyDisk()
	w.runFor(5 * time.Second)
	w.servers[1].servedName = ""
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
}
