package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/service/remotesource/hubtest"
	"rackswarm/test/synthetic"
)

const (
	tokenizerSize = 256 << 10
	engineSize    = 1 << 20
)

var variantArgs = []string{"--variant", "gpu=h100:engines/h100", "--variant", "gpu=a100:engines/a100"}

// variantRelease is a source for variantArgs, with the tree that each kind of server gets.
type variantRelease struct{ source, h100, a100 string }

func writeVariants(tb testing.TB, seed byte) variantRelease {
	tb.Helper()
	tokenizer, h100, a100 := GenerateBytes(3*seed, tokenizerSize), GenerateBytes(3*seed+1, engineSize), GenerateBytes(3*seed+2, engineSize)
	return variantRelease{
		source: WriteFiles(tb, map[string][]byte{"tokenizer.model": tokenizer, "engines/h100/model.engine": h100, "engines/a100/model.engine": a100}),
		h100:   WriteFiles(tb, map[string][]byte{"tokenizer.model": tokenizer, "model.engine": h100}),
		a100:   WriteFiles(tb, map[string][]byte{"tokenizer.model": tokenizer, "model.engine": a100}),
	}
}

// startMixedFleet returns one rack, in which agent-1 has gpu=h100 and agent-2 has gpu=a100.
func startMixedFleet(t *testing.T, agentArgs ...string) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "2")
	for _, labels := range []string{"gpu=h100", "gpu=a100"} {
		fleet.StartAgent("ams", "r1", append(slices.Clone(agentArgs), "--label", labels)...)
	}
	fleet.WaitUntilRegistered()
	return fleet
}

func (r variantRelease) buildArgs(command, name string, args ...string) []string {
	return slices.Concat([]string{command, r.source, "--name", name}, variantArgs, args)
}

func (r variantRelease) requireActive(fleet *Fleet) {
	fleet.tb.Helper()
	fleet.Agents[0].RequireActive(r.h100)
	fleet.Agents[1].RequireActive(r.a100)
}

func (n *Node) restartWithLabels(labels string) {
	n.tb.Helper()
	n.Stop()
	n.Args[slices.Index(n.Args, "--label")+1] = labels
	n.Start()
}

func (f *Fleet) waitForNodeReason(node *Node, text string) fleetstatus.NodeChannel {
	f.tb.Helper()
	return f.waitForNodeChannel(node.Name, func(channel fleetstatus.NodeChannel) bool { return strings.Contains(channel.Reason, text) })
}

func TestEachServerDownloadsOnlyItsVariant(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t, "--activation-hook", "echo $RACKSWARM_RELEASE_VARIANT")
	first, second := writeVariants(t, 1), writeVariants(t, 2)
	expectedUpload := fmt.Sprintf(`"upload_bytes": ?%d\b`, tokenizerSize+2*engineSize)
	require.Regexp(t, expectedUpload, fleet.MustRun(first.buildArgs("publish", "v1", "--dry-run", "--json")...).Stdout)
	require.Regexp(t, expectedUpload, fleet.MustRun(first.buildArgs("publish", "v1", "--wait", "--json")...).Stdout)
	first.requireActive(fleet)
	for _, server := range fleet.GetStatus().Servers {
		require.EqualValues(t, tokenizerSize+engineSize, server.TotalBytes)
		require.Less(t, server.DownloadedBytes, int64(tokenizerSize+2*engineSize))
	}
	fleet.waitForNodeChannel("agent-2", func(channel fleetstatus.NodeChannel) bool {
		return channel.Variant == "gpu=a100" && channel.HookOutput == "gpu=a100\n"
	})
	Run(t, "verify", "--data-dir", fleet.Agents[1].DataDirectory, "--credentials", fleet.NodeCredentials).RequireSuccess(t)
	WaitUntil(t, "the report counts one variant for each server", func() bool {
		return strings.Contains(fleet.MustRun("report", "v1").Stdout, "1.3 MB transferred, 0 B saved")
	})

	fleet.MustRun(first.buildArgs("publish", "v1", "--wait")...)
	fleet.Run(second.buildArgs("publish", "v1")...).RequireFailure(t, 1, "different content")
	fleet.Run("publish", first.source, "--name", "v1").RequireFailure(t, 1, "different content")
	fleet.Run("publish", first.source, "--name", "v1", "--variant", "gpu=h100:engines/a100", "--variant", "gpu=a100:engines/h100").RequireFailure(t, 1, "different content")

	fleet.MustRun(second.buildArgs("deploy", "v2", "--step", "label=gpu=a100", "--bake", "0s")...)
	second.requireActive(fleet)
	fleet.Run(first.buildArgs("publish", "v1")...).RequireFailure(t, 1, "superseded")

	output := t.TempDir()
	fleet.Run("pull", "v1", "--output-dir", output).RequireFailure(t, 1, "match none of the variants", "--label")
	fleet.MustRun("pull", "v1", "--output-dir", output, "--label", "gpu=a100")
	requireSameTree(t, first.a100, output)

	fleet.MustRun("rollback", "--previous", "--wait")
	first.requireActive(fleet)
}

func TestVariantsSpreadAndRollBackWithoutTheOrigin(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	first, second := writeVariants(t, 1), writeVariants(t, 2)
	fleet.MustRun(first.buildArgs("publish", "v1", "--wait")...)
	fleet.MustRun(second.buildArgs("publish", "v2", "--wait")...)
	fleet.Origins[0].Stop()
	fleet.MustRun("rollback", "v1", "--wait")
	first.requireActive(fleet)

	added := fleet.StartAgent("ams", "r2", "--label", "gpu=a100")
	Run(t, "wait", "--data-dir", added.DataDirectory).RequireSuccess(t)
	added.RequireActive(first.a100)

	fleet.Agents[1].Stop()
	fleet.MustRun("remove-node", fleet.Agents[1].Name, fleet.Origins[0].Name)
	fleet.Run("rollback", "v2").RequireFailure(t, 1, "variant gpu=a100: cannot roll back")
}

func TestOriginRefillsEveryVariant(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	first, origin := writeVariants(t, 1), fleet.Origins[0]
	fleet.MustRun(first.buildArgs("publish", "v1", "--wait")...)
	fleet.MustRun(writeVariants(t, 2).buildArgs("publish", "v2", "--wait")...)
	origin.Stop()
	fleet.MustRun("remove-node", origin.Name)
	fleet.StartOrigin("ams", "--retain-releases", "2")
	WaitUntil(t, "the new origin and a server hold each variant", func() bool { return strings.Count(fleet.MustRun("releases").Stdout, "2 nodes") == 2 })

	for _, agent := range fleet.Agents {
		agent.Stop()
		agent.EraseDataDirectory()
		agent.Start()
		Run(t, "wait", "--data-dir", agent.DataDirectory).RequireSuccess(t)
	}
	fleet.MustRun("rollback", "v1", "--wait")
	first.requireActive(fleet)
}

func TestServerWithoutOneMatchingVariantKeepsItsRelease(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	plain, release, agent := publishEverywhere(t, fleet, "v1", 100), writeVariants(t, 2), fleet.Agents[1]
	args := []string{"publish", release.source, "--name", "v2", "--variant", "gpu=h100:engines/h100", "--variant", "arch=sm80:engines/a100"}
	fleet.Run(args...).RequireFailure(t, 1, "no variant is selected by agent-2", "--allow-unmatched")

	publish := fleet.StartCommand(append(args, "--allow-unmatched", "--wait")...)
	fleet.waitForNodeChannel("agent-1", func(channel fleetstatus.NodeChannel) bool { return channel.ActiveRelease == "v2" })
	require.Equal(t, fleetstatus.StateFailed, fleet.waitForNodeReason(agent, `labels "gpu=a100" match none of the variants`).State)
	agent.restartWithLabels("gpu=h100,arch=sm80")
	require.Equal(t, fleetstatus.StateFailed, fleet.waitForNodeReason(agent, "match several variants").State)
	fleet.Run("activate", "v2", "--wait", "--timeout", "3s").RequireFailure(t, 3, "agent-2", "match several variants")
	agent.RequireActive(plain)
	require.True(t, publish.IsRunning())

	agent.restartWithLabels("arch=sm80")
	publish.Wait().RequireSuccess(t)
	release.requireActive(fleet)
}

func TestServerThatRestartsWithOtherLabelsSwitchesItsVariant(t *testing.T) {
	t.Parallel()
	for name, agentArgs := range map[string][]string{"without a hook": nil, "with a hook": {"--activation-hook", "true"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startMixedFleet(t, agentArgs...)
			release, agent, metricsAddress := writeVariants(t, 1), fleet.Agents[0], ReserveAddress(t)
			fleet.MustRun(release.buildArgs("deploy", "v1", "--bake", "0s")...)

			agent.Args = append(agent.Args, "--metrics-listen", metricsAddress)
			agent.restartWithLabels("gpu=typo")
			fleet.waitForNodeReason(agent, "match none of the variants")
			agent.RequireActive(release.h100)
			Run(t, "wait", "--data-dir", agent.DataDirectory, "--timeout", "100ms").RequireFailure(t, 3, "for the server's labels")
			statusCode, _ := fetchPage(t, metricsAddress, "/readyz/release")
			require.Equal(t, http.StatusServiceUnavailable, statusCode)
			agent.restartWithLabels("gpu=h100")
			Run(t, "wait", "--data-dir", agent.DataDirectory).RequireSuccess(t)

			fleet.MustRun("pause")
			agent.restartWithLabels("gpu=a100")
			require.NotEqual(t, fleetstatus.StateActive, fleet.waitForNodeReason(agent, `current has variant "gpu=h100"`).State)
			fleet.MustRun("resume")
			fleet.MustRun("activate", "v1", "--wait")
			agent.RequireActive(release.a100)
			Run(t, "wait", "--data-dir", agent.DataDirectory).RequireSuccess(t)
		})
	}
}

func TestFailureOfOneVariantRollsBackAll(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t, "--activation-hook", `[ "$1 $RACKSWARM_RELEASE_VARIANT" != "v2 gpu=a100" ]`)
	first := writeVariants(t, 1)
	fleet.MustRun(first.buildArgs("publish", "v1", "--wait")...)
	fleet.Run(writeVariants(t, 2).buildArgs("deploy", "v2", "--step", "label=gpu=h100", "--bake", "0s", "--on-failure", "rollback")...).RequireFailure(t, 1, "agent-2")
	fleet.WaitUntilServers("runs v1", func(server ServerStatus) bool { return server.State == "active" && server.ActiveRelease == "v1" })
	first.requireActive(fleet)
}

func TestBaseAppliesToEachVariant(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	release := writeVariants(t, 1)
	fleet.MustRun("publish", release.h100, "--name", "plain", "--wait")
	require.NoError(t, os.Remove(filepath.Join(release.source, "tokenizer.model")))
	fleet.MustRun(release.buildArgs("publish", "v1", "--base", "plain", "--wait")...)
	release.requireActive(fleet)

	fix := WriteFiles(t, map[string][]byte{"tokenizer.model": []byte("common"), "a100/model.engine": []byte("own"), "a100/plugin.so": []byte("plugin")})
	fleet.MustRun("publish", fix, "--name", "v2", "--base", "v1", "--variant", "gpu=a100:a100", "--wait")
	require.NoError(t, os.WriteFile(filepath.Join(release.h100, "tokenizer.model"), []byte("common"), 0o644))
	release.a100 = WriteFiles(t, map[string][]byte{"tokenizer.model": []byte("common"), "model.engine": []byte("own"), "plugin.so": []byte("plugin")})
	release.requireActive(fleet)

	fleet.MustRun("publish", t.TempDir(), "--name", "v3", "--base", "v2", "--delete", "plugin.so", "--wait")
	require.NoError(t, os.Remove(filepath.Join(release.a100, "plugin.so")))
	release.requireActive(fleet)

	engine := WriteFiles(t, map[string][]byte{"model.engine": []byte("for one GPU")})
	fleet.Run("publish", engine, "--name", "v4", "--base", "v3").RequireFailure(t, 1, `"model.engine" differs`)
	fleet.Run("publish", fix, "--name", "v4", "--base", "v3").RequireFailure(t, 1, `"a100/model.engine"`, `add --variant "gpu=a100:a100";`)
	engines := WriteFiles(t, map[string][]byte{"engines/first/model.engine": []byte("1"), "engines/second/model.engine": []byte("2")})
	fleet.Run("publish", engines, "--name", "v4", "--base", "v3", "--variant", "gpu=a100:engines/first").RequireFailure(t, 1, `add --variant "gpu=h100:engines/second";`)
	fleet.Run("publish", fix, "--name", "v4", "--base", "v3", "--variant", "gpu=b200:a100").RequireFailure(t, 1, "has no variant gpu=b200")
	fleet.Run("publish", t.TempDir(), "--name", "v4", "--base", "v3", "--delete", "absent").RequireFailure(t, 1, "no such file")
	require.Equal(t, "v3", fleet.GetStatus().TargetRelease)
}

func TestInvalidVariantsAreRefused(t *testing.T) {
	t.Parallel()
	fleet, source := startMixedFleet(t), writeVariants(t, 1).source
	runPublish := func(variant string) Result {
		return fleet.Run("publish", source, "--name", "v1", "--variant", "gpu=h100:engines/h100", "--variant", variant)
	}
	for variant, expected := range map[string]string{
		"gpu=a100": "expected LABELS:DIR", "gpu=a100:../a100": "subdirectory", "gpu=a100:" + source: "relative", "a100:engines/a100": "expected KEY=VALUE",
		"gpu=h100:engines/a100": "set twice", "gpu=a100:engines": "contains the other", ":engines/a100": "expected KEY=VALUE",
	} {
		runPublish(variant).RequireFailure(t, 2, expected)
	}
	runPublish("gpu=a100:engines/a10").RequireFailure(t, 1, `no directory "engines/a10"`)
	runPublish("gpu=a100:tokenizer.model").RequireFailure(t, 1, `no directory "tokenizer.model"`)

	key, err := os.ReadFile(filepath.Join(fleet.OperatorCredentials, "authority.key"))
	require.NoError(t, err)
	keyPath := filepath.Join(source, "engines/a100/notes.txt")
	require.NoError(t, os.WriteFile(keyPath, key, 0o600))
	runPublish("default:engines/a100").RequireFailure(t, 1, "variant default", "Keys are never published")
	require.Empty(t, fleet.GetStatus().TargetRelease)
	require.NoError(t, os.Remove(keyPath))
	runPublish("default:engines/a100").RequireSuccess(t)
}

func TestEachVariantTravelsAsADeltaAgainstItsPredecessor(t *testing.T) {
	t.Parallel()
	fleet := &deltaFleet{Fleet: StartFleet(t, 0), t: t, metricsAddresses: map[*Node]string{}, baselines: map[*Node]float64{}}
	for _, labels := range []string{"gpu=h100", "gpu=a100"} {
		address := ReserveAddress(t)
		fleet.metricsAddresses[fleet.StartAgent("ams", "r1", "--metrics-listen", address, "--label", labels)] = address
	}
	fleet.WaitUntilRegistered()
	var release variantRelease
	for index, changes := range [][]synthetic.Change{nil, {synthetic.ChangeLight}} {
		release.source = WriteFiles(t, map[string][]byte{
			"engines/h100/" + modelName: synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1, changes...),
			"engines/a100/" + modelName: synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 2, changes...),
		})
		release.h100, release.a100 = filepath.Join(release.source, "engines/h100"), filepath.Join(release.source, "engines/a100")
		fleet.resetBaselines()
		fleet.MustRun(release.buildArgs("publish", fmt.Sprintf("v%d", index+1), "--wait")...)
	}
	release.requireActive(fleet.Fleet)
	for _, agent := range fleet.Agents {
		require.Less(t, fleet.countReceivedBytes(agent)-fleet.baselines[agent], minPlainShare*modelSize)
	}
}

func TestVariantsFromAHub(t *testing.T) {
	t.Parallel()
	fleet, release := startMixedFleet(t), writeVariants(t, 1)
	environment := listHubVariables(hubtest.StartHub(t, release.source, nil))
	startPublishWith(t, fleet, environment, append([]string{"hf://" + hubtest.Repository + "@main", "--name", "v1", "--wait"}, variantArgs...)...).Wait().RequireSuccess(t)
	release.requireActive(fleet)
}

func TestVariantsSurviveAnOriginThatLosesItsDiskBetweenThem(t *testing.T) {
	t.Parallel()
	fleet, release := startMixedFleet(t), writeVariants(t, 1)
	gate := installUploadGate(t, fleet)
	fleet.MustRun("pause") // so that only the publisher can restore the first variant
	const firstVariantSize = tokenizerSize + engineSize
	publish := gate.startPartialUpload(firstVariantSize+engineSize/16, slices.Concat([]string{release.source, "--name", "v1", "--copies", "1"}, variantArgs)...)
	publish.WaitForStderr("(2 of 2)")
	origin := fleet.Origins[0]
	origin.Kill()
	origin.EraseDataDirectory()
	origin.Start()
	publish.SendSignal(syscall.SIGCONT)
	publish.Wait().RequireSuccess(t)
	fleet.MustRun("resume")
	fleet.MustRun("activate", "v1", "--wait")
	release.requireActive(fleet)
}

func TestMislabeledServerRecoversFromItsFailedHook(t *testing.T) {
	t.Parallel()
	fleet, release := startMixedFleet(t), writeVariants(t, 1)
	agent := fleet.StartAgent("ams", "r2", "--label", "gpu=h100", "--activation-hook", `[ "$RACKSWARM_RELEASE_VARIANT" = gpu=a100 ]`)
	fleet.WaitUntilRegistered()
	fleet.Run(release.buildArgs("publish", "v1", "--wait")...).RequireFailure(t, 1, agent.Name)
	agent.restartWithLabels("gpu=a100")
	fleet.waitForNodeReason(agent, `current has variant "gpu=h100"`)
	fleet.MustRun("retry-hook", "--label", "gpu=a100", "--wait")
	agent.RequireActive(release.a100)
}

func TestWaitRefusesTheWrongVariantOfAnUnsubscribedChannel(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	agent := fleet.Agents[0]
	fleet.MustRun(writeVariants(t, 1).buildArgs("publish", "v1", "--wait")...)

	agent.Args = append(agent.Args, "--channel", "other")
	agent.restartWithLabels("gpu=a100")
	fleet.WaitUntilRegistered()
	Run(t, "wait", "--data-dir", agent.DataDirectory, "--timeout", "100ms").RequireFailure(t, 3, "for the server's labels")
	agent.restartWithLabels("gpu=h100")
	Run(t, "wait", "--data-dir", agent.DataDirectory).RequireSuccess(t)
}
