package activationstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestIsolatedServerFollowsNoRollbackThatMayBeWithdrawn(t *testing.T) {
	s := newTestServer(Config{})
	s.config.HasActivationHook = false
	s.publishRelease("v2")
	require.Equal(t, []string{"switch v2"}, s.runActions())
	s.publishRollback("v1")
	s.inputs.HasController, s.inputs.IsIsolated = false, true
	knownissue.ExpectFailure(t, "a server that is cut off finishes a rollback that a later one may have withdrawn", len(s.runActions()) > 0)
}

func TestSecondFailedCanaryRevertsAfterAFailedRollback(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActions()
	s.publishRollback("v1")
	s.failingActions = []string{"load v1", "load v3", "load v4"}
	s.runActions()
	s.inputs.Assignment.BlockedPositions = append(s.inputs.Assignment.BlockedPositions, s.channel.Active.Position)
	s.stageOnSelf("v3")
	require.Equal(t, []string{"switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
	s.stageOnSelf("v4")
	require.Contains(t, s.runActions(), "load v4")
	knownissue.ExpectFailure(t, "the server has forgotten the failed rollback, and selects no fallback", s.Current.Name == "v4")
}

func TestRetryRevertsToNoRollbackThatHasFailed(t *testing.T) {
	s := newTestServer(Config{RevertsOnFailure: true})
	s.publishRelease("v2")
	s.runActions()
	s.publishRollback("v1")
	s.failingActions = []string{"load v1", "load v3"}
	s.runActions()
	s.inputs.Assignment.BlockedPositions = []record.Position{s.channel.Active.Position}
	s.publishRelease("v3")
	require.Equal(t, []string{"switch v3", "load v3", "switch v2", "load v2"}, s.runActions())
	s.inputs.Assignment.BlockedPositions = nil // The retry ends the halt.
	s.retryHooks()
	require.Contains(t, s.runActions(), "load v3")
	knownissue.ExpectFailure(t, "the server stays on the failed rollback, although it holds v2", s.Current.Name == "v1")
}
