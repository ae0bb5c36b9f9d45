package history

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/renameio/v2"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// watchServer records the server "a", which holds an inactive copy of the published release v1.
func watchServer(t *testing.T) (recorder *Recorder, releaseDirectory, link string) {
	t.Helper()
	dataDirectory := t.TempDir()
	releaseDirectory = filepath.Join(dataDirectory, "release")
	require.NoError(t, os.Mkdir(releaseDirectory, 0o750))
	require.NoError(t, os.WriteFile(filepath.Join(releaseDirectory, "weights"), []byte("12345678"), 0o600))
	require.NoError(t, WriteMarker(releaseDirectory, "v1"))
	tree, err := HashTree(releaseDirectory)
	require.NoError(t, err)
	recorder, err = NewRecorder(map[string]Tree{"v1": tree}, true)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, recorder.Close()) })
	recorder.AddPublication(publish("v1", 0, 1, OutcomeCommitted))
	require.NoError(t, recorder.Watch("a", dataDirectory))
	return recorder, releaseDirectory, filepath.Join(dataDirectory, CurrentLink)
}

func waitForViolation(t *testing.T, recorder *Recorder, expected string) {
	t.Helper()
	require.Eventually(t, func() bool { return len(recorder.ListViolations()) > 0 }, time.Minute, time.Millisecond)
	require.Contains(t, strings.Join(recorder.ListViolations(), "\n"), expected)
}

func TestRecorderSeesActivationAndRemoval(t *testing.T) {
	recorder, releaseDirectory, link := watchServer(t)
	require.NoError(t, renameio.Symlink(releaseDirectory, link))
	require.Eventually(t, func() bool { return recorder.GetActive("a").Release == "v1" }, time.Minute, time.Millisecond)
	require.Empty(t, recorder.ListViolations())

	require.NoError(t, os.Remove(link))
	waitForViolation(t, recorder, "a removed its current symlink")
}

func TestRecorderRejectsActivationOfWrongTree(t *testing.T) {
	damages := map[string]func(weightsPath string) error{
		`"weights" is missing`:     os.Remove,
		`"weights" has 4 bytes`:    func(path string) error { return os.Truncate(path, 4) },
		`"weights" has 8 bytes`:    func(path string) error { return os.WriteFile(path, []byte("12345670"), 0o600) },
		"mode ---x------":          func(path string) error { return os.Chmod(path, 0o700) },
		`["weights.tmp"] were not`: func(path string) error { return os.WriteFile(path+".tmp", nil, 0o600) },
	}
	for expected, damage := range damages {
		t.Run(expected, func(t *testing.T) {
			recorder, releaseDirectory, link := watchServer(t)
			require.NoError(t, damage(filepath.Join(releaseDirectory, "weights")))
			require.NoError(t, renameio.Symlink(releaseDirectory, link))
			waitForViolation(t, recorder, expected)
		})
	}
}

func TestUnwatchWaitsForTheVerificationOfEarlierActivations(t *testing.T) {
	recorder, releaseDirectory, link := watchServer(t)
	require.NoError(t, renameio.Symlink(releaseDirectory, link))
	require.NoError(t, recorder.Unwatch(filepath.Dir(link)))
	require.Equal(t, "v1", recorder.GetActive("a").Release)
	require.Empty(t, recorder.ListViolations())
}
