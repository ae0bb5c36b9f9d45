package order

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"rackswarm/test/e2e"

	"github.com/stretchr/testify/require"
)

func TestHaltOutlastsARecoveryThatMovesItsRelease(t *testing.T) {
	t.Parallel()
	f := newFleet(t, layout{siteCount: 1, trackerCount: 1, originCount: 1, agentsPerSite: 5})
	for _, agent := range f.agents {
		agent.args = append(agent.args, "--activation-hook", `test "$1" != bad || test -d `+f.getPath("repaired"))
	}
	f.startWithFirstRelease()
	f.publish(0, "bad").RequireSuccess(t)
	halted := f.waitForHaltedServers(3)
	failed := slices.DeleteFunc(slices.Clone(f.agents), func(agent *node) bool { return slices.Contains(halted, agent) })
	for _, stopped := range f.listNodes() {
		stopped.Stop()
	}

	// The second history activates a release at a higher position.
	f.addPeer(&f.origins, "origin", 0)
	f.addPeer(&f.agents, "agent", 0, "--rack", "r2")
	rebuildNodes(f.trackers...)
	startNodes(f.origins[1], f.agents[5])
	f.declareNewFleet()
	f.waitUntilReachable(f.agents[5])
	for _, name := range []string{"a", "b", "c", "d", "e", "other"} {
		f.publish(0, name, "--wait").RequireSuccess(t)
	}
	startNodes(append(halted, f.origins[0])...)
	f.waitForStatus("commands fail: the fleet has two histories")

	f.runCommand(0, "trackers", "recover", "--release", "bad").RequireSuccess(t)
	f.waitUntilActive("bad", f.agents[5])
	require.Equal(t, halted, f.waitForHaltedServers(3))
	require.Equal(t, []string{"v1", "v1", "v1"}, []string{halted[0].readActive(), halted[1].readActive(), halted[2].readActive()})

	startNodes(failed...)
	f.waitUntilRegistered()
	e2e.WaitUntil(t, "a wait names both failed servers", func() bool {
		var result struct {
			FailedServers []any `json:"failed_servers"`
		}
		return json.Unmarshal([]byte(f.runCommand(0, "activate", "bad", "--wait", "--json").Stdout), &result) == nil && len(result.FailedServers) == len(failed)
	})
	require.NoError(t, os.Mkdir(f.getPath("repaired"), 0o700))
	f.runCommand(0, "retry-hook", "--wait").RequireSuccess(t)
	f.waitUntilActive("bad", f.agents...)
}

// waitForHaltedServers returns the servers that report a halt, once there are expectedCount.
func (f *fleet) waitForHaltedServers(expectedCount int) (halted []*node) {
	f.tb.Helper()
	e2e.WaitUntil(f.tb, fmt.Sprint(expectedCount, " servers are halted"), func() bool {
		servers := f.getStatus().Servers
		halted = slices.DeleteFunc(slices.Clone(f.agents), func(agent *node) bool {
			return !slices.ContainsFunc(servers, func(server e2e.ServerStatus) bool {
				return server.Name == agent.name && strings.Contains(server.Reason, "activation halted")
			})
		})
		return len(halted) == expectedCount
	})
	return halted
}
