package events

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// maxHaltNameCount limits the servers that the detail of a halt names. Each has a TypeServerFailed of its own.
const maxHaltNameCount = 10

// newEvent returns an event of the rollout. discriminators distinguish it from the rollout's other events of eventType.
func (k rolloutKey) newEvent(eventType Type, releaseName, detail string, discriminators ...any) *Event {
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %d %s %v", k.channelName, k.position.Nonce, eventType, discriminators))
	return &Event{ID: fmt.Sprintf("%s-%.8x", k.position, digest), Type: eventType, Position: k.position, Channel: k.channelName, Release: releaseName, Detail: detail}
}

// ListRolloutEvents returns every event that state implies, including those that x has. It needs no earlier
// state, so a new leader completes what its predecessor has not recorded. signed is the newest committed record.
func (x *Index) ListRolloutEvents(state rollout.State, signed record.State) []*Event {
	snapshot := &fleetstatus.Snapshot{State: state.ApplyRollbacks(signed), Controller: state}
	listed := x.listReplacements(snapshot)
	for _, channelName := range slices.Sorted(maps.Keys(state.Channels)) {
		channel := snapshot.State.GetChannel(channelName)
		for _, current := range state.Channels[channelName].Rollouts {
			key, failures := rolloutKey{channelName, current.Position}, listFailures(channelName, current)
			isRunning := hasPosition(channel.Active, key.position) || hasPosition(signed.GetChannel(channelName).Active, key.position) ||
				hasPosition(channel.Staged, key.position) && len(channel.Canaries) > 0
			if isRunning {
				start := key.newEvent(TypeRolloutStarted, current.ReleaseName, describeStart(channel, key.position))
				listed = append(append(listed, start), listSteps(snapshot, key, current, signed.GetChannel(channelName).GetPlan())...)
			}
			if listed = append(listed, failures...); isRunning {
				listed = append(listed, x.listHaltChanges(snapshot, key, current)...)
			}
			if current.Result != rollout.ResultNone && (isRunning || x.rollouts[key].start != nil) {
				resultType := map[rollout.Result]Type{rollout.ResultSucceeded: TypeRolloutSucceeded, rollout.ResultRolledBack: TypeRolloutRolledBack}[current.Result]
				listed = append(listed, key.newEvent(resultType, current.ReleaseName, ""))
			}
		}
	}
	for _, event := range listed {
		event.ControllerVersion = state.Version
	}
	return listed
}

func hasPosition(release *record.Release, position record.Position) bool {
	return release != nil && release.Position == position
}

func describeStart(channel record.Channel, position record.Position) string {
	switch failed := fleetstatus.FindRolledBackRelease(channel, channel.Active); {
	case hasPosition(channel.Staged, position):
		return "on canaries"
	case !hasPosition(channel.Active, position) || !channel.Active.IsRollback:
		return ""
	case failed != nil:
		return "rollback by the plan of " + failed.Name
	default:
		return "rollback"
	}
}

// listReplacements returns the results of the rollouts that a command has replaced before the controller has ended them.
func (x *Index) listReplacements(snapshot *fleetstatus.Snapshot) (results []*Event) {
	if snapshot.Controller.RecordPosition != snapshot.State.Position {
		return nil // The controller may yet commit a result under the earlier record.
	}
	for key, summary := range x.rollouts {
		if summary.start == nil || summary.result != nil || summary.start.ControllerVersion >= snapshot.Controller.Version {
			continue
		}
		channel, known := snapshot.State.GetChannel(key.channelName), snapshot.Controller.Channels[key.channelName].FindRollout(key.position)
		if hasPosition(channel.Active, key.position) || hasPosition(channel.Staged, key.position) || known != nil && known.Result != rollout.ResultNone {
			continue
		}
		resultType, detail := TypeRolloutSuperseded, ""
		for _, past := range channel.PastRollouts {
			switch outcome := fleetstatus.Outcome(past.Outcome); {
			case past.Release.Position != key.position, outcome == "", outcome == fleetstatus.OutcomeSuperseded:
			case outcome == fleetstatus.OutcomeSucceeded:
				resultType = TypeRolloutSucceeded
			default:
				detail = "outcome: " + past.Outcome
			}
		}
		results = append(results, key.newEvent(resultType, summary.start.Release, detail))
	}
	slices.SortFunc(results, func(a, b *Event) int { return cmp.Or(a.Position.Compare(b.Position), cmp.Compare(a.ID, b.ID)) })
	return results
}

// listSteps returns the steps that current has reached. plan is that of the channel, or nil.
func listSteps(snapshot *fleetstatus.Snapshot, key rolloutKey, current *rollout.Rollout, plan *record.Plan) (steps []*Event) {
	if plan == nil || plan.ReleasePosition != key.position {
		return nil
	}
	described := snapshot.DescribePlan(key.channelName, plan)
	for stepIndex := range described.StepNumber {
		described.StepNumber = stepIndex + 1
		step := key.newEvent(TypeStepStarted, current.ReleaseName, described.DescribeStep(), stepIndex)
		step.StepNumber = described.StepNumber
		steps = append(steps, step)
	}
	return steps
}

// listFailures returns the failures in current, without those that it has inherited. A failed retry has another Entry.RecordPosition, and so another ID.
func listFailures(channelName string, current *rollout.Rollout) (failures []*Event) {
	for nodeName, entry := range current.Entries {
		if entry.Cause != "" && entry.RecordPosition.Compare(current.Position) >= 0 {
			event := rolloutKey{channelName, current.Position}.newEvent(TypeServerFailed, current.ReleaseName, entry.Cause, nodeName, entry.RecordPosition)
			event.NodeNames = []string{nodeName}
			failures = append(failures, event)
		}
	}
	slices.SortFunc(failures, func(a, b *Event) int { return slices.Compare(a.NodeNames, b.NodeNames) })
	return failures
}

// listHaltChanges returns one event if the scope of the halt of current differs from the last that x has.
func (x *Index) listHaltChanges(snapshot *fleetstatus.Snapshot, key rolloutKey, current *rollout.Rollout) []*Event {
	last, scope := cmp.Or(x.rollouts[key].haltChange, &Event{}), describeHaltScope(current)
	switch {
	case last.ControllerVersion >= snapshot.Controller.Version:
		return nil
	case !current.HasHalt() && last.Type == TypeRolloutHalted:
		return []*Event{key.newEvent(TypeRolloutResumed, current.ReleaseName, "", GetSubject(last.ID))}
	case current.IsHalted() && !strings.HasPrefix(last.Detail, scope):
		names := fleetstatus.ListFailureNames(snapshot.Controller.ListFailures(snapshot.State, key.channelName, key.position))
		if current.LacksHistory {
			names = nil
		}
		return []*Event{key.newEvent(TypeRolloutHalted, current.ReleaseName, scope+fleetstatus.JoinNames(names, maxHaltNameCount), GetSubject(last.ID))}
	default:
		return nil
	}
}

// describeHaltScope returns the detail of a halt without the names of the failed servers.
func describeHaltScope(current *rollout.Rollout) string {
	if current.LacksHistory {
		return "in every rack, since the trackers have lost its state"
	}
	var racks []string
	for _, location := range slices.SortedFunc(maps.Keys(current.RackHalts), topology.Location.Compare) {
		if current.RackHalts[location] == rollout.HaltFailed {
			racks = append(racks, location.String())
		}
	}
	if current.Halt == rollout.HaltFailed {
		racks = []string{"every rack"}
	}
	return "in " + strings.Join(racks, ", ") + " after failures on "
}
