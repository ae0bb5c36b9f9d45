package rolloutreport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	controller "rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	fixture "rackswarm/internal/core/fleetstatus/fleetstatustest"
	"rackswarm/internal/format/record"
)

// newBakingSnapshot returns a plan of v2 with the steps "a" and "all", whose step at stepIndex is baking.
func newBakingSnapshot(stepIndex int, servers ...fixture.Option) *fleetstatus.Snapshot {
	plan := &record.Plan{ReleasePosition: v2.Position, Steps: []record.Step{{{Server: "a"}}}, BakeDuration: 20 * time.Second, Fallback: v1, RollsBack: true}
	snapshot := newSnapshot(record.Channel{Active: v2, Plan: plan}, servers...)
	state := fixture.EditRollout(snapshot, v2)
	state.StepIndex, state.IsBaking = stepIndex, true
	return snapshot
}

func TestReportOfPlanIncludesEveryBake(t *testing.T) {
	succeeded := newBakingSnapshot(1, runsV2, runsV2)
	fixture.EditRollout(succeeded, v2).Result = controller.ResultSucceeded
	replaced := newSnapshot(record.Channel{PastRollouts: []record.PastRollout{{Release: *v2, Outcome: string(fleetstatus.OutcomeSucceeded)}}})
	for _, last := range []*fleetstatus.Snapshot{succeeded, replaced} {
		tracker := newTestTracker(t)
		tracker.observe(20, newBakingSnapshot(0, runsV2, fixture.WithGrantRequest(v2)))
		tracker.observe(20, newBakingSnapshot(1, runsV2, runsV2))
		tracker.observe(5, last)

		report := tracker.listAll()[0]
		require.Equal(t, "completed after 40s", report.DescribeState())
		require.Equal(t, []Bottleneck{{CauseBake, 40, "each step of the plan had to be healthy for 20s"}}, report.Bottlenecks)
	}
}

func TestReportOfRolledBackPlanNamesItsFailedServer(t *testing.T) {
	const cause = "health check failed: exit status 1"
	tracker, failed := newTestTracker(t), newBakingSnapshot(0, runsV2, fixture.WithGrantRequest(v2))
	tracker.observe(5, failed)
	state := fixture.EditRollout(failed, v2)
	state.Result, state.Entries["a"] = controller.ResultRolledBack, controller.Entry{Phase: controller.PhaseLoaded, Cause: cause}
	failed.State.Channels[record.DefaultChannel] = failed.State.GetChannel(record.DefaultChannel).ApplyPlanRollback()
	tracker.observe(1, failed)

	reports := tracker.listAll()
	require.Len(t, reports, 2)
	require.Regexp(t, `Started: .*, rollback after the plan of v2 failed\n`, FormatReport(&reports[0], nil))
	report := reports[1]
	require.Equal(t, []any{StateFailed, 0, 0, 1}, []any{report.State, report.DoneCount, report.ActivatedCount, report.FailedCount})
	require.Regexp(t, `Failure: +a: `+cause, FormatReport(&report, nil))
}

func TestPlanThatIsReplacedJustAfterItsSuccessHasCompleted(t *testing.T) {
	for result, expected := range map[controller.Result]State{controller.ResultSucceeded: StateCompleted, controller.ResultNone: StateSuperseded} {
		tracker, activated, replaced := newTestTracker(t), newBakingSnapshot(1, runsV2, runsV2), newSnapshot(record.Channel{})
		fixture.EditRollout(activated, v2).IsBaking, fixture.EditRollout(replaced, v2).Result = false, result
		tracker.observe(1, activated)
		tracker.observe(1, replaced)
		require.Equal(t, expected, tracker.listAll()[0].State)
	}
}

func TestPlanThatFailsJustBeforeItsReplacementHasFailed(t *testing.T) {
	halting := fixture.FailedEntry
	retrying := halting
	retrying.Phase = controller.PhaseGranted
	for name, test := range map[string]struct {
		result    controller.Result
		halt      controller.Halt
		entry     controller.Entry
		hasFailed bool
	}{
		"rollback":          {controller.ResultRolledBack, controller.HaltFailed, halting, true},
		"halt":              {controller.ResultNone, controller.HaltFailed, halting, true},
		"retry":             {controller.ResultNone, controller.HaltSuspended, retrying, false},
		"tolerated failure": {controller.ResultNone, controller.HaltNone, fixture.FailedEntry, false},
	} {
		tracker, replaced := newTestTracker(t), newSnapshot(record.Channel{}, runsV2, runsV2)
		state := fixture.EditRollout(replaced, v2)
		state.HasPlan, state.Result, state.Halt, state.Entries["a"] = true, test.result, test.halt, test.entry
		tracker.observe(1, newBakingSnapshot(0, runsV2, fixture.WithGrantRequest(v2)))
		tracker.observe(1, replaced)
		recorded := NewOutcomeFinder(tracker.listAll())(v2)
		require.Equal(t, []bool{test.hasFailed, test.hasFailed}, []bool{recorded.HasPlanFailed, recorded.Outcome == fleetstatus.OutcomeFailed}, name)
	}
}
