package rolloutreport

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// RemoveDetails leaves the fields that MergeReports and NewOutcomeFinder need.
func (r *Report) RemoveDetails() {
	r.Phases, r.UnfinishedServers, r.SlowestServers, r.Links, r.Bottlenecks, r.Samples = nil, nil, nil, nil, nil, nil
}

// NewOutcomeFinder returns a function that finds the outcome of a release's rollout in reports, which are those of one channel.
func NewOutcomeFinder(reports []Report) fleetstatus.OutcomeFinder {
	outcomes := map[State]fleetstatus.Outcome{
		StateCompleted: fleetstatus.OutcomeSucceeded, StateFailed: fleetstatus.OutcomeFailed, StateSuperseded: fleetstatus.OutcomeSuperseded,
	}
	return func(release *record.Release) fleetstatus.RecordedOutcome {
		for index := range reports {
			if report := &reports[index]; report.Position == release.Position && report.ServerCount > 0 && !report.isUnprovenCompletion() {
				return fleetstatus.RecordedOutcome{
					Outcome:              cmp.Or(outcomes[report.State], fleetstatus.OutcomeUnknown),
					IsFailureUnconfirmed: report.State == StateFailed && (report.FailedCount == 0 || report.IsEndUnobserved),
					HasPlanFailed:        report.HasPlanFailed,
				}
			}
		}
		return fleetstatus.RecordedOutcome{Outcome: fleetstatus.OutcomeUnknown}
	}
}

// ApplyOutcomes returns a copy of reports, which are those of channel, in the states that the controller and the record give their rollouts.
// A report is final once every hook has ended, so it knows nothing of later crashes, of a bake, or of the failures that a plan tolerates.
func ApplyOutcomes(reports []Report, snapshot *fleetstatus.Snapshot, records []*record.Record, channel string) []Report {
	outcomes, plan := snapshot.ListOutcomes(records, channel, NewOutcomeFinder(reports)), snapshot.State.GetChannel(channel).GetPlan()
	reports = slices.Clone(reports)
	for index := range reports {
		report := &reports[index]
		switch outcome := outcomes[report.Position]; {
		case report.State == StateInProgress:
		case outcome == fleetstatus.OutcomeFailed:
			report.State = StateFailed
		case outcome == fleetstatus.OutcomeUnknown && report.State == StateCompleted && !report.isUnprovenCompletion() && report.ServerCount > 0:
			report.State = StateUnknown // Most servers went silent after the last hook.
		case outcome == fleetstatus.OutcomeSucceeded && report.State == StateFailed:
			report.State = StateCompleted
		case outcome == fleetstatus.OutcomeInProgress && plan != nil && plan.ReleasePosition == report.Position:
			report.State, report.EndedAt = StateInProgress, time.Time{}
		}
	}
	return reports
}

// isUnprovenCompletion reports whether an earlier version, which did not count results, has completed the rollout on under half of the servers.
func (r *Report) isUnprovenCompletion() bool {
	return r.State == StateCompleted && r.ActivatedCount == 0 && 2*r.DoneCount < r.ServerCount
}
