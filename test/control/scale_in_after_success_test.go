package control

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func TestScaleInAfterASuccessHaltsNothingForAToleratedFailure(t *testing.T) {
	for name, failedName := range map[string]string{"original server": "r1-1", "joined server": "r1-10"} {
		t.Run(name, func(t *testing.T) {
			w, plan := newWorld(t, 1, nil, 1, 4), newRackPlan()
			w.makeEphemeral(time.Minute)
			plan.MaxFailureCount, plan.BakeDuration = 1, 40*time.Second
			w.defects["v2"] = defect{kind: defectFailsHook, serverName: failedName}
			w.deployWithJoinedServers(plan, 1)
			require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
			for _, stopped := range w.servers {
				if stopped != w.findServer(failedName) {
					stopped.stopProcess()
				}
			}
			w.runFor(3 * time.Minute)
			require.Equal(t, []string{failedName}, w.listFailedNames("v2"))
			require.False(t, w.findRollout("v2").HasHalt())
		})
	}
}

func TestReturningFailuresOfMostServersHaltOnlyASuccessThatTheyHaveMissed(t *testing.T) {
	for _, hasSucceeded := range []bool{false, true} {
		t.Run(fmt.Sprint("succeeded: ", hasSucceeded), func(t *testing.T) {
			w, plan := newWorldWithObservedRelease(t, 1, 1, 3), record.Plan{Steps: []record.Step{{{Site: "ams"}}}, MaxFailureCount: 2, BakeDuration: time.Minute}
			failed := w.servers[:2:2]
			w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0,r1-0"}
			w.requireCommit(record.ActionDeploy, w.deployRelease("v2", plan))
			w.waitUntil("the failures", func() bool { return len(w.listFailedNames("v2")) == 2 })
			if hasSucceeded {
				require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
			}
			w.runFor(time.Second)
			w.replaceFleetByNewServer()
			w.requireSuccess("v2")
			for _, each := range failed {
				each.joinPosition, each.joinedAt = w.committed.GetState().Position, w.now
				each.startProcess()
			}
			w.runFor(quiescenceTime)
			require.Len(t, w.listFailedNames("v2"), 2)
			require.Equal(t, !hasSucceeded, w.findRollout("v2").IsHalted())
		})
	}
}
