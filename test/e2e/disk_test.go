package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// restartOnSmallDisk gives node an empty file system of sizeBytes, or skips the test.
func restartOnSmallDisk(t *testing.T, node *Node, sizeBytes int) {
	t.Helper()
	node.Stop()
	if err := unix.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, fmt.Sprintf("size=%d", sizeBytes)); err != nil {
		t.Skipf("mounting a small file system needs root: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(node.DataDirectory, unix.MNT_DETACH)) })
	node.Start()
}

func TestServerReportsTheSpaceThatItNeeds(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	agent := fleet.Agents[0]
	restartOnSmallDisk(t, agent, largeSize/2)
	source := WriteRelease(t, 1, largeSize)
	publish := fleet.StartCommand("publish", source, "--name", "v1", "--wait")
	fleet.WaitUntilServers("reports the space", func(server ServerStatus) bool { return strings.Contains(server.Reason, "the release needs") })
	server := fleet.GetStatus().Servers[0]
	require.Regexp(t, `needs 4\.\d+ M`, server.Reason)
	require.Less(t, server.DownloadedBytes, int64(smallSize), "only the manifest is downloaded")

	require.NoError(t, unix.Mount("", agent.DataDirectory, "", unix.MS_REMOUNT, fmt.Sprintf("size=%d", 4*largeSize)))
	publish.Wait().RequireSuccess(t)
	fleet.RequireActive(source)
}

// The test does not run in parallel, because its writes would delay the syncs of the others.
func TestDownloadOccupiesABoundedPageCache(t *testing.T) {
	const releaseBytes, maxResidentBytes = 512 << 20, 256 << 20
	var fileSystem unix.Statfs_t
	if require.NoError(t, unix.Statfs(t.TempDir(), &fileSystem)); fileSystem.Type == unix.TMPFS_MAGIC || testing.Short() {
		t.Skip("writes 1.5 GiB, and needs a temporary directory on a disk")
	}
	fleet := StartFleet(t, 1)
	fleet.MustRun("publish", writeSyncedFiles(t, 1, releaseBytes, true), "--name", "v1", "--stage", "--wait")

	file, err := os.Open(filepath.Join(listStoredReleases(t, fleet.Agents[0])[0], "0", "0"))
	require.NoError(t, err)
	defer file.Close()
	var usage unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &usage, 0); err != nil {
		t.Skipf("needs cachestat from Linux 6.5: %v", err)
	}
	require.LessOrEqual(t, int(usage.Cache)*os.Getpagesize(), maxResidentBytes)
}

func TestAbandonedUploadYieldsItsSpaceOnTheOrigin(t *testing.T) {
	t.Parallel()
	// One release fits, but not beside abandonedBytes. Those exceed what a slow upload needs for
	// its packs: each periodic sync ends up to four, at a cost of up to two blocks each.
	const abandonedBytes = 512 << 10
	fleet, openGate := startFleetWithUploadQuota(t, 2*abandonedBytes)
	const overheadBytes = 160 << 10 // records, manifests and reserved space
	restartOnSmallDisk(t, fleet.Origins[0], largeSize+overheadBytes+abandonedBytes)
	fleet.WaitUntilRegistered()

	abandoned := startGatedPublish(fleet, WriteRelease(t, 1, largeSize), "v1")
	fleet.WaitUntilServers("has received abandonedBytes", func(server ServerStatus) bool { return server.DownloadedBytes > abandonedBytes })
	abandoned.Kill()
	openGate()
	source := WriteRelease(t, 2, largeSize)
	fleet.MustRun("publish", source, "--name", "v2", "--wait")
	fleet.RequireActive(source)
}
