package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/test/synthetic"
)

const (
	modelSize = 6 << 20
	// A light fine-tune of bf16 weights takes 0.30 of its size as a delta, and 0.67 plain.
	maxDeltaShare = 0.40
	minPlainShare = 0.60
	modelName     = "model.safetensors"
	// receivedMetric is a pattern of the series that count received piece bytes.
	receivedMetric = `wire_bytes_total\{direction="received".*\}`
)

func generateModel(changes ...synthetic.Change) []byte {
	return synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1, changes...)
}

func writeModel(t *testing.T, model []byte) string {
	t.Helper()
	return WriteFiles(t, map[string][]byte{modelName: model})
}

// deltaFleet is a fleet that runs a base model as v1.
type deltaFleet struct {
	*Fleet

	t                *testing.T
	metricsAddresses map[*Node]string
	// baselines has each agent's received bytes before the rollout under test.
	baselines map[*Node]float64
	successor string
}

func startDeltaFleet(t *testing.T, racks ...string) *deltaFleet {
	t.Helper()
	t.Parallel()
	f := &deltaFleet{
		Fleet: StartFleet(t, 0), t: t, metricsAddresses: map[*Node]string{}, baselines: map[*Node]float64{},
		successor: writeModel(t, generateModel(synthetic.ChangeLight)),
	}
	for _, rack := range racks {
		f.startMeasuredAgent(rack)
	}
	f.WaitUntilRegistered()
	f.MustRun("publish", writeModel(t, generateModel()), "--name", "v1", "--wait")
	f.resetBaselines()
	return f
}

func (f *deltaFleet) resetBaselines() {
	for _, agent := range f.Agents {
		f.baselines[agent] = f.countReceivedBytes(agent)
	}
}

func (f *deltaFleet) startMeasuredAgent(rack string) *Node {
	address := ReserveAddress(f.t)
	agent := f.StartAgent("ams", rack, "--metrics-listen", address, "--scrub-rate", "0")
	f.metricsAddresses[agent] = address
	return agent
}

func (f *deltaFleet) countReceivedBytes(agent *Node) (total float64) {
	f.t.Helper()
	pattern := regexp.MustCompile(`(?m)^rackswarm_node_` + receivedMetric + ` (\S+)$`)
	matches := pattern.FindAllStringSubmatch(fetchText(f.t, "http://"+f.metricsAddresses[agent]+"/metrics"), -1)
	for _, match := range matches {
		value, err := strconv.ParseFloat(match[1], 64)
		require.NoError(f.t, err)
		total += value
	}
	return total
}

// measureWireShare returns what agent has received since v1, as a share of the model's size.
func (f *deltaFleet) measureWireShare(agent *Node) float64 {
	f.t.Helper()
	return (f.countReceivedBytes(agent) - f.baselines[agent]) / modelSize
}

// requireCleanRollout waits until every agent runs source as name, and has blamed no peer.
func (f *deltaFleet) requireCleanRollout(name, source string) {
	f.t.Helper()
	f.WaitUntilServers("runs "+name, func(server ServerStatus) bool { return server.ActiveRelease == name })
	f.RequireActive(source)
	for _, agent := range f.Agents {
		require.NotContains(f.t, agent.ReadStderr(), "corrupt piece from peer", agent.Name)
	}
}

// startSlowRollout publishes the successor as v2 under a cap, and returns once it is partly distributed.
func (f *deltaFleet) startSlowRollout() {
	f.t.Helper()
	f.MustRun("limit", "--rack-ingress", "1Mbit")
	f.MustRun("publish", f.successor, "--name", "v2", "--copies", "1")
	WaitUntil(f.t, "the rollout has begun", func() bool { return f.measureWireShare(f.Agents[0]) > 0.03 })
}

// getFullStatus is GetStatus with every field of status --json.
func (f *Fleet) getFullStatus() (status fleetstatus.Fleet) {
	f.tb.Helper()
	require.NoError(f.tb, json.Unmarshal([]byte(f.MustRun("status", "--json").Stdout), &status))
	return status
}

// waitUntilRecordApplied returns once every server has caught up, and has applied the newest record.
func (f *Fleet) waitUntilRecordApplied() {
	f.tb.Helper()
	WaitUntil(f.tb, "every server has applied the newest record", func() bool {
		status := f.getFullStatus()
		return !slices.ContainsFunc(status.Servers, func(server fleetstatus.Node) bool {
			return !server.IsReady || server.RecordPosition != status.RecordPosition
		})
	})
}

// removeCap first waits until every server has applied the newest record. A command waits only until half of them have
// stored it, and any other would complete the replaced release, for which no node encodes deltas any more.
func (f *deltaFleet) removeCap() {
	f.t.Helper()
	f.waitUntilRecordApplied()
	f.MustRun("limit", "--rack-ingress", "unlimited")
}

type sizeReport struct {
	ReusedBytes float64 `json:"reused_bytes"`
	DeltaBytes  float64 `json:"delta_bytes"`
	PlainBytes  float64 `json:"plain_bytes"`
	WireBytes   float64 `json:"wire_bytes"`
	DeltaBase   string  `json:"delta_base"`

	NoDeltaReason string `json:"no_delta_reason"`
}

func (f *deltaFleet) publishWithReport(source, name string, args ...string) (report sizeReport) {
	f.t.Helper()
	require.NoError(f.t, json.Unmarshal([]byte(f.MustRun(append([]string{"publish", source, "--name", name, "--json"}, args...)...).Stdout), &report))
	return report
}

func TestFineTuneTravelsAsDeltaOfReportedSize(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r1", "r2")
	renamed := WriteFiles(t, map[string][]byte{"weights/tuned.safetensors": generateModel(synthetic.ChangeLight)})
	planned := f.publishWithReport(renamed, "v2", "--dry-run")
	require.Equal(t, planned, f.publishWithReport(renamed, "v2"))
	require.Equal(t, "v1", planned.DeltaBase)
	require.InEpsilon(t, modelSize, planned.DeltaBytes, 0.01)
	require.InDelta(t, 0.30, planned.WireBytes/modelSize, 0.03)
	f.requireCleanRollout("v2", renamed)
	for _, agent := range f.Agents {
		require.Less(t, f.measureWireShare(agent), maxDeltaShare, agent.Name)
	}
}

func TestRetrainedModelTravelsPlain(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	retrained := writeModel(t, generateModel(synthetic.ChangeRetrained))
	report := f.publishWithReport(retrained, "v2")
	require.Empty(t, report.DeltaBase)
	require.Zero(t, report.DeltaBytes)
	require.Regexp(t, "weights of v1 .* --stage", report.NoDeltaReason)
	require.InDelta(t, 0.67, report.WireBytes/modelSize, 0.02)
	f.requireCleanRollout("v2", retrained)
}

func TestNewServerAndRackWithoutBaseGetPlainPieces(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	f.startSlowRollout()
	newServer, newRack := f.startMeasuredAgent("r1"), f.startMeasuredAgent("r3")
	f.WaitUntilRegistered()
	f.removeCap()
	f.requireCleanRollout("v2", f.successor)
	require.Greater(t, f.measureWireShare(newServer), minPlainShare)
	require.Greater(t, f.measureWireShare(newRack), minPlainShare)
	require.Less(t, f.measureWireShare(f.Agents[0]), maxDeltaShare)
	require.Less(t, f.measureWireShare(f.Agents[1]), maxDeltaShare)
}

func TestBaseDamagedMidRolloutCostsOnlyPlainFetches(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	f.startSlowRollout()
	path := filepath.Join(f.Agents[0].DataDirectory, "current", modelName)
	require.NoError(t, os.Chmod(path, 0o644))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(GenerateBytes(1, 100_000), modelSize-200_000)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	f.removeCap()
	f.requireCleanRollout("v2", f.successor)
	require.Less(t, f.measureWireShare(f.Agents[1]), maxDeltaShare)
}

func TestBaseDeletedMidRolloutEndsDeltas(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	f.startSlowRollout()
	path := filepath.Join(f.Agents[0].DataDirectory, "current", modelName)
	require.NoError(t, os.Chmod(path, 0o644))
	require.NoError(t, os.Truncate(path, 0))
	f.removeCap()
	f.requireCleanRollout("v2", f.successor)
}

func TestFixOnUnfinishedDeltaKeepsItsBase(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	f.startSlowRollout()
	model := generateModel(synthetic.ChangeLight)
	copy(model[modelSize/2:], GenerateBytes(1, 1000))
	fixed := writeModel(t, model)
	require.Equal(t, "v1", f.publishWithReport(fixed, "v3", "--copies", "1").DeltaBase)
	f.removeCap()
	f.requireCleanRollout("v3", fixed)
	for _, agent := range f.Agents {
		require.Less(t, f.measureWireShare(agent), maxDeltaShare, agent.Name)
	}
}

func TestRestartedServerEncodesDeltasWithoutOrigin(t *testing.T) {
	f := startDeltaFleet(t, "r1", "r2")
	holder, late := f.Agents[0], f.Agents[1]
	late.Stop()
	f.MustRun("publish", f.successor, "--name", "v2")
	f.Origins[0].Kill()
	holder.Stop()
	holder.Start()
	holder.WaitForStderr("delta base opened")
	late.Start()
	f.baselines[late] = 0
	f.requireCleanRollout("v2", f.successor)
	require.Less(t, f.measureWireShare(late), maxDeltaShare)
}

func TestOriginWithoutBasePublishesPlain(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	f.Agents[0].Stop()
	spare := f.startSpareVoter()
	f.Origins[0].Stop()
	f.Origins[0].EraseDataDirectory()
	f.Origins[0].Start()
	require.Contains(t, f.MustRun("publish", f.successor, "--name", "v2", "--copies", "1").Stderr, "Sending no deltas")
	f.Agents[0].Start()
	f.waitUntilVoting(f.Origins[0])
	spare.Stop()
	f.requireCleanRollout("v2", f.successor)
}
