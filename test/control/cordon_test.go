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

func TestReturnUnderACordonEndsOnlyASilenceWithoutACrash(t *testing.T) {
	for name, test := range map[string]struct {
		defectKind    defectKind
		stop, restart func(*server)
		hasFailed     bool
	}{
		"crash":             {defectNone, (*server).killProcess, (*server).startProcess, true},
		"crash in the hook": {defectKillsHost, func(*server) {}, (*server).startProcess, true},
		"empty disk":        {defectNone, (*server).killProcess, (*server).restartWithEmptyDisk, true},
		"partition":         {defectNone, func(canary *server) { canary.side = 1 }, func(canary *server) { canary.side = 0 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, nil, 1, 2)
			canary := w.servers[0]
			w.defects["v2"] = defect{kind: test.defectKind}
			w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Minute}))
			w.waitUntil("the activation", func() bool { return w.findRollout("v2").IsBaking || canary.isDown })
			clear(w.defects)
			test.stop(canary)
			w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
			w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
			test.restart(canary)
			w.runFor(20 * time.Second)
			w.requireCommit(record.ActionUncordon, w.cordonServers())
			w.runFor(5 * time.Minute)
			if require.Equal(t, test.hasFailed, w.findRollout("v2").IsHalted()); test.hasFailed {
				require.Equal(t, "v1", w.servers[1].servedName)
				w.requireCommit(record.ActionRetryHook, retryHooks)
			}
			w.requireSuccess("v2")
		})
	}
}

func TestCrashJustAfterACordonFailsNoPlan(t *testing.T) {
	findResult := func(receivesCordon bool) rollout.Result {
		w := newWorld(t, 1, nil, 2, 1)
		if w.deployUntilBaking(newRackPlan()); !receivesCordon {
			w.servers[0].side = 1
		}
		if w.requireCommit(record.ActionCordon, w.cordonServers("r0-0")); receivesCordon {
			w.waitUntil("the stored cordon", func() bool { return w.servers[0].disk.state.IsCordoned })
		}
		w.servers[0].killProcess()
		w.runFor(2 * rollout.SilenceTimeout)
		w.servers[0].side = 0
		w.servers[0].startProcess()
		w.runFor(5 * time.Second)
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		return w.waitForResult("v2")
	}
	require.Equal(t, rollout.ResultSucceeded, findResult(true))
	knownissue.ExpectFailure(t, "a crash under a cordon counts if the server has not received the cordon", findResult(false) == rollout.ResultRolledBack)
}

func TestOnlyHealthChecksAfterUncordonFailAPlan(t *testing.T) {
	for servedName, expected := range map[string]rollout.Result{"v2": rollout.ResultSucceeded, "": rollout.ResultRolledBack} {
		w, plan := newWorld(t, 1, func(config *activationstate.Config) { config.HealthFailureThreshold = 3 }, 2, 1), newRackPlan()
		plan.BakeDuration = time.Minute
		w.deployUntilBaking(plan)
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		w.runFor(time.Second)
		w.servers[0].servedName = ""
		w.waitUntil("the failed checks", func() bool { return w.servers[0].report.Health == rollout.HealthUnhealthy })
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		w.runFor(time.Second) // One more check may fail.
		w.servers[0].servedName = servedName
		require.Equal(t, expected, w.waitForResult("v2"), "the service serves %q", servedName)
	}
}

func TestRetryDirectlyAfterUncordonRepeatsTheHookOfAnUnhealthyServer(t *testing.T) {
	w := newWorld(t, 1, func(config *activationstate.Config) { config.HealthFailureThreshold = 10 }, 2)
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.servers[0].servedName = ""
	w.waitUntil("the failed checks", func() bool { return w.servers[0].report.Health == rollout.HealthUnhealthy })
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	w.runFor(time.Second)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v1")
}

func TestUncordonOfAServerThatWasStoppedAfterItsServiceFailsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1)
	w.deployUntilBaking(newRackPlan())
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.runFor(time.Second)
	w.servers[0].servedName = ""
	w.waitUntil("the failed check", func() bool { return w.servers[0].report.Health == rollout.HealthUnhealthy })
	w.servers[0].stopProcess()
	w.runFor(time.Second)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestCordonErasesNoEarlierCrash(t *testing.T) {
	for name, test := range map[string]struct {
		delay             time.Duration
		losesTrackerDisks bool
	}{
		"cordon before the silence timeout": {time.Second, false},
		"emptied trackers":                  {2 * rollout.SilenceTimeout, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, nil, 1, 2)
			w.deployUntilBaking(newRackPlan())
			w.servers[0].killProcess()
			w.runFor(test.delay)
			w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
			w.runFor(2 * rollout.SilenceTimeout)
			w.servers[0].startProcess()
			if w.runFor(5 * time.Second); test.losesTrackerDisks {
				w.restartTrackers(make([]trackerDisk, len(w.trackers)))
			}
			w.runFor(2 * rollout.LossTimeout)
			w.requireCommit(record.ActionUncordon, w.cordonServers())
			require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
		})
	}
}

func TestMaintenanceOfAServerThatWasUnreachableAtItsCordonFailsNoPlan(t *testing.T) {
	findResult := func(servedName string) rollout.Result {
		w := newWorld(t, 1, nil, 3, 1)
		cordoned := w.servers[0]
		w.deployUntilBaking(newRackPlan())
		cordoned.side = 1
		w.waitUntil("the silence", func() bool { return w.findRollout("v2").Entries["r0-0"].IsSilent() })
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		cordoned.servedName = servedName
		w.runFor(5 * time.Second)
		cordoned.servedName = "v2"
		w.runFor(5 * time.Second)
		cordoned.side = 0
		w.runFor(10 * time.Second)
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		return w.waitForResult("v2")
	}
	require.Equal(t, rollout.ResultSucceeded, findResult("v2"))
	knownissue.ExpectFailure(t, "a health check that fails under a cordon counts if the server has not received the cordon", findResult("") == rollout.ResultRolledBack)
}

func TestRetryUnderACordonRunsAfterUncordon(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 5), newRackPlan()
	plan.Steps, plan.MaxFailureCount, plan.BakeDuration = nil, 1, time.Hour
	w.deployUntilBaking(plan)
	w.servers[0].servedName = ""
	w.waitUntil("the failure", func() bool { return len(w.listFailedNames("v2")) == 1 })
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.runFor(10 * time.Second)
	require.Empty(t, w.servers[0].servedName)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	w.runFor(time.Minute)
	require.Equal(t, "v2", w.servers[0].servedName)
	require.Empty(t, w.listFailedNames("v2"))
}

func TestRestartUnderACordonThatTheStateLacksFailsNoPlan(t *testing.T) {
	findResult := func(storesCordon bool) rollout.Result {
		w := newWorld(t, 1, nil, 2, 1)
		cordoned := w.servers[0]
		w.deployUntilBaking(newRackPlan())
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		w.waitUntil("the applied cordon", func() bool { return cordoned.report.IsCordoned })
		cordoned.killProcess()
		cordoned.disk.state.IsCordoned = storesCordon // A full disk and an agent of an earlier version store none.
		cordoned.startProcess()
		w.runFor(5 * time.Second)
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		return w.waitForResult("v2")
	}
	require.Equal(t, rollout.ResultSucceeded, findResult(true))
	knownissue.ExpectFailure(t, "a crash under a cordon counts if the activation state lacks the cordon", findResult(false) == rollout.ResultRolledBack)
}
