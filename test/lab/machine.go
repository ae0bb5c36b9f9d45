package lab

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// MachineOptions are the settings of one machine in a run on separate machines.
// Index and the embedded directories may differ between machines.
type MachineOptions struct {
	Options

	Index       int
	Addresses   []netip.Addr // of every machine, by index
	MTU         int
	Credentials string // an absolute path, written by `rackswarm init`
	Start       time.Time
	WaitFloors  float64
}

// machineRun executes the steps that concern one machine.
type machineRun struct {
	*run

	options  MachineOptions
	timeline *timeline
	machine  *network.Machine
	node     *testbed.Node // nil on a router or a host of the service
	record   *MachineRecord
}

// PlanMachines returns the name of each machine that description needs, by index, and the length of its run.
func PlanMachines(description *scenario.Scenario, waitFloors float64) (names []string, duration time.Duration, err error) {
	planned, err := planTimeline(description, waitFloors)
	if err != nil {
		return nil, 0, err
	}
	bed, overlay, err := testbed.NewOnOverlay(description, "", "")
	if err != nil {
		return nil, 0, err
	}
	return overlay.ListMachineNames(), planned.getDuration(), bed.Close()
}

// RunMachine sets up one machine, executes its part of description from
// options.Start on, and cleans up. It never communicates with another machine's lab.
func RunMachine(ctx context.Context, description *scenario.Scenario, options MachineOptions) (record *MachineRecord, err error) {
	if err := scenario.CheckChoice("fleet.distributor", description.Fleet.Distributor, "rackswarm"); err != nil {
		return nil, err
	}
	m := &machineRun{options: options, record: &MachineRecord{Start: options.Start, WaitFloors: options.WaitFloors}}
	if m.timeline, err = planTimeline(description, options.WaitFloors); err != nil {
		return nil, err
	}
	if end := options.Start.Add(m.timeline.getDuration()); time.Now().After(end) {
		return nil, fmt.Errorf("the run with the start time %s ended at %s", options.Start.Format(time.RFC3339), end.Format(time.RFC3339))
	}
	if m.record.ScenarioDigest, err = computeScenarioDigest(description); err != nil {
		return nil, err
	}
	bed, overlay, err := testbed.NewOnOverlay(description, options.DataDirectory, options.LogDirectory)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	if m.machine, err = overlay.StartMachine(options.Index, options.Addresses, options.MTU); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, m.machine.Close()) }()
	recorder, err := history.NewRecorder(nil, false)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()

	m.run = &run{
		options: options.Options, scenario: description, bed: bed, recorder: recorder, selector: newSelector(bed),
		distributor: &rackswarm{bed: bed, binary: options.Binary}, pathMeter: newPathMeter(description.Topology),
		// The other machines continue after a failure, so this one keeps recording.
		abort: func(cause error) { recorder.AddViolation("%v", cause) },
	}
	m.service.ignoreErrorsAfter = options.Start.Add(m.timeline.getDuration() - settleDuration)
	for _, stage := range []func(context.Context) error{m.startLocalNode, m.followTimeline, m.completeRecord} {
		if err := stage(ctx); err != nil {
			return nil, err
		}
	}
	return m.record, nil
}

func (m *machineRun) startLocalNode(ctx context.Context) (err error) {
	m.record.Name = m.machine.Name
	index := slices.IndexFunc(m.bed.Nodes, func(node *testbed.Node) bool { return node.Name == m.machine.Name })
	if index < 0 {
		return nil
	}
	m.node = m.bed.Nodes[index]
	if err := os.Symlink(m.options.Credentials, filepath.Join(m.bed.Directory, "fleet")); err != nil {
		return err
	}
	if m.node == m.bed.Operator {
		return m.prepareOperator(ctx)
	}
	if m.node.Role == testbed.RoleServer {
		err = m.recorder.Watch(m.node.Name, m.node.DataDirectory)
	}
	if err != nil || scenario.MatchName(m.scenario.Fleet.Offline, m.node.Name) {
		return err
	}
	return m.startNodes([]*testbed.Node{m.node}, nil)
}

// prepareOperator generates the releases, forms the tracker group, and reports a fleet that is not ready at the start.
func (m *machineRun) prepareOperator(ctx context.Context) (err error) {
	if m.releases, err = generateReleases(m.scenario, m.bed.Directory); err != nil {
		return err
	}
	m.record.Trees = map[string]history.Tree{}
	for name, release := range m.releases {
		m.record.Trees[name] = release.Tree
	}
	product, err := m.getProduct()
	if err != nil {
		return err
	}
	// The margin lets a failed wait end before the first sample is due.
	ctx, cancel := context.WithDeadline(ctx, m.options.Start.Add(-settleDuration))
	defer cancel()
	isExpected := func(node *testbed.Node) bool { return !scenario.MatchName(m.scenario.Fleet.Offline, node.Name) }
	if err = product.waitForNodes(ctx, isExpected); err == nil {
		// The credentials are a copy, with which the first publication would not form the group.
		_, err = product.runOperatorCommand(ctx, "trackers init")
	}
	if err != nil {
		m.recorder.AddViolation("the fleet was not ready before the start: %v", err)
	}
	return nil
}

// followTimeline takes the samples and executes the steps, in order of time.
// A machine that is late reports that, and executes the overdue steps immediately.
func (m *machineRun) followTimeline(ctx context.Context) error {
	if lateness := time.Since(m.options.Start); lateness > 0 {
		m.recorder.AddViolation("%s was ready %s after the start time", m.machine.Name, lateness.Round(time.Millisecond))
	}
	defer m.commands.kill()
	m.options.Logger.Info("the machine is ready", "name", m.machine.Name, "time_until_start", time.Until(m.options.Start).Round(time.Second))
	stopService, err := m.startService(ctx, m.options.Start)
	if err != nil {
		return err
	}
	defer stopService()
	if err := sleep(ctx, time.Until(m.options.Start)); err != nil {
		return err
	}
	m.startLoads()
	steps := m.timeline.steps
	for len(m.record.Samples) < m.timeline.countSamples() {
		offset, execute := m.timeline.getSampleOffset(len(m.record.Samples)), m.appendSample
		if len(steps) > 0 && steps[0].start < offset {
			step := steps[0].Step
			offset, execute, steps = steps[0].start, func() error { return m.executeLocally(ctx, step) }, steps[1:]
		}
		if err := sleep(ctx, time.Until(m.options.Start.Add(offset))); err != nil {
			return err
		}
		if err := execute(); err != nil {
			return err
		}
	}
	return nil
}

func (m *machineRun) appendSample() error {
	taken, err := m.takeUsageSnapshot()
	if err != nil {
		return err
	}
	counters, err := m.machine.ReadCounters()
	m.record.CoreCount = taken.coreCount
	m.record.Samples = append(m.record.Samples, machineSample{
		Counters: counters, Usage: taken.usage[m.node], IdleCPUSeconds: taken.idleCPUSeconds, LabCPUSeconds: taken.labCPUSeconds,
	})
	return err
}

func (m *machineRun) executeLocally(ctx context.Context, step scenario.Step) error {
	nodes, err := m.selectNodes(ctx, step)
	if err != nil {
		return err
	}
	switch step.Action {
	case "wait", "hold": // MergeMachines evaluates them.
		return nil
	case "set-rate":
		links, err := m.selectLinks(step, nodes)
		return errors.Join(err, m.machine.SetRateShare(links, step.Share))
	case "publish", "rollback", "command":
		if m.node != m.bed.Operator {
			return nil
		}
		step.IsBackground, step.KeepsClock = true, true
	default:
		nodes = slices.DeleteFunc(nodes, func(node *testbed.Node) bool { return node != m.node })
	}
	return actions[step.Action].execute(m.run, ctx, step, nodes)
}

// completeRecord stops the node and hashes its active release.
func (m *machineRun) completeRecord(context.Context) error {
	if err := testbed.KillNodes(m.bed.Nodes); err != nil {
		return err
	}
	if active := m.recorder.GetActive(m.machine.Name).Release; active != "" {
		tree, err := history.HashTree(filepath.Join(m.node.DataDirectory, history.CurrentLink))
		if err != nil {
			m.recorder.AddViolation("%s has an unreadable release: %v", m.node.Name, err)
		}
		m.record.Trees = map[string]history.Tree{active: tree}
	}
	m.record.ServiceSamples = m.service.recorder.GetSamples()
	m.record.History, m.record.Violations = m.recorder.GetHistory(), m.recorder.ListObservedViolations()
	return nil
}
