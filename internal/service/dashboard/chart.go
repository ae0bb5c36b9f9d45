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
	Points      string // for an SVG polyline
	LastValue   string
}

// series is one line before it is scaled.
type series struct {
	name, class string
	values      []float64 // one for each sample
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
	seconds := listValues(func(sample *rolloutreport.Sample) float64 { return sample.BusySeconds })
	progress := buildChart("Progress", seconds, 1, fleetstatus.FormatPercentage,
		series{"slowest rack", "secondary", listValues(func(sample *rolloutreport.Sample) float64 { return sample.SlowestRackFraction })},
		series{"verified", "primary", listValues(func(sample *rolloutreport.Sample) float64 { return sample.VerifiedFraction })},
		series{"servers active", "tertiary", listValues(func(sample *rolloutreport.Sample) float64 { return sample.ActiveFraction })},
	)
	uplinks := computeRates(seconds, listValues(func(sample *rolloutreport.Sample) float64 { return float64(sample.RackIngressBytes) }))
	siteLink := computeRates(seconds, listValues(func(sample *rolloutreport.Sample) float64 { return float64(sample.SiteLinkBytes) }))
	lines := []series{{"mean rack uplink", "primary", uplinks}}
	if slices.Max(siteLink) > 0 {
		lines = slices.Insert(lines, 0, series{"busiest site link", "secondary", siteLink})
	}
	formatRate := func(rate float64) string { return fleetstatus.FormatSize(int64(rate)) + "/s" }
	return []*chart{progress, buildChart("Link use", seconds, roundUpAxis(max(slices.Max(uplinks), slices.Max(siteLink))), formatRate, lines...)}
}

// computeRates returns the growth of byteCounts at each of seconds, over the preceding minRateSeconds.
func computeRates(seconds, byteCounts []float64) []float64 {
	window := min(minRateSeconds, seconds[len(seconds)-1]/4)
	rates := make([]float64, len(seconds))
	start := 0
	for end := range seconds {
		for start < end && seconds[end]-seconds[start+1] >= window {
			start++
		}
		rates[end] = max(byteCounts[end]-byteCounts[start], 0) / max(seconds[end]-seconds[start], window)
	}
	return rates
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

func buildChart(title string, seconds []float64, maxValue float64, formatValue func(float64) string, lines ...series) *chart {
	endSeconds := seconds[len(seconds)-1]
	result := &chart{
		Title:       title,
		ValueLabels: []string{formatValue(maxValue), formatValue(maxValue / 2), "0"},
		TimeLabels:  []string{"0", rolloutreport.FormatSeconds(endSeconds / 2), rolloutreport.FormatSeconds(endSeconds)},
	}
	for _, line := range lines {
		var points strings.Builder
		for index, value := range line.values {
			fmt.Fprintf(&points, "%.1f,%.1f ", 100*seconds[index]/endSeconds, 100-100*value/maxValue)
		}
		result.Lines = append(result.Lines, chartLine{Name: line.name, Class: line.class, Points: points.String(), LastValue: formatValue(line.values[len(line.values)-1])})
	}
	return result
}
