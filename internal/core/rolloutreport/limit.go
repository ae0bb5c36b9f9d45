package rolloutreport

import (
	"fmt"
	"math"
	"slices"

	"rackswarm/internal/core/fleetstatus"
)

// maxRateReportCount is the number of earlier reports whose rates count, so that a link that has been replaced is forgotten.
const maxRateReportCount = 20

// Limit is the least time that the rollout could have taken, as far as the tracker knows the links.
type Limit struct {
	Seconds float64 `json:"seconds"`
	// Ratio is Report.DurationSeconds over Seconds.
	Ratio float64 `json:"ratio"`
	// Basis says how Seconds was counted.
	Basis string `json:"basis"`
}

// listBestRates returns the highest peak of each rack's uplink in the last reports, by the name of the rack.
func (r *Recorder) listBestRates() map[string]int64 {
	rates := map[string]int64{}
	for _, known := range r.rollouts[max(len(r.rollouts)-maxRateReportCount, 0):] {
		for _, link := range known.Report.Links {
			if link.Kind == fleetstatus.LinkRackIngress && link.Copies >= minMeasuredCopies {
				rates[link.To] = max(rates[link.To], link.PeakBytesPerSecond)
			}
		}
	}
	return rates
}

// buildLimit returns the longest time that one copy needs into any rack, or nil if no link is known. No node knows a link's capacity, so its best rate counts.
func (p *trafficProgress) buildLimit(report *Report) (limit *Limit) {
	for _, link := range slices.DeleteFunc(slices.Clone(p.Links), func(link linkProgress) bool { return link.Kind != fleetstatus.LinkRackIngress }) {
		copyBytes := float64(link.WireBytes) * min(computeRatio(float64(max(link.VariantSizeBytes, report.SizeBytes)), float64(link.DecodedBytes)), 1)
		rate, source := max(link.PeakBytesPerSecond, computeRate(link.WireBytes, p.DownloadTime)), "the best rate of this rollout"
		if p.BestRates[link.To] > rate {
			rate, source = p.BestRates[link.To], "the best rate of an earlier rollout"
		}
		if seconds := math.Round(computeRatio(copyBytes, float64(rate))*1000) / 1000; seconds > 0 && (limit == nil || seconds > limit.Seconds) {
			limit = &Limit{
				Seconds: seconds, Ratio: math.Round(report.DurationSeconds/seconds*100) / 100,
				Basis: fmt.Sprintf("one copy of %s into %s at %s, %s", fleetstatus.FormatSize(int64(copyBytes)), link.To, fleetstatus.FormatRate(rate), source),
			}
		}
	}
	return limit
}
