package lab

import (
	"errors"
	"fmt"
	"time"

	"rackswarm/test/lab/scenario"
)

// timelineActions are the actions that need no communication between machines.
var timelineActions = []string{"publish", "rollback", "command", "start", "kill", "pause", "resume", "set-rate", "add-load", "wait", "hold"}

// timeline is a scenario whose triggers are replaced by fixed times, so that
// separate machines can execute it with nothing in common but their clocks.
// All of its times count from the start of the run.
type timeline struct {
	steps          []timedStep
	sampleInterval time.Duration
}

type timedStep struct {
	scenario.Step

	// Only wait and hold have an end after their start.
	start, end time.Duration
	// clock is the start of the rollout that the step belongs to.
	clock time.Duration
}

// planTimeline takes at_progress as that share of a floor after the rollout's
// start, and gives each wait waitFloors after the latest publication.
func planTimeline(description *scenario.Scenario, waitFloors float64) (*timeline, error) {
	floor := description.Topology.ComputeFloor(int64(description.Release.Size))
	scaleFloor := func(floors float64) time.Duration { return time.Duration(floors * float64(floor)) }
	planned := &timeline{sampleInterval: max(floor/samplesPerFloor, minSampleInterval)}
	var now, clock, publication time.Duration
	for index, step := range description.Steps {
		if err := validateTimedStep(step); err != nil {
			return nil, fmt.Errorf("step %d on separate machines: %w", index+1, err)
		}
		start := max(now, clock+scaleFloor(step.AtProgress)) + step.After.Duration + scaleFloor(step.AfterFloors)
		end := start
		switch {
		case step.Action == "hold":
			start = now
		case step.Action == "wait":
			end = max(start, publication+scaleFloor(waitFloors))
		case step.Release != "" && step.Mode != modeRefused:
			publication = start
			if !step.KeepsClock {
				clock = start
			}
		}
		planned.steps, now = append(planned.steps, timedStep{Step: step, start: start, end: end, clock: clock}), end
	}
	return planned, nil
}

func validateTimedStep(step scenario.Step) error {
	switch {
	case step.Reroutes || step.ChecksResume || step.IsCompared:
		return errors.New("reroute, check_resume and compare are not supported")
	case step.Action == "set-rate" && len(step.Links) == 0:
		return errors.New("set-rate needs links")
	case step.Action == "wait" && step.Release == "":
		return errors.New("wait needs a release")
	}
	for _, selector := range step.Nodes {
		if selector == "@busiest" || selector == "@schedulers" {
			return fmt.Errorf("the group %s is not supported", selector)
		}
	}
	return scenario.CheckChoice("action", step.Action, timelineActions...)
}

// findSampleBefore returns the index of the last sample at or before offset.
func (t *timeline) findSampleBefore(offset time.Duration) int {
	return int(offset / t.sampleInterval)
}

// findSampleAfter returns the index of the first sample at or after offset.
func (t *timeline) findSampleAfter(offset time.Duration) int {
	return int((offset + t.sampleInterval - 1) / t.sampleInterval)
}

// countSamples returns the number of samples that each machine takes.
func (t *timeline) countSamples() int {
	return t.findSampleAfter(t.steps[len(t.steps)-1].end) + 1
}

// getDuration returns the offset of the last sample.
func (t *timeline) getDuration() time.Duration {
	return t.getSampleOffset(t.countSamples() - 1)
}

func (t *timeline) getSampleOffset(index int) time.Duration {
	return time.Duration(index) * t.sampleInterval
}
