// Command rackswarm-lab runs rackswarm on a shaped network of Linux namespaces,
// injects faults, and measures and checks the rollout. See docs/lab.md.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"text/tabwriter"

	"github.com/alecthomas/kong"

	"rackswarm/test/lab/scenario"
)

// Exit codes.
const (
	exitFailure     = 1
	exitUsage       = 2
	exitMissedLimit = 3
	exitInterrupted = 130
)

var errMissedLimit = errors.New("a metric is outside its limit")

type commandLine struct {
	Run      runCommand      `cmd:"" help:"Run a scenario. Needs root."`
	Compare  compareCommand  `cmd:"" help:"Run a scenario with rackswarm, libtorrent and plain HTTP. Needs root."`
	Machines machinesCommand `cmd:"" help:"Run a scenario with each node and router on a separate machine."`
	Simulate simulateCommand `cmd:"" help:"Run a scenario in virtual time, without processes or root."`
	Sweep    sweepCommand    `cmd:"" help:"Simulate a rollout on each of many generated networks, and compare its time with the bound."`
	List     listCommand     `cmd:"" help:"List the built-in scenarios."`

	TrackerLoad       trackerLoadCommand       `cmd:"" help:"Measure real trackers under thousands of protocol-level agents."`
	TrackerLoadWorker trackerLoadWorkerCommand `cmd:"" hidden:""`

	HTTPNode httpNodeCommand `cmd:"" name:"http-node" hidden:""`
	MockPeer mockPeerCommand `cmd:"" hidden:""`
}

func main() {
	os.Exit(execute())
}

func execute() (exitCode int) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	parser := kong.Must(&commandLine{}, kong.Name("rackswarm-lab"), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Runs rackswarm on a shaped network of Linux namespaces."))
	command, err := parser.Parse(os.Args[1:])
	if err != nil {
		parser.Errorf("%v", err)
		return exitUsage
	}
	if err = command.Run(); err == nil {
		return 0
	}
	parser.Errorf("%v", err)
	switch {
	case ctx.Err() != nil:
		return exitInterrupted
	case errors.Is(err, errMissedLimit):
		return exitMissedLimit
	default:
		return exitFailure
	}
}

type listCommand struct{}

func (listCommand) Run() error {
	names, err := scenario.ListNames()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	for _, name := range names {
		loaded, err := scenario.Load(name, "")
		if err != nil {
			return err
		}
		fmt.Fprintf(table, "%s\t%s\n", name, loaded.Description)
	}
	return table.Flush()
}
