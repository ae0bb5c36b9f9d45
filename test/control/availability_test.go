package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestHangingHookOfACordonedServerFreesItsSlot(t *testing.T) {
	w := newWorld(t, 1, nil, 3)
	w.defects["v2"] = defect{kind: defectHangsHook}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v2"]) == 1 })
	w.runFor(time.Minute)
	hangingNames := w.listAttemptedNames("v2")
	require.Len(t, hangingNames, 1)
	w.requireCommit(record.ActionCordon, w.cordonServers(hangingNames...))
	require.True(t, w.runUntil(time.Second, func() bool {
		return slices.ContainsFunc(w.servers, func(s *server) bool { return s.config.Self.Name != hangingNames[0] && s.machine.Attempt.NeedsGrant })
	}))
	require.True(t, w.runUntil(4*time.Second, func() bool {
		return slices.ContainsFunc(w.listAttemptedNames("v2"), func(name string) bool { return name != hangingNames[0] })
	}))
}

func TestSilenceTowardsOneTrackerIsNoFailure(t *testing.T) {
	for index := range 3 { // One of them is the leader.
		for name, silence := range map[string]func(*world, *tracker){
			"paused": func(w *world, member *tracker) { member.pausedUntil = w.now + 2*rollout.LossTimeout },
			"cut off": func(w *world, member *tracker) {
				member.side = 1
				w.schedule(2*rollout.LossTimeout, func() { member.side = 0 })
			},
		} {
			w, plan := newWorld(t, 1, nil, 1, 1, 1), newRackPlan()
			plan.BakeDuration = 3 * rollout.LossTimeout // The tracker returns during the first bake.
			w.deployUntilBaking(plan)
			silence(w, w.trackers[index])
			hasFailure := w.runUntil(plan.BakeDuration, func() bool { return len(w.listFailedNames("v2")) > 0 })
			require.False(t, hasFailure, "tracker %d is %s", index, name)
			w.requireSuccess("v2")
		}
	}
}

func TestRollingActivationNeedsNoTracker(t *testing.T) {
	w := newWorld(t, 1, nil, 8) // The world checks the rack's limit at each switch.
	w.servers[0].killProcess()
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("a first server", func() bool { return len(w.attempts["v2"]) == 1 })
	for _, member := range w.trackers {
		member.isDown = true
	}
	w.runFor(quiescenceTime)
	require.NotEmpty(t, w.loadTimes["v2"], "the granted activation finishes")
	knownissue.ExpectFailure(t, "servers with hooks do not activate without a tracker", len(w.loadTimes["v2"]) < len(w.servers)-1)
}

func TestRolloutResumesAfterOnePowerLoss(t *testing.T) {
	w := newWorld(t, 1, nil, 12)
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("four servers", func() bool { return len(w.loadTimes["v2"]) >= 4 })
	for _, name := range w.listAttemptedNames("v2") {
		w.findServer(name).killProcess()
		w.schedule(rebootTime, w.findServer(name).startProcess)
	}
	w.runFor(rebootTime)
	maxConcurrentCount := 0
	isComplete := w.runUntil(quiescenceTime, func() bool {
		activating := slices.DeleteFunc(slices.Clone(w.servers), func(s *server) bool { return s.isDown || !s.machine.Attempt.NeedsGrant })
		maxConcurrentCount = max(maxConcurrentCount, len(activating))
		return len(w.loadTimes["v2"]) == len(w.servers)
	})
	if isComplete {
		require.Equal(t, 3, maxConcurrentCount)
	} else {
		require.True(t, w.findRollout("v2").IsHalted(), "a rollout without a halt must finish")
	}
	knownissue.ExpectFailure(t, "one power loss halts a good release until clear-halt or retry-hook", !isComplete)
}

func TestReleaseThatCrashesHostsLateSparesMostOfTheRack(t *testing.T) {
	w := newWorld(t, 1, nil, 12)
	w.publishAndSettle("v2", defect{kind: defectCrashesOnce, delay: 30 * time.Second})
	knownissue.ExpectFailure(t, "a published release that crashes its host after the soak time reaches the whole rack", len(w.attempts["v2"]) > 6)
}
