package control

import (
	"fmt"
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
				w.replaceFleetByNewServer()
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

// replaceFleetByNewServer empties the trackers, which then hear only the returned server.
func (w *world) replaceFleetByNewServer() *server {
	clear(w.defects)
	hideFromTrackers(w.servers...)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	return w.addServer("r0", 9, nil)
}

// newWorldWithObservedRelease is newWorld with a controller that starts before the publication of v1, and so has its history.
func newWorldWithObservedRelease(t *testing.T, rackSizes ...int) *world {
	t.Helper()
	w := newWorldWithoutRelease(t, 1, nil, rackSizes...)
	w.waitUntil("the controller", func() bool { return w.getController().Version > 0 })
	w.requireCommit(record.ActionPublish, w.publishRelease("v1"))
	w.requireSuccess("v1")
	return w
}

// requireRestoredHalt starts earlierServers, and requires that the failure of r0-0 withholds v2 from them.
func (w *world) requireRestoredHalt(earlierServers []*server) {
	w.t.Helper()
	w.forgetAttempts()
	for _, each := range earlierServers {
		each.startProcess()
	}
	w.runFor(quiescenceTime)
	require.Empty(w.t, w.listAttemptedNames("v2"))
	require.True(w.t, w.findRollout("v2").IsHalted())
	require.Equal(w.t, []string{"r0-0"}, w.listFailedNames("v2"))
}

func TestPromotionOnANewServerErasesNoFailureOfACanary(t *testing.T) {
	for _, action := range []record.Action{record.ActionActivate, record.ActionDeploy} {
		for _, restartsTrackers := range []bool{false, true} {
			t.Run(fmt.Sprint(action, " restart: ", restartsTrackers), func(t *testing.T) {
				w := newWorldWithObservedRelease(t, 4)
				w.defects["v2"] = defect{kind: defectFailsHook}
				w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
				w.runFor(time.Minute)
				added := w.replaceFleetByNewServer()
				w.waitUntil("v1 on the new server", func() bool { return added.servedName == "v1" })
				w.requireCommit(action, map[record.Action]func(*edit){
					record.ActionActivate: w.promoteStaged, record.ActionDeploy: w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Second}),
				}[action])
				w.requireSuccess("v2")
				if w.runFor(2 * rollout.LossTimeout); restartsTrackers {
					w.restartTrackers(w.backUpTrackers())
					w.runFor(20 * time.Second)
				}
				w.requireRestoredHalt(w.servers[:4])
				w.requireCommit(record.ActionRetryHook, retryHooks)
				w.requireSuccess("v2")
			})
		}
	}
}

// republishOnNewServer lets v2 fail, replaces it by v3, and publishes it again to a new server of emptied trackers.
func (w *world) republishOnNewServer(isCanary bool) {
	if w.replaceFailedRelease(isCanary); isCanary {
		w.requireCommit(record.ActionActivate, w.promoteStaged)
	}
	w.requireSuccess("v3")
	w.replaceFleetByNewServer()
	w.requireSuccess("v3")
	delete(w.plans, "v2")
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.requireSuccess("v2")
}

func TestPublicationOnANewServerErasesNoFailureOfAReplacedRelease(t *testing.T) {
	w := newWorldWithObservedRelease(t, 4)
	w.republishOnNewServer(false)
	w.requireRestoredHalt(w.servers[:4])
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")
}

func TestPublicationOnANewServerErasesNoFailureOfAReplacedCanary(t *testing.T) {
	w := newWorldWithObservedRelease(t, 4)
	w.republishOnNewServer(true)
	w.forgetAttempts()
	for _, each := range w.servers[:4] {
		each.startProcess()
	}
	w.runFor(quiescenceTime)
	knownissue.ExpectFailure(t, "a release that has failed on a canary reaches the returning servers without clear-halt", len(w.listAttemptedNames("v2")) > 0)
}

// deployAboveLostHalt halts v2, lets it succeed on a new server of emptied trackers, and then starts a plan of v3 that halts repeatedly.
func (w *world) deployAboveLostHalt() {
	w.haltPlan()
	w.replaceFleetByNewServer()
	w.requireSuccess("v2")
	w.defects["v3"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v3", record.Plan{Steps: []record.Step{{{Server: "r0-9"}}}, BakeDuration: time.Hour}))
	for range 4 { // Each ended failure raises the epoch.
		w.waitUntil("the halt", func() bool { return w.findRollout("v3").IsHalted() })
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-9"))
		w.runFor(time.Second)
		w.requireCommit(record.ActionCordon, w.cordonServers())
	}
}

func TestLaterPlanOfEmptiedTrackersEndsNoHaltOfItsFallback(t *testing.T) {
	w := newWorldWithObservedRelease(t, 4)
	w.deployAboveLostHalt()
	w.requireRestoredHalt(w.servers[:4])
}

func TestLaterPlanEndsNoHaltOfTrackersThatLackedAHistoryThemselves(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	require.True(t, w.findRollout("v1").LacksHistory)
	w.deployAboveLostHalt()
	w.forgetAttempts()
	for _, each := range w.servers[:4] {
		each.startProcess()
	}
	w.runFor(quiescenceTime)
	knownissue.ExpectFailure(t, "the epoch of emptied trackers overtakes that of the copies, and the halted release spreads", len(w.listAttemptedNames("v2")) > 0)
}

func TestNewerCopyEndsTheSilenceOfAnOutdatedOne(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1)
	w.makeEphemeral(defaultExpireAfter)
	outdated := w.servers[3]
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Hour}))
	w.waitUntil("the first hook", func() bool { return len(w.attempts["v2"]) == 1 })
	silent := w.findServer(w.listAttemptedNames("v2")[0])
	silent.side = 1
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.runFor(2 * time.Second)
	hideFromTrackers(outdated)
	silent.side = 0
	w.waitUntil("the bake", func() bool { return w.findRollout("v2").IsBaking })
	silent.stopProcess()
	w.runFor(5 * time.Second)
	hideFromTrackers(w.servers[:3]...)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	outdated.startProcess()
	w.runFor(20 * time.Second)
	require.Equal(t, []string{silent.config.Self.Name}, w.listFailedNames("v2"))
	for _, each := range w.servers[:3] {
		if each != silent {
			each.startProcess()
		}
	}
	w.runFor(quiescenceTime)
	require.False(t, w.findRollout("v2").HasHalt())
	require.Empty(t, w.listFailedNames("v2"))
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
