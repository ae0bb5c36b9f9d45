package agentstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestFailedDrainOfARepeatedHookIsEnded(t *testing.T) {
	for name, test := range map[string]struct {
		isInterrupted, revertsOnFailure bool
		expected                        []string
	}{
		"repaired release":             {false, false, []string{"drain v2", "load v2"}},
		"repaired release with revert": {false, true, []string{"drain v2", "load v2"}},
		"interrupted hook":             {true, false, []string{"drain v2", "load v2"}},
		"interrupted hook with revert": {true, true, []string{"drain v2", "switch v1", "load v1"}},
	} {
		s := newTestServer(Config{HasPreActivationHook: true, RevertsOnFailure: test.revertsOnFailure})
		s.publishRelease("v2")
		s.runActionsUntil("load v2")
		s.FinishAction(Result{IsCancelled: test.isInterrupted})
		s.RequestReload()
		s.failingActions = []string{"drain v2"}
		require.Equal(t, test.expected, s.runActions(), name)
		require.False(t, s.IsDrained, name)
		require.Contains(t, s.getReport().Reason, `pre-activation hook failed for release "v2"`, name)
	}
}

func TestDrainOfAFirstReleaseIsEndedByAnotherChannel(t *testing.T) {
	for _, result := range []Result{{FailureCause: "error"}, {IsCancelled: true}} {
		s, other := newTestServer(Config{HasPreActivationHook: true}), newTestServer(Config{HasPreActivationHook: true})
		s.Machine = Start(s.config, State{}, manifest.Digest{})
		s.runActionsUntil("drain v1")
		s.inputs.Fleet.Limits.IsPaused = result.IsCancelled
		s.FinishAction(result)
		require.Equal(t, []string{"delegate-drain"}, s.runActions())
		require.Equal(t, []bool{false, true}, []bool{s.CanAdoptDrain(), other.CanAdoptDrain()})
		other.AdoptDrain(true)
		require.Equal(t, "load v1", other.startAction())
	}
}

// interruptDrain fails the drain before the release called name, or cancels it by a pause.
func (s *testServer) interruptDrain(name string, result Result) {
	s.runActionsUntil("drain " + name)
	s.inputs.Fleet.Limits.IsPaused = result.IsCancelled
	s.FinishAction(result)
}

var unfinishedResults = []Result{{FailureCause: "error"}, {IsCancelled: true}}

func TestDrainOfARestoredServerIsEndedUnlessThatTakesItBack(t *testing.T) {
	for _, result := range unfinishedResults {
		for _, hasLoaded := range []bool{false, true} {
			s := newTestServer(Config{HasPreActivationHook: true})
			if position := s.publishRelease("v2").Position; hasLoaded {
				s.inputs.Assignment.LoadedPosition = position
			}
			s.restoreBackup(s.Machine)
			s.interruptDrain("v2", result)
			if !hasLoaded {
				require.Equal(t, []string{"load v1"}, s.runActions(), result)
				continue
			}
			require.Empty(t, s.runActions(), result)
			require.Contains(t, s.getReport().Reason, "stays drained")
			s.inputs.Fleet.Limits.IsPaused = false
			s.retryHooks()
			require.Equal(t, []string{"drain v2", "switch v2", "load v2"}, s.runActions(), result)
		}
	}
}

// newServerWithoutHistory returns a server whose symlink names v1, and whose fleet has published only the release called activeName.
func newServerWithoutHistory(activeName string) *testServer {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.Machine, s.channel = Start(s.config, State{}, s.linkedID), record.Channel{}
	s.inputs.LinkedDigest, s.inputs.HeldDigests = s.linkedID, []manifest.Digest{s.linkedID}
	s.publishRelease(activeName)
	return s
}

func TestDrainWithoutAHistoryIsEndedForTheSymlink(t *testing.T) {
	for _, result := range unfinishedResults {
		for activeName, expectedName := range map[string]string{"v1": "v1", "v2": manifest.ComputeDigest([]byte("v1")).String()} {
			s := newServerWithoutHistory(activeName)
			s.interruptDrain(activeName, result)
			require.Equal(t, []string{"load " + expectedName}, s.runActions())
			require.False(t, s.IsDrained)
			require.Equal(t, !result.IsCancelled, s.getReport().FailedRelease == activeName)
		}
	}
}

func TestDrainWithoutAHistoryThatCannotEndIsReported(t *testing.T) {
	for expectedReason, injectFault := range map[string]func(*testServer){
		"is not verified": func(s *testServer) { s.inputs.HeldDigests = nil },
		"a later release": func(s *testServer) { s.inputs.Assignment.LoadedPosition = s.advancePosition() },
		"hook has failed": func(s *testServer) { s.failingActions = []string{"load v1"} },
	} {
		s := newServerWithoutHistory("v1")
		s.interruptDrain("v1", Result{IsCancelled: true})
		injectFault(s)
		require.Equal(t, s.failingActions, s.runActions(), expectedReason)
		require.Regexp(t, "stays drained.*"+expectedReason, s.getReport().Reason)
	}
}

func TestRemovedChannelDelegatesTheDrainOfItsFailedHook(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.publishRelease("v2")
	s.failingActions = []string{"load v2"}
	require.Equal(t, []string{"drain v2", "switch v2", "load v2"}, s.runActions())
	inputs := s.getInputs()
	inputs.Fleet.Channels, inputs.HasDrainAdopter = nil, true
	require.Equal(t, ActionDelegateDrain, s.Decide(inputs).Kind)
	s.FinishAction(Result{})
	require.Zero(t, s.Decide(inputs))
}

func TestRemovedChannelDoesNotAdoptItsOwnDrain(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.publishRelease("v2")
	s.runActionsUntil("load v2")
	s.FinishAction(Result{IsCancelled: true})
	inputs := s.getInputs()
	inputs.Fleet.Channels = nil
	require.Equal(t, ActionDelegateDrain, s.Decide(inputs).Kind)
	require.False(t, s.CanAdoptDrain())
}

func TestDrainWithoutAnAdopterIsRemembered(t *testing.T) {
	for name, endDrain := range map[string]func(*testServer){
		"adopter": func(s *testServer) {
			s.inputs.HasDrainAdopter = true
			require.Equal(t, []string{"delegate-drain"}, s.runActions())
		},
		"cordon": func(s *testServer) {
			s.inputs.Fleet.CordonedNames = []string{s.config.Self.Name}
			require.Empty(t, s.runActions())
		},
		"own hook": func(s *testServer) {
			s.publishRelease("v2")
			require.Equal(t, []string{"drain v2", "switch v2", "load v2"}, s.runActions())
		},
	} {
		s := newTestServer(Config{HasPreActivationHook: true})
		s.Machine = Start(s.config, State{}, manifest.Digest{})
		s.interruptDrain("v1", Result{FailureCause: "error"})
		require.Equal(t, "delegate-drain", s.startAction())
		s.FinishAction(Result{FailureCause: "no adopter"})
		s.Machine = Start(s.config, s.State, manifest.Digest{})
		require.Empty(t, s.runActions(), name)
		require.True(t, s.HasOrphanedDrain(), name)
		endDrain(s)
		require.False(t, s.HasFailedUndrain || s.IsDrained, name)
	}
}

func TestFailedReleaseKeepsItsServerDrainedBesideAnAdopter(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.publishRelease("v2")
	s.failingActions, s.inputs.HasDrainAdopter = []string{"load v2"}, true
	require.Equal(t, []string{"drain v2", "switch v2", "load v2"}, s.runActions())
}

func TestDrainThatMayHaveEndedIsAdoptedUnderAGrant(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.AdoptDrain(false)
	inputs := s.getInputs()
	inputs.Assignment.Grant.Position = record.Position{}
	require.Zero(t, s.Decide(inputs))
	require.Equal(t, []string{"drain v1", "load v1"}, s.runActions())
}

func TestHealthCheckEndsNoDrain(t *testing.T) {
	s := newTestServer(Config{})
	s.config.HasActivationHook, s.config.HasHealthCheck, s.config.HealthFailureThreshold = false, true, 1
	s.Machine = Start(s.config, State{HasFailedUndrain: true}, manifest.Digest{})
	s.publishRelease("v2")
	require.Equal(t, []string{"switch v2", "load v2"}, s.runActions())
	require.True(t, s.HasOrphanedDrain())
}

func TestAdoptedDrainIsRememberedUntilItsHookSucceeds(t *testing.T) {
	s := newTestServer(Config{HasPreActivationHook: true})
	s.AdoptDrain(false)
	require.True(t, s.HasFailedUndrain)
	require.False(t, s.HasOrphanedDrain())
	removed := s.Machine
	removed.isChannelRemoved = true
	require.True(t, removed.HasOrphanedDrain())
	require.Equal(t, []string{"drain v1", "load v1"}, s.runActions())
	require.False(t, s.HasFailedUndrain)
}

func TestSkippedDrainKeepsAnEarlierOne(t *testing.T) {
	for _, wasDrained := range []bool{false, true} {
		s := newTestServer(Config{HasPreActivationHook: true})
		s.publishRelease("v2")
		s.IsDrained = wasDrained
		require.Equal(t, "drain v2", s.startGrantedAction())
		s.FinishAction(Result{FailureCause: "the write hangs", IsDrainSkipped: true})
		require.Equal(t, wasDrained, s.startAction() == "load v1")
	}
}

func TestRepetitionWhoseDrainFailsBeforeItsStartWaitsForARetry(t *testing.T) {
	for _, hasReverted := range []bool{false, true} {
		s := newTestServer(Config{HasPreActivationHook: true, RevertsOnFailure: true})
		if hasReverted {
			s.publishRelease("v2")
			s.failingActions = []string{"load v2"}
			s.runActions()
			s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
		}
		s.RequestReload()
		s.runActionsUntil("drain v1")
		s.FinishAction(Result{FailureCause: "write timeout", IsDrainSkipped: true})
		s.inputs.Assignment.Grant.Position = s.Current.Position // The controller has yet to see the failure.
		require.Empty(t, s.startAction())
		require.Zero(t, s.getReport().AwaitedPosition)
		require.Contains(t, s.getReport().Reason, "write timeout")

		s.retryHooks()
		require.Equal(t, []string{"drain v1", "load v1"}, s.runActions())
		require.Zero(t, s.Failure)
	}
}
