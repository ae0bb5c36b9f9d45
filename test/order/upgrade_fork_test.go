package order

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"rackswarm/internal/command/operator"
	"rackswarm/test/e2e"

	"github.com/stretchr/testify/require"
)

func TestRecoverySelectsASideOfAForkAfterTheFleetIsUpgraded(t *testing.T) {
	t.Parallel()
	u := newRollingUpgrade(t, "third-version", oneSite)
	u.startWithFirstRelease()
	u.runCommand(0, "pause").RequireSuccess(t)
	u.runCommand(0, "cordon", u.agents[0].name).RequireSuccess(t)
	majority := slices.Concat(u.origins, u.agents[:2])
	u.waitForNewestRecord(slices.Concat(u.origins, u.agents)...)
	killNodes(majority...)
	u.runCommand(0, "limit", "--site-link", "500Mbit") // It reaches one server, whatever its outcome.
	u.waitForNewestRecord(u.agents[2])
	killNodes(u.agents[2], u.trackers[0])
	rebuildNodes(u.trackers...)
	startNodes(majority...)
	u.waitForStatus("1 unreachable")
	u.runCommand(0, "resume").RequireSuccess(t)
	u.runCommand(0, "uncordon", u.agents[0].name).RequireSuccess(t)

	killNodes(u.listNodes()...)
	u.binary = u.newBinary
	startNodes(u.listNodes()...)
	u.waitForStatus("no command reaches")
	var refusal struct{ Histories []operator.History }
	require.NoError(t, json.Unmarshal([]byte(u.runCommand(0, "trackers", "recover", "--json").Stdout), &refusal))
	index := slices.IndexFunc(refusal.Histories, func(history operator.History) bool { return history.Commands[0].Action == "resume" })
	require.Contains(t, u.runCommand(0, "trackers", "recover", "--history", refusal.Histories[index].ID).RequireSuccess(t).Stdout, "limit, by")
	require.Contains(t, u.runCommand(0, "trackers", "recover", "--history", refusal.Histories[index].ID).RequireSuccess(t).Stdout, "needs no recovery")
	status := u.runCommand(0, "status", "--json").RequireSuccess(t).Stdout
	require.Contains(t, status, `"is_paused": false`)
	require.Contains(t, status, `"cordoned_servers": []`)
	require.Equal(t, "500 Mbit/s", parseLimits(u.runCommand(0, "limit").Stdout).siteLink, "the selected side has not changed that cap")
	u.publish(0, "v2", "--wait").RequireSuccess(t)
}

// waitForNewestRecord returns once each of peers has stored the last record of the first tracker, which has no gap.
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
