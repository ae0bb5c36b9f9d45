package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/format/record"
)

// history is what has really happened. Its maps are by release name, unless stated.
type history struct {
	releaseNames []string
	// loadCounts has the number of successful hooks of each server.
	loadCounts map[string]map[*server]int
	// bakeTimes has each server's longest time with a running agent and a healthy service.
	bakeTimes map[string]map[*server]time.Duration
	// switched has the servers that have switched to each release.
	switched map[string]map[*server]bool
	states   map[uint64]rollout.State // by version
	// haltCommands has, by the position of a release, the commands under which a pass has last halted it.
	haltCommands map[record.Position]string
}

func newHistory() history {
	return history{
		loadCounts: map[string]map[*server]int{}, bakeTimes: map[string]map[*server]time.Duration{}, switched: map[string]map[*server]bool{},
		states: map[uint64]rollout.State{}, haltCommands: map[record.Position]string{},
	}
}

func getOrCreate[T any](byRelease map[string]map[*server]T, releaseName string) map[*server]T {
	if byRelease[releaseName] == nil {
		byRelease[releaseName] = map[*server]T{}
	}
	return byRelease[releaseName]
}

// listSwitchedNames returns the servers that have switched to v2, in ascending order.
func (h *history) listSwitchedNames() (names []string) {
	for each := range h.switched["v2"] {
		names = append(names, each.config.Self.Name)
	}
	slices.Sort(names)
	return names
}

func (w *world) recordLoad(source *server, releaseName string) (isFirst bool) {
	getOrCreate(w.loadCounts, releaseName)[source]++
	return w.loadCounts[releaseName][source] == 1
}

func (w *world) recordHealth(source *server) {
	times := getOrCreate(w.bakeTimes, source.servedName)
	times[source] = max(times[source], w.now-source.healthySince)
}

// checkState requires that the members agree on each committed state.
func (w *world) checkState(state rollout.State) {
	if other, isKnown := w.states[state.Version]; isKnown {
		require.Equal(w.t, other, state)
	}
	w.states[state.Version] = state
}

// checkDecision is called with each change that a leader proposes.
func (w *world) checkDecision(previous, next rollout.State, input rollout.Input) {
	for _, after := range next.Channels[channelName].Rollouts {
		if before := previous.Channels[channelName].FindRollout(after.Position); before != nil {
			w.checkHalt(before, after, input)
			w.checkSteps(before, after, input.Fleet.GetChannel(channelName).GetPlan())
		}
	}
}

// checkHalt requires that a halt ends only after a command, and that it admits only servers which have already attempted the release.
func (w *world) checkHalt(before, after *rollout.Rollout, input rollout.Input) {
	channel := input.Fleet.GetChannel(channelName)
	commands := fmt.Sprint(channel.HaltClearedPosition, channel.HookRetryPosition, input.Fleet.CordonedNames, channel.Active.Position)
	if !before.IsHalted() && after.IsHalted() {
		w.haltCommands[after.Position] = commands
	}
	if before.IsHalted() && !after.IsHalted() && !before.LacksHistory {
		require.NotEqual(w.t, w.haltCommands[after.Position], commands, "at %s, the halt of %s ends without a command", w.now, after.ReleaseName)
	}
	for _, listed := range input.Servers[channelName] {
		entry, report := after.Entries[listed.Name], listed.Report
		isNewGrant := entry.Phase == rollout.PhaseGranted && before.Entries[listed.Name].Phase == rollout.PhaseNone && !report.IsActivating
		isFirstRelease := after.Result == rollout.ResultSucceeded && report.RunningName == ""
		if isNewGrant && !isFirstRelease && report.RunningPosition != after.Position {
			require.Zero(w.t, after.GetHalt(listed.Location), "at %s, %s is granted %s during a halt", w.now, listed.Name, after.ReleaseName)
		}
	}
}

// checkSteps requires that each step that has passed has a server with a real, uninterrupted bake, and none that it should have awaited without one.
func (w *world) checkSteps(before, after *rollout.Rollout, plan *record.Plan) {
	if plan == nil || plan.ReleasePosition != after.Position || before.Result != rollout.ResultNone {
		return
	}
	endIndex := after.StepIndex
	if after.Result == rollout.ResultSucceeded {
		endIndex++
	}
	isTolerated := func(each *server) bool { return each.isDown && plan.MaxFailureCount > 0 }
	for stepIndex := before.StepIndex; stepIndex < endIndex; stepIndex++ {
		require.True(w.t, slices.ContainsFunc(w.servers, func(each *server) bool {
			return plan.IsInStep(each.config.Self, stepIndex) && w.bakeTimes[after.ReleaseName][each] >= plan.BakeDuration-oneWayDelay
		}), "at %s, step %d of %s passes without a bake", w.now, stepIndex, after.ReleaseName)
		for _, each := range w.servers {
			if entry := after.Entries[each.config.Self.Name]; entry.Phase == rollout.PhaseLoaded && !entry.IsLate && entry.StepIndex <= stepIndex && !isTolerated(each) {
				require.GreaterOrEqual(w.t, w.bakeTimes[after.ReleaseName][each], plan.BakeDuration-oneWayDelay, "at %s, step %d passes without %s", w.now, stepIndex, each.config.Self.Name)
			}
		}
	}
}

// checkAction is called before source starts action.
func (w *world) checkAction(source *server, action agentstate.Action) {
	attempt, name := source.machine.Attempt, source.config.Self.Name
	w.t.Logf("%s: %s %s %s, to %s", w.now, name, action.Kind, action.Release.Name, attempt.Purpose)
	switch {
	case action.Kind == agentstate.ActionSwitch && attempt.Purpose == agentstate.PurposeActivate:
		require.Positive(w.t, action.Release.Position.Compare(source.machine.Current.Position), "at %s, %s goes back to %s", w.now, name, action.Release.Name)
		getOrCreate(w.switched, action.Release.Name)[source] = true
	case action.Kind == agentstate.ActionSwitch && attempt.Purpose == agentstate.PurposeRevert:
		require.True(w.t, source.config.RevertsOnFailure, "at %s, %s reverts without consent", w.now, name)
	case action.Kind != agentstate.ActionDrain && action.Kind != agentstate.ActionLoad:
	case source.servedName != "":
		w.checkRackLimit(source, action.Release)
	}
}

// checkRackLimit is called before source, which is in service, starts a hook for release. It applies
// the limit to the whole rack, and to the subscribers of the second channel if the server is one.
func (w *world) checkRackLimit(source *server, release agentstate.Release) {
	rack := slices.DeleteFunc(slices.Clone(w.servers), func(other *server) bool { return other.config.Self.Location != source.config.Self.Location })
	agent, groups := w.findServer(source.config.Self.Name), [][]*server{rack}
	if agent.second != nil {
		if agent.isDrained || agent.second.isDrained {
			return // It is out of service already.
		}
		groups = append(groups, slices.DeleteFunc(slices.Clone(rack), func(other *server) bool { return other.second == nil }))
	}
	for _, group := range groups {
		var drainedNames []string
		for _, other := range group {
			if slices.ContainsFunc(other.listChannels(), func(each *server) bool { return (each == source || each.isDrained) && each.takesSlot(source, release) }) {
				drainedNames = append(drainedNames, other.config.Self.Name)
			}
		}
		require.LessOrEqual(w.t, len(drainedNames), max(len(group)*source.config.MaxReloadPercent/100, 1), "at %s, these servers are out of service: %s", w.now, drainedNames)
	}
}

// takesSlot reports whether the present activation of s counts against the hook of source for release.
func (s *server) takesSlot(source *server, release agentstate.Release) bool {
	fleet := s.world.committed.State
	isCounted := !s.isDisturbed || s.world.hasOnlyHarmlessFaults && s == source
	if s.world.hasOnlyHarmlessFaults && s.drainRelease.Position == fleet.GetChannel(s.config.Channel).Active.Position {
		isCounted = isCounted || !release.IsRollback || s.drainRelease.Position == release.Position
	}
	return isCounted && s.machine.LastGood.Name != "" && !s.wasUnhealthy && !fleet.IsCordoned(s.config.Self.Name)
}
