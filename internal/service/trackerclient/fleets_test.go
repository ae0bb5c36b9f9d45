package trackerclient

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
	"rackswarm/test/knownissue"
)

func TestNodeThatListsTwoFleetsCarriesNoPeersOfTheOneWithoutARecord(t *testing.T) {
	t.Parallel()
	f, production, staging := newFixture(t), e2e.ReserveAddress(t), e2e.ReserveAddress(t)
	f.startTracker(production)
	f.startNode("peer", t.TempDir(), production)
	node := f.startNode("both", t.TempDir(), production, staging)
	f.waitForMemberCount(node, 2)

	first, err := record.Sign(f.Operator, record.State{Position: record.Position{Sequence: 1}, Trackers: record.TrackerGroup{ID: 1, Addresses: []string{staging}}})
	require.NoError(t, err)
	_, err = node.config.Ledger.Accept(first.Envelope)
	require.NoError(t, err)
	f.startTracker(staging)
	f.waitForStatus(f.newClient(staging), func(fleet *fleetstatus.Fleet) bool {
		require.LessOrEqual(t, len(fleet.Servers), 1)
		return len(fleet.Servers) == 1
	})
	require.Equal(t, []string{staging}, node.ListFleetTrackerAddresses())
}

// newClientWithSilentOutsider lists the sole member of a group, an address that never answers, and one that refuses connections.
func newClientWithSilentOutsider(t *testing.T) (client *Client, silentAddress string) {
	t.Helper()
	f, member, refusing := newFixture(t), e2e.ReserveAddress(t), e2e.ReserveAddress(t)
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { silent.Close() })
	f.startTracker(member)
	first, err := record.Sign(f.Operator, record.State{Position: record.Position{Sequence: 1}, Trackers: record.TrackerGroup{ID: 1, Addresses: []string{member}}})
	require.NoError(t, err)
	_, err = f.startNode("server", t.TempDir(), member).config.Ledger.Accept(first.Envelope)
	require.NoError(t, err)
	e2e.WaitUntil(t, "the tracker has the record", func() bool {
		head, err := f.newClient(member).GetHead(t.Context())
		return err == nil && head.HasGroup()
	})
	return f.newClient(member, silent.Addr().String(), refusing), silent.Addr().String()
}

func TestReadFailsBesideASilentTrackerOutsideTheGroup(t *testing.T) {
	t.Parallel()
	client, silentAddress := newClientWithSilentOutsider(t)
	_, err := client.GetSnapshot(t.Context())
	if err != nil {
		require.ErrorContains(t, err, silentAddress)
	}
	knownissue.ExpectFailure(t, "a read succeeds although a silent tracker may belong to another fleet", err == nil)
}

func TestReadNamesASilentTrackerOutsideTheGroup(t *testing.T) {
	t.Parallel()
	client, silentAddress := newClientWithSilentOutsider(t)
	snapshot, err := client.GetSnapshot(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{silentAddress}, snapshot.SilentOutsiders)
	require.Contains(t, fmt.Sprint(snapshot.ListWarnings(time.Now())), "may belong to another fleet")
}
