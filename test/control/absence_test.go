package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/format/record"
)

func TestServerThatIsStoppedDuringItsBakeDelaysTheStepAndFailsNoPlan(t *testing.T) {
	rackNames := []string{"r0-0", "r0-1", "r0-2", "r0-3"}
	for name, endWait := range map[string]func(*world, *server){
		"return": func(_ *world, stopped *server) { stopped.startProcess() },
		"cordon": func(w *world, stopped *server) {
			w.requireCommit(record.ActionCordon, w.cordonServers(stopped.config.Self.Name))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, plan := newWorld(t, 1, nil, 4, 4), newPlan(true)
			stopped := w.findServer(rackNames[3])
			plan.Steps = []record.Step{{{Rack: "r0"}}}
			w.startBake(plan)
			require.Equal(t, rackNames, w.listSwitchedNames())
			stopped.stopProcess()
			w.runFor(10 * bakeDuration)
			require.Equal(t, rackNames, w.listSwitchedNames())
			require.False(t, w.findRollout("v2").HasHalt())
			endWait(w, stopped)
			w.requireSuccess("v2")
		})
	}
}

func TestCrashDuringAHookFailsThePlanAlthoughTheServerReturnsEmpty(t *testing.T) {
	w := newWorld(t, 1, nil, 4, 4)
	canary := w.findServer(canaryName)
	w.defects["v2"] = defect{kind: defectKillsHost}
	w.requireCommit(record.ActionDeploy, w.deployRelease("v2", newPlan(true)))
	w.waitUntil("the crash", func() bool { return canary.isDown })
	delete(w.defects, "v2")
	canary.disk = serverDisk{}
	canary.rebootHost()
	w.requireHalt(canaryName)
	w.requireOnlyCanary()
	w.requireSuccess("v1")
}

func TestServerWhoseFallbackFailsTooWaitsForARollback(t *testing.T) {
	w := newWorld(t, 1, func(config *agentstate.Config) { config.RevertsOnFailure = true }, 1)
	only := w.servers[0]
	w.requireCommit(record.ActionPublish, w.publishRelease("v2"))
	w.requireSuccess("v2")
	w.defects["v2"], w.defects["v3"] = defect{kind: defectFailsHook}, defect{kind: defectFailsHook}
	w.requireCommit(record.ActionPublish, w.publishRelease("v3"))
	w.runFor(quiescenceTime)
	actionCount := only.actionCount
	w.runFor(quiescenceTime)
	require.Equal(t, []any{computeDigest("v2"), "", actionCount}, []any{only.disk.linkedID, only.servedName, only.actionCount})
	require.Equal(t, 1, w.findRollout("v3").FailureCount)
	w.requireCommit(record.ActionRollback, w.rollBackToFirst())
	w.requireSuccess("v1")
}
