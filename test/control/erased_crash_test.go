package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/test/knownissue"
)

func TestBackupOfAStoppedAgentErasesNoLaterCrash(t *testing.T) {
	findResult := func(isBackupOfStoppedAgent bool) rollout.Result {
		w := newWorld(t, 1, nil, 1, 2)
		canary := w.servers[0]
		w.deployUntilBaking(newRackPlan())
		backup := canary.disk
		if canary.stopProcess(); isBackupOfStoppedAgent {
			backup = canary.disk
		}
		w.runFor(time.Second)
		canary.startProcess()
		w.runFor(3 * time.Second)
		canary.killProcess()
		w.runFor(2 * rollout.SilenceTimeout)
		canary.disk, canary.isRestored = backup, true
		canary.startProcess()
		return w.waitForResult("v2")
	}
	require.Equal(t, rollout.ResultRolledBack, findResult(false))
	knownissue.ExpectFailure(t, "a crash does not count if the server returns with a backup that shows an earlier clean exit", findResult(true) == rollout.ResultSucceeded)
}

func TestExitWithoutALeaderErasesNoCrash(t *testing.T) {
	for name, restart := range map[string]func(*server){
		"ephemeral":  func(canary *server) { canary.isEphemeral = true; canary.startProcess() },
		"empty disk": (*server).restartWithEmptyDisk,
	} {
		t.Run(name, func(t *testing.T) {
			findResult := func(hasLeader bool) rollout.Result {
				w := newWorld(t, 1, nil, 3, 2)
				canary := w.servers[0]
				w.deployUntilBaking(newRackPlan())
				canary.killProcess()
				w.runFor(2 * rollout.SilenceTimeout)
				for index, member := range w.trackers {
					if !hasLeader {
						member.side = index
					}
				}
				w.runFor(5 * time.Second)
				restart(canary)
				w.runFor(3 * time.Second)
				canary.stopProcess()
				w.runFor(time.Second)
				for _, member := range w.trackers { // The members share the departure, but not the last report.
					last := member.disk.sessions[canary]
					last.hasDeparted = true
					member.side, member.disk.sessions[canary] = 0, last
				}
				return w.waitForResult("v2")
			}
			require.Equal(t, rollout.ResultRolledBack, findResult(true))
			knownissue.ExpectFailure(t, "a crash does not count if the server returns and exits cleanly while the trackers have no leader", findResult(false) == rollout.ResultSucceeded)
		})
	}
}
