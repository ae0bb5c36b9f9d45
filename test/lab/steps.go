package lab

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// action executes a step on the nodes that the step selects.
type action struct {
	execute      func(r *run, ctx context.Context, step scenario.Step, nodes []*testbed.Node) error
	modes        []string // the values of the step's mode; nil allows only ""
	needsRelease bool
}

var commandModes = []string{"", modeRefused, modeMayFail}

// actions holds the values of a step's action key.
var actions = map[string]action{
	// A command must succeed, unless its mode says otherwise. One that names a release restarts the clock, unless keep_clock.
	"publish":       {execute: (*run).publishRelease, modes: append([]string{modeUntilCommitted}, commandModes...), needsRelease: true},
	"rollback":      {execute: (*run).rollBackRelease, modes: commandModes, needsRelease: true},
	"command":       {execute: (*run).runCommand, modes: commandModes},
	"join-commands": {execute: (*run).joinCommands},
	"kill-commands": {execute: (*run).killCommands},

	// Like publish and wait for the channel called release, on its own clock. Floors refer to the default channel.
	"publish-channel": {execute: (*run).publishChannel, needsRelease: true},
	"wait-channel":    {execute: (*run).waitForChannel, needsRelease: true},

	// Runs a pull on each node, whose agent is offline, and measures each from its start. share spreads the starts over that many floors.
	"pull": {execute: (*run).pullRelease, needsRelease: true},

	// With check_resume, a killed server may later receive only what it had reported missing, plus 5% and 512 KiB.
	"start":           {execute: (*run).startProcesses},
	"kill":            {execute: (*run).killProcesses},
	"pause":           {execute: buildSignalAction(syscall.SIGSTOP)},
	"resume":          {execute: buildSignalAction(syscall.SIGCONT)},
	"start-mock-peer": {execute: (*run).startMockPeers, modes: []string{"wrong-bytes", "stall", "false-holdings", "replay"}},
	// Sets links, or else the ports of nodes, to share of their rate. A share of 0 drops every packet silently.
	"set-rate": {execute: (*run).setRate},
	// Starts the traffic of the [service] section once more, which doubles it the first time.
	"add-load":     {execute: (*run).addLoad},
	"set-disk":     {execute: (*run).setDiskFault, modes: []string{"healthy", "full", "read-only", "slow"}},
	"damage":       {execute: (*run).damageFiles, modes: []string{"flip", "truncate", "delete"}},
	"back-up-disk": {execute: (*run).backUpDisks},
	"replace-disk": {execute: (*run).replaceDisks, modes: []string{"empty", "backup"}},

	"reset-clock": {execute: (*run).resetClock},
	// Measures, and rehashes. Without release, the servers must agree on one that is not superseded.
	"wait": {execute: (*run).waitForRelease},
	// Measures during its own triggers. No server may switch meanwhile, except to release.
	"hold":       {execute: (*run).holdReleases},
	"wait-ready": {execute: (*run).waitForReadiness},
	// Measures the time until share of the release has crossed links, or else the ports of nodes.
	"wait-traffic": {execute: (*run).waitForTraffic},
	"wait-repair":  {execute: (*run).waitForRepair},
	// Waits until status shows two servers in one rack, labeled or measured, exactly if they are on one switch.
	"wait-racks": {execute: (*run).waitForRacks},
	// pattern is a regular expression for the reason of each server in status, or for any log.
	"wait-reason":              {execute: (*run).waitForReason},
	"expect-log":               {execute: (*run).expectLog, modes: []string{"present", "absent"}},
	"expect-no-data":           {execute: (*run).expectNoData},
	"expect-anonymous-refused": {execute: (*run).expectAnonymousRefused},
}

func validateStep(step scenario.Step) error {
	if err := scenario.CheckChoice("action", step.Action, slices.Sorted(maps.Keys(actions))...); err != nil {
		return err
	}
	var problems []error
	definition := actions[step.Action]
	if definition.modes == nil {
		definition.modes = []string{""}
	}
	if definition.needsRelease && step.Release == "" {
		problems = append(problems, fmt.Errorf("action %s needs a release", step.Action))
	}
	if step.Action == "command" && len(step.Args) == 0 {
		problems = append(problems, errors.New("action command needs args"))
	}
	for _, metric := range slices.Concat(slices.Collect(maps.Keys(step.Max)), slices.Collect(maps.Keys(step.Min))) {
		problems = append(problems, scenario.CheckChoice("metric", metric, metricNames...))
	}
	return errors.Join(append(problems, scenario.CheckChoice("mode", step.Mode, definition.modes...))...)
}

func (r *run) executeStep(ctx context.Context, step scenario.Step) error {
	if step.Action != "hold" { // which measures during its own delay
		if err := r.waitForTriggers(ctx, step); err != nil {
			return err
		}
	}
	if !step.IsBackground && step.Action != "hold" {
		var cancel context.CancelFunc
		ctx, cancel = r.limitDuration(ctx)
		defer cancel()
	}
	nodes, err := r.selectNodes(ctx, step)
	if err != nil {
		return err
	}
	description := describeStep(step, nodes)
	if len(nodes) == 0 {
		r.options.Logger.Info("skipping a step: the rollout is complete and every scheduler is in except", "step", description)
		return nil
	}
	r.result.Events = append(r.result.Events, Event{Seconds: time.Since(r.sampler.start).Seconds(), Description: description})
	r.options.Logger.Info("starting a step", "step", description, "clock", time.Since(r.clock.time).Round(time.Millisecond))
	return actions[step.Action].execute(r, ctx, step, nodes)
}

func (r *run) limitDuration(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, r.scenario.Timeout.Duration, fmt.Errorf("timeout after %s", r.scenario.Timeout))
}

func describeStep(step scenario.Step, nodes []*testbed.Node) string {
	words := slices.Concat([]string{step.Action, step.Mode, step.Release}, step.Args, step.Links)
	if len(step.Nodes) > 0 {
		words = append(words, summarizeNodes(nodes))
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// summarizeNodes names the first few nodes.
func summarizeNodes(nodes []*testbed.Node) string {
	const maxNameCount = 6
	var names []string
	for _, node := range nodes[:min(len(nodes), maxNameCount)] {
		names = append(names, node.Name)
	}
	if len(nodes) > maxNameCount {
		names = append(names, fmt.Sprintf("and %d more", len(nodes)-maxNameCount))
	}
	return strings.Join(names, " ")
}

func (r *run) waitForTriggers(ctx context.Context, step scenario.Step) error {
	if step.AtProgress > 0 {
		ctx, cancel := r.limitDuration(ctx)
		defer cancel()
		if err := waitUntil(ctx, 2*pollInterval, func() error { return r.checkProgress(step.AtProgress, step.Except) }); err != nil {
			return err
		}
	}
	return sleep(ctx, step.After.Duration+time.Duration(step.AfterFloors*float64(r.getFloor())))
}

// checkProgress returns nil once the median running server has received share of
// the release since the clock started, or has activated it. It ignores the servers in except.
func (r *run) checkProgress(share float64, except []string) error {
	traffic, err := r.readTrafficSince(r.clock)
	if err != nil {
		return err
	}
	var shares []float64
	for _, server := range r.bed.Servers {
		if r.selector.MatchNode(except, server) {
			continue
		}
		if r.target != nil && r.recorder.GetActive(server.Name).Release == r.target.Name {
			shares = append(shares, 1)
		} else if server.IsRunning() {
			shares = append(shares, r.countCopies(traffic[server.Name].Forward))
		}
	}
	if median := computePercentile(shares, 0.5); median < share {
		return fmt.Errorf("the median server has received %.3f of the release, expected at_progress %.3f", median, share)
	}
	return nil
}
