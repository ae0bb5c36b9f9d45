package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFixOfALargeReleaseCostsNoNodeItsSize(t *testing.T) {
	t.Parallel()
	const modelBytes = 8 * largeSize
	flags := []string{"--sharing-threshold", "1MiB", "--scrub-rate", "0"}
	fleet := NewFleet(t)
	fleet.StartTracker()
	origin, agent := fleet.StartOrigin("ams", flags...), fleet.StartAgent("ams", "r1", flags...)
	fleet.WaitUntilRegistered()
	model := GenerateBytes(1, modelBytes)
	writeRelease := func(config string) string {
		return WriteFiles(t, map[string][]byte{"model.bin": model, "config.json": []byte(config)})
	}
	writeFix := func(config string) string { return WriteFiles(t, map[string][]byte{"config.json": []byte(config)}) }
	fleet.MustRun("publish", writeRelease("1"), "--name", "v1", "--wait")
	countBytes := func(process *Process) int { return readIOCounter(process, "rchar") + readIOCounter(process, "wchar") }
	for _, step := range []struct {
		command        []string
		expectedConfig string
	}{
		{[]string{"publish", writeFix("2"), "--name", "v2", "--base", "v1"}, "2"},
		{[]string{"rollback", "v1"}, "1"},
		{[]string{"publish", writeFix("3"), "--name", "v3", "--base", "v1", "--stage", "--copies", "1"}, "1"},
		{[]string{"activate", "v3"}, "3"},
		{[]string{"deploy", writeFix("4"), "--name", "v4", "--base", "v3", "--bake", "0s"}, "4"},
	} {
		agentBytes, originBytes := countBytes(agent.Process), countBytes(origin.Process)
		fleet.MustRun(append(step.command, "--wait")...)
		agent.RequireActive(writeRelease(step.expectedConfig))
		require.Less(t, countBytes(agent.Process)-agentBytes, modelBytes/8, step.command)
		require.Less(t, countBytes(origin.Process)-originBytes, modelBytes/2, step.command)
	}
}
