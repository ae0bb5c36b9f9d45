package agent

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/activation/rollout"
	"rackswarm/internal/core/activation/runner"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

// testAgent is an agent without peers or trackers. The test supplies its records, manifests and pieces.
type testAgent struct {
	*node

	t           *testing.T
	credentials *credentialstest.Fleet
	state       record.State // of the last record
	stop        func()
	leader      fakeConfirmer
}

// startTestAgent returns an agent that has yet to catch up. hooks maps its channels to their commands.
func startTestAgent(t *testing.T, hooks map[string]string) *testAgent {
	t.Helper()
	a := &testAgent{t: t, credentials: credentialstest.NewFleet(t), state: record.State{}.Clone()}
	config := Config{
		Self:          topology.Member{Location: topology.Location{Site: "ams", Rack: "r1"}, Name: "server", Address: "127.0.0.1:0"},
		DataDirectory: t.TempDir(), Credentials: a.credentials.Node, Logger: slog.New(slog.DiscardHandler),
		RetainedReleaseCount: 2, ChannelHooks: map[string]runner.Hook{}, MaxReloadPercent: 25, MaxHookFailures: 2,
	}
	for channel, command := range hooks {
		config.ChannelHooks[channel] = runner.Hook{Command: command, Timeout: time.Minute}
	}
	a.start(config)
	t.Cleanup(func() { a.stop() })
	return a
}

func (a *testAgent) start(config Config) {
	store, err := storage.Open(config.DataDirectory, storage.Options{})
	require.NoError(a.t, err)
	a.node = &node{config: config, store: store}
	require.NoError(a.t, a.createComponents())
	a.confirmer = &a.leader
	a.getAssignment = func(channel string) (assignment rollout.Assignment, isCurrent bool) {
		if active := a.ledger.GetNewest().GetState().GetChannel(channel).Active; active != nil {
			assignment.Grant.Position = active.Position
		}
		return assignment, true
	}
	exchange := startTask(context.Background(), func(ctx context.Context) { assert.NoError(a.t, a.exchange.Run(ctx)) })
	deltas := startTask(context.Background(), a.deltas.Run)
	role := startTask(context.Background(), func(ctx context.Context) { assert.NoError(a.t, a.role.run(ctx)) })
	a.stop = func() {
		role.stop()
		deltas.stop()
		exchange.stop()
		require.NoError(a.t, store.Close())
	}
}

// catchUp has the effects of gossip.catchUp, so that the next start does not count as a restore.
func (a *testAgent) catchUp() {
	close(a.gossip.recordConfirmed)
}

// newTestManifest returns the manifest of the release called name, whose one file contains that name.
func newTestManifest(name string) *manifest.Manifest {
	return &manifest.Manifest{
		Files:  []manifest.File{{Path: "model.bin", Size: int64(len(name)), Pieces: []int32{0}}},
		Pieces: []manifest.Piece{{Hash: manifest.ComputeDigest([]byte(name)), Size: len(name)}},
	}
}

func computeTestDigest(name string) manifest.Digest {
	return manifest.ComputeDigest(newTestManifest(name).Marshal())
}

// nameRelease returns the release called name at the position of the next record.
func (a *testAgent) nameRelease(name string) *record.Release {
	return &record.Release{
		Name: name, ManifestDigest: computeTestDigest(name), ManifestSize: int64(len(newTestManifest(name).Marshal())),
		SizeBytes: int64(len(name)), PieceSize: 1 << 10, Position: record.Position{Generation: 1, Sequence: a.state.Position.Sequence + 1},
	}
}

// applyRecord returns once the agent has planned a record in which channel has state.
func (a *testAgent) applyRecord(channel string, state record.Channel) {
	a.state.Channels[channel], a.state.Position = state, record.Position{Generation: 1, Sequence: a.state.Position.Sequence + 1}
	a.state.Action, a.state.Operator = record.ActionPublish, "test"
	signed, err := record.Sign(a.credentials.Operator, a.state.Clone())
	require.NoError(a.t, err)
	_, err = a.ledger.Accept(signed.Envelope)
	require.NoError(a.t, err)
	a.waitUntil("the record is applied", func() bool { return a.getReport().RecordPosition == a.state.Position })
}

func (a *testAgent) getReplicaStatus(name string) replica.Status {
	return a.role.(*agentRole).plan.Load().replicas.GetStatus(computeTestDigest(name))
}

// supplyManifest stores encoded, where the replica that lacks it looks again.
func (a *testAgent) supplyManifest(encoded []byte) {
	require.NoError(a.t, os.WriteFile(filepath.Join(a.config.DataDirectory, "manifests", manifest.ComputeDigest(encoded).String()), encoded, 0o600))
	a.role.(*agentRole).replicas.Wake()
}

// supplyRelease returns once the release called name, which must not be deferred, is sealed.
func (a *testAgent) supplyRelease(name string) {
	parsed := newTestManifest(name)
	a.supplyManifest(parsed.Marshal())
	a.waitUntil(name+" is open", func() bool { return a.getReplicaStatus(name).Pieces != nil })
	piece, err := parsed.VerifyPiece(0, []byte(name))
	require.NoError(a.t, err)
	require.NoError(a.t, a.getReplicaStatus(name).Pieces.WritePiece(piece))
	a.waitUntilSealed(name)
}

func (a *testAgent) waitUntilSealed(name string) {
	a.waitUntil(name+" is sealed", func() bool { return a.getReplicaStatus(name).GetProgress().IsComplete })
}

// publishRelease returns once the release called name is active, and its hook has ended.
func (a *testAgent) publishRelease(channel, name string) {
	a.applyRecord(channel, record.Channel{Active: a.nameRelease(name)})
	a.supplyRelease(name)
	a.waitUntilActive(channel, name)
}

func (a *testAgent) getChannelReport(channel string) *fleetstatus.ChannelReport {
	report := a.getReport()
	return report.FindChannel(channel)
}

func (a *testAgent) waitUntilActive(channel, name string) {
	a.waitUntil(name+" is active", func() bool {
		report := a.getChannelReport(channel)
		return report.ActiveRelease == name && !report.HookState.IsUnfinished()
	})
	linked, _ := a.store.GetActive(channel)
	require.Equal(a.t, computeTestDigest(name), linked)
}

func (a *testAgent) waitUntilStored(names ...string) {
	a.waitUntil("exactly the expected releases are stored", func() bool {
		entries, err := os.ReadDir(filepath.Join(a.config.DataDirectory, "releases"))
		return err == nil && len(entries) == len(names) && !slices.ContainsFunc(names, func(name string) bool {
			_, err := os.Stat(a.store.GetReleasePath(computeTestDigest(name)))
			return err != nil
		})
	})
}

func (a *testAgent) waitUntil(description string, condition func() bool) {
	a.t.Helper()
	require.Eventually(a.t, condition, time.Minute, time.Millisecond, description)
}

func TestAgentActivatesOnlyAfterItHasCaughtUp(t *testing.T) {
	a := startTestAgent(t, map[string]string{record.DefaultChannel: ""})
	a.applyRecord(record.DefaultChannel, record.Channel{Active: a.nameRelease("v1")})
	a.supplyRelease("v1")
	report := a.getReport()
	require.Equal(t, reasonCatchingUp, report.Reason)
	require.Equal(t, fleetstatus.StateStaged, report.Channels[0].Releases[0].State)
	require.Empty(t, report.Channels[0].ActiveRelease)
	require.Error(t, a.checkReadiness())

	a.catchUp()
	a.waitUntilActive(record.DefaultChannel, "v1")
	require.NoError(t, a.checkReadiness())
}

func TestAgentFollowsOnlyItsChannels(t *testing.T) {
	a := startTestAgent(t, map[string]string{"asr": "", "vad": "true"})
	a.catchUp()
	a.applyRecord(record.DefaultChannel, record.Channel{Active: a.nameRelease("other")})
	a.applyRecord("asr", record.Channel{Active: a.nameRelease("incomplete"), Staged: a.nameRelease("staged")})
	a.publishRelease("vad", "v1")
	require.Zero(t, a.getReplicaStatus("other"))
	require.Nil(t, a.getChannelReport(record.DefaultChannel))
	require.Equal(t, fleetstatus.HookSucceeded, a.getChannelReport("vad").HookState)
	require.Contains(t, a.getChannelReport("asr").Releases[1].Reason, `release "incomplete" is downloaded first`)

	a.applyRecord("asr", record.Channel{Active: a.nameRelease("v1")})
	a.waitUntilActive("asr", "v1") // without a second download
	verification, err := VerifyActiveRelease(t.Context(), a.config.DataDirectory, "asr", a.credentials.Node)
	require.NoError(t, err)
	require.Equal(t, "v1", verification.ReleaseName)
	require.Empty(t, verification.Problems)
	_, err = VerifyActiveRelease(t.Context(), a.config.DataDirectory, record.DefaultChannel, a.credentials.Node)
	require.ErrorContains(t, err, `["asr" "vad"]`)
}

func TestPauseHoldsASealedReleaseButNotARollback(t *testing.T) {
	const channel = record.DefaultChannel
	a := startTestAgent(t, map[string]string{channel: ""})
	a.catchUp()
	a.publishRelease(channel, "v1")
	a.publishRelease(channel, "v2")
	staged := a.nameRelease("v3")
	a.applyRecord(channel, record.Channel{Active: a.state.Channels[channel].Active, Staged: staged})
	a.supplyRelease("v3")

	a.state.Limits.IsPaused = true
	a.applyRecord(channel, record.Channel{Active: staged, Publications: newPublications(a.nameRelease("v4"))})
	reports := []*fleetstatus.ChannelReport{a.getChannelReport(channel)}
	a.waitUntil("the upload has a reason", func() bool { // It has none while it is deferred behind v3 for one more pass.
		reports = append(reports, a.getChannelReport(channel))
		return reports[len(reports)-1].Releases[1].Reason != ""
	})
	for _, report := range reports {
		require.Equal(t, "v2", report.ActiveRelease)
		require.Equal(t, replica.ReasonPaused, report.Reason)
		require.Contains(t, []string{"", replica.ReasonPaused}, report.Releases[1].Reason)
	}

	rollback := a.nameRelease("v1")
	rollback.IsRollback = true
	a.applyRecord(channel, record.Channel{Active: rollback})
	a.waitUntilActive(channel, "v1")
	a.waitUntilStored("v1", "v2")
}

func TestRestartedAgentKeepsTheReleasesThatItsServiceMayRunOpen(t *testing.T) {
	const channel = record.DefaultChannel
	a := startTestAgent(t, map[string]string{channel: `[ "$1" = good ]`})
	a.catchUp()
	for _, name := range []string{"good", "bad1", "bad2"} {
		a.publishRelease(channel, name)
	}
	require.Contains(t, a.getChannelReport(channel).Reason, `activation hook failed for release "bad2"`)
	a.waitUntilStored("good", "bad2")
	a.applyRecord(channel, record.Channel{Active: a.nameRelease("incomplete")})

	a.stop()
	a.start(a.config)
	for _, name := range []string{"good", "bad2"} {
		a.waitUntilSealed(name)
	}
	require.Equal(t, fleetstatus.HookFailed, a.getChannelReport(channel).HookState)
}

func TestSwitchRechecksTheNewestRecord(t *testing.T) {
	a := startTestAgent(t, map[string]string{record.DefaultChannel: ""})
	a.catchUp()
	a.publishRelease(record.DefaultChannel, "v1")
	s := a.role.(*agentRole).switchers[record.DefaultChannel]
	machine := *s.activator.GetMachine()
	machine.State = agentstate.State{Attempt: agentstate.Attempt{Purpose: agentstate.PurposeActivate, Release: machine.Current}}
	require.NoError(t, s.SwitchSymlink(&machine))
	a.state.Limits.IsPaused = true
	a.applyRecord(record.DefaultChannel, a.state.Channels[record.DefaultChannel])
	require.ErrorIs(t, s.SwitchSymlink(&machine), runner.ErrSuperseded)
}

func TestInvalidSignedManifestIsReported(t *testing.T) {
	a, encoded := startTestAgent(t, map[string]string{record.DefaultChannel: ""}), []byte("no manifest")
	release := a.nameRelease("v1")
	release.ManifestDigest, release.ManifestSize = manifest.ComputeDigest(encoded), int64(len(encoded))
	a.applyRecord(record.DefaultChannel, record.Channel{Active: release})
	a.supplyManifest(encoded)
	a.waitUntil("the release has failed", func() bool {
		return a.getChannelReport(record.DefaultChannel).Releases[0].State == fleetstatus.StateFailed
	})
}
