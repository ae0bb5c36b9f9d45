package order

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
)

// publishNumbered publishes the releases called prefix with the numbers from first to last.
func (f *fleet) publishNumbered(site int, prefix string, first, last int) {
	f.tb.Helper()
	for number := first; number <= last; number++ {
		f.publish(site, fmt.Sprint(prefix, number)).RequireSuccess(f.tb)
	}
}

// selectIsolatedHistory starts the isolated nodes of splitFleet, and selects their history, in which activeName is active.
func (f *fleet) selectIsolatedHistory(isolated []*node, activeName string) {
	f.tb.Helper()
	f.reconnectIsolatedSite(isolated)
	f.runCommand(1, "trackers", "recover", "--release", activeName).RequireSuccess(f.tb)
	f.requireFinal(activeName)
}

// pullName returns the file "name" of the release called name.
func (f *fleet) pullName(name string) string {
	f.tb.Helper()
	directory := filepath.Join(f.tb.TempDir(), "pulled")
	f.runCommand(0, "pull", name, "--output-dir", directory).RequireSuccess(f.tb)
	content, err := os.ReadFile(filepath.Join(directory, "name"))
	require.NoError(f.tb, err)
	return string(content)
}

func TestNameHasTheFilesOfTheSelectedHistory(t *testing.T) {
	t.Parallel()
	f, isolated := splitFleet(t, func(f *fleet) {
		f.origins[0].Kill()
		f.origins[0].args = append(f.origins[0].args, "--retain-releases", "16")
		startNodes(f.origins[0])
		f.waitForNewestRecord(f.origins[0])
		f.publishNumbered(0, "v", 2, 11)
	})
	source := e2e.WriteFiles(t, map[string][]byte{"name": []byte("discarded")})
	var published struct {
		ManifestDigest string `json:"manifest_digest"`
	}
	require.NoError(t, json.Unmarshal([]byte(f.runCommand(1, "publish", source, "--name", "v2", "--json").RequireSuccess(t).Stdout), &published))
	f.selectIsolatedHistory(isolated, "v11")

	require.Equal(t, "v2", f.pullName("v2"))
	f.runCommand(0, "rollback", "v2").RequireSuccess(t)
	f.waitUntilActive("v2", f.agents...)
	f.runCommand(0, "rollback", "v2~"+published.ManifestDigest[:8]).RequireSuccess(t)
	f.waitUntilActive("discarded", f.agents...)
}

func TestDiscardedReleasesDisplaceNoRollbackRelease(t *testing.T) {
	t.Parallel()
	f := newFleet(t, splitLayout)
	for _, agent := range f.agents {
		agent.args = append(agent.args, "--retain-releases", "2")
	}
	f.startWithFirstRelease()
	isolated := f.splitSites(func(f *fleet) { f.publishNumbered(0, "v", 2, 4) })
	f.publishNumbered(1, "x", 1, 10)
	f.selectIsolatedHistory(isolated, "v4")
	// The origin of the discarded side has ten releases at higher positions than v2, which it must refill all the same.
	f.publishNumbered(0, "v", 5, 6)
	f.waitUntilActive("v6", f.agents...)
	e2e.WaitUntil(t, "both origins hold v2", func() bool {
		var listing struct {
			Releases []releaseHolders `json:"releases"`
		}
		require.NoError(t, json.Unmarshal([]byte(f.runCommand(0, "releases", "--json").RequireSuccess(t).Stdout), &listing))
		return slices.Contains(listing.Releases, releaseHolders{Name: "v2", HolderCount: len(f.origins)})
	})
	killNodes(f.origins[0])
	f.runCommand(0, "rollback", "v2").RequireSuccess(t)
	f.waitUntilActive("v2", f.agents...)
}

type releaseHolders struct {
	Name        string `json:"name"`
	HolderCount int    `json:"holder_count"`
}

func (f *fleet) waitForNewestRecord(peers ...*node) {
	paths, err := filepath.Glob(f.getPath(f.trackers[0].name, "records", "*.record"))
	require.NoError(f.tb, err)
	e2e.WaitUntil(f.tb, "the nodes have stored the newest record", func() bool {
		return !slices.ContainsFunc(peers, func(peer *node) bool {
			stored, _ := filepath.Glob(f.getPath(peer.name, "state", "records", fmt.Sprintf("1.%d.*.record", len(paths))))
			return len(stored) == 0
		})
	})
}
