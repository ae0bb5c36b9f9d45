package record

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/credentials/credentialstest"
)

func openLedger(tb testing.TB, directory string, node *credentials.Credentials) *Ledger {
	tb.Helper()
	ledger, err := OpenLedger(directory, node)
	require.NoError(tb, err)
	return ledger
}

func signAt(t *testing.T, operator *credentials.Credentials, sequence uint64) *Record {
	t.Helper()
	return signState(t, operator, State{Position: Position{Sequence: sequence}})
}

func requireAccept(tb testing.TB, ledger *Ledger, candidate *Record, expectedIsNewer bool) {
	tb.Helper()
	isNewer, err := ledger.Accept(candidate.Envelope)
	require.NoError(tb, err)
	require.Equal(tb, expectedIsNewer, isNewer)
}

func TestLedgerNeverMovesBackwards(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	ledger := openLedger(t, directory, fleet.Node)
	require.Nil(t, ledger.GetNewest())
	older, newer := signAt(t, fleet.Operator, 9), signAt(t, fleet.Operator, 10)

	changed := ledger.WatchChanges()
	requireAccept(t, ledger, older, true)
	<-changed
	requireAccept(t, ledger, newer, true)
	changed = ledger.WatchChanges()
	requireAccept(t, ledger, newer, false)
	requireAccept(t, ledger, older, false)
	require.Equal(t, changed, ledger.WatchChanges())

	reopened := openLedger(t, directory, fleet.LoadNode(t))
	requireAccept(t, reopened, older, false)
	require.Equal(t, []*Record{older, newer}, reopened.ListHistory())
}

func TestLedgerConvergesForAnyArrivalOrder(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	var records []*Record
	for generation := range uint64(2) {
		operator := issueOperator(t, fleet, generation+1)
		for index := range uint64(6) {
			records = append(records, signState(t, operator, State{Position: Position{Sequence: 1 + index/2, Nonce: index % 2}}))
		}
	}
	for seed := range uint64(20) {
		ledger := openLedger(t, t.TempDir(), fleet.LoadNode(t))
		var senders sync.WaitGroup
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(records)) {
			senders.Go(func() {
				_, err := ledger.Accept(records[index].Envelope)
				assert.NoError(t, err)
			})
		}
		senders.Wait()
		require.Equal(t, records[len(records)-1], ledger.GetNewest(), "seed %d", seed)
		require.True(t, slices.IsSortedFunc(ledger.ListHistory(), ComparePositions), "seed %d", seed)
	}
}

func TestRotationOutranksStolenKey(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	stolen := signAt(t, fleet.Operator, math.MaxUint64)
	ledger := openLedger(t, directory, fleet.Node)
	requireAccept(t, ledger, stolen, true)

	// The node misses the records of generation 2 altogether.
	requireAccept(t, ledger, signAt(t, issueOperator(t, fleet, 3), 1), true)
	requireAccept(t, ledger, stolen, false)
	require.ErrorIs(t, fleet.Node.CheckNotRevoked(fleet.Operator.GetIdentity()), credentials.ErrRevoked)

	restarted := fleet.LoadNode(t)
	requireAccept(t, openLedger(t, directory, restarted), stolen, false)
	require.ErrorIs(t, restarted.CheckNotRevoked(fleet.Operator.GetIdentity()), credentials.ErrRevoked)
}

func TestPruningBoundsHistoryAndKeepsRevocations(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	list, err := fleet.Authority.ExtendRevocationList([]string{"1f"})
	require.NoError(t, err)
	ledger := openLedger(t, directory, fleet.Node)
	for sequence := uint64(1); sequence <= MaxHistoryCount+10; sequence++ {
		state := State{Position: Position{Sequence: sequence}}
		if sequence <= 3 {
			state.RevocationList = list
		}
		requireAccept(t, ledger, signState(t, fleet.Operator, state), true)
	}

	restarted := fleet.LoadNode(t)
	history := openLedger(t, directory, restarted).ListHistory()
	require.Len(t, history, MaxHistoryCount+1)
	require.Equal(t, uint64(3), history[0].State.Position.Sequence)
	require.ErrorIs(t, restarted.CheckNotRevoked(credentials.Identity{Serial: "1f"}), credentials.ErrRevoked)
}

func TestOpenLedgerSkipsDamagedFile(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	ledger := openLedger(t, directory, fleet.Node)
	older, newer := signAt(t, fleet.Operator, 1), signAt(t, fleet.Operator, 2)
	requireAccept(t, ledger, older, true)
	requireAccept(t, ledger, newer, true)
	require.NoError(t, os.Truncate(ledger.buildPath(newer.State.Position), 10))

	reopened := openLedger(t, directory, fleet.Node)
	require.Equal(t, older, reopened.GetNewest())
	requireAccept(t, reopened, newer, true)
}

func TestOpenLedgerRefusesAnotherFleet(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	requireAccept(t, openLedger(t, directory, fleet.Node), signAt(t, fleet.Operator, 1), true)

	_, err := OpenLedger(directory, credentialstest.NewFleet(t).Node)
	require.ErrorIs(t, err, credentials.ErrForeignFleet)
}

func TestOpenLedgerSkipsDamagedSignerCertificate(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	ledger := openLedger(t, directory, fleet.Node)
	only := signAt(t, fleet.Operator, 1)
	envelope, _, err := parseEnvelope(only.Envelope)
	require.NoError(t, err)
	damaged := slices.Clone(only.Envelope)
	damaged[len(envelope.GetPayload())-1] ^= 1 // the payload ends with the authority's signature
	require.NoError(t, os.WriteFile(ledger.buildPath(only.State.Position), damaged, 0o600))

	require.Nil(t, openLedger(t, directory, fleet.Node).GetNewest())
}

func TestAcceptPublishesNothingOnDiskError(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), filepath.Join(t.TempDir(), "records")
	ledger := openLedger(t, directory, fleet.Node)
	candidate := signAt(t, fleet.Operator, 1)
	require.NoError(t, os.Remove(directory))
	require.NoError(t, os.WriteFile(directory, nil, 0o600))

	_, err := ledger.Accept(candidate.Envelope)
	require.ErrorIs(t, err, syscall.ENOTDIR)
	require.NotErrorIs(t, err, ErrInvalid)
	require.Nil(t, ledger.GetNewest())

	require.NoError(t, os.Remove(directory))
	requireAccept(t, ledger, candidate, true)
}

func TestLedgerRefusesARecoveryWithoutTheAuthorityApproval(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	ledger, first := openLedger(t, t.TempDir(), fleet.Node), signChild(t, fleet.Operator, nil)
	requireAccept(t, ledger, first, true)
	moveGroup := func(state *State) { state.Trackers.Addresses = []string{"fra:7070"} }
	_, err := ledger.Accept(signChild(t, fleet.Operator, first, startEpoch(2, first), moveGroup).Envelope)
	require.ErrorIs(t, err, ErrInvalid)
	require.ErrorContains(t, err, "has not approved")
	requireAccept(t, ledger, signChild(t, fleet.Operator, first, startEpoch(2, first), moveGroup, func(state *State) { state.ApproveRecovery(fleet.Authority) }), true)
}
