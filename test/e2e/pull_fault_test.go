package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var pullProgressPattern = regexp.MustCompile(`(?m)^[1-9].* verified`)

// startCappedPull returns once a piece is durable. The caller has set a cap under which the pull lasts longer.
func startCappedPull(t *testing.T, fleet *Fleet, name, outputDirectory string, args ...string) *Process {
	t.Helper()
	process := fleet.StartCommand(append([]string{"pull", name, "--output-dir", outputDirectory}, args...)...)
	WaitUntil(t, "a piece is durable", func() bool { return !process.IsRunning() || pullProgressPattern.MatchString(process.ReadStderr()) })
	return process
}

func mountForTest(t *testing.T, source, directory, kind string, flags uintptr, options string) {
	t.Helper()
	if err := unix.Mount(source, directory, kind, flags, options); err != nil {
		t.Skipf("mounting a file system needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
}

func TestPullWithoutTrackersTurnsToTheOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	source, output := WriteRelease(t, 1, 3<<20), t.TempDir()
	fleet.MustRun("publish", source, "--name", "v1", "--piece-size", "64KiB", "--wait")
	fleet.MustRun("limit", "--rack-ingress", "1Mbit")
	process := startCappedPull(t, fleet, "v1", output, "--site", "ams", "--rack", "other")
	fleet.Trackers[0].Kill()
	fleet.Agents[0].Kill()
	process.Wait().RequireSuccess(t)
	requireSameTree(t, source, output)
}

func TestPullOfARolledBackChannelObeysThePause(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	publishSequence(t, fleet, 1, 2, smallSize, "--wait")
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.MustRun("pause")
	process := fleet.StartCommand("pull", "v1", "--output-dir", t.TempDir())
	process.WaitForStderr("the fleet is paused")
	fleet.MustRun("resume")
	process.Wait().RequireSuccess(t)
}

func TestPullAcceptsAReadOnlyCopy(t *testing.T) {
	t.Parallel()
	fleet, output := StartFleet(t, 0), t.TempDir()
	mountForTest(t, "tmpfs", output, "tmpfs", 0, "")
	publishSequence(t, fleet, 1, 1, smallSize)
	fleet.MustRun("pull", "v1", "--output-dir", output)
	require.NoError(t, unix.Mount("", output, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	fleet.MustRun("pull", "v1", "--output-dir", output)
}

func TestPullGetsADeltaBaseFromTheServers(t *testing.T) {
	f := startDeltaFleet(t, "r1")
	f.stageCheckpoint(0)
	f.MustRun("publish", writeCheckpoint(t, 1), "--name", "v2", "--wait")
	f.Origins[0].Stop()
	output := t.TempDir()
	f.MustRun("pull", "checkpoint-0", "--output-dir", output)
	requireSameTree(t, writeCheckpoint(t, 0), output)
}

func TestPullDiscardsWhatAnInterruptedOneHasLeft(t *testing.T) {
	t.Parallel()
	const sizeBytes = 16 << 20
	for _, resumedSeed := range []byte{1, 2} {
		name := fmt.Sprint("v", resumedSeed)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, output := StartFleet(t, 0), t.TempDir()
			mountForTest(t, "tmpfs", output, "tmpfs", 0, fmt.Sprintf("size=%d", sizeBytes*3/2))
			publishSequence(t, fleet, 1, 2, sizeBytes, "--piece-size", "64KiB")
			fleet.MustRun("limit", "--site-link", "100kbit")
			startCappedPull(t, fleet, "v1", output).Kill()
			directories, err := filepath.Glob(filepath.Join(output, ".rackswarm-pull/releases/*"))
			require.NoError(t, err)
			require.Len(t, directories, 1)
			require.NoError(t, os.WriteFile(filepath.Join(directories[0], "unlisted"), nil, 0o600))
			model, err := os.OpenFile(filepath.Join(directories[0], "model.bin"), os.O_WRONLY, 0)
			require.NoError(t, err)
			require.NoError(t, errors.Join(unix.Fallocate(int(model.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, sizeBytes), model.Close())) // as on a disk

			fleet.MustRun("limit", "--site-link", "unlimited")
			fleet.MustRun("pull", name, "--output-dir", output)
			requireSameTree(t, WriteRelease(t, resumedSeed, sizeBytes), output)
		})
	}
}

func TestPullFollowsTheKernelThroughALinkAndItsParent(t *testing.T) {
	t.Parallel()
	fleet, physical, logical := StartFleet(t, 0), WriteFiles(t, map[string][]byte{"workspace/file": nil}), t.TempDir()
	publishSequence(t, fleet, 1, 1, smallSize)
	require.NoError(t, os.Symlink(filepath.Join(physical, "workspace"), filepath.Join(logical, "link")))
	fleet.MustRun("pull", "v1", "--output-dir", logical+"/link/../model")
	requireSameTree(t, WriteRelease(t, 1, smallSize), filepath.Join(physical, "model"))
	require.NoDirExists(t, filepath.Join(logical, "model"))
}

func TestTimeoutHoldsForAPullIntoAHungMount(t *testing.T) {
	t.Parallel()
	remote := &remoteFileSystem{}
	directory, fleet := mountDirectory(t, t.TempDir(), remote), StartFleet(t, 0)
	publishSequence(t, fleet, 1, 1, smallSize)
	remote.isMetadataHung.Store(true)
	fleet.Run("pull", "v1", "--output-dir", filepath.Join(directory, "model"), "--timeout", "2s").RequireFailure(t, 3, "--timeout of 2s expired")
}

func TestPullRefusesAMountThatIgnoresModes(t *testing.T) {
	t.Parallel()
	directory, fleet := mountDirectory(t, t.TempDir(), &remoteFileSystem{ignoresModes: true}), StartFleet(t, 0)
	publishSequence(t, fleet, 1, 1, smallSize)
	fleet.Run("pull", "v1", "--output-dir", directory).RequireFailure(t, 1, "does not store file modes")
	require.NoDirExists(t, filepath.Join(directory, ".rackswarm-pull"))
}

func TestPullRefusesAReleaseThatContainsItsWorkDirectory(t *testing.T) {
	t.Parallel()
	fleet, output := StartFleet(t, 0), t.TempDir()
	source := WriteFiles(t, map[string][]byte{".rackswarm-pull/file": []byte("data"), "model.bin": []byte("weights")})
	fleet.MustRun("publish", source, "--name", "v1")
	for _, directory := range []string{source, output} {
		fleet.Run("pull", "v1", "--output-dir", directory).RequireFailure(t, 1, "--exclude .rackswarm-pull")
	}
	require.FileExists(t, filepath.Join(source, ".rackswarm-pull/file"))

	fleet.MustRun("publish", source, "--name", "v2", "--exclude", ".rackswarm-pull")
	fleet.MustRun("pull", "v2", "--output-dir", output)
}

func TestPullSaysThatATrackerWithoutAMajorityMayLackTheRelease(t *testing.T) {
	t.Parallel()
	fleet := NewFleet(t)
	fleet.StartTracker()
	stopped := []*Node{fleet.StartTracker(), fleet.StartTracker()}
	fleet.StartOrigin("ams")
	fleet.WaitUntilRegistered()
	for _, tracker := range fleet.Trackers {
		tracker.WaitForStderr("tracker started")
	}
	publishSequence(t, fleet, 1, 1, smallSize)
	for _, tracker := range stopped {
		tracker.Stop()
	}
	WaitUntil(t, "the other tracker knows that it cannot commit", func() bool { return strings.Contains(fleet.Run("releases").Stderr, "may be stale") })
	fleet.Run("pull", "v2", "--output-dir", t.TempDir()).RequireFailure(t, 1, "may be stale")
}
