package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestClearHaltDoesNotApplyToAReplacedRollback(t *testing.T) {
	w := newWorld(t, 1, nil, 8)
	w.defects["v0"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionRollback, w.rollBackTo("v0"))
	w.runFor(time.Minute)
	w.publishAndSettle("v2", defect{kind: defectFailsHook})
	require.Len(t, w.listAttemptedNames("v0"), 2)
	w.requireCommit(record.ActionClearHalt, w.clearHalt)
	w.runFor(time.Minute)
	require.Empty(t, w.listAttemptedNames("v0"))
}

func TestClearHaltDoesNotApplyToAnUnstagedRelease(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 2)
	w.defects["v2"], w.defects["v3"] = defect{kind: defectFailsHook}, defect{kind: defectFailsHook, serverName: "r1-0"}
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
	w.runFor(time.Minute)
	w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
	w.runFor(time.Minute)
	w.requireCommit(record.ActionClearHalt, w.clearHalt)
	w.requireCommit(record.ActionStage, w.stageRelease("v2"))
	w.runFor(time.Second)
	require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"))
}

func TestClearHaltEndsNoBakeOfARestartingCanary(t *testing.T) {
	for _, downtime := range []time.Duration{0, time.Second} {
		w, plan := newWorld(t, 1, nil, 1, 2), newRackPlan()
		w.deployUntilBaking(plan)
		w.servers[0].stopProcess()
		w.runFor(downtime)
		w.requireCommit(record.ActionClearHalt, w.clearHalt)
		w.runFor(5 * time.Second)
		w.servers[0].startProcess()
		w.runFor(plan.BakeDuration / 2)
		require.Zero(t, w.findRollout("v2").StepIndex, "downtime %s", downtime)
		w.requireSuccess("v2")
	}
}

func TestClearHaltEndsNoBakeOfACanaryUnderMaintenance(t *testing.T) {
	for name, stopAgent := range map[string]func(*server){"running agent": func(*server) {}, "clean exit": (*server).stopProcess, "power loss": (*server).killProcess} {
		t.Run(name, func(t *testing.T) {
			w, plan := newWorld(t, 1, nil, 1, 2), newRackPlan()
			canary := w.servers[0]
			plan.BakeDuration = 10 * time.Minute
			w.deployUntilBaking(plan)
			w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
			w.waitUntil("the applied cordon", func() bool { return canary.report.IsCordoned })
			canary.servedName = ""
			w.waitUntil("the failed checks", func() bool { return canary.report.Health == rollout.HealthUnhealthy })
			stopAgent(canary)
			w.runFor(time.Second)
			w.requireCommit(record.ActionClearHalt, w.clearHalt)
			w.runFor(2 * rollout.SilenceTimeout)
			canary.servedName = "v2"
			w.requireCommit(record.ActionUncordon, w.cordonServers())
			if w.runFor(5 * time.Second); canary.isDown {
				canary.startProcess()
			}
			w.runFor(time.Minute)
			require.Zero(t, w.findRollout("v2").StepIndex)
			w.runFor(2 * plan.BakeDuration)
			w.requireSuccess("v2")
		})
	}
}

func TestClearHaltEndsNoBakeOfACanaryThatIsDownUnderACordon(t *testing.T) {
	endsBake := func(clearsHalt bool) bool {
		w, plan := newWorld(t, 1, nil, 1, 2), newRackPlan()
		canary := w.servers[0]
		plan.BakeDuration = 10 * time.Minute
		w.deployUntilBaking(plan)
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		w.waitUntil("the applied cordon", func() bool { return canary.report.IsCordoned })
		canary.servedName = ""
		w.waitUntil("the failed checks", func() bool { return canary.report.Health == rollout.HealthUnhealthy })
		canary.killProcess()
		if w.runFor(2 * rollout.SilenceTimeout); clearsHalt {
			w.requireCommit(record.ActionClearHalt, w.clearHalt)
		}
		w.runFor(time.Second)
		canary.servedName = "v2"
		w.requireCommit(record.ActionUncordon, w.cordonServers())
		// The run ends with the step, since checkStep would fail the test at the next activation.
		for startTime := w.now; w.now-startTime < time.Minute && w.findRollout("v2").StepIndex == 0; w.runFor(time.Millisecond) {
			if canary.isDown && w.now-startTime > 2*time.Second {
				canary.startProcess()
			}
		}
		return w.findRollout("v2").StepIndex > 0
	}
	require.False(t, endsBake(false))
	knownissue.ExpectFailure(t, "clear-halt excuses an absent canary for its failed checks under a cordon", endsBake(true))
}

func TestClearHaltUnderACordonAcceptsAnEarlierFailure(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
	plan.RollsBack = false
	w.deployUntilBaking(plan)
	w.servers[0].servedName = ""
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.waitUntil("the applied cordon", func() bool { return w.servers[0].report.IsCordoned })
	w.requireCommit(record.ActionClearHalt, w.clearHalt)
	w.runFor(time.Second)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}
