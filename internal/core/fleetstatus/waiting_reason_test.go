package fleetstatus_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// describeWaitingServer returns the reason of a server with options, which waits for the second step of the plan of v2.
func describeWaitingServer(staged *record.Release, options ...fixture.Option) string {
	plan := &record.Plan{ReleasePosition: v2.Position, Steps: []record.Step{{{Server: "c"}}}, BakeDuration: time.Minute}
	snapshot := fixture.NewSnapshot(record.Channel{Active: v2, Staged: staged, Plan: plan}, fixture.NewServer("b", options...), fixture.NewServer("c", runsV2))
	fixture.EditRollout(snapshot, v2).IsBaking = true
	return snapshot.DescribeFleet("", testTime).Servers[0].Reason
}

func TestPlanStepHidesNoEarlierHookFailure(t *testing.T) {
	reason := describeWaitingServer(nil, fixture.WithActive(v1, fleetstatus.HookFailed), fixture.WithGrantRequest(v2))
	require.Contains(t, reason, "step")
	knownissue.ExpectFailure(t, "the reason omits the failed hook", !strings.Contains(reason, "hook failed"))
}

func TestStagedReleaseHidesNoWaitForAStep(t *testing.T) {
	require.Contains(t, describeWaitingServer(nil, runsV1, fixture.WithGrantRequest(v2)), "step")
	reason := describeWaitingServer(v3, runsV1, fixture.WithGrantRequest(v2), fixture.WithSealed(v3))
	knownissue.ExpectFailure(t, "a server that waits for its step has no reason", reason == "")
}
