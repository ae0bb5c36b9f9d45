// Package demo rolls out a generated release to a small fleet on loopback.
//
// Every node and operator command is a child process of the rackswarm binary, as
// in production. All files are in one temporary directory. Run stops the
// children and removes that directory before it returns.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/support/terminal"
)

const (
	releaseName  = "v1"
	releaseBytes = 32_000_000
	// uplinkCap stands in for link shaping, which needs root. One copy takes 4 s.
	uplinkCap      = "64Mbit"
	serversPerRack = 3
	serverCount    = len(siteNames) * len(rackNames) * serversPerRack

	// rolloutTimeout ends a demo that hangs.
	rolloutTimeout = 3 * time.Minute
)

var (
	siteNames = [...]string{"ams", "fra"}
	rackNames = [...]string{"r1", "r2"}
)

// Config configures Run.
type Config struct {
	Executable string    // path of the rackswarm binary
	Results    io.Writer // the dashboard address and the result
	Progress   io.Writer // redrawn in place if it is a terminal
	// KeepsRunning keeps the fleet up after the rollout, until ctx ends.
	KeepsRunning bool
}

// Run starts the fleet, publishes a release, and compares every server's files with it.
func Run(ctx context.Context, config Config) (err error) {
	directory, err := os.MkdirTemp("", "rackswarm-demo-")
	if err != nil {
		return fmt.Errorf("create temporary directory: %w", err)
	}
	defer func() { err = errors.Join(err, removeTree(directory)) }()

	fleetContext, stop := context.WithCancelCause(ctx)
	fleet := &fleet{executable: config.Executable, directory: directory, fail: stop}
	defer fleet.processes.Wait()
	defer stop(nil)

	if err := runRollout(fleetContext, config, fleet); err != nil {
		if fleetContext.Err() != nil {
			return context.Cause(fleetContext) // A node exited, or the user interrupted.
		}
		return err
	}
	if !config.KeepsRunning {
		return nil
	}
	fmt.Fprintf(config.Results, "\nThe fleet runs until Ctrl-C. In another shell:\n\n"+
		"  export RACKSWARM_CREDENTIALS=%s RACKSWARM_TRACKER=%s\n  %[3]s status\n  %[3]s publish DIRECTORY --name v2 --wait\n",
		fleet.getOperatorCredentials(), fleet.trackerAddress, config.Executable)
	if <-fleetContext.Done(); ctx.Err() == nil {
		return context.Cause(fleetContext)
	}
	return nil
}

func runRollout(ctx context.Context, config Config, fleet *fleet) error {
	fmt.Fprintf(config.Progress, "Starting a tracker, an origin and %d servers in %d racks, each its own process, in %s\n",
		serverCount, serverCount/serversPerRack, fleet.directory)
	if err := fleet.startNodes(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rolloutTimeout)
	defer cancel()
	source := filepath.Join(fleet.directory, "release")
	if err := writeRelease(source); err != nil {
		return fmt.Errorf("generate release: %w", err)
	}
	status, err := fleet.waitForStatus(ctx, isFleetReady)
	if err != nil {
		return fmt.Errorf("wait for the nodes to register: %w", err)
	}
	fmt.Fprintf(config.Results, "Dashboard: %s\n", status.Trackers[0].DashboardURL)
	if err := fleet.runOperatorCommand(ctx, "limit", "--rack-uplink", uplinkCap); err != nil {
		return err
	}

	fmt.Fprintf(config.Progress, "Publishing %s (%s), with each rack uplink capped at %s\n\n",
		releaseName, fleetstatus.FormatSize(releaseBytes), uplinkCap)
	start := time.Now()
	if status, err = publishRelease(ctx, config, fleet, source); err != nil {
		return err
	}
	elapsed := time.Since(start)
	for _, server := range status.Servers {
		if err := compareTrees(source, filepath.Join(fleet.getDataDirectory(server.Name), "current")); err != nil {
			return fmt.Errorf("verify server %s: %w", server.Name, err)
		}
	}
	_, err = io.WriteString(config.Results, formatResult(status, elapsed))
	return err
}

// publishRelease shows progress, and returns the status once every server has activated source.
func publishRelease(ctx context.Context, config Config, fleet *fleet, source string) (status *fleetstatus.Fleet, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return fleet.runOperatorCommand(ctx, "publish", source, "--name", releaseName) })
	group.Go(func() error {
		display := progressDisplay{output: config.Progress, isTerminal: terminal.IsTerminal(config.Progress)}
		status, err = fleet.waitForStatus(ctx, func(status *fleetstatus.Fleet) bool {
			display.showStatus(status)
			return isFleetActive(status)
		})
		if err != nil {
			return fmt.Errorf("wait for the servers to activate %s: %w", releaseName, err)
		}
		return nil
	})
	err = group.Wait()
	return status, err
}

func isFleetReady(status *fleetstatus.Fleet) bool {
	nodes := slices.Concat(status.Origins, status.Servers)
	return len(nodes) == serverCount+1 && !slices.ContainsFunc(nodes, func(node fleetstatus.Node) bool { return !node.IsReady })
}

func isFleetActive(status *fleetstatus.Fleet) bool {
	return len(status.Servers) == serverCount &&
		!slices.ContainsFunc(status.Servers, func(server fleetstatus.Node) bool { return server.ActiveRelease != releaseName })
}
