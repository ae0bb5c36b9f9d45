package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/simulator"
)

type tuningFlags struct {
	Tune []string `help:"A field of tuning.Parameters, as NAME=VALUE. Repeatable."`
}

type simulateCommand struct {
	scenarioFlags
	tuningFlags

	Seed            uint64        `help:"Seed of every random choice." default:"1"`
	HashingDuration time.Duration `help:"Stream each publication over this time."`
	PairQueues      bool          `help:"Queue at topology.host_pair_share instead of dropping."`
	DecodeRate      float64       `help:"Piece bytes per second that one server can import."`
	PieceScale      int           `help:"Simulate this many pieces as one, and charge CPU and control bytes for all."`
	Sequential      bool          `help:"Simulate even a large fleet on one goroutine, without the delays between shards."`
	BySite          bool          `help:"Print the worst server and links of each site, as for a generated target."`
	JSON            bool          `help:"Print the measurements as one line of JSON."`
}

func (c *simulateCommand) Run() error {
	description, err := c.loadScenario()
	if err != nil {
		return err
	}
	parameters, err := simulator.ParseTuning(c.Tune...)
	if err != nil {
		return err
	}
	prepareSimulationHeap(len(description.Topology.BuildLayout().Racks))
	options := simulator.Options{
		Seed: c.Seed, Tuning: parameters, HashingDuration: c.HashingDuration, HasPairQueues: c.PairQueues, DecodeBytesPerSecond: c.DecodeRate,
		PieceScale: c.PieceScale, IsSequential: c.Sequential,
	}
	isTarget := strings.HasPrefix(description.Name, scenario.TargetPrefix)
	if isTarget {
		options.OnSiteComplete = func(site simulator.SiteExtremes) {
			fmt.Fprintf(os.Stderr, "site %s is complete: path bounds %s, of a late server %s\n", site.Name, site.PathBounds, site.LatePathBounds)
		}
	}
	measurements, err := simulator.Run(description, options)
	if err != nil {
		return err
	}
	var targetErr error
	for _, measurement := range measurements {
		if isTarget {
			targetErr = errors.Join(targetErr, measurement.Worst.CheckTarget())
		}
	}
	if c.JSON {
		return errors.Join(json.NewEncoder(os.Stdout).Encode(measurements), targetErr)
	}
	for _, measurement := range measurements {
		if fmt.Printf("%s, simulated: %s\n", description.Name, measurement); isTarget || c.BySite {
			err = errors.Join(err, printExtremes(measurement))
		}
	}
	return errors.Join(err, targetErr)
}

func printExtremes(measurement simulator.Measurement) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	printRow := func(prefix string, e simulator.Extremes) {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", prefix, e.PathBounds, e.LatePathBounds, e.SiteLinkCopies, e.UplinkInCopies, e.UplinkOutCopies, e.NodeCores)
	}
	fmt.Fprintln(table, "SITE\tRACKS\tGBIT/S\tPATH BOUNDS\tOF A LATE SERVER\tCOPIES ON A SITE LINK\tINTO A RACK\tOUT OF A RACK\tCORES")
	for _, site := range measurement.Sites {
		printRow(fmt.Sprintf("%s\t%d\t%.1f", site.Name, site.RackCount, site.PathBitsPerSecond/1e9), site.Extremes)
	}
	printRow("all\t\t", measurement.Worst)
	return table.Flush()
}
