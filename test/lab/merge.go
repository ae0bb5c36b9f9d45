package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/test/lab/history"
	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// merger evaluates a run from the records of its machines.
type merger struct {
	*run

	records   map[string]*MachineRecord // by machine name; a missing machine has an empty record
	start     time.Time
	timeline  *timeline
	snapshots []*snapshot // of the whole fleet, by sample index
	// replayedCounts holds the number of each server's activations that the recorder has received.
	replayedCounts map[string]int
}

// MergeMachines checks and measures the run of description that produced records. A missing
// record is a violation, and the other machines are still checked and measured.
func MergeMachines(ctx context.Context, description *scenario.Scenario, records []*MachineRecord) (result *Result, err error) {
	bed, overlay, err := testbed.NewOnOverlay(description, "", "")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, bed.Close()) }()
	recorder, err := history.NewRecorder(nil, false)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()

	machineNames := overlay.ListMachineNames()
	m := &merger{replayedCounts: map[string]int{}, run: &run{
		scenario: description, bed: bed, recorder: recorder, selector: newSelector(bed),
		result: &Result{Scenario: description, ServerCount: len(bed.Servers), MachineCount: len(machineNames)},
	}}
	if err := m.loadRecords(records, machineNames); err != nil {
		return nil, err
	}
	m.combineSamples()
	for index, step := range m.timeline.steps {
		if err := m.evaluateStep(ctx, step); err != nil {
			recorder.AddViolation("step %d (%s): %v", index+1, step.Action, err)
		}
	}
	m.replayActivations(time.Time{})
	m.checkRecords(machineNames)
	m.result.History, m.result.Violations = recorder.GetHistory(), recorder.ListViolations()
	return m.result, nil
}

// loadRecords takes the start time, the timeline and the publications from the operator's record.
func (m *merger) loadRecords(records []*MachineRecord, machineNames []string) (err error) {
	if m.records, err = indexMachineRecords(m.scenario, records); err != nil {
		return err
	}
	operator := m.records[m.bed.Operator.Name]
	if operator == nil {
		return fmt.Errorf("none of the %d records is of %s, which holds the publications and the sources' hashes", len(records), m.bed.Operator.Name)
	}
	m.start = operator.Start
	if m.timeline, err = planTimeline(m.scenario, operator.WaitFloors); err != nil {
		return err
	}
	sampleCount := m.timeline.countSamples()
	for _, name := range machineNames {
		if record := m.records[name]; record == nil {
			m.recorder.AddViolation("%s has no record, so it is neither checked nor measured", name)
			m.records[name] = &MachineRecord{Name: name, Samples: make([]machineSample, sampleCount), isMissing: true}
		} else if len(record.Samples) != sampleCount {
			return fmt.Errorf("%s took %d samples, expected %d", name, len(record.Samples), sampleCount)
		}
	}
	for _, record := range m.records {
		m.service.recorder.AddSamples(record.ServiceSamples)
	}
	for _, publication := range operator.History.Publications {
		m.recorder.AddPublication(publication)
	}
	return nil
}

// combineSamples builds the snapshots and the time series.
func (m *merger) combineSamples() {
	m.sampler = newSampler(m.bed, m.start)
	for index := range m.timeline.countSamples() {
		combined := &snapshot{
			time: m.start.Add(m.timeline.getSampleOffset(index)), counters: network.Counters{}, usage: map[*testbed.Node]testbed.Usage{},
		}
		for _, record := range m.records {
			sample := record.Samples[index]
			combined.coreCount += record.CoreCount
			combined.idleCPUSeconds += sample.IdleCPUSeconds
			combined.labCPUSeconds += sample.LabCPUSeconds
			for name, traffic := range sample.Counters {
				// The two ends of a site link each count one direction.
				other := combined.counters[name]
				combined.counters[name] = network.Traffic{Forward: cmp.Or(traffic.Forward, other.Forward), Reverse: cmp.Or(traffic.Reverse, other.Reverse)}
			}
		}
		for _, node := range m.bed.Nodes {
			combined.usage[node] = m.records[node.Name].Samples[index].Usage
		}
		m.snapshots = append(m.snapshots, combined)
		m.sampler.appendSample(m.bed, combined.time, combined.counters.Subtract(m.snapshots[0].counters))
	}
	m.result.Series, m.clock = &m.sampler.series, m.snapshots[0]
}

func (m *merger) listActivations(server *testbed.Node) []history.Activation {
	return m.records[server.Name].History.Activations[server.Name]
}

// replayActivations advances the recorder to deadline, or to the end if that is zero.
func (m *merger) replayActivations(deadline time.Time) {
	for _, server := range m.bed.Servers {
		for _, activation := range m.listActivations(server)[m.replayedCounts[server.Name]:] {
			if deadline.IsZero() || !activation.Time.After(deadline) {
				m.recorder.AddActivation(server.Name, activation)
				m.replayedCounts[server.Name]++
			}
		}
	}
}

func (m *merger) evaluateStep(ctx context.Context, step timedStep) error {
	nodes, err := m.selectNodes(ctx, step.Step)
	if err != nil {
		return err
	}
	m.result.Events = append(m.result.Events, Event{Seconds: step.start.Seconds(), Description: describeStep(step.Step, nodes)})
	nodes = slices.DeleteFunc(nodes, func(node *testbed.Node) bool { return m.records[node.Name].isMissing })
	switch step.Action {
	case "wait":
		return m.evaluateWait(step, nodes)
	case "hold":
		return m.evaluateHold(step, nodes)
	default:
		return nil
	}
}

// evaluateWait measures the servers that have activated the step's release by its end, and returns the others as an error.
func (m *merger) evaluateWait(step timedStep, servers []*testbed.Node) error {
	m.replayActivations(m.start.Add(step.end))
	var activated, waiting []*testbed.Node
	lastActivation := step.clock + 1
	for _, server := range servers {
		if active := m.recorder.GetActive(server.Name); active.Release == step.Release {
			activated, lastActivation = append(activated, server), max(lastActivation, active.Time.Sub(m.start))
		} else {
			waiting = append(waiting, server)
		}
	}
	if len(activated) > 0 {
		// Counters cover the enclosing samples, and times count from the exact start.
		first, last := m.timeline.findSampleBefore(step.clock), m.timeline.findSampleAfter(lastActivation)
		m.target = &Release{Name: step.Release, Tree: m.records[m.bed.Operator.Name].Trees[step.Release]}
		m.clock = &snapshot{time: m.start.Add(step.clock), counters: m.snapshots[first].counters}
		measurement := m.measureSamples(first, last, activated)
		m.addActivationMetrics(measurement, activated)
		m.addMeasurement(step.Step, activated, measurement)
	}
	if len(waiting) > 0 {
		return &incompleteRolloutError{release: step.Release, waiting: waiting}
	}
	return nil
}

// evaluateHold measures the step's interval, and requires that no server switches to a release other than the step's.
func (m *merger) evaluateHold(step timedStep, servers []*testbed.Node) error {
	for _, server := range servers {
		for _, activation := range m.listActivations(server) {
			if offset := activation.Time.Sub(m.start); offset > step.start && offset <= step.end && activation.Release != step.Release {
				return fmt.Errorf("%s switched to %q", server.Name, activation.Release)
			}
		}
	}
	if first, last := m.timeline.findSampleBefore(step.start), m.timeline.findSampleAfter(step.end); first < last && len(servers) > 0 {
		m.addMeasurement(step.Step, servers, m.measureSamples(first, last, servers))
	}
	return nil
}

// measureSamples measures between two sample indexes, and names the machine with
// the highest CPU use, which is the most likely to have limited the result.
func (m *merger) measureSamples(first, last int, servers []*testbed.Node) *Measurement {
	measurement := m.measureBetween(m.snapshots[first], m.snapshots[last], servers)
	seconds := m.timeline.getSampleOffset(last - first).Seconds()
	for _, record := range m.records {
		if record.isMissing {
			continue
		}
		idleSeconds := record.Samples[last].IdleCPUSeconds - record.Samples[first].IdleCPUSeconds
		if busyShare := 1 - idleSeconds/float64(record.CoreCount)/seconds; busyShare > measurement.Metrics["busiest_machine_share"] {
			measurement.BusiestMachine, measurement.Metrics["busiest_machine_share"] = record.Name, busyShare
		}
	}
	return measurement
}

// checkRecords adds each machine's own violations, and compares every server's final release with its source.
func (m *merger) checkRecords(machineNames []string) {
	sources := m.records[m.bed.Operator.Name].Trees
	for _, name := range machineNames {
		record := m.records[name]
		for _, violation := range record.Violations {
			m.recorder.AddViolation("%s", violation)
		}
		if release := m.recorder.GetActive(name).Release; release != "" && !maps.Equal(record.Trees[release], sources[release]) {
			m.recorder.AddViolation("%s has wrong bytes: its files differ from the source of %s", name, release)
		}
	}
}
