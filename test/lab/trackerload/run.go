// Package trackerload measures real tracker processes under thousands of protocol-level agents:
// a burst of joins, a rollout with hooks and churn, the loss of the leader, and restarts.
// Worker processes run the agents, which transfer no pieces and never contact each other.
package trackerload

import (
	"cmp"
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
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	credentialsDirectoryName = "credentials"
	firstReleaseName         = "v1"
	secondReleaseName        = "v2"
	releaseSizeBytes         = 60_000_000_000
	// burstDelay separates the start of the servers from the command that competes with their handshakes.
	burstDelay = 500 * time.Millisecond
)

// Config describes one run.
type Config struct {
	Workload

	TrackerCount int
	// CPUsPerTracker are reserved for each tracker. With 0, all processes share all CPUs.
	CPUsPerTracker int
	IdleTime       time.Duration
	PhaseTimeout   time.Duration
	BinaryPath     string
	WorkerArgs     []string // the command line of a process that calls RunWorker
	Directory      string   // must be empty; receives the trackers' logs and the outputs of `status`, the dashboard and /metrics
	Output         io.Writer
}

type run struct {
	Config

	trackers     []*trackerProcess
	workers      workerPool
	operator     *credentials.Credentials
	client       *trackerclient.Client
	cpuList      string // of everything but the trackers
	commandCount int
}

// Run prints each figure as it is measured. It continues after a phase that has failed, and returns the errors of all.
func Run(ctx context.Context, config Config) error {
	r := &run{Config: config}
	defer r.workers.killWorkers()
	defer r.killTrackers()
	if err := r.startFleet(ctx); err != nil {
		return err
	}
	var failures []error
	for _, runPhase := range []func(processContext, ctx context.Context) error{r.joinServers, r.measureIdleFleet, r.rollOutRelease, r.restartTrackers, r.replaceTrackers} {
		phaseContext, cancel := context.WithTimeout(ctx, config.PhaseTimeout)
		failures = append(failures, runPhase(ctx, phaseContext))
		cancel()
	}
	var peakBytes uint64
	for _, tracker := range r.trackers {
		peakBytes = max(peakBytes, tracker.readUsage().peakResidentBytes)
	}
	r.printFigure("peak memory of a tracker", float64(peakBytes>>20), "MiB")
	return errors.Join(failures...)
}

// startFleet starts the trackers and the origin, and publishes the first release.
func (r *run) startFleet(ctx context.Context) error {
	cpuLists, err := splitCPUs(r.TrackerCount, r.CPUsPerTracker)
	if err := errors.Join(err, credentials.Init(filepath.Join(r.Directory, credentialsDirectoryName))); err != nil {
		return err
	}
	if r.operator, err = credentials.Load(r.getOperatorDirectory()); err != nil {
		return err
	}
	var addresses []string
	for index := range r.TrackerCount {
		tracker, err := newTrackerProcess(ctx, &r.Config, index, cpuLists[index])
		if err != nil {
			return err
		}
		r.trackers, addresses = append(r.trackers, tracker), append(addresses, tracker.address)
		fmt.Fprintf(r.Output, "tracker %s: dashboard http://%s/, metrics and profiles http://%s/\n", tracker.address, tracker.dashboardAddress, tracker.metricsAddress)
	}
	r.client, r.cpuList = trackerclient.NewClient(addresses, transport.NewDialer(r.operator, transport.Options{})), cpuLists[r.TrackerCount]
	if err := errors.Join(r.startTrackers(ctx), r.workers.startWorkers(ctx, &r.Config, addresses, r.cpuList), r.workers.sendCommand(commandStartOrigin)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.PhaseTimeout)
	defer cancel()
	return errors.Join(r.repeatCommand(ctx), r.publishRelease(ctx, firstReleaseName))
}

func (r *run) startTrackers(ctx context.Context) (err error) {
	for _, tracker := range r.trackers {
		if tracker.command == nil {
			err = errors.Join(err, tracker.startProcess(ctx))
		}
	}
	return err
}

func (r *run) killTrackers() {
	for _, tracker := range r.trackers {
		tracker.killProcess()
	}
}

// joinServers starts all servers at once, with empty disks.
func (r *run) joinServers(_, ctx context.Context) error {
	defer r.measureCPU("join")()
	var steps errgroup.Group
	steps.Go(func() error {
		wakeup.Sleep(ctx, burstDelay)
		return r.measureTime(ctx, "join: command during the burst", r.repeatCommand)
	})
	return errors.Join(
		r.workers.sendCommand(commandStartServers),
		r.measureTime(ctx, "join: until all servers are listed", r.newServerWait(r.ServerCount, "")),
		r.measureTime(ctx, "join: then until all are active", r.newServerWait(r.ServerCount, firstReleaseName)), steps.Wait())
}

func (r *run) measureIdleFleet(_, ctx context.Context) error {
	printCPU := r.measureCPU("idle")
	wakeup.Sleep(ctx, r.IdleTime)
	printCPU()
	return r.measureReads(ctx, "idle")
}

// rollOutRelease kills the leader once a tenth of the servers is active. It spares a sole tracker,
// whose successor would have to count the silent servers as granted, and so suspend their racks.
func (r *run) rollOutRelease(processContext, ctx context.Context) error {
	defer r.measureCPU("rollout")()
	if err := errors.Join(r.workers.sendCommand(commandStartChurn),
		r.measureTime(ctx, "rollout: commit of the release", func(ctx context.Context) error { return r.publishRelease(ctx, secondReleaseName) })); err != nil {
		return err
	}
	var steps errgroup.Group
	leaders := make(chan *trackerProcess, 1)
	steps.Go(func() error {
		wakeup.Sleep(ctx, r.DownloadTime/2)
		err := r.measureReads(ctx, "rollout")
		if r.TrackerCount == 1 {
			return err
		}
		leader := <-leaders
		if leader == nil {
			return errors.Join(err, errors.New("the rollout has ended before the loss of the leader"))
		}
		leader.killProcess()
		return errors.Join(err, r.measureTime(ctx, "rollout: command after the leader's loss", r.repeatCommand), r.startTrackers(processContext))
	})
	err := r.measureTime(ctx, "rollout: until all live servers are active", func(ctx context.Context) error {
		defer close(leaders)
		return r.waitUntil(ctx, func(snapshot *fleetstatus.Snapshot) bool {
			activeCount := countServers(snapshot, secondReleaseName)
			if leader := r.findLeader(snapshot); leader != nil && len(leaders) == 0 && activeCount > r.ServerCount/10 {
				leaders <- leader
			}
			return activeCount == r.countLiveServers()
		})
	})
	return errors.Join(err, steps.Wait())
}

func (r *run) findLeader(snapshot *fleetstatus.Snapshot) *trackerProcess {
	for _, tracker := range r.trackers {
		if slices.Contains(snapshot.Group.Members, fleetstatus.GroupMember{Address: tracker.address, Role: "leader"}) {
			return tracker
		}
	}
	return nil
}

func (r *run) countLiveServers() (count int) {
	for index := 1; index < r.countNodes(); index++ {
		if !r.isSilent(index) {
			count++
		}
	}
	return count
}

func (r *run) restartTrackers(processContext, ctx context.Context) error {
	r.killTrackers()
	return r.measureRecovery(processContext, ctx, "restart", r.repeatCommand)
}

func (r *run) replaceTrackers(processContext, ctx context.Context) error {
	r.killTrackers()
	for _, tracker := range r.trackers {
		if err := os.RemoveAll(tracker.directory); err != nil {
			return err
		}
	}
	return r.measureRecovery(processContext, ctx, "empty restart", func(ctx context.Context) error {
		for {
			if _, err := r.runCommand(ctx, "trackers", "recover"); err == nil || ctx.Err() != nil {
				return cmp.Or(err, r.repeatCommand(ctx))
			}
		}
	})
}

func (r *run) measureRecovery(processContext, ctx context.Context, phaseName string, runCommands func(context.Context) error) error {
	defer r.measureCPU(phaseName)()
	var steps errgroup.Group
	steps.Go(func() error { return r.measureTime(ctx, phaseName+": until a command succeeds", runCommands) })
	steps.Go(func() error {
		return r.measureTime(ctx, phaseName+": until all live servers are listed", r.newServerWait(r.countLiveServers(), ""))
	})
	return errors.Join(r.startTrackers(processContext), steps.Wait())
}
