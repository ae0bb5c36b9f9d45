package main

import (
	"cmp"
	"context"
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
	Set        []string `help:"A scenario setting in TOML. Repeatable."                       sep:"none"`
}

type sweepResult struct {
	simulator.Measurement

	description *scenario.Scenario
	serverCount int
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
		for _, size := range description.Topology.RackSizes {
			result.serverCount += size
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
	return c.printSummary(results)
}

func (c *sweepCommand) printSummary(results []*sweepResult) error {
	slices.SortFunc(results, func(a, b *sweepResult) int { return cmp.Compare(b.Bounds, a.Bounds) })
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "SCENARIO\tSITES\tRACKS\tSERVERS\tORIGIN\tMAX RATE\tBOUNDS\tCOPIES INTO A RACK\tINTO A SITE")
	for _, result := range results[:min(max(c.Worst, 0), len(results))] {
		t := result.description.Topology
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%s\t%s\t%.3f\t%.3f\t%.3f\n", result.description.Name, t.Sites, len(t.RackSizes),
			result.serverCount, t.Origin, t.ComputeMaxRate(), result.Bounds, result.RackIngressCopies, result.SiteIngressCopies)
	}
	fmt.Fprintf(table, "%d networks, simulated: median %.3f, 95th percentile %.3f, maximum %.3f bounds\n",
		len(results), results[len(results)/2].Bounds, results[len(results)/20].Bounds, results[0].Bounds)
	return table.Flush()
}
