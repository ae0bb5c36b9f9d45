package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func TestMovedPlanKeepsAHaltDuringWhichServersHaveJoined(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 1, 2), newRackPlan()
	plan.MaxFailureCount, plan.RollsBack, w.defects["v2"] = 2, false, defect{kind: defectFailsHook, serverName: "r0-0"}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	first, second := w.addServer("r0", 1, nil), w.addServer("r0", 2, nil)
	w.waitUntil("the new servers", func() bool { return first.servedName == "v1" && second.servedName == "v1" })
	for range 2 {
		w.requireCommit(record.ActionConfirm, moveActiveRelease)
		w.runFor(time.Minute)
		require.True(t, w.findRollout("v2").IsHalted())
		require.Equal(t, []string{"r0-0"}, w.listAttemptedNames("v2"))
	}
	clear(w.defects)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")
}

func TestMovedPlanKeepsItsToleratedPercentageAfterAScaleIn(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	plan.MaxFailurePercent, plan.BakeDuration, w.defects["v2"] = 25, time.Minute, defect{kind: defectFailsHook, serverName: "r0-0"}
	w.deployUntilBaking(plan)
	w.servers[3].stopProcess()
	w.runFor(10 * time.Second)
	w.requireCommit(record.ActionConfirm, moveActiveRelease)
	w.runFor(10 * time.Second)
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestMovedPlanKeepsAFailureToleratedBesideADepartedServer(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	plan.MaxFailureCount, plan.BakeDuration, w.defects["v2"] = 2, time.Hour, defect{kind: defectFailsHook, serverName: "r0-0"}
	w.deployUntilBaking(plan)
	w.findServer("r0-1").stopProcess()
	w.runFor(10 * time.Second)
	hasFailed := func() bool {
		return w.findRollout("v2").IsHalted() || w.findRollout("v2").Result == rollout.ResultRolledBack
	}
	require.False(t, hasFailed())
	for range 2 {
		w.requireCommit(record.ActionConfirm, moveActiveRelease)
		w.runFor(2 * rollout.LossTimeout)
		require.False(t, hasFailed())
	}
}

func TestMovedPlanCountsADepartedServerAndItsReplacementAsOne(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 3, 2), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	plan.MaxFailureCount, plan.BakeDuration, w.defects["v2"] = 2, time.Hour, defect{kind: defectFailsHook, serverName: "r0-0"}
	w.deployUntilBaking(plan)
	w.findServer("r0-1").stopProcess()
	replacement := w.addServer("r0", 9, nil)
	w.waitUntil("the replacement", func() bool { return replacement.servedName == "v2" })
	w.runFor(2 * rollout.LossTimeout)
	w.requireCommit(record.ActionConfirm, moveActiveRelease)
	w.runFor(2 * rollout.LossTimeout)
	require.Zero(t, w.findRollout("v2").Result)
	replacement.servedName = ""
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"), "2 of 3 servers have failed")
}
