package lab

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// trafficShare is the share of the release that ends a wait-traffic step. It is
// well above what control messages carry.
const trafficShare = 0.02

func (r *run) resetClock(context.Context, scenario.Step, []*testbed.Node) (err error) {
	r.clock, err = r.takeSnapshot()
	return err
}

// waitForRelease waits until servers have activated the step's release, measures
// the rollout, and rehashes their trees. Without a release, they must agree on
// one that no successful command has superseded.
func (r *run) waitForRelease(ctx context.Context, step scenario.Step, servers []*testbed.Node) error {
	err := waitUntil(ctx, pollInterval, func() error {
		expected := step.Release
		if expected == "" {
			expected = r.recorder.GetActive(servers[0].Name).Release
			if newest := r.recorder.GetHistory().ListNewestReleases(); !slices.Contains(newest, expected) {
				return fmt.Errorf("%s has activated %q, expected one of %q", servers[0].Name, expected, newest)
			}
		}
		waiting := slices.DeleteFunc(slices.Clone(servers), func(server *testbed.Node) bool {
			return r.recorder.GetActive(server.Name).Release == expected
		})
		if len(waiting) > 0 {
			return &incompleteRolloutError{release: expected, waiting: waiting}
		}
		return nil
	})
	if incomplete, isIncomplete := errors.AsType[*incompleteRolloutError](err); isIncomplete && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return errors.Join(err, r.explainStall(context.WithoutCancel(ctx), incomplete.waiting[0]))
	} else if err != nil {
		return err
	}
	measurement, err := r.measure(r.clock, servers)
	if err != nil {
		return err
	}
	r.addActivationMetrics(measurement, servers)
	r.addPathBounds(measurement, servers)
	r.addMeasurement(step, servers, measurement)
	return errors.Join(r.checkResumePoints(servers), r.verifyServers(servers))
}

type incompleteRolloutError struct {
	release string
	waiting []*testbed.Node
}

func (e *incompleteRolloutError) Error() string {
	return fmt.Sprintf("%s not activated by %s", e.release, summarizeNodes(e.waiting))
}

// explainStall returns what the status says about server, as an error.
func (r *run) explainStall(ctx context.Context, server *testbed.Node) error {
	product, isRackswarm := r.distributor.(*rackswarm)
	if !isRackswarm {
		return nil
	}
	status, err := product.getStatus(ctx)
	if err != nil {
		return err
	}
	return fmt.Errorf("status: %+v", status.findServer(server.Name))
}

// verifyServers rehashes the active release of every server that has one, unless the lab has damaged it.
func (r *run) verifyServers(servers []*testbed.Node) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, server := range servers {
		active := r.recorder.GetActive(server.Name)
		if active.Release == "" || r.damaged[server] || r.verified[server] == active && !r.options.IsSafetyOnly {
			continue
		}
		r.verified[server] = active
		group.Go(func() error { return r.verifyServer(server) })
	}
	return group.Wait()
}

func (r *run) verifyServer(server *testbed.Node) error {
	link := filepath.Join(server.BackingDirectory, history.CurrentLink)
	if err := history.VerifyRelease(link, r.trees); err != nil {
		return fmt.Errorf("%s has wrong bytes: %w", server.Name, err)
	}
	return nil
}

// holdReleases measures during the step's triggers, and requires that no server switches meanwhile.
func (r *run) holdReleases(ctx context.Context, step scenario.Step, servers []*testbed.Node) error {
	start, err := r.takeSnapshot()
	if err != nil {
		return err
	}
	before := map[*testbed.Node]string{}
	for _, server := range servers {
		before[server] = r.recorder.GetActive(server.Name).Release
	}
	if err := r.waitForTriggers(ctx, step); err != nil {
		return err
	}
	for _, server := range servers {
		if active := r.recorder.GetActive(server.Name).Release; active != before[server] && active != step.Release {
			return fmt.Errorf("%s switched from %q to %q", server.Name, before[server], active)
		}
	}
	return r.recordInterval(step, start, servers)
}

// recordInterval adds the measurement of the interval from start until now.
func (r *run) recordInterval(step scenario.Step, start *snapshot, nodes []*testbed.Node) error {
	measurement, err := r.measure(start, nodes)
	if err == nil {
		r.addMeasurement(step, nodes, measurement)
	}
	return err
}

func (r *run) waitForReadiness(ctx context.Context, _ scenario.Step, _ []*testbed.Node) error {
	return r.distributor.WaitReady(ctx)
}

// waitForTraffic measures the time until pieces cross the selected links.
func (r *run) waitForTraffic(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	links, err := r.selectLinks(step, nodes)
	if err != nil {
		return err
	}
	start, err := r.takeSnapshot()
	if err != nil {
		return err
	}
	expected := max(step.Share, trafficShare)
	err = waitUntil(ctx, 2*pollInterval, func() error {
		traffic, err := r.readTrafficSince(start)
		copies := 0.0
		for _, link := range links {
			copies += r.countCopies(traffic[link.Name].Forward) + r.countCopies(traffic[link.Name].Reverse)
		}
		if err == nil && copies < expected {
			err = fmt.Errorf("%.4f copies have crossed the links, expected %.2f", copies, expected)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.recordInterval(step, start, nodes)
}

// waitForRepair waits until the active releases of damaged servers are correct again.
func (r *run) waitForRepair(ctx context.Context, _ scenario.Step, servers []*testbed.Node) error {
	for _, server := range servers {
		if err := waitUntil(ctx, time.Second/4, func() error { return r.verifyServer(server) }); err != nil {
			return err
		}
		delete(r.damaged, server)
	}
	return nil
}
