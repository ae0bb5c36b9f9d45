package lab

import (
	"context"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// listChannelArgs subscribes server to the default channel, and to those of description that match it.
func listChannelArgs(description *scenario.Scenario, server *testbed.Node) []string {
	if len(description.Channels) == 0 {
		return nil
	}
	args := []string{"--channel", "default"}
	for _, name := range slices.Sorted(maps.Keys(description.Channels)) {
		if scenario.MatchName(description.Channels[name].Subscribers, server.Name) {
			args = append(args, "--channel", name)
		}
	}
	return args
}

// publishChannel publishes the release of a channel, which has the channel's name, and
// starts the channel's own clock. The history and the main clock cover only the default channel.
func (r *run) publishChannel(ctx context.Context, step scenario.Step, nodes []*testbed.Node) (err error) {
	if _, isDeclared := r.scenario.Channels[step.Release]; !isDeclared {
		return fmt.Errorf("release %q names no table in channels", step.Release)
	}
	if r.channelClocks[step.Release], err = r.takeSnapshot(); err != nil {
		return err
	}
	release := r.releases[step.Release]
	step.Args, step.Release = append([]string{"--channel", step.Release}, step.Args...), ""
	return r.startCommand(ctx, step, nodes, func(ctx context.Context) error { return r.distributor.Publish(ctx, release, step) })
}

// waitForChannel waits until every subscriber has activated the release of a channel, and
// rehashes it. It measures the traffic of nodes, in floors and copies of the default channel's release.
func (r *run) waitForChannel(ctx context.Context, step scenario.Step, nodes []*testbed.Node) error {
	start := r.channelClocks[step.Release]
	if start == nil {
		return fmt.Errorf("no earlier step has published channel %q", step.Release)
	}
	var links []string
	var times []float64
	for _, server := range r.bed.Servers {
		if !scenario.MatchName(r.scenario.Channels[step.Release].Subscribers, server.Name) {
			continue
		}
		directory := filepath.Join(server.BackingDirectory, "channels", step.Release)
		var activation history.Activation
		if err := waitUntil(ctx, pollInterval, func() (err error) {
			activation, err = history.ReadActivation(directory)
			return err
		}); err != nil {
			return fmt.Errorf("%s has not activated channel %s: %w", server.Name, step.Release, err)
		}
		links, times = append(links, filepath.Join(directory, history.CurrentLink)), append(times, activation.Time.Sub(start.time).Seconds())
	}
	if len(links) == 0 {
		return fmt.Errorf("channel %q has no subscriber", step.Release)
	}
	measurement, err := r.measure(start, nodes)
	if err != nil {
		return err
	}
	measurement.setActivationTimes(times)
	r.addMeasurement(step, nodes, measurement)
	// Hashing waits for the end of the run, because it would slow a rollout that is still in progress.
	for _, link := range links {
		r.channelLinks[link] = step.Release
	}
	return nil
}

// verifyChannels rehashes every release that a wait-channel step has seen.
func (r *run) verifyChannels() error {
	for link, name := range r.channelLinks {
		if err := history.VerifyRelease(link, map[string]history.Tree{name: r.trees[name]}); err != nil {
			return fmt.Errorf("%s has wrong bytes: %w", link, err)
		}
	}
	return nil
}
