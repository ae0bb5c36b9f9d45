package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDamageBelowTheFileSystemIsRepairedBeforeTheSwitch(t *testing.T) {
	t.Parallel()
	model := GenerateBytes(1, largeSize)
	first, other := WriteFiles(t, map[string][]byte{"model.bin": model}), WriteRelease(t, 2, smallSize)
	fix := WriteFiles(t, map[string][]byte{"model.bin": model, "config.json": []byte("{}")})
	publishFirst, stageFirst := []string{"publish", first, "--name", "v1"}, []string{"publish", first, "--name", "v1", "--stage"}
	for name, test := range map[string]struct {
		setup        [][]string
		restartsNode bool
		command      []string
		expected     string // empty if the damage is expected to stay
	}{
		"shared file":    {setup: [][]string{publishFirst}, command: []string{"publish", fix, "--name", "v2"}, expected: fix},
		"after restart":  {setup: [][]string{publishFirst}, restartsNode: true, command: []string{"publish", fix, "--name", "v2"}, expected: fix},
		"equal content":  {setup: [][]string{publishFirst}, command: []string{"publish", first, "--name", "v2"}, expected: first},
		"staged":         {setup: [][]string{stageFirst}, command: []string{"activate", "v1"}, expected: first},
		"canary":         {setup: [][]string{stageFirst}, command: []string{"activate", "v1", "--server", "agent-1"}, expected: first},
		"rollback":       {setup: [][]string{publishFirst, {"publish", other, "--name", "v2"}}, command: []string{"rollback", "v1"}, expected: first},
		"skipped rehash": {setup: [][]string{stageFirst}, command: []string{"activate", "v1", "--skip-rehash"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 1, "--scrub-rate", "0")
			agent := fleet.Agents[0]
			disk := restartOnVolume(t, agent, "ext4")
			for _, command := range test.setup {
				fleet.MustRun(append(command, "--wait")...)
			}
			disk.flipBit(model[largeSize/2:][:64])
			if test.restartsNode {
				restartAgents(fleet, fleet.Agents)
			}
			fleet.MustRun(append(test.command, "--wait")...)
			if test.expected == "" {
				runVerify(t, agent, fleet.NodeCredentials).RequireFailure(t, 1, "model.bin")
				return
			}
			dropCachedFile(t, filepath.Join(agent.DataDirectory, "current", "model.bin"))
			agent.RequireActive(test.expected)
			require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes, int64(largeSize*11/10), "only the damaged piece is downloaded again")
		})
	}
}
