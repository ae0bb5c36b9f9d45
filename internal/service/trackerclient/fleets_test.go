package trackerclient

import (
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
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

// newClientWithSilentOutsider lists a running member, an address that never answers, and one that refuses connections.
// listGroups returns the members of each record.
func newClientWithSilentOutsider(t *testing.T, listGroups func(member, silent string) [][]string) (client *Client, silentAddress string) {
	t.Helper()
	f, member, refusing := newFixture(t), e2e.ReserveAddress(t), e2e.ReserveAddress(t)
	silent, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { silent.Close() })
	f.startTracker(member)
	ledger := f.startNode("server", t.TempDir(), member).config.Ledger
	for _, addresses := range listGroups(member, silent.Addr().String()) {
		next, err := record.DeriveChild(f.Operator, ledger.GetNewest())
		require.NoError(t, err)
		next.Action, next.Trackers = record.ActionConfirm, record.TrackerGroup{ID: 1, Addresses: record.MergeNames(addresses)}
		signed, err := record.Sign(f.Operator, next)
		require.NoError(t, err)
		_, err = ledger.Accept(signed.Envelope)
		require.NoError(t, err)
		e2e.WaitUntil(t, "the tracker has the record", func() bool {
			head, err := f.newClient(member).GetHead(t.Context())
			return err == nil && head.Newest.Includes(signed)
		})
	}
	return f.newClient(member, silent.Addr().String(), refusing), silent.Addr().String()
}

func TestReadFailsBesideASilentTrackerOutsideTheGroup(t *testing.T) {
	t.Parallel()
	client, silentAddress := newClientWithSilentOutsider(t, func(member, _ string) [][]string { return [][]string{{member}} })
	head, err := client.GetHead(t.Context())
	require.NoError(t, err)
	expected := "tracker " + silentAddress + " is not a member"
	require.ErrorContains(t, client.CheckSingleHistory(t.Context(), head), expected)
	_, err = client.GetSnapshot(t.Context())
	require.ErrorContains(t, err, expected)
}

func TestReadFailsBesideASilentOutsiderWhileAMemberIsDown(t *testing.T) {
	t.Parallel()
	absent := e2e.ReserveAddress(t)
	client, silentAddress := newClientWithSilentOutsider(t, func(member, _ string) [][]string { return [][]string{{member, absent}} })
	_, err := client.GetSnapshot(t.Context())
	require.ErrorContains(t, err, "tracker "+silentAddress+" is not a member")
}

func TestSilentAddressOfAMemberBlocksNoCommand(t *testing.T) {
	t.Parallel()
	for name, listGroups := range map[string]func(member, silent string) [][]string{
		"a former member": func(member, silent string) [][]string { return [][]string{{member, silent}, {member}} },
		"the IP address of a member": func(member, silent string) [][]string {
			return [][]string{{member, strings.Replace(silent, "127.0.0.1", "localhost", 1)}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			client, _ := newClientWithSilentOutsider(t, listGroups)
			head, err := client.GetHead(t.Context())
			require.NoError(t, err)
			require.NoError(t, client.CheckSingleHistory(t.Context(), head))
		})
	}
}
