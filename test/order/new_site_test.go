package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

func TestSiteThatItsOnlySourceDoesNotKnowDownloadsUnderACap(t *testing.T) {
	t.Parallel()
	const trackerSite, sourceSite, newSite = 0, 1, 2
	f := newFleet(t, layout{siteCount: 3, trackerCount: 1, needsNamespaces: true})
	f.addPeer(&f.origins, "origin", sourceSite)
	f.addPeer(&f.agents, "agent", sourceSite, "--rack", "r1")
	f.startWithFirstRelease()
	f.runCommand(trackerSite, "limit", "--site-link", "100Mbit").RequireSuccess(t)
	sources := []*node{f.origins[0], f.agents[0]}
	for _, source := range sources {
		source.WaitForStderr("action=limit")
	}

	for _, link := range f.network.SiteLinks {
		if link.A == f.network.Sites[trackerSite] && link.B == f.network.Sites[sourceSite] {
			require.NoError(t, link.SetRateShare(0))
		}
	}
	f.addPeer(&f.agents, "agent", newSite, "--rack", "r1")
	startNodes(f.agents[1])
	e2e.WaitUntil(t, "the new site has the release", func() bool { return f.agents[1].readActive() == "v1" })
}
