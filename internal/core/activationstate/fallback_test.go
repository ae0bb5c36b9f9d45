package activationstate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"rackswarm/internal/format/record"
)

// newServerAfterFailedRollback returns a server that has reverted to v2 from a rollback to v1, which the controller blocks.
func newServerAfterFailedRollback(t *testing.T) *testServer {
	t.Helper()
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActions()
	s.publishRollback("v1")
	s.failingActions = []string{"load v1", "load v3", "load v4"}
	require.Equal(t, []string{"switch v1", "load v1", "switch v2", "load v2"}, s.runActions())
	s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
	return s
}

func TestSecondFailedCanaryRevertsAfterAFailedRollback(t *testing.T) {
	s := newServerAfterFailedRollback(t)
	for _, name := range []string{"v3", "v4"} {
		s.stageOnSelf(name)
		require.Equal(t, []string{"switch " + name, "load " + name, "switch v2", "load v2"}, s.runActions())
	}
}

func TestRetryRevertsToNoRollbackThatHasFailed(t *testing.T) {
	s := newServerAfterFailedRollback(t)
	s.publishRelease("v3")
	require.Equal(t, []string{"switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
	s.inputs.Assignment.BlockedPositions = nil // The retry ends the halt.
	s.retryHooks()
	require.Equal(t, []string{"switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
}

func TestRollbackThatSucceedsOnRetryWithdrawsItsPredecessor(t *testing.T) {
	s := newServerAfterFailedRollback(t)
	s.inputs.HeldDigests = append(s.inputs.HeldDigests, s.Current.ManifestDigest)
	s.inputs.Assignment.BlockedPositions, s.failingActions = nil, nil
	s.retryHooks()
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
	s.publishRelease("v3")
	s.failingActions = []string{"load v1", "load v3"}
	require.Equal(t, []string{"switch v3", "load v3", "switch v1", "load v1"}, s.runActions())
}

func TestLaterRollbackBindsAServerThatHasSkippedOne(t *testing.T) {
	s := newServerAfterFailedRollback(t)
	s.publishRollback("v0")
	s.publishRelease("v3")
	require.Equal(t, []string{"switch v3", "load v3", "switch v0", "load v0"}, s.runActions())
}

func TestMissedGoodReleasePrecedesTheOneThatASkippedRollbackHasWithdrawn(t *testing.T) {
	s := newServerAfterFailedRollback(t)
	s.publishRelease("missed")
	s.publishRelease("v3")
	require.Equal(t, []string{"switch v3", "load v3", "switch missed", "load missed"}, s.runActions())
}

func TestHaltedRollbackLeavesTheRunningReleaseAsTheFallback(t *testing.T) {
	for name, hasLoadedRollback := range map[string]bool{"halt": false, "block snapshot from before the rollback": true} {
		s := newTestServer(Config{RevertsOnFailure: true})
		s.publishRelease("v2")
		s.runActions()
		s.publishRollback("v1")
		s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
		expected := []string{"switch v3", "load v3", "switch v2", "load v2"}
		if hasLoadedRollback {
			s.inputs.Assignment.LoadedPosition, expected = s.channel.Active.Position, []string{"switch v3", "load v3", "switch v1", "load v1"}
		}
		s.publishRelease("v3")
		s.failingActions = []string{"load v3"}
		require.Equal(t, expected, s.runActions(), name)
	}
}

// The hook of each release either always fails or always succeeds, and the server is present for every command.
func TestRandomCommandsLeaveAServerOnItsLastGoodRelease(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, names := newTestServer(Config{RevertsOnFailure: true}), []string{"v1"}
		addName := func() string {
			names = append(names, fmt.Sprint("v", len(names)+1))
			name := names[len(names)-1]
			if rapid.Bool().Draw(t, "isFailing") {
				s.failingActions = append(s.failingActions, "load "+name)
			}
			return name
		}
		for range rapid.IntRange(1, 20).Draw(t, "commandCount") {
			switch rapid.SampledFrom([]string{"publish", "stage", "rollback", "retry-hook", "restart"}).Draw(t, "command") {
			case "publish":
				s.channel.Staged = nil
				s.publishRelease(addName())
			case "stage":
				s.stageOnSelf(addName())
			case "rollback":
				s.channel.Staged = nil
				s.publishRollback(rapid.SampledFrom(names).Draw(t, "target"))
			case "retry-hook":
				s.inputs.Assignment.BlockedPositions = nil
				s.retryHooks()
			default:
				s.restartProcess()
			}
			previousName, actions := s.Current.Name, s.runActions()
			if index := slices.IndexFunc(actions, func(action string) bool { return slices.Contains(s.failingActions, action) }); index >= 0 {
				require.Equal(t, []string{"switch " + previousName, "load " + previousName}, actions[index+1:])
			}
			require.True(t, s.isLoaded(), s.getReport().Reason)
			if s.Failure != (Failure{}) {
				s.inputs.Assignment.BlockedPositions = append(s.inputs.Assignment.BlockedPositions, s.Failure.ReleasePosition)
			}
		}
	})
}

func TestRevertReportsAMissingHolderOnlyForAReleaseThatTheServerLacks(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	heldDigest := s.Current.ManifestDigest
	s.publishRelease("v2")
	s.runActionsUntil("load v2")
	s.FinishAction(Result{FailureCause: "exit status 1"})
	require.Contains(t, s.getReport().Reason, "which a reachable node must hold")
	s.inputs.HeldDigests = append(s.inputs.HeldDigests, heldDigest)
	require.Equal(t, `activation hook failed for release "v2": exit status 1; it reverts to its own copy of release "v1"`, s.getReport().Reason)
}

func TestRepeatedRollbackKeepsTheFallbackOfARunningHook(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActions()
	s.publishRollback("v1")
	s.runActionsUntil("load v1")
	s.publishRollback("v1")
	require.Equal(t, "cancel", s.startGrantedAction())
	s.FinishAction(Result{IsCancelled: true})
	s.failingActions = []string{"load v1"}
	require.Equal(t, []string{"switch v1", "load v1", "switch v2", "load v2"}, s.runActions())
}

func TestFailedRevertToAMissedRollbackReturnsToTheLastGoodRelease(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActions()
	s.publishRollback("v1")
	s.publishRelease("v3")
	s.failingActions = []string{"load v1", "load v3"}
	require.Equal(t, []string{"switch v3", "load v3", "switch v1", "load v1", "switch v2", "load v2"}, s.runActions())
	s.retryHooks()
	require.Equal(t, []string{"switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
}

func TestOutdatedDiskSkipsNoRollbackThatHasSucceededSince(t *testing.T) {
	for name, test := range map[string]struct {
		isRestored, hasLoaded, isUnobserved bool
		expectedName                        string
	}{
		"backup":                        {isRestored: true, hasLoaded: true, expectedName: "v1"},
		"block snapshot":                {hasLoaded: true, expectedName: "v1"},
		"backup and emptied trackers":   {isRestored: true, isUnobserved: true, expectedName: "v1"},
		"backup without a later change": {isRestored: true, expectedName: "v2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newServerAfterFailedRollback(t)
			if test.hasLoaded {
				s.inputs.Assignment.BlockedPositions, s.inputs.Assignment.LoadedPosition = nil, s.channel.Active.Position
			}
			if test.isUnobserved {
				s.inputs.Assignment.BlockedPositions, s.inputs.Assignment.UnobservedPosition = nil, s.channel.Active.Position
			}
			if test.isRestored {
				s.restoreBackup(s.Machine)
			}
			s.publishRelease("v4")
			s.failingActions = []string{"load v4"}
			require.Equal(t, []string{"switch v4", "load v4", "switch " + test.expectedName, "load " + test.expectedName}, s.runActions())
		})
	}
}

func TestServerThatHasRevertedBelowItsLastGoodReleaseTrustsItsDisk(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	for _, name := range []string{"v2", "v3"} {
		s.inputs.HeldDigests = append(s.inputs.HeldDigests, s.publishRelease(name).ManifestDigest)
		s.runActions()
	}
	s.inputs.Assignment.LoadedPosition = s.channel.Active.Position
	s.failingActions = []string{"load v3", "load v4", "load v5"}
	s.publishRelease("v4")
	require.Equal(t, []string{"switch v4", "load v4", "switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
	s.publishRollback("v3")
	require.Equal(t, []string{"switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
	s.restartProcess()
	s.publishRelease("v5")
	require.Equal(t, []string{"switch v5", "load v5", "switch v2", "load v2"}, s.runActions())
}

func TestServerThatHasRevertedBelowItsLastGoodReleaseReturnsToItAfterAMissedRollback(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	for _, name := range []string{"v2", "v3"} {
		s.inputs.HeldDigests = append(s.inputs.HeldDigests, s.publishRelease(name).ManifestDigest)
		s.runActions()
	}
	s.inputs.Assignment.LoadedPosition = s.channel.Active.Position
	s.failingActions = []string{"load v3", "load v4", "load v5"}
	s.publishRelease("v4")
	require.Equal(t, []string{"switch v4", "load v4", "switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
	s.publishRollback("v3")
	s.inputs.HeldDigests = append(s.inputs.HeldDigests, s.publishRelease("v5").ManifestDigest)
	require.Equal(t, []string{"switch v5", "load v5", "switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
}

func TestFailedRevertGoesOnToTheHeldFallbackOfAPlan(t *testing.T) {
	for name, test := range map[string]struct {
		isHeld, isBlocked bool
		expected          []string
	}{
		"held":    {isHeld: true, expected: []string{"switch v1", "load v1"}},
		"deleted": {expected: []string{}},
		"blocked": {isHeld: true, isBlocked: true, expected: []string{}},
	} {
		s := newTestServer(Config{RevertsOnFailure: true})
		s.config.RetainedCount = 2
		fallback := s.channel.Active
		s.publishRelease("v2")
		s.runActions()
		s.channel.Plan = &record.Plan{ReleasePosition: s.publishRelease("v3").Position, Fallback: fallback}
		if test.isHeld {
			s.inputs.HeldDigests = append(s.inputs.HeldDigests, fallback.ManifestDigest)
		}
		if test.isBlocked {
			s.inputs.Assignment.BlockedPositions = []record.Position{fallback.Position}
		}
		s.failingActions = []string{"load v2", "load v3"}
		require.Equal(t, append([]string{"switch v3", "load v3", "switch v2", "load v2"}, test.expected...), s.runActions(), name)
	}
}

func TestFailedRevertPrefersARetainedReleaseToTheFallbackOfAPlan(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	retained := s.channel.Active
	skipped := s.publishRelease("v2")
	s.publishRelease("v3")
	require.Equal(t, []string{"switch v3", "load v3"}, s.runActions())
	s.channel.Plan = &record.Plan{ReleasePosition: s.publishRelease("v4").Position, Fallback: skipped}
	s.inputs.HeldDigests = append(s.inputs.HeldDigests, retained.ManifestDigest, skipped.ManifestDigest)
	s.failingActions = []string{"load v2", "load v3", "load v4"}
	require.Equal(t, []string{"switch v4", "load v4", "switch v3", "load v3", "switch v1", "load v1"}, s.runActions())
}
