package control

import (
	"maps"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activationstate"
	"rackswarm/internal/core/rollout"
	"rackswarm/internal/format/record"
)

// history is what has really happened. Its maps are by release name, unless stated.
type history struct {
	releaseNames []string
	plans        map[string]*record.Plan
	// canaryReleases has the staged release to which a server has last switched, until another release becomes active.
	canaryReleases map[*server]string
	// attempts has the servers that have switched to each release since the last forgetAttempts.
	attempts map[string]map[*server]bool
	// loadTimes has the end of each server's first successful hook.
	loadTimes   map[string]map[*server]time.Duration
	states      map[uint64]rollout.State // by version
	wasCordoned map[string]bool          // by node name
}

func newHistory() history {
	return history{
		plans: map[string]*record.Plan{}, canaryReleases: map[*server]string{}, attempts: map[string]map[*server]bool{},
		loadTimes: map[string]map[*server]time.Duration{}, states: map[uint64]rollout.State{}, wasCordoned: map[string]bool{},
	}
}

// forgetAttempts follows a command that accepts the failures so far.
func (h *history) forgetAttempts() { clear(h.attempts) }

// listAttemptedNames returns the servers that have switched to the release, in ascending order.
func (h *history) listAttemptedNames(releaseName string) (names []string) {
	for each := range h.attempts[releaseName] {
		names = append(names, each.config.Self.Name)
	}
	slices.Sort(names)
	return names
}

func (w *world) recordLoad(source *server, releaseName string) (isFirst bool) {
	if w.loadTimes[releaseName] == nil {
		w.loadTimes[releaseName] = map[*server]time.Duration{}
	}
	if isFirst = w.loadTimes[releaseName][source] == 0; isFirst {
		w.loadTimes[releaseName][source] = w.now
	}
	return isFirst
}

// checkState requires that the members agree, and that no rollout succeeds without a successful hook.
func (w *world) checkState(state rollout.State) {
	if other, isKnown := w.states[state.Version]; isKnown {
		require.Equal(w.t, other, state)
	}
	w.states[state.Version] = state
	for _, each := range state.Channels[channelName].Rollouts {
		if each.Result == rollout.ResultSucceeded {
			require.NotEmpty(w.t, w.loadTimes[each.ReleaseName], "at %s, %s has succeeded", w.now, each.ReleaseName)
		}
	}
}

// checkAction is called before source starts action.
func (w *world) checkAction(source *server, action activationstate.Action) {
	w.t.Logf("%s: %s %s %s, to %s", w.now, source.config.Self.Name, action.Kind, action.Release.Name, source.machine.Attempt.Purpose)
	if source.machine.Attempt.Purpose != activationstate.PurposeActivate || action.Kind != activationstate.ActionSwitch {
		return
	}
	name, self := action.Release.Name, source.config.Self
	require.Positive(w.t, action.Release.Position.Compare(source.machine.Current.Position), "at %s, %s goes back to %s", w.now, self.Name, name)
	if w.attempts[name] == nil {
		w.attempts[name] = map[*server]bool{}
	}
	w.attempts[name][source] = true
	if staged := source.disk.newest.GetState().GetChannel(channelName).Staged; staged != nil && staged.Position == action.Release.Position {
		w.canaryReleases[source] = name
	} else if w.canaryReleases[source] != name {
		delete(w.canaryReleases, source)
	}
	if action.Release.IsRollback {
		return
	}
	w.checkStep(source, name)
	rack := slices.DeleteFunc(slices.Clone(w.servers), func(other *server) bool { return other.config.Self.Location != self.Location })
	activatingCount, attemptCount := 0, 0
	for _, other := range rack {
		if attempt := other.machine.Attempt; !other.isDown && attempt.NeedsGrant && attempt.Release.Position == action.Release.Position &&
			other.machine.LastGood.Name != "" && !w.committed.State.IsCordoned(other.config.Self.Name) {
			activatingCount++
		}
		if w.attempts[name][other] {
			attemptCount++
		}
	}
	if source.config.HasHooks() {
		require.LessOrEqual(w.t, activatingCount, max(len(rack)*source.config.MaxReloadPercent/100, 1), "at %s, %s activates %s", w.now, self.Name, name)
	}
	if found := w.defects[name]; found.serverName == "" && found.kind != defectNone && found.kind <= defectKillsHost && source.config.MaxFailureCount > 0 {
		require.LessOrEqual(w.t, attemptCount, source.config.MaxFailureCount, "at %s, %s activates %s", w.now, self.Name, name)
	}
}

// checkStep requires that a server of each earlier step, if possible one that the step adds, has loaded the release at least the bake duration ago.
func (w *world) checkStep(source *server, releaseName string) {
	plan := w.plans[releaseName]
	if plan == nil {
		return
	}
	stepIndex := plan.FindStepIndex(source.config.Self)
	// After a retry-hook, a release that crashes each host only once passes the bake on its merits.
	isRetried := w.defects[releaseName].kind == defectCrashesOnce && w.committed.State.GetChannel(channelName).HookRetryPosition.Compare(plan.ReleasePosition) > 0
	if found := w.defects[releaseName]; found.kind != defectNone && !isRetried && found.serverName == "" && found.delay < plan.BakeDuration/2 {
		require.Zero(w.t, stepIndex, "at %s, the bad release %s reaches %s", w.now, releaseName, source.config.Self.Name)
	}
	if source.machine.Current.Name == "" && w.canaryReleases[source] == releaseName && w.loadTimes[releaseName][source] > 0 {
		return // An emptied canary returns to its release before its step.
	}
	for earlierIndex := range stepIndex {
		isAdded := func(other *server) bool { return plan.FindStepIndex(other.config.Self) == earlierIndex }
		addsServers := slices.ContainsFunc(w.servers, func(other *server) bool {
			return isAdded(other) && !other.isDown && !w.wasCordoned[other.config.Self.Name]
		})
		require.True(w.t, slices.ContainsFunc(slices.Collect(maps.Keys(w.loadTimes[releaseName])), func(other *server) bool {
			return plan.IsInStep(other.config.Self, earlierIndex) && (isAdded(other) || !addsServers) && w.now-w.loadTimes[releaseName][other] >= plan.BakeDuration
		}), "at %s, %s activates %s before the bake of step %d", w.now, source.config.Self.Name, releaseName, earlierIndex)
	}
}
