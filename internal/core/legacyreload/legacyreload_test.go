package legacyreload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/format/trackerpb"
)

var (
	testPosition  = record.Position{Generation: 1, Sequence: 2}
	laterPosition = record.Position{Generation: 1, Sequence: 3}
)

func TestAgentOccupiesASlotWhileItMayGetAGrant(t *testing.T) {
	newReport := func(state fleetstatus.HookState, awaited record.Position) fleetstatus.ChannelReport {
		return fleetstatus.ChannelReport{ActiveRelease: "v2", ActivePosition: testPosition, HookState: state, AwaitedPosition: awaited}
	}
	for name, test := range map[string]struct {
		report       fleetstatus.ChannelReport
		occupiesSlot bool
		outcome      trackerpb.Attempt_Outcome
	}{
		"pending":       {occupiesSlot: true},
		"running":       {newReport(fleetstatus.HookRunning, record.Position{}), true, trackerpb.Attempt_OUTCOME_STARTED},
		"succeeded":     {newReport(fleetstatus.HookSucceeded, record.Position{}), false, trackerpb.Attempt_OUTCOME_SUCCEEDED},
		"later request": {newReport(fleetstatus.HookSucceeded, laterPosition), true, trackerpb.Attempt_OUTCOME_SUCCEEDED},
		"reverted":      {fleetstatus.ChannelReport{FailedRelease: "v2", FailedPosition: testPosition}, false, trackerpb.Attempt_OUTCOME_FAILED},
	} {
		test.report.MaxReloadPercent = 25
		message := NewAgentMessage(record.State{}, topology.Member{Name: "a"}, &test.report, testPosition)
		require.Equal(t, test.occupiesSlot, message.GetPhase() == trackerpb.ReloadMessage_PHASE_RELOADING, name)
		require.Equal(t, test.outcome, append(message.GetAttemptList().GetAttempts(), nil)[0].GetOutcome(), name)
	}
}

func TestMarkersFollowTheHalt(t *testing.T) {
	rack, controlled := topology.Location{Site: "ams", Rack: "r1"}, &rollout.Rollout{Position: testPosition}
	active := &record.Release{Name: "v2", Position: testPosition}
	state := rollout.State{Channels: map[string]rollout.Channel{"llm": {Rollouts: []*rollout.Rollout{controlled}}}}
	callTracker := func(halt rollout.Halt, isCurrent bool, request *trackerpb.AttemptList) *trackerpb.AttemptList {
		controlled.RackHalts = map[topology.Location]rollout.Halt{rack: halt}
		fleet := record.State{Position: active.Position, Channels: map[string]record.Channel{"llm": {Active: active}}}
		return NewTrackerMessage(fleet, state, isCurrent, rack, request).GetAttemptList()
	}
	requireMarkers := func(list *trackerpb.AttemptList, outcome trackerpb.Attempt_Outcome, revision uint32) *trackerpb.AttemptList {
		require.Len(t, list.GetAttempts(), haltMarkerCount)
		for _, marker := range list.GetAttempts() {
			require.True(t, IsHaltMarker(marker))
			require.Equal(t, outcome, marker.GetOutcome())
			require.Equal(t, revision, marker.GetRevision())
		}
		return list
	}
	empty := newAttemptList("llm", testPosition)
	require.Empty(t, callTracker(rollout.HaltNone, true, empty).GetAttempts())
	halted := requireMarkers(callTracker(rollout.HaltSuspended, true, empty), trackerpb.Attempt_OUTCOME_FAILED, 0)
	require.Empty(t, callTracker(rollout.HaltNone, false, halted).GetAttempts(), "a tracker without the controller cancels no marker")
	cancelled := requireMarkers(callTracker(rollout.HaltNone, true, halted), trackerpb.Attempt_OUTCOME_CANCELLED, 0)
	requireMarkers(callTracker(rollout.HaltFailed, true, cancelled), trackerpb.Attempt_OUTCOME_FAILED, 1)

	active = &record.Release{Name: "v1", Position: laterPosition, IsRollback: true}
	requireMarkers(callTracker(rollout.HaltNone, true, halted), trackerpb.Attempt_OUTCOME_FAILED, 0)
}
