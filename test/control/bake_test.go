package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// newRackPlan returns a plan with two steps: rack r0, and every server.
func newRackPlan() record.Plan {
	return record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 2 * rollout.ObservationPeriod, RollsBack: true}
}

func (w *world) deployUntilBaking(plan record.Plan) {
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
	w.waitUntil("the first bake", func() bool { return w.findRollout("v2").IsBaking })
}

func TestStepNeedsAsManyHealthyServersAsAreDown(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 1)
	for _, each := range w.servers[1:4] {
		each.stopProcess()
	}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.runFor(quiescenceTime)
	require.Equal(t, []string{"r0-0"}, w.listAttemptedNames("v2"))
	w.servers[1].startProcess()
	w.requireSuccess("v2")
}

func TestReplacementOfTheOnlyServerRepeatsTheBake(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 1, 1), newRackPlan()
	w.servers[0].isEphemeral = true
	w.deployUntilBaking(plan)
	replacement := w.addServer("r0", 1, nil)
	w.waitUntil("the replacement", func() bool { return replacement.servedName == "v2" })
	w.servers[0].stopProcess()
	w.waitUntil("the second step", func() bool { return w.findRollout("v2").StepIndex == 1 })
	require.GreaterOrEqual(t, w.now-replacement.servedSince, plan.BakeDuration)
}

func TestPlanToleratesItsFailurePercentage(t *testing.T) {
	for percent, expected := range map[int]rollout.Result{24: rollout.ResultRolledBack, 25: rollout.ResultSucceeded} {
		w, plan := newWorld(t, 1, nil, 1, 3), newRackPlan()
		plan.MaxFailurePercent, w.defects["v2"] = percent, defect{kind: defectFailsHook, serverName: "r1-0"}
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
		w.waitUntil("a result", func() bool { return w.findRollout("v2").Result != rollout.ResultNone })
		require.Equal(t, expected, w.findRollout("v2").Result, "%d%%", percent)
	}
}

func TestCanaryOfALaterReleaseFinishesNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.servers[0].stopProcess()
	w.servers[0].config.RevertsOnFailure = true
	w.servers[0].startProcess()
	w.deployUntilBaking(newRackPlan())
	w.defects["v3"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionStage, w.stageRelease("v3", record.Selector{Server: "r0-0"}))
	w.runFor(time.Minute)
	require.Equal(t, "v2", w.servers[0].servedName)
	require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result)
}

func TestPauseDuringTheBakeSkipsNoStep(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 1, 1)
	w.deployUntilBaking(newPlan(true))
	w.requireCommit(record.ActionPause, func(next *edit) { next.fleet.Limits.IsPaused = true })
	w.runFor(quiescenceTime)
	require.Equal(t, []string{"r0-0"}, w.listAttemptedNames("v2"))
	require.Equal(t, 1, w.findRollout("v2").StepIndex)
	w.requireCommit(record.ActionResume, func(next *edit) { next.fleet.Limits.IsPaused = false })
	w.requireSuccess("v2")
}

func TestSecondPlanOfAFailedReleaseReachesNoServer(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 2)
	w.defects["v2"] = defect{kind: defectDegrades, delay: 10 * time.Second}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(true)))
	w.runFor(quiescenceTime)
	w.requireSuccess("v1")
	w.forgetAttempts()
	delete(w.defects, "v2")
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(true)))
	w.runFor(time.Minute)
	require.Empty(t, w.listAttemptedNames("v2"))
}

func TestPendingRetryDefersTheRollbackOfAPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.defects["v2"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
	w.runFor(time.Minute)
	delete(w.defects, "v2")
	w.requireCommit(record.ActionStage, w.stageRelease("v3"))
	w.servers[0].stopProcess()
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.servers[0].startProcess()
	w.requireSuccess("v2")
}

func TestPlanThatLosesItsStepsDuringABakeWaitsForEveryServer(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.deployUntilBaking(newRackPlan())
	delete(w.plans, "v2")
	w.requireCommit(record.ActionActivate, func(next *edit) { next.Plan = &record.Plan{ReleasePosition: next.Active.Position} })
	w.waitForResult("v2")
	require.Len(t, w.loadTimes["v2"], 2)
}

func TestServersOfEarlierStepsFinishNoLaterOne(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 2)
	w.servers[3].stopProcess()
	w.servers[4].stopProcess()
	w.deployUntilBaking(newRackPlan())
	w.runFor(2 * quiescenceTime)
	require.Equal(t, []any{rollout.ResultNone, 2}, []any{w.findRollout("v2").Result, w.findRollout("v2").MissingCount})
	w.servers[3].startProcess()
	w.requireSuccess("v2")
	require.GreaterOrEqual(t, w.now-w.servers[3].servedSince, newRackPlan().BakeDuration)
}
