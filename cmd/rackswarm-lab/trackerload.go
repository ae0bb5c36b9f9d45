package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"rackswarm/test/lab"
	"rackswarm/test/lab/trackerload"
)

type trackerLoadCommand struct {
	Servers      int           `help:"Number of servers. In the rollout, 10% more join and 2% go silent." default:"10000"`
	Trackers     int           `help:"Number of trackers." default:"3" enum:"1,3,5"`
	TrackerCPUs  int           `help:"CPUs reserved for each tracker; 0 shares all CPUs with the agents." default:"4" name:"tracker-cpus"`
	DownloadTime time.Duration `help:"Mean duration of a simulated download." default:"8s"`
	HookTime     time.Duration `help:"Mean duration of a simulated hook." default:"1s"`
	IdleTime     time.Duration `help:"Duration of the idle phase." default:"5s"`
	PhaseTimeout time.Duration `help:"Time after which a phase has failed." default:"90s"`
	Binary       string        `help:"The rackswarm binary. Default: build the checkout." type:"existingfile"`
	Directory    string        `help:"Parent of the run's directory, which holds the ledger of every agent." default:"/dev/shm" type:"existingdir"`
	Keep         bool          `help:"Keep the run's directory, with the trackers' logs and the outputs of status, the dashboard and /metrics."`
}

func (c *trackerLoadCommand) Validate() error {
	if c.Servers < 1 || c.TrackerCPUs < 0 {
		return fmt.Errorf("--servers is %d and --tracker-cpus is %d, expected at least 1 and 0", c.Servers, c.TrackerCPUs)
	}
	return nil
}

func (c *trackerLoadCommand) Run(ctx context.Context) error {
	executablePath, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp(c.Directory, "tracker-load-")
	if err != nil {
		return err
	}
	if c.Keep {
		fmt.Fprintln(os.Stdout, "directory", directory)
	} else {
		defer os.RemoveAll(directory)
	}
	if c.Binary == "" {
		c.Binary = filepath.Join(directory, "rackswarm")
		if err := lab.BuildProduct(ctx, c.Binary, false); err != nil {
			return err
		}
	}
	return trackerload.Run(ctx, trackerload.Config{
		Workload:     trackerload.Workload{ServerCount: c.Servers, DownloadTime: c.DownloadTime, HookTime: c.HookTime},
		TrackerCount: c.Trackers, CPUsPerTracker: c.TrackerCPUs, IdleTime: c.IdleTime, PhaseTimeout: c.PhaseTimeout,
		BinaryPath: c.Binary, WorkerArgs: []string{executablePath, "tracker-load-worker"}, Directory: directory, Output: os.Stdout,
	})
}

type trackerLoadWorkerCommand struct{}

func (trackerLoadWorkerCommand) Run(ctx context.Context) error {
	return trackerload.RunWorker(ctx, os.Stdin, os.Stdout)
}
