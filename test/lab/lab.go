// Package lab runs a scenario: it builds a shaped testbed, starts real
// processes, executes the steps, measures, checks the history and cleans up.
//
// One goroutine executes the steps and owns the run's state. Others only sample counters,
// probe latency, send the service's traffic, record the history and wait for background commands.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"rackswarm/internal/support/wakeup"
	"rackswarm/test/lab/history"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

const (
	pollInterval = 25 * time.Millisecond
	// settleDuration separates the cost of starting the fleet from that of the first rollout.
	settleDuration = time.Second
	// A plain TCP transfer must reach this range of a link's nominal rate.
	minLinkShare, maxLinkShare = 0.90, 1.00
)

// Options are the settings of a run that are not part of its scenario.
type Options struct {
	Binary        string // rackswarm; if empty, it is built from the checkout
	DataDirectory string // parent of the testbed's directory
	LogDirectory  string // must exist
	// IsSafetyOnly skips the link check and the limits on metrics, and hashes each
	// release at the moment of its activation, which would distort a benchmark.
	IsSafetyOnly bool
	Logger       *slog.Logger
}

// run is the state of one execution of a scenario.
type run struct {
	options     Options
	scenario    *scenario.Scenario
	bed         *testbed.Testbed
	distributor Distributor
	releases    map[string]*Release
	trees       map[string]history.Tree
	recorder    *history.Recorder
	sampler     *sampler
	pathMeter   *pathMeter
	service     serviceTraffic
	result      *Result
	control     *Result // of the run without the compared steps; may be nil

	abort    context.CancelCauseFunc // ends the run with an error
	clock    *snapshot               // the start of the rollout being measured
	target   *Release                // of the latest publish or rollback
	selector *scenario.Selector[*testbed.Node]
	damaged  map[*testbed.Node]bool
	verified map[*testbed.Node]history.Activation // the latest that was rehashed
	resumes  map[*testbed.Node]resumePoint
	commands backgroundCommands
	reserve  memoryReserve

	channelClocks map[string]*snapshot // the start of each channel's publication
	channelLinks  map[string]string    // the channel of each symlink that is yet to be rehashed
}

// Run executes description. It returns an error if the lab itself fails or ctx
// ends. What the software under test gets wrong is listed in the Result.
func Run(ctx context.Context, description *scenario.Scenario, options Options) (*Result, error) {
	if err := Validate(description); err != nil {
		return nil, err
	}
	var control *Result
	isCompared := func(step scenario.Step) bool { return step.IsCompared }
	if slices.ContainsFunc(description.Steps, isCompared) && !options.IsSafetyOnly {
		options.Logger.Info("starting the control run")
		reduced := *description
		reduced.Steps = slices.DeleteFunc(slices.Clone(description.Steps), isCompared)
		var err error
		if control, err = runOnce(ctx, &reduced, options, nil); err != nil || len(control.Violations) > 0 {
			return control, err
		}
	}
	return runOnce(ctx, description, options, control)
}

// Validate checks the parts of description that package scenario does not know.
func Validate(description *scenario.Scenario) error {
	problems := []error{scenario.CheckChoice("fleet.distributor", description.Fleet.Distributor, slices.Sorted(maps.Keys(distributors))...)}
	for index, step := range description.Steps {
		if err := validateStep(step); err != nil {
			problems = append(problems, fmt.Errorf("step %d: %w", index+1, err))
		}
	}
	return errors.Join(problems...)
}

func runOnce(ctx context.Context, description *scenario.Scenario, options Options, control *Result) (result *Result, err error) {
	start := time.Now()
	bed, err := testbed.New(description, options.DataDirectory, options.LogDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	options.Logger.Info("built the network", "server_count", len(bed.Servers), "duration", time.Since(start).Round(time.Millisecond))

	r := &run{
		options: options, scenario: description, bed: bed, control: control, pathMeter: newPathMeter(description.Topology),
		result:   &Result{Scenario: description, ServerCount: len(bed.Servers)},
		selector: newSelector(bed), damaged: map[*testbed.Node]bool{}, resumes: map[*testbed.Node]resumePoint{},
		verified: map[*testbed.Node]history.Activation{}, channelClocks: map[string]*snapshot{}, channelLinks: map[string]string{},
	}
	if err := r.prepare(ctx); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.recorder.Close()) }()
	if err := r.execute(ctx); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	} else if err != nil {
		r.recorder.AddViolation("%v", err)
	}
	r.result.History, r.result.Violations = r.recorder.GetHistory(), r.recorder.ListViolations()
	return r.result, nil
}

// prepare does everything that precedes the first process.
func (r *run) prepare(ctx context.Context) (err error) {
	if r.distributor, err = distributors[r.scenario.Fleet.Distributor](ctx, r.bed, r.options); err != nil {
		return err
	}
	if r.releases, err = generateReleases(r.scenario, r.bed.Directory); err != nil {
		return err
	}
	if !r.options.IsSafetyOnly {
		if err := r.checkLinks(ctx); err != nil {
			return err
		}
	}
	r.trees = map[string]history.Tree{}
	for name, release := range r.releases {
		r.trees[name] = release.Tree
	}
	r.recorder, err = history.NewRecorder(r.trees, r.options.IsSafetyOnly)
	return err
}

func (r *run) checkLinks(ctx context.Context) error {
	shares, err := r.bed.Network.CheckLinks(ctx)
	if err != nil {
		return err
	}
	lowest, highest := slices.Min(shares), slices.Max(shares)
	r.result.LinkCheck = []float64{lowest, highest}
	if lowest < minLinkShare || highest > maxLinkShare {
		r.result.Misses = append(r.result.Misses, fmt.Sprintf(
			"plain TCP reached %.3f to %.3f of the link rates, expected %.2f to %.2f", lowest, highest, minLinkShare, maxLinkShare))
	}
	return nil
}

// execute starts the fleet and runs the steps. Its error is a failure of the software under test.
func (r *run) execute(ctx context.Context) (err error) {
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	if err := r.startFleet(ctx); err != nil {
		return fmt.Errorf("start the fleet: %w", err)
	}
	if r.clock, err = r.takeSnapshot(); err != nil {
		return err
	}
	stopService, err := r.startService(ctx, r.clock.time)
	if err != nil {
		return err
	}
	defer stopService()
	defer r.reserve.release()
	r.startLoads()
	defer startStalls(ctx, r.bed).stop()
	r.sampler = startSampler(ctx, r.bed, r.clock, r.getFloor())
	defer func() {
		r.commands.kill()
		series, samplerErr := r.sampler.stop()
		r.result.Series, err = series, errors.Join(err, samplerErr)
	}()
	for index, step := range r.scenario.Steps {
		if err := r.executeStep(ctx, step); err != nil {
			return fmt.Errorf("step %d (%s): %w", index+1, step.Action, err)
		}
	}
	r.commands.kill()
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if product, isRackswarm := r.distributor.(*rackswarm); isRackswarm && r.target != nil && !r.options.IsSafetyOnly {
		r.result.Report = product.fetchReport(ctx, r.target.Name)
	}
	return errors.Join(r.verifyServers(r.bed.Servers), r.verifyChannels())
}

func (r *run) startFleet(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.scenario.Timeout.Duration)
	defer cancel()
	for _, server := range r.bed.Servers {
		if err := r.recorder.Watch(server.Name, server.BackingDirectory); err != nil {
			return err
		}
	}
	online := slices.DeleteFunc(slices.Clone(r.bed.Nodes), func(node *testbed.Node) bool {
		return scenario.MatchName(r.scenario.Fleet.Offline, node.Name)
	})
	if err := r.startNodes(online, nil); err != nil {
		return err
	}
	if err := r.distributor.WaitReady(ctx); err != nil {
		return err
	}
	r.options.Logger.Info("the fleet is ready")
	return sleep(ctx, settleDuration)
}

func (r *run) startNodes(nodes []*testbed.Node, args []string) error {
	for _, node := range nodes {
		command := r.distributor.BuildCommand(node, args)
		if command == nil {
			continue
		}
		r.pathMeter.recordStart(node)
		if err := node.Start(command, r.buildExitHandler(node)); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) buildExitHandler(node *testbed.Node) func(*os.ProcessState) {
	return func(state *os.ProcessState) {
		r.abort(fmt.Errorf("%s ended unexpectedly with %s; see %s", node.Name, state, node.LogPath))
	}
}

// getFloor returns the floor of the release being rolled out.
func (r *run) getFloor() time.Duration { return r.scenario.Topology.ComputeFloor(r.getReleaseBytes()) }

func (r *run) getReleaseBytes() int64 {
	if r.target == nil {
		return int64(r.scenario.Release.Size)
	}
	return r.target.Tree.GetSizeBytes()
}

// getProduct returns the distributor for steps that only rackswarm supports.
func (r *run) getProduct() (*rackswarm, error) {
	product, isRackswarm := r.distributor.(*rackswarm)
	if !isRackswarm {
		return nil, fmt.Errorf("distributor %q does not support this step", r.scenario.Fleet.Distributor)
	}
	return product, nil
}

// waitUntil calls check until it returns nil. If ctx ends first, the error includes the last result of check.
func waitUntil(ctx context.Context, interval time.Duration, check func() error) error {
	var reason error
	for {
		err := check()
		if err == nil {
			return nil
		}
		if ctx.Err() == nil {
			reason = err
		}
		if cause := sleep(ctx, interval); cause != nil {
			return fmt.Errorf("%w: %w", cause, cmp.Or(reason, err))
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	if !wakeup.Sleep(ctx, duration) {
		return context.Cause(ctx)
	}
	return nil
}
