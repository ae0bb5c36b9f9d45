package activationstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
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
		s.ApplyRepair()
		s.failingActions = []string{"drain v2"}
		require.Equal(t, test.expected, s.runActions(), name)
		require.False(t, s.IsDrained, name)
		require.Contains(t, s.getReport().Reason, `pre-activation hook failed for release "v2"`, name)
	}
}

func TestDrainOfAFirstReleaseIsEndedByAnotherChannel(t *testing.T) {
	for _, result := range []Result{{FailureCause: "error"}, {IsCancelled: true}} {
		s, other := newTestServer(Config{HasPreActivationHook: true}), newTestServer(Config{HasPreActivationHook: true})
		s.Machine = Start(s.config, State{}, manifest.Digest{}, false)
		s.runActionsUntil("drain v1")
		s.inputs.Fleet.Limits.IsPaused = result.IsCancelled
		s.FinishAction(result)
		require.Equal(t, []string{"delegate-drain"}, s.runActions())
		require.Equal(t, []bool{false, true}, []bool{s.CanAdoptDrain(), other.CanAdoptDrain()})
		other.AdoptDrain()
		require.Equal(t, "load v1", other.startAction())
	}
}
