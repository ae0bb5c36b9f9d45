// Package chart draws the results of lab runs as SVG.
package chart

import (
	"bytes"
	"image/color"
	"os"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"
)

const (
	chartWidth  vg.Length = 720
	chartMargin vg.Length = 12
)

// The colors stay distinct under the common forms of color blindness.
var (
	blue      = color.NRGBA{R: 0x00, G: 0x72, B: 0xb2, A: 0xff}
	orange    = color.NRGBA{R: 0xd5, G: 0x5e, B: 0x00, A: 0xff}
	gray      = color.NRGBA{R: 0x70, G: 0x70, B: 0x70, A: 0xff}
	lightGray = color.NRGBA{R: 0xe4, G: 0xe4, B: 0xe4, A: 0xff}
)

var sansFont = font.Font{Typeface: "Liberation", Variant: "Sans", Size: 11}

func newPanel(title string) *plot.Plot {
	panel := plot.New()
	panel.Title.Text, panel.Title.Padding = title, 4
	for _, style := range []*draw.TextStyle{
		&panel.Title.TextStyle, &panel.Legend.TextStyle,
		&panel.X.Label.TextStyle, &panel.X.Tick.Label, &panel.Y.Label.TextStyle, &panel.Y.Tick.Label,
	} {
		style.Font = sansFont
	}
	panel.Title.TextStyle.Font.Size = 13
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = lightGray, lightGray
	panel.Add(grid)
	return panel
}

func addLabels(panel *plot.Plot, positions plotter.XYLabels, style func(*draw.TextStyle)) error {
	labels, err := plotter.NewLabels(positions)
	if err != nil {
		return err
	}
	for index := range labels.TextStyle {
		labels.TextStyle[index].Font = sansFont
		style(&labels.TextStyle[index])
	}
	labels.Offset.X = 4
	panel.Add(labels)
	return nil
}

// writePanels stacks panels vertically on a white background, with aligned axes.
func writePanels(path string, panelHeight vg.Length, panels ...*plot.Plot) error {
	image := vgsvg.New(chartWidth, panelHeight*vg.Length(len(panels))+2*chartMargin)
	canvas := draw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())

	var rows [][]*plot.Plot
	for _, panel := range panels {
		rows = append(rows, []*plot.Plot{panel})
	}
	tiles := draw.Tiles{
		Rows: len(rows), Cols: 1, PadY: chartMargin,
		PadTop: chartMargin, PadBottom: chartMargin, PadLeft: chartMargin, PadRight: chartMargin,
	}
	for index, row := range plot.Align(rows, tiles, canvas) {
		panels[index].Draw(row[0])
	}
	var encoded bytes.Buffer
	if _, err := image.WriteTo(&encoded); err != nil {
		return err
	}
	// Name the fallback fonts that have the metrics of Liberation Sans.
	svg := bytes.ReplaceAll(encoded.Bytes(), []byte("font-family:Liberation Sans"), []byte("font-family:Liberation Sans,Arial,sans-serif"))
	return os.WriteFile(path, svg, 0o644)
}
