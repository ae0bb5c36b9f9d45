package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// moveActiveRelease is moveReleases with the record.Channel.Moves of the active release.
func moveActiveRelease(next *edit) {
	moveReleases(next)
	moves := []record.Move{{From: next.Active.ContinuedPosition, To: next.Active.Position}}
	for _, earlier := range next.Moves {
		moves = append(moves, record.Move{From: earlier.From, To: next.Active.Position})
	}
	next.Moves = moves
}

func TestRecoveryRepeatsNoFailedHookThatClearHaltHasAccepted(t *testing.T) {
	const recovery, clearHalt = record.ActionConfirm, record.ActionClearHalt
	for _, actions := range [][]record.Action{{recovery, clearHalt}, {clearHalt, recovery}, {clearHalt, recovery, recovery}} {
		for _, reverts := range []bool{false, true} {
			t.Run(fmt.Sprint(actions, " reverts: ", reverts), func(t *testing.T) {
				w := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = reverts }, 2, 2)
				w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0"}
				w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Server: "r0-0"}}, {{Server: "r0-1"}}}, BakeDuration: time.Minute}))
				w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
				w.runFor(10 * time.Second)
				delete(w.plans, "v2") // checkStep knows no step without a healthy server.
				for _, action := range actions {
					w.requireCommit(action, map[record.Action]func(*edit){recovery: moveActiveRelease, clearHalt: w.clearHalt}[action])
					w.runFor(10 * time.Second)
				}
				w.waitUntil("a result or a halt", func() bool { return w.findRollout("v2").Result != rollout.ResultNone || w.findRollout("v2").IsHalted() })
				require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
				require.NotContains(t, w.listAttemptedNames("v2"), "r0-0")
				clear(w.defects)
				w.requireCommit(record.ActionRetryHook, retryHooks)
				w.requireSuccess("v2")
			})
		}
	}
}

func TestRecoveryRepeatsNoAcceptedFailureThatTheServerDoesNotReport(t *testing.T) {
	const recovery, clearHalt = record.ActionConfirm, record.ActionClearHalt
	for _, actions := range [][]record.Action{{recovery, clearHalt}, {clearHalt, recovery}, {clearHalt, recovery, recovery}, {recovery, recovery, clearHalt}} {
		for _, kind := range []defectKind{defectDegrades, defectFailsHook} {
			t.Run(fmt.Sprint(actions, " defect: ", kind), func(t *testing.T) {
				w := newWorld(t, 1, func(config *activationstate.Config) { config.RevertsOnFailure = true }, 2, 2)
				w.defects["v2"] = defect{kind: kind, delay: time.Second, serverName: "r0-0"}
				w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Server: "r0-0"}}, {{Server: "r0-1"}}}, BakeDuration: time.Minute}))
				w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
				w.runFor(10 * time.Second)
				delete(w.plans, "v2") // checkStep knows no step without a healthy server.
				for _, action := range actions {
					w.requireCommit(action, map[record.Action]func(*edit){recovery: moveActiveRelease, clearHalt: w.clearHalt}[action])
					if action == recovery {
						w.servers[0].machine.Failure = activationstate.Failure{} // as by the activation of a discarded release
					}
					w.runFor(10 * time.Second)
				}
				w.waitUntil("a result or a halt", func() bool { return w.findRollout("v2").Result != rollout.ResultNone || w.findRollout("v2").IsHalted() })
				w.runFor(time.Minute)
				require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
				require.NotContains(t, w.listAttemptedNames("v2"), "r0-0")
				clear(w.defects)
				w.requireCommit(record.ActionRetryHook, retryHooks)
				w.requireSuccess("v2")
			})
		}
	}
}

func TestPromotionOfAMovedReleaseRepeatsNoAcceptedFailure(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 2)
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0"}
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}))
	w.runFor(time.Minute)
	w.requireCommit(record.ActionClearHalt, w.clearHalt)
	w.requireCommit(record.ActionConfirm, func(next *edit) {
		moveActiveRelease(next)
		next.Moves = append(next.Moves, record.Move{From: next.Staged.ContinuedPosition, To: next.Staged.Position})
	})
	w.runFor(10 * time.Second)
	w.requireCommit(record.ActionActivate, func(next *edit) {
		next.Staged.SelectedPosition = next.fleet.Position
		w.promoteStaged(next)
	})
	w.runFor(quiescenceTime)
	require.Equal(t, []string{"r0-1", "r1-0", "r1-1"}, w.listAttemptedNames("v2"))
	require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
	clear(w.defects)
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.requireSuccess("v2")
}
