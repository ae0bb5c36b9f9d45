package record

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

// signChild returns a child of parent in the group with ID 1.
func signChild(t *testing.T, fleet *credentialstest.Fleet, parent *Record) *Record {
	t.Helper()
	position, err := ComputeNextPosition(fleet.Operator, parent.GetState().Position)
	require.NoError(t, err)
	return signState(t, fleet.Operator, State{Position: position, ParentDigest: parent.GetDigest(), Trackers: TrackerGroup{ID: 1}})
}

func TestLedgerRefusesTheCompetitorOfItsNewestRecord(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	parent := signChild(t, fleet, nil)
	siblings := []*Record{signChild(t, fleet, parent), signChild(t, fleet, parent)}
	for index, first := range siblings {
		ledger := openLedger(t, t.TempDir(), fleet.Node)
		requireAccept(t, ledger, first, true)
		require.True(t, ledger.HasSibling(siblings[1-index].State.Position))
		_, err := ledger.Accept(siblings[1-index].Envelope)
		require.ErrorIs(t, err, ErrForked)
		require.Equal(t, first, ledger.GetNewest())
	}
}

func TestAnotherHistoryIsRefusedUntilTheNextEpoch(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	root := signChild(t, fleet, nil)
	own, other := signChild(t, fleet, root), signChild(t, fleet, root)
	for name, higher := range map[string]*Record{
		"child of a competitor":  signChild(t, fleet, other),
		"another group":          signState(t, fleet.Operator, State{Position: Position{Sequence: 9}, Trackers: TrackerGroup{ID: 2}}),
		"record without a group": signAt(t, fleet.Operator, 9),
	} {
		t.Run(name, func(t *testing.T) {
			ledger := openLedger(t, t.TempDir(), fleet.Node)
			requireAccept(t, ledger, own, true)
			require.NoError(t, ledger.CheckFork())
			_, err := ledger.Accept(higher.Envelope)
			require.ErrorIs(t, err, ErrForked)
			require.ErrorIs(t, ledger.CheckFork(), ErrForked)
			require.Equal(t, []*Record{own, higher}, []*Record{ledger.GetNewest(), ledger.GetCompetitor()})

			requireAccept(t, ledger, signState(t, fleet.Operator, State{Position: Position{Epoch: 1, Sequence: 1}, Trackers: TrackerGroup{ID: 3}}), true)
			requireAccept(t, ledger, other, false)
			require.NoError(t, ledger.CheckFork())
		})
	}
}

func TestAddAncestorFillsGapsExceptWithACompetitor(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	chain := []*Record{signAt(t, fleet.Operator, 1), signAt(t, fleet.Operator, 100)}
	for range 3 {
		chain = append(chain, signChild(t, fleet, chain[len(chain)-1]))
	}
	ledger := openLedger(t, directory, fleet.Node)
	requireAccept(t, ledger, chain[2], true)
	requireAccept(t, ledger, chain[4], true)
	gap, hasGap := ledger.FindGap()
	require.True(t, hasGap)
	require.Equal(t, chain[4].State.Position, gap)

	competitor := signChild(t, fleet, chain[2])
	for _, ancestor := range []*Record{competitor, chain[3], chain[2], chain[1], chain[0]} {
		require.NoError(t, ledger.AddAncestors(t.Context(), [][]byte{ancestor.Envelope}))
	}
	require.Equal(t, chain, openLedger(t, directory, fleet.Node).ListHistory())
}

func TestAcceptHistoryRefusesTheDescendantsOfACompetitor(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	root := signChild(t, fleet, nil)
	own, tip := signChild(t, fleet, root), root
	var envelopes [][]byte
	for range 4 {
		tip = signChild(t, fleet, tip)
		envelopes = append(envelopes, tip.Envelope)
	}
	forked := openLedger(t, t.TempDir(), fleet.Node)
	requireAccept(t, forked, own, true)
	_, err := forked.AcceptHistory(envelopes)
	require.ErrorIs(t, err, ErrForked)
	require.Equal(t, []*Record{own, tip}, []*Record{forked.GetNewest(), forked.GetCompetitor()})

	empty := openLedger(t, t.TempDir(), fleet.Node)
	ancestors, err := empty.AcceptHistory(envelopes)
	require.NoError(t, err)
	require.Equal(t, []*Record{tip}, empty.ListHistory())
	require.Equal(t, [][]byte{envelopes[2], envelopes[1], envelopes[0]}, ancestors)
}
