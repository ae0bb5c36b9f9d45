package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

const (
	bakeDuration = 40 * time.Second
	canaryName   = "r0-0"
)

// newPlan returns a plan with one canary, its rack, and then every server.
func newPlan(rollsBack bool) record.Plan {
	return record.Plan{Steps: []record.Step{{{Server: canaryName}}, {{Rack: "r0"}}}, BakeDuration: bakeDuration, ProgressTimeout: 30 * time.Minute, RollsBack: rollsBack}
}

// startBake deploys v2, and returns its canary after a quarter of the bake.
func (w *world) startBake(plan record.Plan) *server {
	w.t.Helper()
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
	canary := w.findServer(canaryName)
	w.waitUntil("v2 on the canary", func() bool { return canary.servedName == "v2" })
	w.runFor(bakeDuration / 4)
	return canary
}

func (w *world) requireHalt(failedNames ...string) {
	w.t.Helper()
	w.waitUntil("the halt of v2", func() bool { return w.findRollout("v2").IsHalted() })
	require.Equal(w.t, failedNames, w.listFailedNames())
}

// requireOnlyCanary requires that v2 reaches no other server within many bakes.
func (w *world) requireOnlyCanary() {
	w.t.Helper()
	w.runFor(10 * bakeDuration)
	require.Equal(w.t, []string{canaryName}, w.listSwitchedNames())
}

func TestInterruptionOnlyRestartsTheBake(t *testing.T) {
	for name, interruptBake := range map[string]func(*world, *server){
		"killed agent": func(w *world, canary *server) {
			canary.killProcess()
			w.schedule(2*time.Second, canary.startProcess)
		},
		"clean reboot": func(_ *world, canary *server) {
			canary.stopProcess()
			canary.rebootHost()
		},
		"crash under a cordon": func(w *world, canary *server) {
			canary.rebootHost()
			w.requireCommit(record.ActionCordon, w.cordonServers(canaryName))
			w.runFor(2 * rebootTime)
			w.requireCommit(record.ActionUncordon, w.cordonServers())
		},
		"replaced ephemeral server": func(w *world, canary *server) {
			w.makeEphemeral()
			canary.stopProcess()
			canary.disk = serverDisk{}
			canary.rebootHost()
		},
		"partition": func(w *world, _ *server) { w.isolateRack("r0", 70*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, nil, 4, 4)
			interruptBake(w, w.startBake(newPlan(true)))
			w.runFor(bakeDuration * 7 / 8 / 2)
			require.Equal(t, []string{canaryName}, w.listSwitchedNames())
			w.requireSuccess("v2")
		})
	}
}

func TestFailureHaltsThePlanOrRollsItBack(t *testing.T) {
	for name, kind := range map[string]defectKind{
		"failed hook": defectFailsHook, "failed health check": defectDegrades, "crash": defectCrashesOnce, "hung hook": defectHangsHook, "dead host": defectKillsHost,
	} {
		for _, rollsBack := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", rollsBack), func(t *testing.T) {
				w, plan := newWorld(t, 1, nil, 4, 4), newPlan(rollsBack)
				w.defects["v2"], plan.ProgressTimeout = defect{kind: kind, delay: bakeDuration / 2}, 2*time.Minute
				w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
				w.requireHalt(canaryName)
				w.requireOnlyCanary()
				require.Equal(t, rollsBack, w.findRollout("v2").Result == rollout.ResultRolledBack)
				if rollsBack {
					w.requireSuccess("v1")
				}
			})
		}
	}
}

func TestHaltOutlastsTheReturnOfATimedOutServer(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 4, 4), newPlan(false)
	plan.ProgressTimeout = time.Minute
	w.startBake(plan)
	w.isolateRack("r0", 70*time.Second)
	w.requireHalt(canaryName)
	w.requireOnlyCanary()
	w.requireCommit(record.ActionClearHalt, clearHalt)
	w.requireSuccess("v2")
}

func TestNoCommandSkipsTheBakeOfADeadCanary(t *testing.T) {
	for _, isCordoned := range []bool{false, true} {
		w := newWorld(t, 1, nil, 4, 4)
		canary := w.startBake(newPlan(false))
		if isCordoned {
			w.requireCommit(record.ActionCordon, w.cordonServers(canaryName))
		}
		canary.killProcess()
		w.runFor(10 * time.Second)
		w.requireCommit(record.ActionClearHalt, clearHalt)
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		w.requireOnlyCanary()
		require.Equal(t, 1, w.findRollout("v2").MissingCount)
		canary.startProcess()
		w.requireSuccess("v2")
	}
}

func TestEarlierStepMustStillBeHealthy(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	canary := w.startBake(newPlan(false))
	w.waitUntil("the second step", func() bool { return w.findRollout("v2").StepIndex == 1 })
	canary.killProcess()
	w.runFor(10 * bakeDuration)
	require.Equal(t, 1, w.findRollout("v2").StepIndex)
	require.False(t, w.findRollout("v2").HasHalt())
	canary.startProcess()
	w.requireSuccess("v2")
}

func TestStepPassesWithoutAMinorityThatWasDownBeforeItsTurn(t *testing.T) {
	for downCount, expectedStepIndex := range map[int]int{2: 2, 3: 1} {
		w := newWorld(t, 1, nil, 5, 4)
		for _, each := range w.servers[1 : 1+downCount] {
			each.killProcess()
		}
		w.startBake(newPlan(false))
		w.runFor(10 * bakeDuration)
		require.Equal(t, expectedStepIndex, w.findRollout("v2").StepIndex)
	}
}

func TestScaleInDuringAHookFailsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	w.makeEphemeral()
	w.startBake(newPlan(true))
	leaving := w.findServer("r1-2")
	w.waitUntil("the drain", func() bool { return leaving.isDrained })
	leaving.stopProcess()
	w.requireSuccess("v2")
}

func TestExpiryOfAGrantedServerIsASilence(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 4, 4), newPlan(false)
	w.makeEphemeral()
	plan.Steps, plan.ProgressTimeout = []record.Step{{{Rack: "r0"}}}, 10*time.Minute
	w.startBake(plan).killProcess()
	w.runFor(5 * time.Minute)
	require.Zero(t, w.findRollout("v2").StepIndex)
	w.requireHalt(canaryName)
}

func TestJoiningServersDelayNoStep(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	w.startBake(newPlan(false))
	for index := range 12 {
		w.addServer("r0", 4+index, nil)
		w.runFor(bakeDuration / 2)
	}
	require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
}

func TestPlanToleratesFailuresUpToItsLimit(t *testing.T) {
	for failedNames, isTolerated := range map[string]bool{"r1-0,r1-1": true, "r1-0,r1-1,r1-2": false, canaryName: false} {
		w, plan := newWorld(t, 1, nil, 4, 8), newPlan(false)
		w.defects["v2"], plan.MaxFailureCount = defect{kind: defectFailsHook, serverName: failedNames}, 2
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
		w.runFor(10 * bakeDuration)
		require.Equal(t, isTolerated, w.findRollout("v2").Result == rollout.ResultSucceeded, failedNames)
		require.Equal(t, !isTolerated, w.findRollout("v2").HasHalt(), failedNames)
	}
}

func TestRetryEndsAHaltOnlyByItsSuccess(t *testing.T) {
	for _, kind := range []defectKind{defectFailsHook, defectDegrades} {
		w := newWorld(t, 1, nil, 4, 4)
		w.defects["v2"] = defect{kind: kind, delay: time.Second}
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(false)))
		w.requireHalt(canaryName)
		w.requireCommit(record.ActionRetryHook, retryHooks)
		w.requireOnlyCanary()
		w.requireHalt(canaryName)
		clear(w.defects)
		w.requireCommit(record.ActionRetryHook, retryHooks)
		w.requireSuccess("v2")
	}
}

func TestLostStateHaltsAnUnfinishedPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	w.startBake(newPlan(true))
	w.restartTrackers(true)
	w.requireOnlyCanary()
	require.True(t, w.findRollout("v2").IsHalted())
	require.Equal(t, "v2", w.findServer(canaryName).servedName, "the plan may have succeeded, so it does not roll back")
	w.requireCommit(record.ActionClearHalt, clearHalt)
	w.requireSuccess("v2")
}

func TestLostStateChangesNoFinishedPlan(t *testing.T) {
	for expectedName, own := range map[string]defect{"v2": {}, "v1": {kind: defectFailsHook}} {
		w := newWorld(t, 1, nil, 4, 4)
		w.defects["v2"] = own
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(true)))
		w.waitUntil("the result", func() bool { return w.findRollout("v2").Result != rollout.ResultNone })
		w.requireSuccess(expectedName)
		w.restartTrackers(true)
		w.findServer(canaryName).rebootHost()
		w.addServer("r1", 4, nil)
		w.runFor(quiescenceTime)
		w.requireSuccess(expectedName)
	}
}

func TestEmptiedServerDoesNotGoBackDuringAHalt(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	canary := w.startBake(newPlan(false))
	canary.disk = serverDisk{}
	canary.rebootHost()
	w.requireHalt(canaryName)
	w.runFor(quiescenceTime)
	require.Zero(t, canary.machine.Current)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")
}

func TestStepWaitsOnlyForSilenceThatThePlanCouldNotTolerate(t *testing.T) {
	for silentCount, isPassed := range map[int]bool{2: true, 3: false} {
		w, plan := newWorld(t, 1, nil, 8, 4), newPlan(false)
		plan.Steps, plan.MaxFailureCount = []record.Step{{{Rack: "r0"}}}, 2
		w.startBake(plan)
		w.waitUntil("the bake", func() bool { return w.findRollout("v2").IsBaking })
		for _, each := range w.servers[:silentCount] {
			each.killProcess()
		}
		w.runFor(5 * bakeDuration)
		require.Equal(t, isPassed, w.findRollout("v2").StepIndex > 0, silentCount)
		require.Empty(t, w.listFailedNames())
	}
}
