package fleetstatus

import "rackswarm/internal/format/record"

// ListOutcomes returns the outcomes that DescribeHistory shows for the same parameters, by the position of each activated or staged release.
func (s *Snapshot) ListOutcomes(records []*record.Record, channelName string, findOutcome OutcomeFinder) map[record.Position]Outcome {
	return s.newOutcomeTable(records, channelName, findOutcome).outcomes
}
