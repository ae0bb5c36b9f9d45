package chart

import (
	"errors"
	"fmt"
	"image/color"
	"maps"
	"slices"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"rackswarm/test/lab"
)

// maxPointCount bounds the points of a line, and so the size of the file.
const maxPointCount = 120

// WriteRun draws the servers' progress and the use of every link over time.
func WriteRun(path string, result *lab.Result) error {
	series := result.Series
	if series == nil || len(series.Seconds) < 2 {
		return errors.New("draw the chart: the run has fewer than 2 samples")
	}
	progress := newPanel(fmt.Sprintf("%s: %s on %d servers", result.Scenario.Name, result.Scenario.Fleet.Distributor, result.ServerCount))
	progress.Y.Label.Text = "Copies received"
	ingress, egress, siteLinks := newLinkPanel("Into each rack"), newLinkPanel("Out of each rack"), newLinkPanel("Each direction of each site link")
	siteLinks.X.Label.Text = "Seconds"

	indexes := selectSamples(result)
	err := errors.Join(addProgress(progress, result, indexes), addActivations(progress, result))
	for _, name := range slices.Sorted(maps.Keys(series.Links)) {
		forwardPanel, reversePanel := ingress, egress
		if strings.Contains(name, ":") {
			forwardPanel, reversePanel = siteLinks, siteLinks
		}
		link := series.Links[name]
		err = errors.Join(err,
			addLinkUse(forwardPanel, series.Seconds, link.ForwardBytes, link.BitsPerSecond, indexes),
			addLinkUse(reversePanel, series.Seconds, link.ReverseBytes, link.BitsPerSecond, indexes))
	}
	if err = errors.Join(err, addEvents(progress, result.Events)); err != nil {
		return fmt.Errorf("draw the chart: %w", err)
	}
	panels := []*plot.Plot{progress, ingress, egress, siteLinks}
	for _, panel := range panels {
		panel.X.Min, panel.X.Max, panel.Y.Min = 0, progress.X.Max, 0
	}
	return writePanels(path, 180, panels...)
}

// selectSamples returns evenly spaced indexes into the series, including its first and last.
func selectSamples(result *lab.Result) []int {
	sampleCount := len(result.Series.Seconds)
	indexes := make([]int, min(sampleCount, maxPointCount))
	for position := range indexes {
		indexes[position] = position * (sampleCount - 1) / (len(indexes) - 1)
	}
	return indexes
}

func newLinkPanel(title string) *plot.Plot {
	panel := newPanel(title)
	panel.Y.Label.Text, panel.Y.Max = "Payload, % of link rate", 105
	return panel
}

func addLine(panel *plot.Plot, points plotter.XYs, style draw.LineStyle, legend string) error {
	line, err := plotter.NewLine(points)
	if err != nil {
		return err
	}
	line.LineStyle = style
	panel.Add(line)
	if legend != "" {
		panel.Legend.Add(legend, line)
	}
	return nil
}

func applyOpacity(base color.NRGBA, opacity uint8) color.NRGBA {
	base.A = opacity
	return base
}

// addProgress draws the median server, in a band from the last server to the first.
func addProgress(panel *plot.Plot, result *lab.Result, indexes []int) error {
	var lowest, median, highest plotter.XYs
	for _, index := range indexes {
		var copies []float64
		for _, received := range result.Series.ServerBytes {
			copies = append(copies, float64(received[index])/float64(result.Scenario.Release.Size))
		}
		slices.Sort(copies)
		seconds := result.Series.Seconds[index]
		lowest = append(lowest, plotter.XY{X: seconds, Y: copies[0]})
		median = append(median, plotter.XY{X: seconds, Y: copies[len(copies)/2]})
		highest = append(highest, plotter.XY{X: seconds, Y: copies[len(copies)-1]})
	}
	slices.Reverse(highest)
	band, err := plotter.NewPolygon(append(lowest, highest...))
	if err != nil {
		return err
	}
	band.Color, band.Width = applyOpacity(blue, 0x40), 0
	panel.Add(band)
	panel.Legend.Add("all servers", band)
	panel.Legend.Top, panel.Legend.Left, panel.Legend.XOffs = true, true, 8
	return addLine(panel, median, draw.LineStyle{Color: blue, Width: 1.5}, "median server")
}

// addActivations draws the share of servers that have activated each release.
func addActivations(panel *plot.Plot, result *lab.Result) error {
	legend := "share activated"
	for _, publication := range result.History.Publications {
		var times []float64
		for _, activations := range result.History.Activations {
			for _, activation := range activations {
				if activation.Release == publication.Release && activation.Time.After(publication.Start) {
					times = append(times, activation.Time.Sub(result.Series.Start).Seconds())
					break
				}
			}
		}
		if len(times) == 0 {
			continue
		}
		slices.Sort(times)
		points := plotter.XYs{{X: times[0]}}
		for index, seconds := range times {
			points = append(points, plotter.XY{X: seconds, Y: float64(index+1) / float64(result.ServerCount)})
		}
		if err := addLine(panel, points, draw.LineStyle{Color: orange, Width: 1.5}, legend); err != nil {
			return err
		}
		legend = ""
	}
	return nil
}

// addEvents marks the steps that change something, except the first publication, which is the origin of the axis.
func addEvents(panel *plot.Plot, events []lab.Event) error {
	const rowCount = 4
	var labels plotter.XYLabels
	top := panel.Y.Max
	for index, event := range events {
		if index == 0 || strings.HasPrefix(event.Description, "wait") {
			continue
		}
		style := draw.LineStyle{Color: gray, Width: 0.75, Dashes: []vg.Length{3, 3}}
		if err := addLine(panel, plotter.XYs{{X: event.Seconds}, {X: event.Seconds, Y: top}}, style, ""); err != nil {
			return err
		}
		action, _, _ := strings.Cut(event.Description, " ")
		labels.XYs = append(labels.XYs, plotter.XY{X: event.Seconds, Y: top * float64(len(labels.XYs)%rowCount) / 10})
		labels.Labels = append(labels.Labels, action)
	}
	if len(labels.Labels) == 0 {
		return nil
	}
	return addLabels(panel, labels, func(style *draw.TextStyle) { style.Color = gray })
}

func addLinkUse(panel *plot.Plot, seconds []float64, carriedBytes []int64, bitsPerSecond int64, indexes []int) error {
	var points plotter.XYs
	for position := 1; position < len(indexes); position++ {
		start, end := indexes[position-1], indexes[position]
		// The last sample may follow its predecessor so closely that one burst exceeds the rate.
		if duration := seconds[end] - seconds[start]; duration > seconds[len(seconds)-1]/float64(2*len(indexes)) {
			rate := 8 * float64(carriedBytes[end]-carriedBytes[start]) / duration
			points = append(points, plotter.XY{X: seconds[start] + duration/2, Y: 100 * rate / float64(bitsPerSecond)})
		}
	}
	return addLine(panel, points, draw.LineStyle{Color: applyOpacity(blue, 0x80), Width: 1}, "")
}
