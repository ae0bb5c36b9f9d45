package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/test/knownissue"
)

func TestLedgerRefusesARecoveryWithoutTheAuthorityApproval(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	ledger, first := openLedger(t, t.TempDir(), fleet.Node), signChild(t, fleet.Operator, nil)
	requireAccept(t, ledger, first, true)
	recovery := signChild(t, fleet.Operator, first, startEpoch(2, first), func(state *State) { state.Trackers.Addresses = []string{"fra:7070"} })
	require.ErrorContains(t, first.CheckRecoveryApproval(fleet.Node, recovery), "has not approved")
	_, err := ledger.Accept(recovery.Envelope)
	if err != nil {
		require.ErrorContains(t, err, "has not approved")
	}
	knownissue.ExpectFailure(t, "a node adopts a recovery that a tracker would refuse for its missing approval", err == nil)
}
