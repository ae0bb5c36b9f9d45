package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/simulator"
)

type sweepCommand struct {
	tuningFlags

	FirstSeed  int      `help:"Seed of the first network."                                    default:"1"`
	Count      int      `help:"Number of networks."                                           default:"200"`
	MaxServers int      `help:"Skip the networks that have more servers. Default: skip none."`
	Parallel   int      `help:"Simulations at a time. Default: one per core."`
	Worst      int      `help:"Number of networks to list."                                   default:"10"`
	MaxBounds  float64  `help:"Fail if a rollout takes more single-copy bounds." default:"1.25"`
	MaxCopies  float64  `help:"Fail if more copies enter a rack or a site, transit included, or cross a site link in one direction." default:"1.1"`
	Set        []string `help:"A scenario setting in TOML. Repeatable."                       sep:"none"`
}

type sweepResult struct {
	simulator.Measurement

	description            *scenario.Scenario
	rackCount, serverCount int
}

func (c *sweepCommand) Run(ctx context.Context) error {
	parameters, err := simulator.ParseTuning(c.Tune...)
	if err != nil {
		return err
	}
	var results []*sweepResult
	for seed := c.FirstSeed; len(results) < c.Count; seed++ {
		description, err := scenario.Load(scenario.RandomPrefix+strconv.Itoa(seed), "", c.Set...)
		if err != nil {
			return err
		}
		result := &sweepResult{description: description}
		for _, rack := range description.Topology.BuildLayout().Racks {
			result.rackCount, result.serverCount = result.rackCount+1, result.serverCount+len(rack.Servers)
		}
		if c.MaxServers <= 0 || result.serverCount <= c.MaxServers {
			results = append(results, result)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(c.Parallel, runtime.GOMAXPROCS(0)))
	for _, result := range results {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			measurements, err := simulator.Run(result.description, simulator.Options{Seed: 1, Tuning: parameters})
			if err != nil {
				return fmt.Errorf("%s: %w", result.description.Name, err)
			}
			result.Measurement = measurements[0]
			return nil
		})
	}
	if err := group.Wait(); err != nil || len(results) == 0 {
		return err
	}
	return errors.Join(c.printSummary(results), c.checkLimits(results))
}

// checkLimits returns one error for each limit that a network exceeds.
func (c *sweepCommand) checkLimits(results []*sweepResult) error {
	var problems []error
	for _, result := range results {
		checkMetric := func(name string, value, limit float64) {
			if value > limit {
				problems = append(problems, fmt.Errorf("%s: %s is %.3f: expected at most %v", result.description.Name, name, value, limit))
			}
		}
		checkMetric("single_copy_bounds", result.SingleCopyBounds, c.MaxBounds)
		checkMetric("rack_ingress_copies", result.RackIngressCopies, c.MaxCopies)
		checkMetric("site_ingress_copies", result.SiteIngressCopies, c.MaxCopies)
		checkMetric("site_link_copies", result.Worst.SiteLinkCopies.Value, c.MaxCopies)
	}
	return errors.Join(problems...)
}

func (c *sweepCommand) printSummary(results []*sweepResult) error {
	slices.SortFunc(results, func(a, b *sweepResult) int { return cmp.Compare(b.SingleCopyBounds, a.SingleCopyBounds) })
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCENARIO\tSITES\tRACKS\tSERVERS\tORIGIN\tMAX RATE\tBOUNDS\tCOPIES INTO A RACK\tINTO A SITE")
	for _, result := range results[:min(max(c.Worst, 0), len(results))] {
		t := result.description.Topology
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%.3f\t%.3f\t%.3f\n", result.description.Name, t.Sites, result.rackCount,
			result.serverCount, t.Origin, t.ComputeMaxSingleCopyRate(), result.SingleCopyBounds, result.RackIngressCopies, result.SiteIngressCopies)
	}
	fmt.Fprintf(table, "%d networks, simulated: median %.3f, 95th percentile %.3f, maximum %.3f bounds\n",
		len(results), results[len(results)/2].SingleCopyBounds, results[len(results)/20].SingleCopyBounds, results[0].SingleCopyBounds)
	return table.Flush()
}
