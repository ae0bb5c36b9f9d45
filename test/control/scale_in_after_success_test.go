package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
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
