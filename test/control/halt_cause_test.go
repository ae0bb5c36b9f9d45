package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func TestReportOfACrashEndsNoHaltThatWasRestoredAfterASuccess(t *testing.T) {
	w := newWorld(t, 1, nil, 4)
	crashed := w.findServer("r0-0")
	w.deployUntilBaking(record.Plan{Steps: []record.Step{{{Server: "r0-0"}, {Server: "r0-9"}}}, BakeDuration: 10 * time.Second})
	crashed.killProcess()
	w.runFor(2 * rollout.LossTimeout)
	require.Equal(t, []string{"r0-0"}, w.listFailedNames("v2"))
	hideFromTrackers(w.servers[1:]...)
	crashed.removeFromFleet()
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.addServer("r0", 9, nil)
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"), "the trackers know of no other server")
	w.runFor(rollout.LossTimeout)
	w.forgetAttempts()
	for _, each := range w.servers[1:4] {
		each.startProcess()
	}
	w.waitUntil("the restored halt", func() bool { return w.findRollout("v2").IsHalted() })
	crashed.startProcess()
	w.runFor(quiescenceTime)
	require.True(t, w.findRollout("v2").IsHalted())
	require.Empty(t, w.listAttemptedNames("v2"))
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.waitUntil("v2 on the last server", func() bool { return w.servers[3].servedName == "v2" })
}

func TestEndOfAToleratedFailureEndsNoHaltOfALaterStep(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1, 1)
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r0-0,r1-0"}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}, {{Rack: "r1"}}}, BakeDuration: 10 * time.Second, MaxFailureCount: 3}))
	w.waitUntil("the halt in step 2", func() bool { return w.findRollout("v2").StepIndex == 1 && w.findRollout("v2").IsHalted() })
	first, second := w.addServer("r1", 1, nil), w.addServer("r1", 2, nil)
	w.waitUntil("the new servers", func() bool { return first.servedName == "v1" && second.servedName == "v1" })
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.runFor(time.Minute)
	require.True(t, w.findRollout("v2").IsHalted())
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0", "r1-0"))
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}
