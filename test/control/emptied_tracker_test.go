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

func TestNewServerEndsNoHaltBeforeTheOthersReconnect(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	w.publishAndSettle("v2", defect{kind: defectFailsHook})
	clear(w.defects)
	hideFromTrackers(w.servers...)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.addServer("r0", 9, nil)
	w.runFor(30 * time.Second)
	for _, each := range w.servers[:4] {
		if each.servedName == "v1" {
			each.startProcess()
		}
	}
	w.runFor(quiescenceTime)
	require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result)
}

func TestNewServerEndsNoHaltOfServersThatAreCutOff(t *testing.T) {
	plan := record.Plan{Steps: []record.Step{{{Server: "r0-0"}, {Server: "r0-9"}}}, BakeDuration: 10 * time.Second}
	for name, startRollout := range map[string]func(*world){
		"publication": func(w *world) { w.publishAndSettle("v2", defect{kind: defectFailsHook}) },
		"failed hook in a plan": func(w *world) {
			w.defects["v2"] = defect{kind: defectFailsHook}
			w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
		},
		"crash in a plan": func(w *world) {
			w.defects["v2"] = defect{kind: defectCrashesOnce, delay: time.Second}
			w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
		},
		"promoted canary": func(w *world) {
			w.defects["v2"] = defect{kind: defectFailsHook}
			w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
			w.runFor(time.Minute)
			w.requireCommit(record.ActionActivate, w.promoteStaged)
		},
	} {
		for action, endHalt := range map[record.Action]func(*world, *edit){
			record.ActionRetryHook: func(_ *world, next *edit) { retryHooks(next) }, record.ActionClearHalt: (*world).clearHalt,
		} {
			t.Run(name+", "+string(action), func(t *testing.T) {
				w := newWorld(t, 1, nil, 4)
				startRollout(w)
				w.runFor(time.Minute)
				failedNames := w.listFailedNames("v2")
				clear(w.defects)
				hideFromTrackers(w.servers...)
				w.restartTrackers(make([]trackerDisk, len(w.trackers)))
				w.addServer("r0", 9, nil)
				require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), "the trackers know of no other server")
				w.runFor(rollout.LossTimeout)
				w.forgetAttempts()
				for _, each := range w.servers[:4] {
					each.startProcess()
				}
				for range 2 {
					w.runFor(quiescenceTime)
					require.Empty(t, w.listAttemptedNames("v2"))
					require.True(t, w.findRollout("v2").IsHalted())
					require.Equal(t, failedNames, w.listFailedNames("v2"))
					w.restartTrackers(make([]trackerDisk, len(w.trackers)))
				}
				w.runFor(20 * time.Second)
				w.requireCommit(action, func(next *edit) { endHalt(w, next) })
				w.waitUntil("v2 on the last server", func() bool { return w.servers[3].servedName == "v2" })
			})
		}
	}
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
