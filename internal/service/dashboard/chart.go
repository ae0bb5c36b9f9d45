package dashboard

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/rolloutreport"
)

// minRateSeconds is the shortest time over which the chart computes a rate. It
// spans several reports of each node, which would otherwise show as spikes.
const minRateSeconds = 5

// chart is the data of the template "chart". Its lines use coordinates from 0 to 100.
type chart struct {
	Title string
	// The labels of the axes, from the top and from the left.
	ValueLabels, TimeLabels []string
	Lines                   []chartLine
}

type chartLine struct {
	Name, Class string
	Segments    []string // the points of one SVG polyline for each observed interval
	LastValue   string
}

// series is one line before it is scaled.
type series struct {
	name, class string
	values      []float64 // one for each sample; NaN if unknown
	// isRate is set if each value is a mean over the time before its sample.
	isRate bool
}

// buildCharts returns the charts of progress and link use, or none without enough samples.
func buildCharts(report *rolloutreport.Report) []*chart {
	samples := report.Samples
	if len(samples) < 2 || samples[len(samples)-1].BusySeconds <= 0 {
		return nil
	}
	listValues := func(getValue func(*rolloutreport.Sample) float64) []float64 {
		values := make([]float64, len(samples))
		for index := range samples {
			values[index] = getValue(&samples[index])
		}
		return values
	}
	progress := buildChart("Progress", samples, 1, fleetstatus.FormatPercentage,
		series{"slowest rack", "secondary", listValues(func(sample *rolloutreport.Sample) float64 { return sample.SlowestRackFraction }), false},
		series{"verified", "primary", listValues(func(sample *rolloutreport.Sample) float64 { return sample.VerifiedFraction }), false},
		series{"servers active", "tertiary", listValues(func(sample *rolloutreport.Sample) float64 { return sample.ActiveFraction }), false},
	)
	uplinks := computeRates(samples, listValues(func(sample *rolloutreport.Sample) float64 { return float64(sample.RackIngressBytes) }))
	siteLink := computeRates(samples, listValues(func(sample *rolloutreport.Sample) float64 { return float64(sample.SiteLinkBytes) }))
	lines := []series{{"mean rack uplink", "primary", uplinks, true}}
	if findMaxRate(siteLink) > 0 {
		lines = slices.Insert(lines, 0, series{"busiest site link", "secondary", siteLink, true})
	}
	formatRate := func(rate float64) string { return fleetstatus.FormatSize(int64(rate)) + "/s" }
	return []*chart{progress, buildChart("Link use", samples, roundUpAxis(findMaxRate(slices.Concat(uplinks, siteLink))), formatRate, lines...)}
}

// computeRates returns the growth of byteCounts at each of samples, over the preceding minRateSeconds.
// It is NaN if that time includes a gap.
func computeRates(samples []rolloutreport.Sample, byteCounts []float64) []float64 {
	window := min(minRateSeconds, samples[len(samples)-1].BusySeconds/4)
	rates := make([]float64, len(samples))
	start := 0
	for end := range samples {
		for start < end && samples[end].BusySeconds-samples[start+1].BusySeconds >= window {
			start++
		}
		elapsed := max(samples[end].BusySeconds-samples[start].BusySeconds, window)
		if start < end && byteCounts[start] == byteCounts[start+1] { // A wait before the window does not lower the rate.
			elapsed = window
		}
		rates[end] = max(byteCounts[end]-byteCounts[start], 0) / elapsed
		if slices.ContainsFunc(samples[start+1:end+1], func(sample rolloutreport.Sample) bool { return sample.IsAfterGap }) {
			rates[end] = math.NaN()
		}
	}
	return rates
}

func findMaxRate(rates []float64) (maxRate float64) {
	for _, rate := range rates {
		if !math.IsNaN(rate) {
			maxRate = max(maxRate, rate)
		}
	}
	return maxRate
}

// roundUpAxis returns a number of at least value whose half is also round.
func roundUpAxis(value float64) float64 {
	value = max(value, 1000)
	magnitude := math.Pow(10, math.Floor(math.Log10(value)))
	factors := []float64{1, 1.2, 1.6, 2, 3, 4, 6, 8}
	if index := slices.IndexFunc(factors, func(factor float64) bool { return factor*magnitude >= value }); index >= 0 {
		return factors[index] * magnitude
	}
	return 10 * magnitude
}

func buildChart(title string, samples []rolloutreport.Sample, maxValue float64, formatValue func(float64) string, lines ...series) *chart {
	endSeconds := samples[len(samples)-1].BusySeconds
	result := &chart{
		Title:       title,
		ValueLabels: []string{formatValue(maxValue), formatValue(maxValue / 2), "0"},
		TimeLabels:  []string{"0", rolloutreport.FormatSeconds(endSeconds / 2), rolloutreport.FormatSeconds(endSeconds)},
	}
	for _, line := range lines {
		scaled := chartLine{Name: line.name, Class: line.class, LastValue: "unknown"}
		var points strings.Builder
		addPoint := func(index int, value float64) {
			fmt.Fprintf(&points, "%.1f,%.1f ", 100*samples[index].BusySeconds/endSeconds, 100-100*value/maxValue)
		}
		for index, value := range line.values {
			isLast := index == len(samples)-1
			isBeforeGap := !isLast && samples[index+1].IsAfterGap
			if line.isRate && value == 0 && index > 0 && line.values[index-1] > 0 { // No byte has arrived since the previous sample.
				addPoint(index-1, 0)
			}
			if !math.IsNaN(value) && (!isBeforeGap || !samples[index].IsAfterGap) {
				addPoint(index, value)
			}
			if (isLast || isBeforeGap) && points.Len() > 0 {
				scaled.Segments = append(scaled.Segments, points.String())
				points.Reset()
			}
			if isLast && !math.IsNaN(value) {
				scaled.LastValue = formatValue(value)
			}
		}
		result.Lines = append(result.Lines, scaled)
	}
	return result
}
