package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// waitForRelease returns once the last activation by the latest process of each agent is that of name, without
// asking a tracker. It requires that the release has the files of source.
func waitForRelease(name, source string, agents ...*Node) {
	for _, agent := range agents {
		WaitUntil(agent.tb, "the last activation of "+agent.Name+" is "+name, func() bool {
			activations := strings.Split(agent.ReadStderr(), `msg="release activated" release=`)
			return strings.HasPrefix(activations[len(activations)-1], name+" ")
		})
		agent.RequireActive(source)
	}
}

func TestRolloutStartsFromOneServerWithoutTrackerAndOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 4)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	holder, others := fleet.Agents[0], fleet.Agents[1:]
	for _, agent := range others {
		agent.Stop()
	}
	source := WriteRelease(t, 2, largeSize)
	fleet.MustRun("publish", source, "--name", "v2")
	waitForRelease("v2", source, holder)
	for _, node := range []*Node{fleet.Trackers[0], fleet.Origins[0], holder} {
		node.Kill()
	}

	// The origin and the holder may have confirmed anything, so the servers only download until a tracker returns.
	for _, agent := range others {
		agent.Start()
	}
	for _, agent := range others {
		agent.WaitForStderr("not activating until caught up")
	}
	holder.Start()
	for _, agent := range others {
		WaitUntil(t, "the server has sealed v2", func() bool { return strings.Count(agent.ReadStderr(), "release sealed") >= 2 })
	}
	fleet.Trackers[0].Start()
	waitForRelease("v2", source, others...)
}

func TestEmptyServerRejoinsWithoutTracker(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	source := WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.Trackers[0].Kill()
	agent := fleet.Agents[1] // The first is a voter.
	agent.Kill()
	agent.EraseDataDirectory()
	agent.Start()
	waitForRelease("v1", source, agent)
}

func TestOldDiskActivatesNothingBeforeItCatchesUp(t *testing.T) {
	t.Parallel()
	// With its own history, a server that has caught up restores current to v1 while it downloads v2.
	require.Contains(t, [][]string{{"v1", "v2"}, {"v1", "v1", "v2"}}, checkCatchUpOfOldDisk(t, false))
}

func TestRestoredDiskActivatesNothingBeforeItCatchesUp(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{"v1", "v2"}, checkCatchUpOfOldDisk(t, true))
}

// checkCatchUpOfOldDisk starts a server that has missed v2 and lost its symlink. It returns the releases of its hooks.
func checkCatchUpOfOldDisk(t *testing.T, isRestored bool) []string {
	t.Helper()
	log, metricsAddress := newHookLog(t), ReserveAddress(t)
	fleet := StartFleet(t, 1, "--activation-hook", log.buildCommand("$1"), "--metrics-listen", metricsAddress)
	agent := fleet.Agents[0]
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	agent.Stop()
	// The disk now holds all of v1 and the record that selects it, as just before an activation.
	current := filepath.Join(agent.DataDirectory, "current")
	require.NoError(t, os.Remove(current))
	if isRestored {
		backup := filepath.Join(CreateDirectory(t), "backup")
		CopyTree(t, agent.DataDirectory, backup)
		CopyTree(t, backup, agent.DataDirectory)
	}
	source := WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", source, "--name", "v2", "--copies", "1")
	others := slices.Concat(fleet.Trackers, fleet.Origins)
	for _, node := range others {
		node.Stop()
	}

	agent.Start()
	agent.WaitForStderr("release sealed")
	status, body := fetchPage(t, metricsAddress, "/readyz")
	require.Equal(t, http.StatusServiceUnavailable, status)
	require.Contains(t, body, "catching up")
	require.NoFileExists(t, current)

	for _, node := range others {
		node.Start()
	}
	agent.WaitForStderr(`msg="activation hook succeeded" release=v2`)
	logBeforeCatchUp, _, _ := strings.Cut(agent.ReadStderr(), "caught up with the fleet")
	require.NotRegexp(t, "lost symlink restored|release activated", logBeforeCatchUp)
	agent.RequireActive(source)
	return log.readLines()
}
