package e2e

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevocationByNameWorksAtAnotherAddressOfTheTracker(t *testing.T) {
	t.Parallel()
	groupAddress := newProxy(t)
	fleet := NewFleet(t)
	groupAddress.forwardConnections(fleet.StartTracker().Address, func(server io.Writer, client io.Reader) {
		_, _ = io.Copy(server, client)
	})
	fleet.StartOrigin("ams")
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	issueCredentials(t, fleet, "retired", "--offline")
	Run(t, "publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait", "--credentials", fleet.OperatorCredentials, "--tracker", groupAddress.Addr().String()).RequireSuccess(t)
	require.NoError(t, groupAddress.Close()) // The operator now reaches the tracker only at an address that its group does not list.
	fleet.MustRun("limit", "--site-link", "1Gbit")

	fleet.MustRun("certificate", "revoke", "retired")
}
