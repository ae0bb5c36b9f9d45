package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"rackswarm/test/lab"
)

type machinesCommand struct {
	Plan  machinesPlanCommand  `cmd:"" help:"Print the index and name of each machine that a scenario needs."`
	Run   machinesRunCommand   `cmd:"" help:"Run this machine's part of a scenario, and write its record. Needs root."`
	Merge machinesMergeCommand `cmd:"" help:"Check and report a run from the records of all machines."`
}

type timelineFlags struct {
	WaitFloors float64 `help:"Floors after the latest publication at which a wait step ends." default:"1.5"`
}

type machinesPlanCommand struct {
	scenarioFlags
	timelineFlags
}

func (c *machinesPlanCommand) Run() error {
	description, err := c.loadScenario()
	if err != nil {
		return err
	}
	names, duration, err := lab.PlanMachines(description, c.WaitFloors)
	if err != nil {
		return err
	}
	for index, name := range names {
		fmt.Printf("%d\t%s\n", index, name)
	}
	fmt.Fprintf(os.Stderr, "%d machines, for %s from the start time\n", len(names), duration.Round(time.Second))
	return nil
}

type machinesRunCommand struct {
	scenarioFlags
	timelineFlags

	Index       int      `help:"This machine's index in --hosts." required:""`
	Hosts       []string `help:"The names or IPv4 addresses of all machines, in the order of the plan. One machine may run several indexes." required:""`
	StartAt     int64    `help:"Unix time of the first step. A machine that is not ready by then reports a violation." required:""`
	Binary      string   `help:"The rackswarm binary." required:"" type:"existingfile"`
	Credentials string   `help:"The directory that rackswarm init wrote, equal on all machines." required:"" type:"existingdir"`
	OutputDir   string   `help:"Directory for the machine's record." required:"" type:"existingdir"`
	LogDir      string   `help:"Directory for the node's log. Default: --output-dir." type:"existingdir"`
	DataDir     string   `help:"Directory for the node's data, which is deleted afterwards. Default: the temporary directory." type:"existingdir"`
	MTU         int      `help:"MTU of the overlay, at least 50 below that of the machines' network." default:"1450"`
}

func (c *machinesRunCommand) Run(ctx context.Context) error {
	description, err := c.loadScenario()
	if err != nil {
		return err
	}
	addresses := make([]netip.Addr, len(c.Hosts))
	for index, host := range c.Hosts {
		resolved, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host)
		if err != nil {
			return fmt.Errorf("resolve machine %d: %w", index, err)
		}
		addresses[index] = resolved[0].Unmap()
	}
	record, err := lab.RunMachine(ctx, description, lab.MachineOptions{
		Options: lab.Options{
			Binary: c.Binary, DataDirectory: c.DataDir, LogDirectory: cmp.Or(c.LogDir, c.OutputDir),
			Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		},
		Index: c.Index, Addresses: addresses, MTU: c.MTU, Credentials: c.Credentials,
		Start: time.Unix(c.StartAt, 0), WaitFloors: c.WaitFloors,
	})
	if err != nil {
		return err
	}
	return writeRecord(c.OutputDir, record)
}

type machinesMergeCommand struct {
	scenarioFlags

	Records string `help:"Directory that holds every machine's record, at any depth." required:"" type:"existingdir"`
	JSON    bool   `help:"Print the result as one line of JSON."`
	Chart   string `help:"Draw the run to this SVG file." type:"path" placeholder:"FILE"`
}

func (c *machinesMergeCommand) Run(ctx context.Context) error {
	description, err := c.loadScenario()
	if err != nil {
		return err
	}
	records, err := readRecords(c.Records)
	if err != nil {
		return err
	}
	result, err := lab.MergeMachines(ctx, description, records)
	if err != nil {
		return err
	}
	if err := writeResult(result, c.JSON, c.Chart); err != nil {
		return err
	}
	return classifyOutcome(description.Name, len(result.Violations), len(result.Misses))
}
