package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRevocationByNameCoversEveryCertificateOfTheHolder(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	hostCredentials, viewerCredentials := issueCredentials(t, fleet, "agent-3"), issueCredentials(t, fleet, "db01", "--viewer")
	replacedSerial := readSerial(t, hostCredentials)
	Run(t, "certificate", "renew", hostCredentials, "--credentials", fleet.OperatorCredentials).RequireSuccess(t)
	revoked := fleet.StartAgent("ams", "r1", "--credentials", hostCredentials)
	fleet.WaitUntilRegistered()

	fleet.Run("certificate", "revoke", "db02").RequireFailure(t, 1, `"db02" is no serial`)
	fleet.Run("certificate", "revoke", "agent-1", "--force").RequireFailure(t, 1, "uses the shared certificate")
	result := fleet.MustRun("certificate", "revoke", "agent-3", "db01", "--json")
	for _, serial := range []string{replacedSerial, readSerial(t, hostCredentials), readSerial(t, viewerCredentials)} {
		require.Contains(t, result.Stdout, serial)
	}
	revoked.WaitForStderr("peer refused this certificate")
	runWithCredentials(t, fleet, viewerCredentials, "status").RequireFailure(t, 1)
}

func TestRevocationByNameCoversTheCertificatesOfAnotherOperatorDirectory(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	secondOperator, viewerCredentials := filepath.Join(t.TempDir(), "operator"), issueCredentials(t, fleet, "grafana", "--viewer")
	require.NoError(t, os.CopyFS(secondOperator, os.DirFS(fleet.OperatorCredentials)))
	renewCertificate := func(args ...string) Result {
		return Run(t, append([]string{"certificate", "renew", viewerCredentials, "--credentials", secondOperator}, args...)...)
	}
	requireRevoked := func() {
		t.Helper()
		runWithCredentials(t, fleet, viewerCredentials, "status").RequireFailure(t, 1)
	}
	for range 2 {
		renewCertificate().RequireSuccess(t)
		runWithCredentials(t, fleet, viewerCredentials, "status").RequireSuccess(t)
		fleet.MustRun("certificate", "revoke", "grafana")
		requireRevoked()

		renewCertificate().RequireSuccess(t) // Its directory lacks the revocation.
		requireRevoked()
		renewCertificate("--tracker", fleet.Trackers[0].Address).RequireFailure(t, 1, "is revoked")
		renewCertificate("--tracker", fleet.Trackers[0].Address, "--readmit").RequireSuccess(t)
	}
	fleet.MustRun("certificate", "revoke", "grafana")
	runWithCredentials(t, fleet, issueCredentials(t, fleet, "grafana", "--viewer"), "status").RequireSuccess(t)
	requireRevoked()
}

func TestRevocationByNameCoversARoleThatAnotherOperatorDirectoryHasIssued(t *testing.T) {
	t.Parallel()
	fleet, secondOperator := StartFleet(t, 0), filepath.Join(t.TempDir(), "operator")
	fleet.MustRun("pause") // forms the tracker group
	issueCredentials(t, fleet, "ci", "--viewer")
	require.NoError(t, os.CopyFS(secondOperator, os.DirFS(fleet.OperatorCredentials)))
	publisherCredentials := issueCredentials(t, fleet, "ci", "--publisher", "--channel", "default")
	runWithCredentials(t, fleet, publisherCredentials, "status").RequireSuccess(t)
	runWithCredentials(t, fleet, secondOperator, "certificate", "revoke", "ci").RequireSuccess(t)
	runWithCredentials(t, fleet, publisherCredentials, "status").RequireFailure(t, 1)
}

func TestRevocationByNameRefusesATrackerWithAnUnlistedCertificate(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	secondOperator, hostCredentials := filepath.Join(t.TempDir(), "operator"), issueCredentials(t, fleet, "host1")
	require.NoError(t, os.CopyFS(secondOperator, os.DirFS(fleet.OperatorCredentials)))
	Run(t, "certificate", "renew", hostCredentials, "--credentials", secondOperator).RequireSuccess(t)
	tracker := fleet.Trackers[0]
	tracker.Stop()
	tracker.Args = append(tracker.Args, "--credentials", hostCredentials)
	tracker.Start()
	fleet.WaitUntilRegistered()
	publishEverywhere(t, fleet, "v1", 1)

	fleet.Run("certificate", "revoke", "host1").RequireFailure(t, 1, "is used by tracker", "--force")
	publishEverywhere(t, fleet, "v2", 2)
}
