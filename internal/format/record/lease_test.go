package record

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

// acceptPublications gives ledger the record with sequence. It has a channel for each key of
// renewals, with one publication that the record with that sequence number renewed.
func acceptPublications(t *testing.T, fleet *credentialstest.Fleet, ledger *Ledger, sequence uint64, renewals map[string]uint64) {
	t.Helper()
	state := State{Position: Position{Generation: 1, Sequence: sequence}, Action: ActionReserve, Channels: map[string]Channel{}}
	for name, renewal := range renewals {
		state.Channels[name] = Channel{Publications: []Publication{{
			ReleaseName: name, Position: Position{Nonce: uint64(name[0])}, RenewedPosition: Position{Generation: 1, Sequence: renewal},
		}}}
	}
	_, err := ledger.Accept(signState(t, fleet.Operator, state).Envelope)
	require.NoError(t, err)
}

func TestLeaseLapsesUnlessItIsRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := credentialstest.NewFleet(t)
		ledger, err := OpenLedger(t.TempDir(), fleet.Node)
		require.NoError(t, err)
		startTime := time.Now()
		acceptPublications(t, fleet, ledger, 2, map[string]uint64{"killed": 1, "running": 2})
		time.Sleep(LeaseDuration / 3)
		acceptPublications(t, fleet, ledger, 3, map[string]uint64{"killed": 1, "running": 3})
		require.Equal(t, []string{"killed", "running"}, ledger.GetLiveState().ListChannelNames())

		<-ledger.WatchChanges()
		require.Equal(t, LeaseDuration, time.Since(startTime))
		require.Equal(t, []string{"running"}, ledger.GetLiveState().ListChannelNames())
		<-ledger.WatchChanges()
		require.Len(t, ledger.ListLapsedPublications(), 2)

		acceptPublications(t, fleet, ledger, 4, map[string]uint64{"killed": 1, "running": 4})
		require.Equal(t, []string{"running"}, ledger.GetLiveState().ListChannelNames(), "a late renewal revives the lease")
	})
}

func TestRestartRevivesNoLapsedLease(t *testing.T) {
	fleet, directory := credentialstest.NewFleet(t), t.TempDir()
	ledger, err := OpenLedger(directory, fleet.Node)
	require.NoError(t, err)
	acceptPublications(t, fleet, ledger, 1, map[string]uint64{"killed": 1})
	require.NoError(t, os.Chtimes(ledger.buildPath(ledger.GetNewestPosition()), time.Time{}, time.Now().Add(-LeaseDuration)))
	acceptPublications(t, fleet, ledger, 2, map[string]uint64{"killed": 1, "running": 2})

	ledger, err = OpenLedger(directory, fleet.Node)
	require.NoError(t, err)
	require.Equal(t, []string{"running"}, ledger.GetLiveState().ListChannelNames())
}

func TestInterruptedPublicationKeepsItsOrderButHasNoLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet := credentialstest.NewFleet(t)
		ledger, err := OpenLedger(t.TempDir(), fleet.Node)
		require.NoError(t, err)
		expected := []Publication{{ReleaseName: "a", Position: Position{Sequence: 1}}, {ReleaseName: "b", Position: Position{Sequence: 2}, IsInterrupted: true}}
		state := State{Position: Position{Sequence: 3}, Action: ActionWithdraw, Channels: map[string]Channel{DefaultChannel: {Publications: expected}}}
		_, err = ledger.Accept(signState(t, fleet.Operator, state).Envelope)
		require.NoError(t, err)
		require.Equal(t, expected, ledger.GetNewest().State.GetChannel(DefaultChannel).Publications)
		require.Equal(t, expected[:1], ledger.GetLiveState().GetChannel(DefaultChannel).Publications)
	})
}
