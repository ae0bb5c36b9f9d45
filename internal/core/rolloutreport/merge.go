package rolloutreport

import (
	"cmp"
	"math"
	"slices"
)

// MergeReports combines the reports that several trackers have of one release.
// Of each rollout it keeps the report of the tracker that saw most of it. The
// result is ordered newest first.
func MergeReports(lists [][]Report) []Report {
	rankDefects := func(report Report) float64 {
		if report.IsPartial {
			return math.Inf(1)
		}
		return report.UnobservedSeconds
	}
	reports := slices.Concat(lists...)
	slices.SortStableFunc(reports, func(a, b Report) int {
		return cmp.Or(b.Position.Compare(a.Position), cmp.Compare(rankDefects(a), rankDefects(b)), cmp.Compare(b.DoneCount, a.DoneCount))
	})
	return slices.CompactFunc(reports, func(a, b Report) bool { return a.Position == b.Position })
}
