package e2e

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireChannelActive(t *testing.T, agent *Node, channel, source string) {
	t.Helper()
	actual, err := DescribeTree(filepath.Join(agent.DataDirectory, "channels", channel, "current"))
	require.NoError(t, err, "channel %s of %s", channel, agent.Name)
	expected, err := DescribeTree(source)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "channel %s of %s", channel, agent.Name)
}

func getDownloadedBytes(t *testing.T, fleet *Fleet, channel string) map[string]int64 {
	t.Helper()
	var status Status
	require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("status", "--json", "--channel", channel).Stdout), &status))
	downloadedBytes := map[string]int64{}
	for _, server := range status.Servers {
		downloadedBytes[server.Name] = server.DownloadedBytes
	}
	return downloadedBytes
}

func TestChannelsHaveTheirOwnOrderStagingAndHooks(t *testing.T) {
	t.Parallel()
	log := newHookLog(t)
	fleet := StartFleet(t, 0)
	both := fleet.StartAgent("ams", "r1", "--channel", "default", "--channel", "asr",
		"--activation-hook", log.buildCommand("common $RACKSWARM_CHANNEL $1"), "--channel-hook", "asr="+log.buildCommand("own $3 $1"))
	onlyASR, onlyDefault := fleet.StartAgent("ams", "r1", "--channel", "asr"), fleet.StartAgent("ams", "r2")
	for _, agent := range fleet.Agents {
		agent.WaitForStderr("caught up")
	}

	defaultSource, asrSource, stagedSource := WriteRelease(t, 1, smallSize), WriteRelease(t, 2, smallSize), WriteRelease(t, 3, smallSize)
	fleet.MustRun("publish", defaultSource, "--name", "v1", "--wait")
	fleet.MustRun("publish", asrSource, "--name", "v1", "--channel", "asr", "--wait")
	fleet.MustRun("publish", stagedSource, "--name", "v2", "--channel", "asr", "--stage", "--wait")
	fleet.MustRun("activate", "v2", "--channel", "asr", "--server", both.Name, "--wait")
	requireChannelActive(t, both, "asr", stagedSource)
	requireChannelActive(t, onlyASR, "asr", asrSource)

	fleet.MustRun("rollback", "v1", "--channel", "asr", "--wait")
	requireChannelActive(t, both, "asr", asrSource)
	both.RequireActive(defaultSource)
	onlyDefault.RequireActive(defaultSource)
	require.NoFileExists(t, filepath.Join(onlyASR.DataDirectory, "current"))
	require.NoDirExists(t, filepath.Join(onlyDefault.DataDirectory, "channels", "asr"))
	require.Equal(t, []string{"common default v1", "own asr v1", "own asr v2", "own asr v1"}, log.readLines())

	verify := []string{"verify", "--data-dir", onlyASR.DataDirectory, "--credentials", fleet.NodeCredentials}
	require.Contains(t, Run(t, append(verify, "--channel", "asr")...).RequireSuccess(t).Stdout, `Release "v1" matches`)
	Run(t, verify...).RequireFailure(t, 1, `--channel selects one of ["asr"]`)
}

func TestChannelsRetainSeparatelyAndSharePieces(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--channel", "default", "--channel", "asr", "--retain-releases", "2")
	agent, model := fleet.Agents[0], GenerateBytes(9, largeSize)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	shared := WriteFiles(t, map[string][]byte{"encoder.bin": model})
	fleet.MustRun("publish", shared, "--name", "v1", "--channel", "asr", "--wait")
	require.Less(t, getDownloadedBytes(t, fleet, "asr")[agent.Name], int64(largeSize+smallSize))

	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v2", "--channel", "asr", "--wait")
	for seed, name := range []string{"v2", "v3", "v4"} {
		fleet.MustRun("publish", WriteRelease(t, byte(2+seed), smallSize), "--name", name, "--wait")
	}
	waitForStoredCount(t, agent, 2+2)
	downloadedBytes := getDownloadedBytes(t, fleet, "asr")
	fleet.MustRun("rollback", "v1", "--channel", "asr", "--wait")
	requireChannelActive(t, agent, "asr", shared)
	require.Equal(t, downloadedBytes, getDownloadedBytes(t, fleet, "asr"))
}

func TestOnlySubscribersReceiveAChannel(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	others := []*Node{fleet.StartAgent("ams", "r1"), fleet.StartAgent("fra", "r1"), fleet.StartAgent("fra", "r2")}
	subscriber := fleet.StartAgent("fra", "r2", "--channel", "asr")
	for _, agent := range fleet.Agents {
		agent.WaitForStderr("caught up")
	}
	source := WriteRelease(t, 1, largeSize)
	fleet.MustRun("publish", source, "--name", "v1", "--channel", "asr", "--wait")
	requireChannelActive(t, subscriber, "asr", source)

	// The default channel's rollout makes the others report their counters.
	fleet.MustRun("publish", WriteRelease(t, 2, 1), "--name", "v1", "--wait")
	downloadedBytes := getDownloadedBytes(t, fleet, "default")
	for _, agent := range others {
		require.Less(t, downloadedBytes[agent.Name], int64(1<<10), agent.Name)
		require.Len(t, listStoredReleases(t, agent), 1)
	}
}

func TestHaltAndHungHookAffectOnlyTheirChannel(t *testing.T) {
	t.Parallel()
	fleet := startRack(t, 3, "--channel", "default", "--channel", "hung", "--channel", "good",
		"--max-reload-percent", "67", // The hung hook takes one of the two slots.
		"--activation-hook", "false", "--channel-hook", "hung=sleep 600", "--channel-hook", "good=true")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "bad")
	_, halted := waitForHalt(t, fleet, "bad")
	require.Len(t, halted, 1)
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v1", "--channel", "hung")
	source := WriteRelease(t, 3, smallSize)
	fleet.MustRun("publish", source, "--name", "v1", "--channel", "good", "--wait")
	for _, agent := range fleet.Agents {
		requireChannelActive(t, agent, "good", source)
	}
}

func TestUnsubscribingLeavesTheActiveRelease(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--channel", "default,asr")
	agent, source := fleet.Agents[0], WriteRelease(t, 1, smallSize)
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v0", "--channel", "asr", "--wait")
	fleet.MustRun("publish", source, "--name", "v1", "--channel", "asr", "--wait")
	agent.Stop()
	agent.Args = agent.Args[:len(agent.Args)-2]
	agent.Start()
	fleet.MustRun("publish", WriteRelease(t, 3, smallSize), "--name", "v1", "--wait")
	waitForStoredCount(t, agent, 2)
	requireChannelActive(t, agent, "asr", source)
}

func TestAgentRefusesInvalidChannelFlags(t *testing.T) {
	t.Parallel()
	for expected, args := range map[string][]string{
		`channel name "../x" is invalid`: {"--channel", "../x"},
		`CHANNEL is one of ["default"]`:  {"--channel-hook", "asr=true"},
		"expected CHANNEL=COMMAND":       {"--channel-hook", "default"},
		"which ends the drain":           {"--pre-activation-hook", "true"},
		"set twice":                      {"--channel-hook", "default=a", "--channel-hook", "default=b"},
		"--retain-releases":              {"--retain-releases", "0"},
	} {
		required := []string{"agent", "--data-dir", t.TempDir(), "--credentials", t.TempDir(), "--tracker", "127.0.0.1:0", "--site", "ams", "--rack", "r1"}
		Run(t, append(required, args...)...).RequireFailure(t, 2, expected)
	}
}
