package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// runShortLivedServers starts 12 ephemeral servers in rack r1, one every 15 s, and stops each after lifetime.
func (w *world) runShortLivedServers(lifetime time.Duration) {
	for index := range 12 {
		added := w.addServer("r1", 10+index, nil)
		added.isEphemeral = true
		w.schedule(lifetime, added.stopProcess)
		w.runFor(15 * time.Second)
	}
}

func TestShortLivedServersProlongNoBake(t *testing.T) {
	for _, lifetime := range []time.Duration{10 * time.Second, 15 * time.Second, 19 * time.Second} {
		w := newWorld(t, 1, nil, 1)
		w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 20 * time.Second})
		w.runShortLivedServers(lifetime)
		require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result, lifetime)
	}
}

func TestShortLivedServersWithoutAGrantProlongNoBake(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.makeEphemeral(defaultExpireAfter)
	w.deployUntilBaking(newRackPlan())
	w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	w.servers[1].stopProcess()
	for index := range 6 {
		added := w.addServer("r1", 10+index, nil)
		added.isEphemeral, added.verifiedAt[computeDigest("v2")] = true, w.now+time.Hour
		w.schedule(10*time.Second, added.stopProcess)
		w.runFor(30 * time.Second)
	}
	require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
}

func TestShortLivedReplacementsProlongNoBake(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 2)
	w.makeEphemeral(defaultExpireAfter)
	w.deployUntilBaking(newRackPlan())
	w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	w.servers[1].stopProcess()
	w.servers[2].stopProcess()
	w.runShortLivedServers(15 * time.Second)
	require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
}

func TestShortLivedServerEndsNoBakeOfARestartingOne(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 1, 1), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	w.deployUntilBaking(plan)
	w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	added := w.addServer("r1", 1, nil)
	added.isEphemeral = true
	w.runFor(15 * time.Second)
	added.stopProcess()
	w.servers[1].restartCleanly(3*time.Second, false)
	bakeEnd := w.now + plan.BakeDuration
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
	require.GreaterOrEqual(t, w.now, bakeEnd)
}

func TestPlanFailsOnEarlyReplacementsAfterAChangeOfLeader(t *testing.T) {
	for _, changesBeforeGrant := range []bool{false, true} {
		w, plan := newWorld(t, 1, nil, 2, 2), newRackPlan()
		w.makeEphemeral(defaultExpireAfter)
		plan.MaxFailureCount, plan.BakeDuration = 2, 5*time.Minute
		w.servers[1].verifiedAt[computeDigest("v2")] = w.now + time.Minute // The replacements are not late.
		w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
		w.runFor(10 * time.Second)
		first, second := w.addServer("r0", 2, nil), w.addServer("r0", 3, nil)
		if !changesBeforeGrant {
			w.waitUntil("the replacements", func() bool { return first.servedName == "v2" && second.servedName == "v2" })
		}
		w.findLeader().isDown = true
		w.waitUntil("the bake", func() bool { return w.findRollout("v2").IsBaking })
		w.servers[0].stopProcess()
		w.servers[1].stopProcess()
		w.runFor(5 * time.Second)
		first.servedName, second.servedName = "", ""
		require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"), "before the grant: %t", changesBeforeGrant)
	}
}

func TestScaleInBesideAToleratedFailureStallsNoPlanAfterAChangeOfLeader(t *testing.T) {
	for _, fault := range []string{"leader killed", "all restarted"} {
		for _, delay := range []time.Duration{0, 5 * time.Second} {
			w, plan := newWorld(t, 1, nil, 1, 4), newRackPlan()
			w.makeEphemeral(defaultExpireAfter)
			plan.MaxFailureCount, plan.BakeDuration = 2, 30*time.Second
			w.deployUntilBaking(plan)
			w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
			w.servers[1].servedName, w.servers[2].servedName = "", ""
			w.servers[3].stopProcess()
			w.runFor(delay + 3*oneWayDelay)
			trackerFaults[fault](w, nil)
			require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), "%s after %s", fault, delay)
		}
	}
}

func TestScaleOutEndsNoHaltOfAPlan(t *testing.T) {
	for name, test := range map[string]struct {
		rackSizes []int
		plan      record.Plan
	}{"percentage": {[]int{3, 6}, record.Plan{MaxFailurePercent: 10}}, "most of a step": {[]int{1, 2}, record.Plan{MaxFailureCount: 1}}} {
		t.Run(name, func(t *testing.T) {
			runWithTrackerFaults(t, test.rackSizes, func(t *testing.T, w *world, injectFault func()) {
				t.Helper()
				test.plan.Steps, test.plan.BakeDuration, w.defects["v2"] = newRackPlan().Steps, 10*time.Second, defect{kind: defectFailsHook, serverName: "r0-0"}
				w.requireCommit(record.ActionDeploy, w.deployRelease("v2", test.plan))
				w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
				w.runFor(10 * time.Second)
				attemptedNames := w.listAttemptedNames("v2")
				w.addServer("r0", 9, nil)
				w.runFor(10 * time.Second)
				injectFault()
				w.runFor(time.Minute)
				w.requireCommit(record.ActionRetryHook, retryHooks) // It fails again.
				w.runFor(time.Minute)
				require.True(t, w.findRollout("v2").IsHalted())
				require.Equal(t, attemptedNames, w.listAttemptedNames("v2"))
				clear(w.defects)
				w.requireCommit(record.ActionRetryHook, retryHooks)
				w.requireSuccess("v2")
			})
		})
	}
}

func TestPlanFailsOnTheSecondReplacementOfItsOnlyServer(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 1, 2), newRackPlan()
	plan.MaxFailureCount = 1
	w.deployUntilBaking(plan)
	current := w.servers[0]
	for index := range 2 {
		current.isEphemeral = true
		current.stopProcess()
		w.runFor(2 * time.Second)
		current = w.addServer("r0", 1+index, nil)
		w.runFor(20 * time.Second)
	}
	current.servedName = ""
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
}

// deployWithJoinedServers adds count ephemeral servers to rack r1 during the first step, and returns them once the next one bakes.
func (w *world) deployWithJoinedServers(plan record.Plan, count int) (joined []*server) {
	w.deployUntilBaking(plan)
	for index := range count {
		joined = append(joined, w.addServer("r1", 10+index, nil))
		joined[index].isEphemeral = true
	}
	w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	w.runFor(2 * time.Second)
	return joined
}

func TestRestartOfJoinedServersEndsNoBake(t *testing.T) {
	for count := 1; count <= 2; count++ {
		w, plan := newWorld(t, 1, nil, 1), record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 40 * time.Second}
		for _, joined := range w.deployWithJoinedServers(plan, count) {
			joined.restartCleanly(3*time.Second, false)
		}
		bakeEnd := w.now + plan.BakeDuration
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
		require.GreaterOrEqual(t, w.now, bakeEnd, "%d servers", count)
	}
}

func TestScaleInOfJoinedServersFailsNoPlan(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 1, 3), newRackPlan()
	plan.MaxFailureCount, plan.BakeDuration = 2, 40*time.Second
	joined := w.deployWithJoinedServers(plan, 2)
	w.servers[1].servedName, w.servers[2].servedName = "", ""
	w.runFor(5 * time.Second)
	joined[0].stopProcess()
	joined[1].stopProcess()
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestToleratedFailureDuringAHaltDoesNotProlongIt(t *testing.T) {
	runWithTrackerFaults(t, []int{4, 1, 2}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.haltSecondStep()
		w.servers[0].servedName = ""
		w.runFor(5 * time.Second)
		injectFault()
		w.runFor(20 * time.Second)
		w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0"}
		w.requireCommit(record.ActionRetryHook, retryHooks)
		require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
		require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"))
	})
}

// haltSecondStep halts a plan that tolerates three failures, on the only server of its second step.
func (w *world) haltSecondStep() {
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r1-0"}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}, {{Rack: "r1"}}}, BakeDuration: 5 * time.Second, MaxFailureCount: 3}))
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
}

func TestEndOfALaterFailureEndsNoHalt(t *testing.T) {
	runWithTrackerFaults(t, []int{2, 1, 2}, func(t *testing.T, w *world, injectFault func()) {
		t.Helper()
		w.haltSecondStep()
		w.addServer("r1", 1, nil)
		w.addServer("r1", 2, nil)
		w.runFor(30 * time.Second)
		w.servers[0].servedName = ""
		w.waitUntil("the second failure", func() bool { return len(w.listFailedNames("v2")) == 2 })
		w.runFor(time.Second)
		injectFault()
		w.runFor(20 * time.Second)
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		w.runFor(time.Minute)
		require.True(t, w.findRollout("v2").IsHalted())
		require.Equal(t, "v1", w.findServer("r2-0").servedName)
	})
}

func TestFailedRetryOfAnInheritedFailureEndsNoHalt(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 2)
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0"}
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
	w.runFor(time.Minute)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: newRackPlan().Steps, BakeDuration: 5 * time.Second, MaxFailureCount: 1}))
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.addServer("r0", 1, nil)
	w.runFor(10 * time.Second)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.runFor(time.Minute)
	require.True(t, w.findRollout("v2").IsHalted())
	require.Equal(t, []string{"r0-0"}, w.listAttemptedNames("v2"))
}

func TestShortLivedServersWithOneNameProlongNoBake(t *testing.T) {
	for _, reusesFirstName := range []bool{false, true} {
		w := newWorld(t, 1, nil, 1, 1)
		w.makeEphemeral(defaultExpireAfter)
		w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 20 * time.Second})
		w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
		added := w.servers[1]
		if !reusesFirstName {
			added.stopProcess()
			added = w.addServer("r1", 1, nil)
			added.isEphemeral = true
		}
		for index := range 20 {
			if w.runFor(15 * time.Second); index < 2 {
				require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result, "the step waits for two replacements")
			}
			added.restartCleanly(time.Second, true)
		}
		require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result, "first name: %t", reusesFirstName)
	}
}

func TestRestartsWithOneDiskEndNoBake(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.makeEphemeral(defaultExpireAfter)
	w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 20 * time.Second})
	w.waitUntil("the last bake", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsBaking })
	for index := range 10 {
		w.runFor(15 * time.Second)
		w.servers[1].restartCleanly(time.Second, index == 0)
	}
	require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result)
	w.requireSuccess("v2")
}
