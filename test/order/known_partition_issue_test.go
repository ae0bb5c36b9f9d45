package order

import (
	"testing"

	"rackswarm/internal/service/trackerclient"
	"rackswarm/test/knownissue"
)

func TestBackupFromBeforeARotationChangesNoCutOffSite(t *testing.T) {
	t.Parallel()
	// The fleet's operator directory, with authority.key, stays at the first key.
	f, _ := splitFleet(t, func(f *fleet) { f.rotateKeyWithoutQuorum(f.copyCredentials()) })
	knownissue.ExpectFailure(t, "a replaced key with authority.key recovers a site that has missed the rotation, and publishes there", f.publish(1, "v2").ExitCode == 0)
}

func TestTrackerThatMissedARotationRefusesTheReplacedKey(t *testing.T) {
	t.Parallel()
	site := startIsolatedSite(t)
	_, err := trackerclient.NewClient([]string{site.tracker.address}, site.dialer).GetHead(t.Context())
	knownissue.ExpectFailure(t, "a tracker that is cut off answers a revoked key", err == nil)
}
