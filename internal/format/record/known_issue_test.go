package record

import (
	"testing"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/test/knownissue"
)

func TestLedgerRefusesARecordThatNoTrackerHasCommitted(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	ledger, first := openLedger(t, t.TempDir(), fleet.Node), signChild(t, fleet.Operator, nil)
	requireAccept(t, ledger, first, true)
	isNewer, _ := ledger.Accept(signChild(t, fleet.Operator, first).Envelope)
	knownissue.ExpectFailure(t, "a node that has missed a rotation adopts any child that the replaced key has signed, from any peer", isNewer)
}
