package rolloutreport

import (
	"cmp"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// RemoveDetails leaves the fields that MergeReports and NewOutcomeFinder need.
func (r *Report) RemoveDetails() {
	r.Phases, r.UnfinishedServers, r.SlowestServers, r.Links, r.Bottlenecks, r.Samples = nil, nil, nil, nil, nil, nil
}

// NewOutcomeFinder returns a function that finds the outcome of a release's rollout
// in reports, which are those of one channel, newest first.
func NewOutcomeFinder(reports []Report) func(*record.Release) fleetstatus.Outcome {
	outcomes := map[State]fleetstatus.Outcome{
		StateCompleted: fleetstatus.OutcomeSucceeded, StateFailed: fleetstatus.OutcomeFailed, StateSuperseded: fleetstatus.OutcomeSuperseded,
	}
	return func(release *record.Release) fleetstatus.Outcome {
		for index := range reports {
			report := &reports[index]
			reported := &record.Release{Name: report.Release, IsRollback: report.IsRollback, Position: report.Position}
			if fleetstatus.GetRolloutID(reported) == fleetstatus.GetRolloutID(release) && report.State != StateAbandoned && report.ServerCount > 0 {
				return cmp.Or(outcomes[report.State], fleetstatus.OutcomeUnknown)
			}
		}
		return fleetstatus.OutcomeUnknown
	}
}
