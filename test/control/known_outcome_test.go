package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestEmptiedTrackersFailNoSucceededPublication(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 3)
	w.publishAndSettle("v2", defect{})
	w.servers[0].servedName, w.servers[3].servedName = "", ""
	w.runFor(10 * time.Second)
	require.Empty(t, w.listFailedNames("v2"))
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(time.Minute)
	knownissue.ExpectFailure(t, "emptied trackers count unhealthy servers against a publication that has succeeded", w.findRollout("v2").IsHalted())
}

func TestUncordonOfARetiredServerFailsNoPlan(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 1)
	w.deployUntilBaking(newRackPlan())
	w.requireCommit(record.ActionCordon, w.cordonServers("r0-0"))
	w.runFor(time.Second)
	w.servers[0].removeFromFleet()
	w.runFor(10 * time.Second)
	w.requireCommit(record.ActionUncordon, w.cordonServers())
	knownissue.ExpectFailure(t, "a silence that began under a cordon fails the plan at the uncordon", w.waitForResult("v2") == rollout.ResultRolledBack)
}

func TestToleratedFailuresHaltNoFallbackAfterTheTrackersAreEmptied(t *testing.T) {
	w := newWorld(t, 1, nil, 2, 6)
	late := w.findServer("r1-5")
	late.stopProcess()
	w.defects["v2"] = defect{kind: defectFailsHook, serverName: "r1-0,r1-1"}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", record.Plan{Steps: []record.Step{{{Rack: "r0"}}}, BakeDuration: 20 * time.Second, MaxFailureCount: 2}))
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
	w.requireCommit(record.ActionDeploy, w.deployRelease("v3", newRackPlan()))
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	late.startProcess()
	w.runFor(time.Minute)
	knownissue.ExpectFailure(t, "emptied trackers forget what an earlier plan has tolerated, and halt its release", late.servedName == "v1")
}
