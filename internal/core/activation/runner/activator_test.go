package runner

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/activation/agentstate"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

func TestMain(m *testing.M) {
	RunAsReaper()
	goleak.VerifyTestMain(m)
}

// testServer has a grant for its active release, and holds every release that was active.
type testServer struct {
	host         *Host
	t            *testing.T
	directory    string
	linkedID     manifest.Digest
	inputs       agentstate.Inputs
	hook         Hook
	beforeSwitch func()
	changed      wakeup.Signal
	others       []*Activator // of other channels
}

func newTestServer(t *testing.T, hookCommand string) *testServer {
	t.Helper()
	return &testServer{host: NewHost(1), t: t, directory: t.TempDir(), hook: Hook{Command: hookCommand, Timeout: time.Minute}, beforeSwitch: func() {}, changed: wakeup.NewSignal()}
}

func (s *testServer) PrepareDecision(*agentstate.Machine) agentstate.Inputs {
	return s.inputs
}

func (s *testServer) ListActivators() []*Activator { return s.others }

func (s *testServer) GetReleasePath(manifest.Digest) string { return s.directory }

func (s *testServer) SwitchSymlink(machine *agentstate.Machine) error {
	s.beforeSwitch()
	s.linkedID = machine.Attempt.Release.GetID()
	return nil
}

func (s *testServer) openActivator() *Activator {
	activator, err := Open(Config{
		StateDirectory: s.directory, LinkedID: s.linkedID, Hook: s.hook, Channel: record.DefaultChannel, RetainedCount: 3, Server: s,
		FlushReport: func(context.Context) {}, Host: s.host, OnChange: s.changed.Notify, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(s.t, err)
	return activator
}

// runActivator runs a new process until isDone returns true, and returns its machine after a clean exit.
func (s *testServer) runActivator(isDone func(*agentstate.Machine) bool) *agentstate.Machine {
	activator := s.openActivator()
	ctx, cancel := context.WithTimeout(s.t.Context(), 2*hungSwitchTimeout)
	var running sync.WaitGroup
	running.Go(func() { activator.Run(ctx) })
	for !isDone(activator.GetMachine()) {
		require.True(s.t, s.changed.Wait(ctx), "timeout")
	}
	cancel()
	running.Wait()
	return activator.GetMachine()
}

func computeID(name string) manifest.Digest { return manifest.ComputeDigest([]byte(name)) }

func newRelease(name string, sequence uint64) *record.Release {
	return &record.Release{Name: name, ManifestDigest: computeID(name), Position: record.Position{Sequence: sequence}}
}

func (s *testServer) publishRelease(name string) {
	release := newRelease(name, s.inputs.Fleet.Position.Sequence+1)
	channel := record.Channel{Active: release, Recent: []record.Release{*release}}
	s.inputs.Fleet = record.State{Position: release.Position, Channels: map[string]record.Channel{record.DefaultChannel: channel}}
	s.inputs.Assignment.Grant.FallbackPosition = record.Position{Generation: release.Position.Generation, Sequence: 1}
	s.inputs.IsCaughtUp, s.inputs.Assignment.Grant.Position, s.inputs.VerifiedIDs = true, release.Position, append(s.inputs.VerifiedIDs, release.GetID())
}

// activateRelease returns once the activation, and any revert, has ended.
func (s *testServer) activateRelease(name string) *agentstate.Machine {
	s.publishRelease(name)
	return s.runActivator(func(machine *agentstate.Machine) bool {
		return (machine.Current.Name == name || machine.Failure.ReleaseName == name) && machine.Attempt == agentstate.Attempt{} && !machine.NeedsRevert()
	})
}

func (s *testServer) getHistoryPath() string { return filepath.Join(s.directory, "activation.json") }

func TestPositionIsStoredBeforeTheSwitch(t *testing.T) {
	server := newTestServer(t, "")
	var stored history
	server.beforeSwitch = func() {
		var err error
		stored, err = readHistory(server.getHistoryPath(), server.linkedID)
		assert.NoError(t, err)
	}
	expected := server.activateRelease("v1").Current
	require.Equal(t, expected, stored.State.Attempt.Release)
}

func TestOpenDiscardsADamagedHistoryAndRefusesAnUnknownVersion(t *testing.T) {
	server := newTestServer(t, "false")
	require.NoError(t, os.WriteFile(server.getHistoryPath(), []byte(`{"format_ver`), 0o600))
	server.linkedID = computeID("v1")
	require.Zero(t, server.openActivator().GetMachine().Current)
	require.Equal(t, computeID("v1"), server.activateRelease("v2").LastGood.GetID(), "the service may still run v1")

	require.NoError(t, os.WriteFile(server.getHistoryPath(), fmt.Appendf(nil, `{"format_version": %d}`, historyFormatVersion+1), 0o600))
	_, err := Open(Config{StateDirectory: server.directory, Channel: record.DefaultChannel})
	require.ErrorContains(t, err, "has format version")
}

func TestFailureOutlastsARestart(t *testing.T) {
	server := newTestServer(t, "echo model not found; exit 7")
	server.activateRelease("v1")
	actual := server.openActivator().GetMachine()
	require.Equal(t, fleetstatus.HookFailed, actual.HookState)
	require.Equal(t, "exit status 7", actual.Failure.Cause)
}

func TestHookThatACleanExitCancelsStaysPending(t *testing.T) {
	server := newTestServer(t, "sleep 600")
	server.publishRelease("v1")
	server.runActivator(func(machine *agentstate.Machine) bool { return machine.HookState == fleetstatus.HookRunning })
	actual := server.openActivator().GetMachine()
	require.Equal(t, fleetstatus.HookPending, actual.HookState)
}

func TestHungSwitchIsReportedAsAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, startedAt := newTestServer(t, "true"), time.Now()
		server.beforeSwitch = func() { time.Sleep(time.Hour) }
		server.publishRelease("v1")
		var elapsed time.Duration
		server.runActivator(func(machine *agentstate.Machine) bool {
			elapsed = time.Since(startedAt)
			return machine.Failure.Cause == hungSwitchCause
		})
		require.Equal(t, hungSwitchTimeout, elapsed)
	})
}

func TestCancelledRevertLeavesTheServiceOfAFinishedHook(t *testing.T) {
	server := newTestServer(t, `cd "$2"; [ "$1" = v1 ] || exit 1
		if [ -e lock ]; then touch reverting; sleep 600; fi
		flock lock sh -c 'touch started; while [ -e started ]; do sleep 0.05; done' &`)
	server.hook.RevertsOnFailure = true
	server.activateRelease("v1")
	waitForFile(t, filepath.Join(server.directory, "started"))
	server.publishRelease("v2")
	server.runActivator(func(machine *agentstate.Machine) bool {
		isReverting := machine.IsBelowFailure() && machine.HookState == fleetstatus.HookRunning
		if isReverting {
			waitForFile(t, filepath.Join(server.directory, "reverting"))
		}
		return isReverting
	})
	require.True(t, isLocked(t, filepath.Join(server.directory, "lock")))
}
