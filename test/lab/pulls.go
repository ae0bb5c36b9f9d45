package lab

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// pullRelease runs a pull on each of nodes, measures each from its own start, and rehashes the output directories.
func (r *run) pullRelease(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	product, err := r.getProduct()
	if err != nil {
		return err
	}
	start, err := r.takeSnapshot()
	if err != nil {
		return err
	}
	getOutputPath := func(node *testbed.Node) string { return filepath.Join(node.DataDirectory, "pulled-"+step.Release) }
	seconds := make([]float64, len(nodes))
	group, groupCtx := errgroup.WithContext(ctx)
	for index, node := range nodes {
		group.Go(func() error {
			if err := sleep(groupCtx, time.Duration(step.Share*float64(r.getFloor())*float64(index)/float64(len(nodes)))); err != nil {
				return err
			}
			startTime := time.Now()
			defer func() { seconds[index] = time.Since(startTime).Seconds() }()
			return product.runPull(groupCtx, node, slices.Concat([]string{step.Release, "--output-dir", getOutputPath(node)}, step.Args))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	measurement, err := r.measure(start, nodes)
	if err != nil {
		return err
	}
	measurement.setActivationTimes(seconds)
	r.addMeasurement(step, nodes, measurement)
	for _, node := range nodes {
		if err := history.VerifyRelease(getOutputPath(node), r.trees); err != nil {
			return fmt.Errorf("the pull of %s has wrong bytes: %w", node.Name, err)
		}
	}
	return nil
}

// runPull listens on the port of node's agent, so that firewalls apply to it.
func (r *rackswarm) runPull(ctx context.Context, node *testbed.Node, args []string) error {
	log, err := node.OpenLog()
	if err != nil {
		return err
	}
	defer log.Close()
	location := []string{"--site", node.GetSite(), "--rack", node.GetRack(), "--peer-listen", fmt.Sprintf(":%d", peerPort)}
	command := exec.CommandContext(ctx, r.binary, r.listCommandArgs("pull", append(location, args...))...)
	command.Env, command.Stdout, command.Stderr = r.buildEnvironment(node), log, log
	if err := node.StartCommand(command); err != nil {
		return err
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("rackswarm pull on %s: %w", node.Name, err)
	}
	return nil
}
