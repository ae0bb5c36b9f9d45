package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// replaceAuthority follows "Replace the authority" in the manual, and runs its commands. directory has the sources v41 and v42.
func replaceAuthority(t *testing.T, fleet *Fleet, directory string, cordonedNames []string) {
	t.Helper()
	page, err := os.ReadFile("../../docs/security.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "### Replace the authority")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, 2)
	runScript := func(script string, variables ...string) {
		variables = append(variables, "PATH="+filepath.Dir(GetBinaryPath(t))+":"+os.Getenv("PATH"), "RACKSWARM_TRACKER="+fleet.Trackers[0].Address)
		StartWith(t, StartOptions{BinaryPath: "sh", Environment: variables}, "-ec", `cd "$0"; `+script, directory).Wait().RequireSuccess(t)
	}
	runScript(regexp.MustCompile("`(rackswarm init .*?)`").FindStringSubmatch(section)[1])
	nodes := slices.Concat(fleet.Trackers, fleet.Origins, fleet.Agents)
	for _, node := range nodes {
		node.Stop()
	}
	for _, node := range nodes {
		runScript(blocks[0][1], "CREDENTIALS_DIR="+fleet.NodeCredentials, "DATA_DIR="+node.DataDirectory)
		node.Args = append(node.Args, "--fleet", "production")
	}
	fleet.Trackers[0].EraseDataDirectory()
	for _, node := range nodes {
		node.Start()
	}
	fleet.OperatorCredentials = filepath.Join(directory, "new-fleet", "operator")
	fleet.WaitUntilRegistered()
	runScript(blocks[1][1], "FLEET_NAME=production", "CORDONED_NAMES="+strings.Join(cordonedNames, " "))
}

func TestDocumentedReplacementOfTheAuthorityKeepsLimitsAndCordons(t *testing.T) {
	t.Parallel()
	directory, log, fleet := CreateDirectory(t), newHookLog(t), StartFleet(t, 1)
	var rackNames []string
	for range 3 {
		rackNames = append(rackNames, fleet.StartAgent("ams", "r2", "--activation-hook", log.buildCommand("start")+"; sleep 0.5; "+log.buildCommand("end")).Name)
	}
	fleet.WaitUntilRegistered()
	for index, name := range []string{"v41", "v42"} {
		CopyTree(t, WriteRelease(t, byte(index+1), largeSize), filepath.Join(directory, name))
	}
	fleet.MustRun("publish", filepath.Join(directory, "v41"), "--name", "v41", "--wait")
	fleet.MustRun(append([]string{"cordon"}, rackNames...)...)
	fleet.MustRun("publish", filepath.Join(directory, "v42"), "--name", "v42", "--wait")
	fleet.WaitUntilServers("holds v42", func(server ServerStatus) bool { return server.State == "active" || server.State == "staged" })
	cordoned := fleet.StartAgent("ams", "r1")
	Run(t, "wait", "--data-dir", cordoned.DataDirectory).RequireSuccess(t)

	replaceAuthority(t, fleet, directory, append([]string{cordoned.Name}, rackNames...))
	fleet.WaitUntilServers("reports its release", func(server ServerStatus) bool {
		return server.ActiveRelease == map[bool]string{true: "v41", false: "v42"}[slices.Contains(rackNames, server.Name)]
	})
	for _, server := range fleet.GetStatus().Servers {
		require.True(t, server.DownloadedBytes == 0 || server.Name == cordoned.Name, "%s has downloaded a release that it held", server.Name)
	}

	require.NoError(t, os.Remove(string(log)))
	fleet.MustRun(append([]string{"uncordon"}, rackNames...)...)
	log.waitForLineCount(t, 2*len(rackNames))
	require.Equal(t, slices.Repeat([]string{"start", "end"}, len(rackNames)), log.readLines(), "the rack has one slot")

	fleet.MustRun("rollback", "v41", "--wait")
	fleet.WaitUntilServers("follows the rollback", func(server ServerStatus) bool { return server.ActiveRelease == "v41" })
}

func TestNewAuthorityKeepsTheCutsOfEachChannelsRelease(t *testing.T) {
	t.Parallel()
	fleet, sources := StartFleet(t, 1, "--channel", "model-*"), map[string]string{}
	for index := range byte(10) {
		channel := fmt.Sprint("model-", index)
		sources[channel] = WriteFiles(t, map[string][]byte{"model.bin": GenerateBytes(index, 1<<20)})
		fleet.MustRun("publish", sources[channel], "--name", "v2", "--channel", channel, "--piece-size", "100KiB", "--wait")
	}
	nodes, replacement := slices.Concat(fleet.Trackers, fleet.Origins, fleet.Agents), NewFleet(t)
	fleet.OperatorCredentials = replacement.OperatorCredentials
	for _, node := range nodes {
		node.Stop()
		node.Args = append(node.Args, "--credentials", replacement.NodeCredentials)
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "state")))
	}
	fleet.Trackers[0].EraseDataDirectory()
	for channel := range sources {
		fleet.Agents[0].Args = append(fleet.Agents[0].Args, "--channel", channel)
	}
	for _, node := range nodes {
		node.Start()
	}
	fleet.WaitUntilRegistered()
	older := WriteFiles(t, map[string][]byte{"config.json": []byte("{}")})
	for channel, source := range sources {
		fleet.MustRun("publish", older, "--name", "v1", "--channel", channel, "--stage", "--wait")
		fleet.MustRun("publish", source, "--name", "v2", "--channel", channel, "--wait")
	}
	require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes, int64(1<<10))
}
