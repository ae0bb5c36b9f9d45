package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/membership"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// haltPlan deploys v2 until its hook has failed on r0-0, and then repairs that hook.
func (w *world) haltPlan() {
	w.defects["v2"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 10 * time.Second}))
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.runFor(time.Second)
	clear(w.defects)
}

// hideFromTrackers stops each of servers, and omits it from the members as emptied trackers do.
func hideFromTrackers(servers ...*server) {
	for _, each := range servers {
		each.stopProcess()
		each.isRemoved, each.removalCause = true, membership.RemovalUnknown
	}
}

func TestRunningRetryOutlastsTheDisksOfTheTrackers(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 2)
	w.haltPlan()
	w.defects["v2"] = defect{kind: defectHangsHook}
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.runFor(10 * time.Second)
	clear(w.defects)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(20 * time.Second)
	require.Equal(t, fleetstatus.HookRunning, w.servers[0].machine.HookState)
	w.servers[0].startService("v2", defect{})
	w.servers[0].machine.FinishAction(activationstate.Result{})
	w.requireSuccess("v2")
}

func TestCrashedHookIsRepeatedBesideADownServerAfterTheTrackersAreEmptied(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.servers[3].killProcess()
	w.runFor(10 * time.Second)
	w.defects["v2"] = defect{kind: defectKillsHost}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Server: "r0-0"}}}, BakeDuration: 10 * time.Second}))
	w.waitUntil("the crash", func() bool { return w.servers[0].isDown })
	clear(w.defects)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(20 * time.Second)
	w.servers[0].startProcess()
	w.runFor(time.Minute)
	require.Equal(t, "v2", w.servers[0].servedName)
	require.Contains(t, w.listFailedNames("v2"), "r0-0")
	require.Equal(t, "v1", w.servers[1].servedName)
}

// findResultAfterNewServer empties the trackers during a halt. They hear only a new server for delay, and then those with a copy of the halt.
func findResultAfterNewServer(t *testing.T, delay time.Duration) rollout.Result {
	t.Helper()
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{kind: defectFailsHook})
	clear(w.defects)
	hideFromTrackers(w.servers...)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.addServer("r0", 9, nil)
	w.runFor(delay)
	for _, each := range w.servers[:4] {
		if each.servedName == "v1" {
			each.startProcess()
		}
	}
	w.runFor(quiescenceTime)
	return w.findRollout("v2").Result
}

func TestNewServerEndsNoHaltBeforeTheOthersReconnect(t *testing.T) {
	require.Equal(t, rollout.ResultNone, findResultAfterNewServer(t, 30*time.Second))
}

func TestNewServerEndsNoHaltOfServersThatAreCutOff(t *testing.T) {
	knownissue.ExpectFailure(t, "emptied trackers that hear only a new server for a minute let a halted release succeed",
		findResultAfterNewServer(t, 2*rollout.LossTimeout) == rollout.ResultSucceeded)
}

func TestNewerCopyEndsTheHaltOfAnOutdatedOne(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 2)
	w.haltPlan()
	hideFromTrackers(w.servers[1])
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.waitUntil("the bake", func() bool { return w.findRollout("v2").IsBaking })
	w.runFor(time.Second)
	hideFromTrackers(w.servers[0], w.servers[2])
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.servers[1].startProcess()
	w.runFor(20 * time.Second)
	require.True(t, w.findRollout("v2").IsHalted())
	w.servers[2].startProcess()
	w.runFor(quiescenceTime)
	require.False(t, w.findRollout("v2").HasHalt())
	require.Empty(t, w.listFailedNames("v2"))
}

func TestToleratedFailureThatIsHeardFirstFailsNoPlan(t *testing.T) {
	for _, limits := range []record.Plan{{MaxFailureCount: 2}, {MaxFailurePercent: 30}} {
		w, plan := newWorld(t, 1, nil, 5, 2), newRackPlan()
		plan.MaxFailureCount, plan.MaxFailurePercent, w.defects["v2"] = limits.MaxFailureCount, limits.MaxFailurePercent, defect{kind: defectFailsHook, serverName: "r0-0"}
		w.deployUntilBaking(plan)
		hideFromTrackers(w.servers[1:]...)
		w.restartTrackers(make([]trackerDisk, len(w.trackers)))
		w.runFor(20 * time.Second)
		for _, each := range w.servers[1:] {
			each.startProcess()
		}
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), "%+v", limits)
	}
}
