package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestFixOfALargeReleaseCostsNoServerItsSize(t *testing.T) {
	t.Parallel()
	const modelBytes = 8 * largeSize
	flags := []string{"--sharing-threshold", "1MiB", "--scrub-rate", "0"}
	fleet := NewFleet(t)
	fleet.StartTracker()
	origin, agent := fleet.StartOrigin("ams"), fleet.StartAgent("ams", "r1", flags...)
	fleet.WaitUntilRegistered()
	model := GenerateBytes(1, modelBytes)
	writeRelease := func(config string) string {
		return WriteFiles(t, map[string][]byte{"model.bin": model, "config.json": []byte(config)})
	}
	writeFix := func(config string) string { return WriteFiles(t, map[string][]byte{"config.json": []byte(config)}) }
	fleet.MustRun("publish", writeRelease("1"), "--name", "v1", "--wait")
	countBytes := func(process *Process) int { return readIOCounter(process, "rchar") + readIOCounter(process, "wchar") }
	countWrittenBytes := func() int { return readIOCounter(agent.Process, "wchar") + readIOCounter(origin.Process, "wchar") }
	// The read counts are in whole releases. A node counts for --copies only after its reread.
	for _, step := range []struct {
		command                         []string
		expectedConfig                  string
		agentReadCount, originReadCount int
	}{
		{[]string{"publish", writeFix("5"), "--name", "v5", "--base", "v1", "--skip-rehash"}, "5", 0, 0},
		{[]string{"publish", writeFix("6"), "--name", "v6", "--base", "v5"}, "6", 1, 1},
		{[]string{"publish", writeFix("2"), "--name", "v2", "--base", "v6", "--copies", "1"}, "2", 0, 1},
		{[]string{"publish", writeFix("3"), "--name", "v3", "--base", "v2", "--stage", "--copies", "1"}, "2", 0, 1},
		{[]string{"activate", "v3"}, "3", 0, 1},
		{[]string{"deploy", writeFix("4"), "--name", "v4", "--base", "v3", "--bake", "0s", "--copies", "1"}, "4", 0, 1},
		{[]string{"rollback", "v3", "--skip-rehash"}, "3", 0, 0},
		{[]string{"rollback", "v4"}, "4", 0, 2}, // The origin also rereads it before the commit.
	} {
		agentBytes, originBytes, originReadBytes := countBytes(agent.Process), countBytes(origin.Process), readIOCounter(origin.Process, "rchar")
		writtenBytes := countWrittenBytes()
		fleet.MustRun(append(step.command, "--wait")...)
		agent.RequireActive(writeRelease(step.expectedConfig))
		WaitUntil(t, "the origin has reread the release", func() bool {
			return readIOCounter(origin.Process, "rchar")-originReadBytes >= min(1, step.originReadCount)*modelBytes
		})
		require.Less(t, countBytes(agent.Process)-agentBytes, step.agentReadCount*modelBytes+modelBytes/8, step.command)
		require.Less(t, countBytes(origin.Process)-originBytes, step.originReadCount*modelBytes+modelBytes/2, step.command)
		require.Less(t, countWrittenBytes()-writtenBytes, modelBytes/8, step.command)
	}
}

func TestRottedSharedDataCountsAsACopyOnlyAfterItsRepair(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damagedIndex int
		args         []string
	}{
		"origin": {0, nil}, "origin with a base": {0, []string{"--base", "v1"}}, "only the origin": {0, []string{"--base", "v1", "--copies", "1"}},
		"server": {1, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, model, flags := NewFleet(t), GenerateBytes(1, largeSize), []string{"--sharing-threshold", "1MiB", "--scrub-rate", "0"}
			fleet.StartTracker()
			fleet.StartOrigin("ams")
			fleet.StartAgent("ams", "r1", flags...)
			fleet.WaitUntilRegistered()
			damaged := slices.Concat(fleet.Origins, fleet.Agents)[test.damagedIndex]
			disk := restartOnVolume(t, damaged, "ext4")
			fleet.WaitUntilRegistered()
			fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
			intactBytes := model[len(model)/2:][:64]
			disk.flipBit(intactBytes)
			for disk.containsBytes(intactBytes) { // A node may have written a piece twice.
				disk.flipBit(intactBytes)
			}
			source := WriteFiles(t, map[string][]byte{"model.bin": model, "config.json": {1}})
			output := fleet.MustRun(append([]string{"publish", source, "--name", "v2"}, test.args...)...).Stdout
			damaged.Kill() // A copy that has counted is already durable.
			// With --copies 1, the server replaces an origin whose repair is overdue.
			if !strings.Contains(output, "durable on 1 machine ("+fleet.Agents[0].Name+")") {
				require.True(t, disk.containsBytes(intactBytes))
			}
		})
	}
}

func TestAgentWithoutASharingThresholdSeparatesLinkedReleases(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--sharing-threshold", "1MiB")
	agent, model := fleet.Agents[0], GenerateBytes(1, largeSize)
	first := WriteFiles(t, map[string][]byte{"model.bin": model})
	fleet.MustRun("publish", first, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"config.json": {1}}), "--name", "v2", "--base", "v1", "--wait")
	path := filepath.Join(agent.DataDirectory, "current", "model.bin")
	hasOneLink := func() bool {
		var status unix.Stat_t
		require.NoError(t, unix.Stat(path, &status))
		return status.Nlink == 1
	}
	if hasOneLink() {
		t.Skip("the file system has clones instead of hard links")
	}
	agent.Stop()
	flagIndex := slices.Index(agent.Args, "--sharing-threshold")
	agent.Args = slices.Delete(agent.Args, flagIndex, flagIndex+2)
	agent.Start()
	WaitUntil(t, "the active file has one link", hasOneLink)

	fleet.Origins[0].Stop()
	require.NoError(t, os.Chmod(path, 0o644))
	require.NoError(t, os.Truncate(path, 0))
	fleet.MustRun("rollback", "v1", "--wait")
	agent.RequireActive(first)
}
