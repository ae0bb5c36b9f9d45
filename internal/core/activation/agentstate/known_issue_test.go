package agentstate

import (
	"testing"

	"github.com/stretchr/testify/require"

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
