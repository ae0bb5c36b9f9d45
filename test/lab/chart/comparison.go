package chart

import (
	"fmt"
	"slices"

	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

// Bar is the time of one distributor.
type Bar struct {
	Label  string
	Floors float64
}

// WriteComparison draws one horizontal bar per distributor, from top to bottom.
func WriteComparison(path, title string, bars []Bar) error {
	const barHeight = 20
	panel := newPanel(title)
	panel.X.Label.Text = "Time until the last server has activated, in floors (lower is better)"
	var values plotter.Values
	var names []string
	var labels plotter.XYLabels
	for _, bar := range slices.Backward(bars) {
		labels.XYs = append(labels.XYs, plotter.XY{X: bar.Floors, Y: float64(len(values))})
		labels.Labels = append(labels.Labels, fmt.Sprintf("%.2f", bar.Floors))
		values, names = append(values, bar.Floors), append(names, bar.Label)
	}
	barChart, err := plotter.NewBarChart(values, barHeight)
	if err == nil {
		barChart.Horizontal, barChart.Color, barChart.LineStyle.Width = true, blue, 0
		panel.Add(barChart)
		err = addLabels(panel, labels, func(style *draw.TextStyle) { style.YAlign = draw.YCenter })
	}
	if err != nil {
		return fmt.Errorf("draw the comparison: %w", err)
	}
	panel.NominalY(names...)
	panel.Y.Padding = 30 // The names need this space if the viewer substitutes a wider font.
	return writePanels(path, vg.Length(len(bars)+2)*1.5*barHeight, panel)
}
