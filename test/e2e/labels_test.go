package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLabelsSelectServers(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	byFlag := fleet.StartAgent("ams", "r1", "--label", "gpu=h100", "--label", "cuda=12")
	configDirectory := WriteFiles(t, map[string][]byte{"agent.toml": []byte("label = ['gpu=a100', 'cuda=12']\r\n")})
	byFile := fleet.StartAgent("ams", "r1", "--config", filepath.Join(configDirectory, "agent.toml"))
	byVariable := fleet.StartAgent("ams", "r2")
	fleet.WaitUntilRegistered()
	byVariable.Stop()
	byVariable.Process = StartWith(t, StartOptions{BinaryPath: GetBinaryPath(t), Environment: []string{"RACKSWARM_LABEL=gpu=h100,cuda=11"}}, byVariable.Args...)
	first := publishEverywhere(t, fleet, "v1", 1)
	require.Regexp(t, `agent-1 .* cuda=12,gpu=h100\nagent-2 .* cuda=12,gpu=a100\nagent-3 .* cuda=11,gpu=h100\n`, fleet.MustRun("status", "--all").Stdout)
	require.Regexp(t, `Labels +cuda=12,gpu=a100\n`, fleet.MustRun("status", byFile.Name).Stdout)
	require.Regexp(t, `"gpu": ?"a100"`, fleet.MustRun("status", "--json").Stdout)

	second := WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", second, "--name", "v2", "--stage")
	fleet.Run("activate", "v2", "--label", "gpu=b200").RequireFailure(t, 1, `no known server matches --label "gpu=b200"`)
	fleet.MustRun("activate", "v2", "--label", "gpu=h100", "--label", "cuda=12", "--wait")
	byFlag.RequireActive(second)
	byFile.RequireActive(first)
	byVariable.RequireActive(first)

	require.Contains(t, fleet.MustRun("cordon", "--label", "gpu=h100").Stdout, "Cordoned servers: agent-1, agent-3.")
	require.Contains(t, fleet.MustRun("uncordon", "--label", "cuda=11").Stdout, "Cordoned servers: agent-1.")
	fleet.MustRun("uncordon", byFlag.Name)
	fleet.Run("retry-hook", "--label", "gpu=b200").RequireFailure(t, 1, "no selected server matches")

	third := WriteRelease(t, 3, smallSize)
	plan := fleet.MustRun("deploy", third, "--name", "v3", "--step", "label=gpu=h100+rack=ams/r2", "--step", "label=gpu=a100", "--bake", "1h", "--wait=false").Stdout
	require.Contains(t, plan, "Step 1: ams/r2 with gpu=h100 (1 server)\n  Step 2: all with gpu=a100 (1 server)\n")
	fleet.WaitUntilServers("follows the first step", func(server ServerStatus) bool {
		return (server.ActiveRelease == "v3") == (server.Name == byVariable.Name)
	})

	for _, args := range [][]string{{"activate", "v2", "--label", ""}, {"cordon", "--label", "gpu"}, {"retry-hook", "--label", "gpu=a,gpu=b"}, {"cordon"}} {
		fleet.Run(args...).RequireFailure(t, 2, "--label")
	}
	fleet.Run("deploy", third, "--name", "v4", "--step", "label=gpu").RequireFailure(t, 2, "label=KEY=VALUE")
	Run(t, append(byFlag.Args, "--label", "gpu=a100")...).RequireFailure(t, 2, `label "gpu" has two values`)
}
