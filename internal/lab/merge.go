package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"rackswarm/internal/lab/history"
	"rackswarm/internal/lab/network"
	"rackswarm/internal/lab/scenario"
	"rackswarm/internal/lab/testbed"
)

// merger evaluates a run from the records of its machines.
type merger struct {
	*run

	records   map[string]*MachineRecord // by machine name
	start     time.Time
	timeline  *timeline
	snapshots []*snapshot // of the whole fleet, by sample index
	// replayedCounts holds the number of each server's activations that the recorder has received.
	replayedCounts map[string]int
}

// MergeMachines checks and measures the run of description that produced records.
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

	m := &merger{replayedCounts: map[string]int{}, run: &run{
		scenario: description, bed: bed, recorder: recorder, groups: map[string][]*testbed.Node{},
		result: &Result{Scenario: description, ServerCount: len(bed.Servers), MachineCount: len(records)},
	}}
	if err := m.indexRecords(records, overlay.ListMachineNames()); err != nil {
		return nil, err
	}
	m.combineSamples()
	for index, step := range m.timeline.steps {
		if err := m.evaluateStep(ctx, step); err != nil {
			recorder.AddViolation("step %d (%s): %v", index+1, step.Action, err)
		}
	}
	m.replayActivations(time.Time{})
	m.checkRecords()
	m.result.History, m.result.Violations = recorder.GetHistory(), recorder.ListViolations()
	return m.result, nil
}

// indexRecords requires exactly one record per machine, all of the same run.
func (m *merger) indexRecords(records []*MachineRecord, names []string) (err error) {
	m.records = map[string]*MachineRecord{}
	for _, record := range records {
		m.records[record.Name] = record
	}
	missing := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return m.records[name] != nil })
	if len(missing) > 0 || len(records) != len(names) {
		return fmt.Errorf("found %d records, expected one for each of %d machines; missing: %q", len(records), len(names), missing)
	}
	digest, err := computeScenarioDigest(m.scenario)
	if err != nil {
		return err
	}
	operator := m.records[m.bed.Operator.Name]
	m.start = operator.Start
	if m.timeline, err = planTimeline(m.scenario, operator.WaitFloors); err != nil {
		return err
	}
	for _, record := range records {
		if record.ScenarioDigest != digest {
			return fmt.Errorf("%s ran another scenario, or with other settings", record.Name)
		}
		if !record.Start.Equal(m.start) || len(record.Samples) != m.timeline.countSamples() {
			return fmt.Errorf("%s took %d samples from %s, expected %d from %s", record.Name, len(record.Samples), record.Start, m.timeline.countSamples(), m.start)
		}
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
				// The two ends of a link each count one direction.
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
	m.result.Series = &m.sampler.series
}

// replayActivations advances the recorder to deadline, or to the end if that is zero.
func (m *merger) replayActivations(deadline time.Time) {
	for _, server := range m.bed.Servers {
		for _, activation := range m.records[server.Name].History.Activations[server.Name][m.replayedCounts[server.Name]:] {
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
	if step.Action != "wait" {
		return nil
	}

	m.replayActivations(m.start.Add(step.end))
	var waiting []*testbed.Node
	end := step.clock + 1
	for _, server := range nodes {
		active := m.recorder.GetActive(server.Name)
		if active.Release != step.Release {
			waiting = append(waiting, server)
		}
		end = max(end, active.Time.Sub(m.start))
	}
	if len(waiting) > 0 {
		return &incompleteRolloutError{release: step.Release, waiting: waiting}
	}

	// Counters cover the enclosing samples, and times count from the exact start.
	first, last := int(step.clock/m.timeline.sampleInterval), min(m.timeline.findSampleAfter(end), len(m.snapshots)-1)
	m.target = &Release{Name: step.Release, Tree: m.records[m.bed.Operator.Name].Trees[step.Release]}
	m.clock = &snapshot{time: m.start.Add(step.clock), counters: m.snapshots[first].counters}
	measurement := m.measureBetween(m.snapshots[first], m.snapshots[last], nodes)
	m.addBusiestMachine(measurement, first, last)
	m.addActivationMetrics(measurement, nodes)
	m.addMeasurement(step.Step, nodes, measurement)
	return nil
}

// addBusiestMachine finds the machine most likely to have limited the result.
func (m *merger) addBusiestMachine(measurement *Measurement, first, last int) {
	computeLoad := func(record *MachineRecord) float64 {
		idleSeconds := record.Samples[last].IdleCPUSeconds - record.Samples[first].IdleCPUSeconds
		return 1 - idleSeconds/float64(record.CoreCount)/m.timeline.getSampleOffset(last-first).Seconds()
	}
	busiest := slices.MaxFunc(slices.Collect(maps.Values(m.records)), func(a, b *MachineRecord) int {
		return cmp.Compare(computeLoad(a), computeLoad(b))
	})
	measurement.BusiestMachine, measurement.Metrics["busiest_machine_share"] = busiest.Name, computeLoad(busiest)
}

// checkRecords adds each machine's own violations, and compares every server's final release with its source.
func (m *merger) checkRecords() {
	sources := m.records[m.bed.Operator.Name].Trees
	for _, node := range m.bed.Nodes {
		record := m.records[node.Name]
		for _, violation := range record.Violations {
			m.recorder.AddViolation("%s", violation)
		}
		if release := m.recorder.GetActive(node.Name).Release; release != "" && !maps.Equal(record.Trees[release], sources[release]) {
			m.recorder.AddViolation("%s has wrong bytes: its files differ from the source of %s", node.Name, release)
		}
	}
}
