package record

import (
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

func renewLease(state *State) { state.Action = ActionRenew }

func TestCommandReplacesProvisionalRecordsAtHigherPositions(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	common := signChild(t, fleet.Operator, signChild(t, fleet.Operator, nil))
	ledger, abandoned := openLedger(t, directory, fleet.Node), common
	for _, action := range []Action{ActionReserve, ActionUpload, ActionRenew, ActionRenew, ActionWithdraw} {
		abandoned = signChild(t, fleet.Operator, abandoned, func(state *State) { state.Action = action })
		requireAccept(t, ledger, abandoned, true)
	}
	requireAccept(t, ledger, common, false)
	requireAccept(t, ledger, signChild(t, fleet.Operator, common, renewLease), false)

	command := signChild(t, fleet.Operator, common)
	require.True(t, signChild(t, fleet.Operator, command, renewLease).Includes(abandoned))
	require.Equal(t, []*Record{command}, ListHeads(command, abandoned))
	require.Equal(t, command, SelectNewer(abandoned, command))
	requireAccept(t, ledger, command, true)
	requireAccept(t, ledger, abandoned, false)
	require.Equal(t, command.State.Position, ledger.GetStoredPosition())
	require.NoFileExists(t, ledger.buildPath(abandoned.State.Position))

	require.NoError(t, os.WriteFile(ledger.buildPath(abandoned.State.Position), abandoned.Envelope, recordFileMode)) // as after a power loss
	require.Equal(t, command.Digest, openLedger(t, directory, fleet.Node).GetNewest().Digest)
}

func TestPrunedRenewalDoesNotHideAMissingCommand(t *testing.T) {
	operator := credentialstest.NewFleet(t).Operator
	first := signChild(t, operator, nil)
	missing := signChild(t, operator, first)
	command := signChild(t, operator, missing)
	newest := signChild(t, operator, signChild(t, operator, command, renewLease))
	_, hasGap := FindGap([]*Record{first, missing, command, newest})
	require.False(t, hasGap)
	position, _ := FindGap([]*Record{first, command, newest})
	require.Equal(t, command.State.Position, position)
}

func TestAncestorBeyondTheLineageIsNoFork(t *testing.T) {
	operator := credentialstest.NewFleet(t).Operator
	ancestor := signChild(t, operator, signChild(t, operator, nil), commitRelease("v1"), func(state *State) { state.Limits.IsPaused = true })
	newest := appendRecords(ancestor, ActionLimit, MaxCommandCount+2)
	newest.State.Limits.IsPaused = false
	require.True(t, newest.ConflictsWith(ancestor), "no later command has ended the pause")

	newest.State.SettingsPosition = newest.State.Position
	require.True(t, newest.Includes(ancestor))
}

func TestLedgerKeepsOneCopyOfAnUnchangedChannel(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	ledger, first := openLedger(t, directory, fleet.Node), signChild(t, fleet.Operator, nil, commitRelease("v1"))
	requireAccept(t, ledger, first, true)
	requireAccept(t, ledger, signChild(t, fleet.Operator, first), true)
	for _, history := range [][]*Record{ledger.ListHistory(), openLedger(t, directory, fleet.Node).ListHistory()} {
		require.Same(t, &history[0].State.GetChannel(DefaultChannel).Recent[0], &history[1].State.GetChannel(DefaultChannel).Recent[0])
	}
}

func TestLedgerPrunesToItsOwnSizeLimit(t *testing.T) {
	fleet := credentialstest.NewFleet(t)
	ledger := openLedger(t, t.TempDir(), fleet.Node)
	ledger.LimitSize(2 << 20)
	var newest *Record
	for range 7 {
		newest = signChild(t, fleet.Operator, newest, func(state *State) {
			state.Names = make(NameTable, MaxNameCount*nameEntrySize)
			_, _ = rand.Read(state.Names)
		})
		requireAccept(t, ledger, newest, true)
	}
	require.Len(t, ledger.ListHistory(), 3+minWholeCount)
}

// The lineage names no hash of such a record, so only the group and the epoch of its segments can show a fork.
func TestRecoveredSideIsAForkBeyondTheLineage(t *testing.T) {
	ancestor := deriveUnsigned(Position{Generation: 1, Sequence: 1}, 1, nil)
	paused := appendRecords(ancestor, ActionLimit, 1)
	paused.State.Limits.IsPaused = true
	newest := deriveUnsigned(Position{Generation: 1, Epoch: 1, Sequence: 1}, 2, ancestor)
	for range MaxCommandCount + 2 {
		newest = deriveUnsigned(Position{Generation: 1, Epoch: 1, Sequence: newest.State.Position.Sequence + 1}, 2, newest)
	}
	newest.State.SettingsPosition = newest.State.Position
	require.True(t, newest.ConflictsWith(paused))
}
