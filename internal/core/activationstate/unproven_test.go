package activationstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func (s *testServer) eraseDisk() { s.Machine = Start(s.config, State{}, manifest.Digest{}, true) }

// retryHooks applies a retry-hook for the servers called names, or for all.
func (s *testServer) retryHooks(names ...string) {
	s.channel.HookRetryPosition, s.channel.HookRetrySelectors = s.advancePosition(), nil
	for _, name := range names {
		s.channel.HookRetrySelectors = append(s.channel.HookRetrySelectors, record.Selector{Server: name})
	}
}

// requireWaitForConsent requires that the server says why it waits, and returns the actions that follow a retry-hook with its name.
func (s *testServer) requireWaitForConsent(t *testing.T) []string {
	t.Helper()
	require.Empty(t, s.runActions())
	s.restartProcess()
	s.retryHooks()
	require.Empty(t, s.runActions())
	require.Contains(t, s.getReport().Reason, "retry-hook self")
	s.retryHooks("self")
	return s.runActions()
}

func TestNewDiskTakesNoOldRollbackDuringAPause(t *testing.T) {
	s := newTestServer(Config{})
	s.publishRelease("v2")
	s.publishRollback("v1")
	s.publishRelease("v3")
	s.inputs.Fleet.Limits.IsPaused = true
	s.eraseDisk()
	require.Empty(t, s.runActions())
	require.Equal(t, ReasonPaused, s.getReport().Reason)
	s.publishRollback("v1")
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
}

func TestNewDiskTakesNoFallbackBelowWhatItMayHaveLoaded(t *testing.T) {
	for _, isHistoryLost := range []bool{false, true} {
		s := newTestServer(Config{})
		position := s.publishRelease("v2").Position
		if s.inputs.Assignment.BlockedPositions = []record.Position{position}; isHistoryLost {
			s.inputs.Assignment.UnobservedPosition = position
		} else {
			s.inputs.Assignment.LoadedPosition = position
		}
		s.eraseDisk()
		require.Equal(t, []string{"switch v1", "load v1"}, s.requireWaitForConsent(t))
	}
}

func TestRestoredServerFollowsNoRollbackThatItMayHavePassed(t *testing.T) {
	s := newTestServer(Config{})
	s.publishRelease("v2")
	s.runActions()
	s.publishRollback("v1")
	s.inputs.Assignment.UnobservedPosition, s.inputs.Fleet.Limits.IsPaused = s.publishRelease("v3").Position, true
	s.restoreBackup(s.Machine)
	require.Equal(t, []string{"switch v1", "load v1"}, s.requireWaitForConsent(t))
}

func TestRestoredCanaryLoadsNoOlderReleaseOnceItsOwnIsDiscarded(t *testing.T) {
	s := newTestServer(Config{})
	s.stageOnSelf("v2")
	s.inputs.Assignment.UnobservedPosition, s.inputs.Fleet.CordonedNames = s.channel.Staged.Position, []string{"self"}
	s.restoreBackup(s.Machine)
	require.Empty(t, s.runActions())
	s.channel.Staged, s.channel.Canaries, s.inputs.Fleet.CordonedNames = s.addRelease("v3"), nil, nil
	require.Equal(t, []string{"load v1"}, s.requireWaitForConsent(t))
}

func TestRetryHookReloadsARestoredServerDuringAHalt(t *testing.T) {
	s := newTestServer(Config{})
	s.inputs.Assignment.BlockedPositions = []record.Position{s.publishRelease("v2").Position}
	s.linkedID = manifest.Digest{}
	s.restoreBackup(s.Machine)
	require.Equal(t, []string{"switch v1"}, s.runActions())
	require.Equal(t, []string{"load v1"}, s.requireWaitForConsent(t))
}

func TestRestoredServerWithoutAnyHistoryRevertsOnlyWithConsent(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.inputs.Assignment.UnobservedPosition = s.publishRelease("v3").Position
	s.restoreBackup(s.Machine)
	s.failingActions = []string{"load v2", "load v3"}
	require.Equal(t, []string{"switch v3", "load v3"}, s.runActions())
	require.Contains(t, s.getReport().Reason, "retry-hook self")
	s.retryHooks("self")
	require.Equal(t, []string{"load v3", "switch v2", "load v2", "switch v1", "load v1"}, s.runActions())
}

func TestSnapshotDuringAHookIsNoCrash(t *testing.T) {
	for hasSucceeded, expected := range map[bool][]string{true: {"load v2"}, false: {"switch v1", "load v1"}} {
		s := newTestServer(Config{RevertsOnFailure: true})
		position := s.publishRelease("v2").Position
		s.runActionsUntil("load v2")
		s.inputs.HasController = false
		for range 2 {
			s.restartProcess()
			require.Empty(t, s.runActions())
			require.Zero(t, s.getReport().FailedPosition)
			require.Contains(t, s.getReport().Reason, "waits for the trackers")
		}
		if s.inputs.HasController = true; hasSucceeded {
			s.inputs.Assignment.LoadedPosition = position
		}
		require.Equal(t, expected, s.runActions())
		require.Equal(t, hasSucceeded, s.getReport().FailedRelease == "" && s.getReport().Fault == "")
	}
}

func TestOnlyItsNameRetriesACordonedServer(t *testing.T) {
	s := newTestServer(Config{HasHealthCheck: true})
	s.inputs.Fleet.CordonedNames = []string{"self"}
	for range s.config.HealthFailureThreshold {
		s.ApplyHealthCheck("error")
	}
	s.retryHooks()
	require.Empty(t, s.runActions())
	s.retryHooks("self")
	require.Equal(t, []string{"load v1"}, s.runActions())
}

func TestMissedRollbackPrecedesTheDownloadOfTheNextRelease(t *testing.T) {
	s := newTestServer(Config{})
	s.inputs.HeldDigests = []manifest.Digest{s.Current.ManifestDigest, s.publishRelease("v2").ManifestDigest}
	s.runActions()
	s.publishRollback("v1")
	verifiedIDs := s.inputs.VerifiedIDs
	next := s.publishRelease("v3")
	s.inputs.VerifiedIDs = verifiedIDs
	require.Equal(t, []string{"switch v1", "load v1"}, s.runActions())
	s.inputs.VerifiedIDs = append(s.inputs.VerifiedIDs, next.GetID())
	require.Equal(t, []string{"switch v3", "load v3"}, s.runActions())
}

func TestFailedRevertGoesOnToAnOlderGoodRelease(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.inputs.HeldDigests = []manifest.Digest{s.Current.ManifestDigest, s.publishRelease("v2").ManifestDigest}
	s.runActions()
	s.publishRelease("v3")
	s.failingActions = []string{"load v2", "load v3"}
	require.Equal(t, []string{"switch v3", "load v3", "switch v2", "load v2", "switch v1", "load v1"}, s.runActions())
	require.Equal(t, "v3", s.getReport().FailedRelease)
}

func TestServerThatRevertedFromARollbackRevertsAgain(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRollback("v0")
	s.failingActions, s.inputs.Assignment.BlockedPositions = []string{"load v0", "load v2"}, nil
	require.Equal(t, []string{"switch v0", "load v0", "switch v1", "load v1"}, s.runActions())
	s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
	s.publishRelease("v2")
	require.Equal(t, []string{"switch v2", "load v2", "switch v1", "load v1"}, s.runActions())
}

func TestCommandOfAnotherFleetHidesNoRetry(t *testing.T) {
	s := newTestServer(Config{})
	s.CommandPosition = record.Position{Generation: 9}
	s.publishRelease("v2")
	s.failingActions = []string{"load v2"}
	s.runActions()
	s.retryHooks()
	require.Equal(t, []string{"load v2"}, s.runActions())
}

func TestCleanRestartKeepsTheSurvivedActivations(t *testing.T) {
	s := newTestServer(Config{})
	s.Stop()
	s.restartProcess()
	require.Contains(t, s.survivedPositions, s.Current.Position)
	s.restartProcess()
	require.Zero(t, s.survivedPositions)
}
