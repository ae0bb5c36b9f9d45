package rolloutreport

import (
	"cmp"
	"slices"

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
					Outcome: cmp.Or(outcomes[report.State], fleetstatus.OutcomeUnknown), HasSucceeded: report.HasCompleted || report.State == StateCompleted,
					IsPartial: report.IsPartial, IsFailureUnconfirmed: report.State == StateFailed && (report.FailedCount == 0 || report.IsEndUnobserved),
				}
			}
		}
		return fleetstatus.RecordedOutcome{Outcome: fleetstatus.OutcomeUnknown, IsPartial: true}
	}
}

// ApplyFailures returns a copy of reports, which are those of channel, with StateFailed for each rollout that has ended and whose
// outcome is a failure. A report is final once every hook has succeeded, so it lacks the crashes that follow.
func ApplyFailures(reports []Report, snapshot *fleetstatus.Snapshot, records []*record.Record, channel string) []Report {
	outcomes := snapshot.ListOutcomes(records, channel, NewOutcomeFinder(reports))
	reports = slices.Clone(reports)
	for index := range reports {
		if report := &reports[index]; report.State != StateInProgress && outcomes[report.Position] == fleetstatus.OutcomeFailed {
			report.State = StateFailed
		}
	}
	return reports
}

// isUnprovenCompletion reports whether an earlier version, which did not count results, has completed the rollout on under half of the servers.
func (r *Report) isUnprovenCompletion() bool {
	return r.State == StateCompleted && r.ActivatedCount == 0 && 2*r.DoneCount < r.ServerCount
}
