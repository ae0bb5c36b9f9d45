package order

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// publishDuringSuspension returns once every server but suspended runs v2. The record waits in the socket of that one.
func (f *fleet) publishDuringSuspension(suspended *node) {
	suspended.SendSignal(syscall.SIGSTOP)
	f.publish(0, "v2", "--copies", "1").RequireSuccess(f.tb)
	for _, agent := range f.agents {
		if agent != suspended {
			f.waitUntilActive("v2", agent)
		}
	}
}

func TestServerWithAnOpenStreamActivatesNoReleaseThatWasWithdrawnBehindAPartition(t *testing.T) {
	t.Parallel()
	f := startFleet(t, layout{siteCount: 2, trackerCount: 1, originCount: 1, agentsPerSite: 3, needsNamespaces: true})
	late := f.agents[len(f.agents)-1]
	countOutages := func() int { return strings.Count(late.ReadStderr(), "tracker unreachable") }
	outageCount := countOutages()
	f.publishDuringSuspension(late)
	f.isolateSites(1)
	f.runCommand(0, "rollback", "v1", "--skip-rehash").RequireSuccess(t)
	late.SendSignal(syscall.SIGCONT)
	e2e.WaitUntil(t, "the server has v2, and has noticed the partition", func() bool {
		paths, err := filepath.Glob(f.getPath(late.name, "releases", "*", "name"))
		return err == nil && len(paths) == 2 && countOutages() > outageCount
	})
	require.Equal(t, "v1", late.readActive())
	f.healNetwork()
	f.waitUntilActive("v1", f.agents...)
}

func TestServerFinishesWhileTheTrackerIsSuspended(t *testing.T) {
	t.Parallel()
	f := startFleet(t, oneSite)
	late := f.agents[len(f.agents)-1]
	f.publishDuringSuspension(late)
	f.trackers[0].SendSignal(syscall.SIGSTOP)
	late.SendSignal(syscall.SIGCONT)
	f.waitUntilActive("v2", late)
	f.trackers[0].SendSignal(syscall.SIGCONT)
}
