package control

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func TestEmptiedTrackersFailNoSucceededPublication(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 3)
	w.publishAndSettle("v2", defect{})
	w.servers[0].servedName, w.servers[3].servedName = "", ""
	w.runFor(10 * time.Second)
	require.Empty(t, w.listFailedNames("v2"))
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	w.runFor(time.Minute)
	require.Equal(t, rollout.ResultSucceeded, w.findRollout("v2").Result)
	require.False(t, w.findRollout("v2").HasHalt())
	require.Empty(t, w.listFailedNames("v2"))
}

func TestSuccessOfAnEarlierReleaseEndsNoHalt(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 1)
	outdated := w.findServer("r1-0")
	outdated.stopProcess()
	w.defects["v2"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.waitUntil("the halt", func() bool { return w.findRollout("v2").IsHalted() })
	w.runFor(time.Second)
	failedNames := w.listFailedNames("v2")
	for _, each := range w.servers {
		each.stopProcess()
	}
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	outdated.startProcess()
	w.runFor(time.Minute)
	for _, each := range w.servers[:4] {
		if !slices.Contains(failedNames, each.config.Self.Name) {
			each.startProcess()
		}
	}
	w.runFor(quiescenceTime)
	require.Equal(t, rollout.ResultNone, w.findRollout("v2").Result)
	require.True(t, w.findRollout("v2").IsHalted())
	require.Subset(t, w.listFailedNames("v2"), failedNames)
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
	require.Equal(t, "v2", late.servedName)
}
