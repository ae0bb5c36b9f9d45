package rolloutreport

import (
	"cmp"
	"slices"
)

// MergeReports combines the reports that several trackers have of one release.
// Of each rollout it keeps the report of the tracker that saw most of it. The
// result is ordered newest first.
func MergeReports(lists [][]Report) []Report {
	// A tracker that was cut off lacks servers, or has learned of the rollout late.
	rankReport := func(report Report) []float64 {
		if report.IsPartial {
			return []float64{-1, float64(report.DoneCount)}
		}
		return []float64{float64(report.DoneCount), report.DurationSeconds - report.UnobservedSeconds}
	}
	reports := slices.Concat(lists...)
	slices.SortStableFunc(reports, func(a, b Report) int {
		return cmp.Or(b.Position.Compare(a.Position), slices.Compare(rankReport(b), rankReport(a)))
	})
	return slices.CompactFunc(reports, func(a, b Report) bool { return a.Position == b.Position })
}
