package order

import (
	"strings"
	"testing"

	"rackswarm/internal/service/trackerclient"
	"rackswarm/test/e2e"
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

func TestEmptiedTrackerResumesWithoutAnOriginAndOneServer(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	killNodes(f.origins[0], f.agents[0], f.trackers[0])
	rebuildNodes(f.trackers...)
	var result e2e.Result
	e2e.WaitUntil(t, "the tracker accepts a command, or waits for only the stopped nodes", func() bool {
		result = f.runCommand(0, "resume")
		return result.ExitCode == 0 || strings.Contains(result.Stderr, "have not answered: origin-0, agent-0;")
	})
	knownissue.ExpectFailure(t, "an emptied tracker refuses commands until the missing nodes return, or until a recovery", result.ExitCode != 0)
}
