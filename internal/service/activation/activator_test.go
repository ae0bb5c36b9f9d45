package activation

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testServer is the disk of a server: its state directory and its symlink.
type testServer struct {
	t            *testing.T
	directory    string
	activeDigest manifest.Digest
}

func newTestServer(t *testing.T) *testServer {
	t.Helper()
	return &testServer{t: t, directory: t.TempDir()}
}

func (s *testServer) openActivator(hookCommand string) *Activator {
	activator, err := Open(Config{
		StateDirectory: s.directory,
		ActiveDigest:   s.activeDigest,
		Hook:           Hook{Command: hookCommand, Timeout: time.Minute},
		Lane:           newTestRack(1, 25, 2).lanes[0],
		OnChange:       func() {},
		Logger:         slog.New(slog.DiscardHandler),
	})
	require.NoError(s.t, err)
	return activator
}

func (s *testServer) newCandidate(name string, sequence uint64) Candidate {
	release := &record.Release{Name: name, ManifestDigest: manifest.ComputeDigest([]byte(name)), Position: record.Position{Sequence: sequence}}
	return Candidate{Release: release, IsSelected: func() bool { return true }, Switch: func() (string, error) {
		s.activeDigest = release.ManifestDigest
		return "/releases/" + name, nil
	}}
}

func TestActivateRefusesAnOlderPositionAfterRestart(t *testing.T) {
	server := newTestServer(t)
	require.NoError(t, server.openActivator("").Activate(t.Context(), server.newCandidate("v2", 2)))

	activator := server.openActivator("")
	require.ErrorIs(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)), ErrSuperseded)
	require.Equal(t, "v2", activator.GetStatus().Name)

	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 3)), "a rollback has a newer position")
	require.Equal(t, "v1", activator.GetStatus().Name)
	require.Equal(t, manifest.ComputeDigest([]byte("v2")), activator.GetStatus().PreviousDigest)
}

func TestActivateRechecksTheRecordAfterWritingTheHistory(t *testing.T) {
	server := newTestServer(t)
	candidate := server.newCandidate("v1", 1)
	candidate.IsSelected = func() bool {
		_, err := os.Stat(filepath.Join(server.directory, historyFileName))
		return err != nil
	}
	require.ErrorIs(t, server.openActivator("").Activate(t.Context(), candidate), ErrSuperseded)
	require.Zero(t, server.activeDigest)
	require.Empty(t, server.openActivator("").GetStatus().Name)
}

func TestOpenRecoversFromACrashBeforeTheSwitch(t *testing.T) {
	server := newTestServer(t)
	activator := server.openActivator("")
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)))
	candidate := server.newCandidate("v2", 2)
	candidate.Switch = func() (string, error) { return "", errors.New("power loss") }
	require.ErrorContains(t, activator.Activate(t.Context(), candidate), "power loss")

	status := server.openActivator("").GetStatus()
	require.Equal(t, "v1", status.Name)
	require.True(t, status.IsPending(candidate.Release))
}

func TestLostSymlinkMakesTheLastActivationPending(t *testing.T) {
	server := newTestServer(t)
	activator := server.openActivator("")
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)))
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v2", 2)))
	server.activeDigest = manifest.Digest{}

	status := server.openActivator("").GetStatus()
	require.True(t, status.IsPending(server.newCandidate("v2", 2).Release))
	require.False(t, status.IsPending(server.newCandidate("v1", 1).Release))
}

func TestOpenDiscardsADamagedHistoryAndRefusesAnUnknownVersion(t *testing.T) {
	server := newTestServer(t)
	path := filepath.Join(server.directory, historyFileName)
	require.NoError(t, os.WriteFile(path, []byte(`{"format_ver`), 0o600))
	require.Zero(t, server.openActivator("").GetStatus())

	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 2}`), 0o600))
	_, err := Open(Config{StateDirectory: server.directory})
	require.ErrorContains(t, err, "format version 2")
}

func TestHookRunsAgainAfterRestartUnlessItSucceeded(t *testing.T) {
	server := newTestServer(t)
	activator := server.openActivator("echo model not found; exit 7")
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 1)))
	require.Equal(t, fleetstatus.HookFailed, activator.GetStatus().HookState)
	require.EqualError(t, activator.GetStatus().HookError, `exit status 7: "model not found"`)

	activator = server.openActivator("true")
	require.Equal(t, fleetstatus.HookPending, activator.GetStatus().HookState)
	activator.ResumeHook(t.Context(), "/releases/v1")

	activator = server.openActivator("false")
	activator.ResumeHook(t.Context(), "/releases/v1")
	require.NoError(t, activator.Activate(t.Context(), server.newCandidate("v1", 2)), "rollback to the running release")
	require.Equal(t, fleetstatus.HookSucceeded, activator.GetStatus().HookState)
}

func TestCancelledHookStaysPending(t *testing.T) {
	server := newTestServer(t)
	activator := server.openActivator("sleep 600")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	activator.config.OnChange = func() {
		if activator.GetStatus().HookState == fleetstatus.HookRunning {
			cancel()
		}
	}
	require.NoError(t, activator.Activate(ctx, server.newCandidate("v1", 1)))
	require.Equal(t, fleetstatus.HookPending, server.openActivator("true").GetStatus().HookState)
}
