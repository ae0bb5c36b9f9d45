package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"rackswarm/test/lab"
	"rackswarm/test/lab/chart"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
	"rackswarm/test/synthetic"
)

// largeRackSize is the number of servers from which a distributor that ignores racks takes many floors.
const largeRackSize = 10

// sizeDivisors shrink the release of such distributors on large racks, where
// they would otherwise run for up to 40 minutes.
var sizeDivisors = map[string]scenario.Size{"libtorrent-random": 4, "http": 16}

type compareCommand struct {
	scenarioFlags
	runFlags

	Distributors []string `help:"The distributors to compare." default:"rackswarm,libtorrent-gateway,libtorrent-random,http"`
	Baseline     string   `help:"Another rackswarm binary, which gets a row of its own." type:"existingfile"`
	Repeat       int      `help:"Number of rounds. Each round runs every distributor once." default:"1"`
	Metrics      []string `help:"The metrics to print for each run." default:"floors"`
	FullSize     bool     `help:"Give libtorrent-random and http the whole release on large racks, not a quarter and a sixteenth of it."`
	Charts       string   `help:"Write comparison.svg and a chart of each run to this directory." type:"path" placeholder:"DIR"`
}

// comparisonRow holds the runs of one distributor.
type comparisonRow struct {
	name        string
	description *scenario.Scenario
	binary      string
	// measurements holds the last measurement of each run that finished.
	measurements []*lab.Measurement
	failures     []string
}

func (c *compareCommand) Run(ctx context.Context) error {
	rows, err := c.loadRows(ctx)
	if err != nil {
		return err
	}
	if err := testbed.EnterPrivateMountNamespace(); err != nil {
		return err
	}
	for round := range c.Repeat {
		for _, row := range rows {
			if err := c.runOnce(ctx, row, fmt.Sprintf("%s-%d", row.name, round+1)); err != nil {
				return err
			}
		}
	}
	if err := writeComparisonTable(os.Stdout, rows, c.Metrics); err != nil {
		return err
	}

	var bars []chart.Bar
	for _, row := range rows {
		if len(row.failures) > 0 {
			err = errors.Join(err, fmt.Errorf("%s failed: %s", row.name, strings.Join(row.failures, "; ")))
		} else {
			label := fmt.Sprintf("%s, %s", row.name, humanize.Bytes(uint64(row.description.Release.Size)))
			bars = append(bars, chart.Bar{Label: label, Floors: row.computeMedian("floors")})
		}
	}
	if c.Charts != "" && len(bars) > 0 {
		title := fmt.Sprintf("%s: %s", c.Scenario, rows[0].description.Description)
		err = errors.Join(err, chart.WriteComparison(filepath.Join(c.Charts, "comparison.svg"), title, bars))
	}
	return err
}

// loadRows finds every invalid setting and missing program before the first run.
func (c *compareCommand) loadRows(ctx context.Context) ([]*comparisonRow, error) {
	if c.Distributor != "" || c.Repeat < 1 || len(c.Distributors) == 0 {
		return nil, errors.New("compare needs --distributors instead of --distributor, and a --repeat of at least 1")
	}
	var rows []*comparisonRow
	for _, distributor := range c.Distributors {
		flags := c.scenarioFlags
		flags.Distributor = distributor
		description, err := flags.loadScenario()
		if err == nil && strings.HasPrefix(distributor, "libtorrent") {
			err = lab.CheckLibtorrent(ctx)
		}
		if err != nil {
			return nil, err
		}
		if !c.FullSize && description.Topology.GetRackSize(0) >= largeRackSize {
			description.Release.Size = max(description.Release.Size/cmp.Or(sizeDivisors[distributor], 1), synthetic.MinSizeBytes)
		}
		rows = append(rows, &comparisonRow{name: distributor, description: description, binary: c.Binary})
		if distributor == "rackswarm" && c.Baseline != "" {
			rows = append(rows, &comparisonRow{name: "baseline", description: description, binary: c.Baseline})
		}
	}
	if c.Charts == "" {
		return rows, nil
	}
	return rows, os.MkdirAll(c.Charts, 0o750)
}

func (c *compareCommand) runOnce(ctx context.Context, row *comparisonRow, runName string) error {
	flags := c.runFlags
	if flags.Binary = row.binary; flags.KeepLogs != "" {
		flags.KeepLogs = filepath.Join(flags.KeepLogs, runName)
	}
	result, err := flags.runScenario(ctx, row.description)
	switch {
	case err != nil:
		return err
	case len(result.Violations) > 0:
		row.failures = append(row.failures, result.Violations[0])
	case len(result.Measurements) == 0:
		return fmt.Errorf("scenario %s has no measuring step", c.Scenario)
	default:
		row.measurements = append(row.measurements, result.Measurements[len(result.Measurements)-1])
	}
	if c.Charts == "" || result.Series == nil {
		return nil
	}
	return chart.WriteRun(filepath.Join(c.Charts, runName+".svg"), result)
}

// computeMedian returns the worse of the two middle values if their count is even.
func (r *comparisonRow) computeMedian(metric string) float64 {
	var values []float64
	for _, measurement := range r.measurements {
		values = append(values, measurement.Metrics[metric])
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// formatRuns returns the value of metric in each run.
func (r *comparisonRow) formatRuns(metric string) string {
	var runs []string
	for _, measurement := range r.measurements {
		runs = append(runs, fmt.Sprintf("%.3f", measurement.Metrics[metric]))
	}
	return strings.Join(append(runs, slices.Repeat([]string{"failed"}, len(r.failures))...), " ")
}

func writeComparisonTable(output io.Writer, rows []*comparisonRow, runMetrics []string) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, "distributor\trelease\tfloors\tseconds\tcopies into rack\tout of rack\tinto site\tout of origin\tfleet cores\t")
	fmt.Fprintln(table, strings.Join(runMetrics, " of each run\t")+" of each run")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%s\t", row.name, humanize.Bytes(uint64(row.description.Release.Size)))
		for _, metric := range []string{"floors", "seconds", "rack_ingress_copies", "rack_egress_copies", "site_ingress_copies", "origin_egress_copies", "fleet_cores"} {
			if len(row.measurements) == 0 {
				fmt.Fprint(table, "-\t")
			} else {
				fmt.Fprintf(table, "%.3f\t", row.computeMedian(metric))
			}
		}
		var columns []string
		for _, metric := range runMetrics {
			columns = append(columns, row.formatRuns(metric))
		}
		fmt.Fprintln(table, strings.Join(columns, "\t"))
	}
	return table.Flush()
}
