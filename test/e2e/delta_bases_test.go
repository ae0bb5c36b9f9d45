package e2e

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/synthetic"
)

const (
	// The final checkpoint takes about 0.08 of its size against the staged one, and 0.5 against v1.
	maxCheckpointShare = 0.125
	maxHeavyShare      = 0.57
)

// writeCheckpoint writes a heavy fine-tune of v1 after stepCount further checkpoints.
func writeCheckpoint(t *testing.T, stepCount int) string {
	t.Helper()
	return writeModel(t, generateModel(append([]synthetic.Change{synthetic.ChangeHeavy}, slices.Repeat([]synthetic.Change{synthetic.ChangeCheckpoint}, stepCount)...)...))
}

// stageCheckpoint stages writeCheckpoint's release on every running agent, and resets the baselines.
func (f *deltaFleet) stageCheckpoint(stepCount int) sizeReport {
	f.t.Helper()
	defer f.resetBaselines()
	return f.publishWithReport(writeCheckpoint(f.t, stepCount), "checkpoint-"+strconv.Itoa(stepCount), "--stage", "--wait")
}

func (f *deltaFleet) requireWireSharesBelow(maxShare float64, agents ...*Node) {
	f.t.Helper()
	for _, agent := range agents {
		require.Less(f.t, f.measureWireShare(agent), maxShare, agent.Name)
	}
}

func (f *deltaFleet) requireReportedWireBytes(report sizeReport, agents ...*Node) {
	f.t.Helper()
	for _, agent := range agents {
		require.InEpsilon(f.t, report.WireBytes/modelSize, f.measureWireShare(agent), 0.05, agent.Name)
	}
}

func TestChainOfStagedCheckpointsMakesFinalReleaseSmall(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	require.Equal(t, "v1", f.stageCheckpoint(0).DeltaBase)
	require.Equal(t, "checkpoint-0", f.stageCheckpoint(1).DeltaBase)
	final := writeCheckpoint(t, 2)
	report := f.publishWithReport(final, "v2")
	require.Equal(t, "checkpoint-1", report.DeltaBase)
	f.requireCleanRollout("v2", final)
	f.requireWireSharesBelow(maxCheckpointShare, f.Agents...)
	f.requireReportedWireBytes(report, f.Agents...)
}

func TestServerWithoutStagedBaseUsesActiveRelease(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	current, late := f.Agents[0], f.Agents[1]
	late.Stop()
	f.MustRun("publish", writeCheckpoint(t, 0), "--name", "checkpoint", "--stage")
	f.baselines[current], f.baselines[late] = f.countReceivedBytes(current), 0
	final := writeCheckpoint(t, 1)
	f.MustRun("publish", final, "--name", "v2")
	late.Start()
	f.requireCleanRollout("v2", final)
	f.requireWireSharesBelow(maxCheckpointShare, current)
	f.requireWireSharesBelow(maxHeavyShare, late)
}

func TestPartlyStagedBaseServesItsPieces(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	final := writeCheckpoint(t, 1)
	f.MustRun("limit", "--rack-ingress", "2Mbit")
	f.MustRun("publish", writeCheckpoint(t, 0), "--name", "checkpoint", "--stage", "--copies", "1")
	WaitUntil(t, "a third of the checkpoint has arrived", func() bool { return f.measureWireShare(f.Agents[0]) > 0.17 })
	f.MustRun("publish", final, "--name", "v2", "--copies", "1")
	f.removeCap()
	f.requireCleanRollout("v2", final)
	// Without the partial base, both releases take at least 0.17 + 0.5.
	f.requireWireSharesBelow(0.62, f.Agents...)
}

func TestReplacedStagedBaseSurvivesRestarts(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	f.stageCheckpoint(0)
	agent, final := f.Agents[0], writeCheckpoint(t, 1)
	agent.Stop()
	f.MustRun("publish", final, "--name", "v2", "--copies", "1")
	f.Origins[0].Stop()
	f.Origins[0].Start()
	agent.Start()
	f.baselines[agent] = 0
	f.requireCleanRollout("v2", final)
	f.requireWireSharesBelow(maxCheckpointShare, agent)
}

func TestStagedBaseLostMidRolloutFallsBackToActiveRelease(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	f.stageCheckpoint(0)
	damaged, final := f.Agents[0], writeCheckpoint(t, 1)
	active, err := filepath.EvalSymlinks(filepath.Join(damaged.DataDirectory, "current", modelName))
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(filepath.Dir(filepath.Dir(active)), "*", modelName))
	require.NoError(t, err)
	paths = slices.DeleteFunc(paths, func(path string) bool { return path == active })
	require.Len(t, paths, 1)

	f.MustRun("limit", "--rack-ingress", "500kbit")
	damaged.WaitForStderr("delta base opened")
	earlierCount := strings.Count(damaged.ReadStderr(), "delta base opened")
	f.MustRun("publish", final, "--name", "v2", "--copies", "1")
	// The download does not wait for a late map, and until that of v1 has arrived, the fallback is the plain form.
	WaitUntil(t, "the rollout has begun with both bases", func() bool {
		return f.measureWireShare(damaged) > 0.005 && strings.Count(damaged.ReadStderr(), "delta base opened") >= earlierCount+2
	})
	require.NoError(t, os.Chmod(paths[0], 0o644))
	require.NoError(t, os.Truncate(paths[0], 0))
	f.removeCap()
	f.requireCleanRollout("v2", final)
	damaged.WaitForStderr("delta base is unusable")
	f.requireWireSharesBelow(maxHeavyShare, damaged)
	f.requireWireSharesBelow(2*maxCheckpointShare, f.Agents[1])
}

func TestPartialFixOnUnfinishedDeltaInheritsItsBase(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	f.startSlowRollout()
	config := map[string][]byte{"config.json": []byte("{}")}
	report := f.publishWithReport(WriteFiles(t, config), "v3", "--base", "v2", "--copies", "1")
	f.removeCap()
	config[modelName] = generateModel(synthetic.ChangeLight)
	f.requireCleanRollout("v3", WriteFiles(t, config))
	f.requireWireSharesBelow(maxDeltaShare, f.Agents...)
	require.Equal(t, "v1", report.DeltaBase)
}

func TestPromotionUsesBaseOfEachChannel(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	production := f.Agents[0]
	f.StartAgent("ams", "r2", "--channel", "staging")
	WaitUntil(t, "the staging server is registered", func() bool {
		return bytes.Contains([]byte(f.MustRun("status", "--json", "--channel", "staging").Stdout), []byte(f.Agents[1].Name))
	})
	f.MustRun("publish", f.successor, "--name", "candidate", "--channel", "staging", "--wait")
	promoted := writeModel(t, generateModel(synthetic.ChangeLight, synthetic.ChangeCheckpoint))
	require.Equal(t, "candidate", f.publishWithReport(promoted, "v2", "--channel", "staging", "--wait").DeltaBase)
	report := f.publishWithReport(promoted, "v2", "--wait")
	require.Equal(t, "v1", report.DeltaBase)
	f.requireWireSharesBelow(maxDeltaShare, production)
	f.requireReportedWireBytes(report, production)
}

func TestShiftedWeightsInUnparsedFileTravelAsDelta(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	engine := WriteFiles(t, map[string][]byte{"model.plan": append(GenerateBytes(1, 257), generateModel(synthetic.ChangeLight)...)})
	report := f.publishWithReport(engine, "v2")
	f.requireCleanRollout("v2", engine)
	f.requireWireSharesBelow(0.33, f.Agents...)
	f.requireReportedWireBytes(report, f.Agents...)
	require.Empty(t, report.NoDeltaReason)
}

func TestPublishExplainsThatCompressionPreventsDelta(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, err := writer.Write(generateModel(synthetic.ChangeLight))
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	result := f.MustRun("publish", WriteFiles(t, map[string][]byte{"asr.nemo": compressed.Bytes()}), "--name", "v2")
	require.Regexp(t, `No delta for .*"asr.nemo" is compressed with gzip.* publish it uncompressed`, result.Stdout)
}

func TestOriginIndexesAPublishedRelease(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	WaitUntil(t, "the origin has stored an index", func() bool {
		entries, _ := os.ReadDir(filepath.Join(f.Origins[0].DataDirectory, "state", "tensor-indexes"))
		return len(entries) == 1
	})
}
