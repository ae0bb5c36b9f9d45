package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// passesHaltAsAReplacement reports whether a new machine activates the release of a halted plan, under the name of a healthy server that retire has stopped.
func passesHaltAsAReplacement(t *testing.T, retire func(*world, *server)) bool {
	t.Helper()
	w, plan := newWorld(t, 1, nil, 3, 2), newRackPlan()
	plan.BakeDuration, plan.RollsBack = time.Hour, false
	w.deployUntilBaking(plan)
	replaced := w.findServer("r0-0")
	retire(w, replaced)
	w.findServer("r0-1").servedName = ""
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.requireCommit(record.ActionCordon, w.cordonServers())
	replaced.servedName = ""
	replaced.restartWithEmptyDisk()
	w.runFor(30 * time.Second)
	require.True(t, w.findRollout("v2").IsHalted())
	hasPassed := replaced.servedName == "v2"
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.waitUntil("the activation after the halt", func() bool { return replaced.servedName == "v2" })
	return hasPassed
}

func TestReplacementOfACordonedAndRemovedServerPassesNoHalt(t *testing.T) {
	require.False(t, passesHaltAsAReplacement(t, func(w *world, replaced *server) {
		w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
		replaced.killProcess()
		w.runFor(20 * time.Second)
		replaced.removeFromFleet()
		w.runFor(5 * time.Second)
	}))
}

func TestRestartedReplacementOfARemovedServerPassesNoHalt(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 3, 2), newRackPlan()
	plan.BakeDuration, plan.RollsBack = time.Hour, false
	w.deployUntilBaking(plan)
	replaced := w.findServer("r0-0")
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	replaced.killProcess()
	w.runFor(20 * time.Second)
	replaced.removeFromFleet()
	w.findServer("r0-1").servedName = ""
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.requireCommit(record.ActionCordon, w.cordonServers())
	replaced.servedName = ""
	replaced.restartWithEmptyDisk()
	w.runFor(10 * time.Second)
	replaced.restartCleanly(3*time.Second, false)
	w.runFor(30 * time.Second)
	require.NotEqual(t, "v2", replaced.servedName)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.waitUntil("the activation after the halt", func() bool { return replaced.servedName == "v2" })
}

func TestReplacementAfterARestartOfTheTrackersFailsNoTolerantPlan(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 4, 1), newRackPlan()
	w.makeEphemeral(defaultExpireAfter)
	plan.MaxFailureCount, plan.BakeDuration, w.defects["v2"] = 2, time.Hour, defect{kind: defectFailsHook, serverName: "r0-2,r0-3"}
	w.deployUntilBaking(plan)
	w.servers[0].stopProcess()
	w.servers[1].stopProcess()
	w.runFor(2 * time.Minute)
	for _, member := range w.trackers {
		delete(member.disk.sessions, w.servers[1]) // A restarted tracker knows no earlier exit.
	}
	w.servers[1].servedName = ""
	w.servers[1].restartWithEmptyDisk()
	w.runFor(time.Minute)
	require.Equal(t, "v2", w.servers[1].servedName)
	require.False(t, w.findRollout("v2").HasHalt())
	require.Zero(t, w.findRollout("v2").Result)
}

func TestReplacementAfterACleanExitPassesNoHalt(t *testing.T) {
	require.False(t, passesHaltAsAReplacement(t, func(w *world, replaced *server) {
		replaced.stopProcess()
		w.runFor(5 * time.Second)
	}))
}

func TestSilenceOfAReplacementBeforeItsGrantFailsNoPlan(t *testing.T) {
	w, plan := newWorld(t, 1, nil, 3, 2), newRackPlan()
	plan.BakeDuration = 10 * time.Minute
	w.deployUntilBaking(plan)
	replaced := w.findServer("r0-0")
	replaced.stopProcess()
	w.requireCommit(record.ActionPause, func(next *edit) { next.fleet.Limits.IsPaused = true })
	replaced.servedName = ""
	replaced.restartWithEmptyDisk()
	w.waitUntil("the replacement", func() bool { return w.findRollout("v2").Entries["r0-0"].ReplacementCount == 1 })
	replaced.killProcess()
	w.runFor(2 * rollout.LossTimeout)
	require.Empty(t, w.listFailedNames("v2"))
	replaced.startProcess()
	w.requireCommit(record.ActionResume, func(next *edit) { next.fleet.Limits.IsPaused = false })
	w.waitUntil("the activation", func() bool { return replaced.servedName == "v2" })
	replaced.killProcess()
	require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"), "its silence counts after the grant")
}
