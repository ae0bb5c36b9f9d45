package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

const defaultExpireAfter = 5 * time.Minute

func (w *world) waitForResult(releaseName string) rollout.Result {
	w.t.Helper()
	w.waitUntil("the result of "+releaseName, func() bool { return w.findRollout(releaseName).Result != rollout.ResultNone })
	return w.findRollout(releaseName).Result
}

func TestFirstReleaseOnEphemeralServersPassesEveryStep(t *testing.T) {
	w := newWorldWithoutRelease(t, 1, nil, 3, 3, 1)
	w.makeEphemeral(defaultExpireAfter)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v1", newPlan(false)))
	w.waitForResult("v1")
	require.Len(t, w.loadTimes["v1"], len(w.servers))
}

func TestPartitionOfEphemeralServersFinishesNoPlan(t *testing.T) {
	for _, expireAfter := range []time.Duration{10 * time.Second, defaultExpireAfter} {
		w := newWorld(t, 1, nil, 1, 3)
		w.makeEphemeral(expireAfter)
		w.deployUntilBaking(newRackPlan())
		for _, each := range w.servers[1:] {
			each.side = 1
		}
		w.runFor(quiescenceTime)
		require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result, "expiry after %s", expireAfter)
		w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r1-0"}
		for _, each := range w.servers[1:] {
			each.side = 0
		}
		require.Equal(t, rollout.ResultRolledBack, w.waitForResult("v2"))
	}
}

func TestClearHaltEndsTheWaitForExpiredServers(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 3)
	w.makeEphemeral(10 * time.Second)
	w.deployUntilBaking(newRackPlan())
	for _, each := range w.servers[1:] {
		each.killProcess()
	}
	w.runFor(quiescenceTime)
	require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result)
	w.requireCommit(record.ActionClearHalt, w.clearHalt)
	w.requireSuccess("v2")
}

func TestReleaseThatEndsEphemeralServersHaltsItsRack(t *testing.T) {
	// An expired server keeps its slot, and one that has announced its exit does not.
	for kind, expectedCount := range map[defectKind]int{defectKillsHost: 1, defectStopsAgent: 2} {
		w := newWorld(t, 1, nil, 6)
		w.makeEphemeral(3 * time.Second)
		w.publishAndSettle("v2", defect{kind: kind})
		require.Len(t, w.attempts["v2"], expectedCount, "defect %d", kind)
		require.True(t, w.findRollout("v2").IsHalted())
	}
}

func TestShortOutageOfAnExpiredServerFailsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.makeEphemeral(10 * time.Second)
	w.deployUntilBaking(newRackPlan())
	w.servers[0].side = 1
	w.runFor(rollout.LossTimeout / 2)
	w.servers[0].side = 0
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestServerThatJoinsDuringAStepDoesNotDelayIt(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 1)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newRackPlan()))
	w.addServer("r0", 2, nil).verifiedAt[computeDigest("v2")] = time.Hour
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestLeaderWithoutAServerListFailsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 1)
	w.deployUntilBaking(newRackPlan())
	w.findLeader().isDown = true
	for _, each := range w.servers {
		each.isRemoved = true
	}
	w.findLeader()
	w.runFor(2 * rollout.SilenceTimeout)
	for _, each := range w.servers {
		each.isRemoved = false
	}
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}

func TestServersThatExpiredBeforeAPlanDoNotDelayIt(t *testing.T) {
	w := newWorld(t, 1, nil, 1, 3)
	w.makeEphemeral(10 * time.Second)
	w.servers[2].killProcess()
	w.servers[3].killProcess()
	w.runFor(15 * time.Second)
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: time.Second}))
	w.runFor(rollout.LossTimeout / 2)
	require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
}
