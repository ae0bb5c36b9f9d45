package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

func TestOutdatedCanaryThatReportsFirstRollsNoPlanBack(t *testing.T) {
	w := newWorld(t, 1, nil, 3, 2)
	outdated := w.findServer("r1-1")
	w.defects["v2"] = defect{kind: defectFailsHook}
	w.requireCommit(record.ActionStage, w.stageRelease("v2", record.Selector{Server: "r0-0"}, record.Selector{Server: "r1-1"}))
	w.waitUntil("both failures", func() bool { return len(w.listFailedNames("v2")) == 2 })
	w.runFor(5 * time.Second)
	hideFromTrackers(outdated)
	clear(w.defects)
	w.requireCommit(record.ActionCordon, w.cordonServers("r1-1"))
	w.requireCommit(record.ActionRetryHook, retryHooks)
	w.waitUntil("the retry", func() bool { return len(w.listFailedNames("v2")) == 0 })
	plan := newRackPlan()
	plan.BakeDuration = 3 * time.Minute
	w.deployUntilBaking(plan)
	hideFromTrackers(w.servers[:4]...)
	w.restartTrackers(make([]trackerDisk, len(w.trackers)))
	outdated.startProcess()
	w.runFor(10 * time.Second)
	for _, each := range w.servers[:4] {
		each.startProcess()
	}
	require.Equal(t, rollout.ResultSucceeded, w.waitForResult("v2"))
}
