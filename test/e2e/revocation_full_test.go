package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials"
)

func TestFullRevocationListMakesRoomByDroppingAnExpiredCertificate(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	hostCredentials := issueCredentials(t, fleet, "agent-2")
	revoked := fleet.StartAgent("ams", "r1", "--credentials", hostCredentials)
	fleet.WaitUntilRegistered()
	authority, err := credentials.LoadAuthority(fleet.OperatorCredentials, "")
	require.NoError(t, err)
	expiredDirectory := t.TempDir()
	expired, err := authority.WriteDirectory(expiredDirectory, credentials.Identity{Role: credentials.RoleNode, Name: "expired"}, -30*24*time.Hour)
	require.NoError(t, err)
	require.NoError(t, authority.LogCertificate(expiredDirectory))
	serials := []string{expired.Serial}
	for len(serials) < credentials.MaxRevokedCount {
		serials = append(serials, fmt.Sprintf("1%038x", len(serials)))
	}
	encoded, err := authority.ExtendRevocationList(serials)
	require.NoError(t, err)
	require.NoError(t, authority.StoreRevocationList(encoded))
	fleet.MustRun("certificate", "revoke", expired.Serial)

	fleet.MustRun("certificate", "revoke", "agent-2")
	revoked.WaitForStderr("peer refused this certificate")
	fleet.MustRun("remove-node", "agent-2")
	fleet.Agents = fleet.Agents[:1]
	publishEverywhere(t, fleet, "v1", 1)
	for _, directory := range []string{expiredDirectory, hostCredentials} {
		Run(t, "certificate", "renew", directory, "--credentials", fleet.OperatorCredentials).RequireFailure(t, 1, "--readmit")
	}
}
