package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountAt mounts a file system until the test ends, or skips the test.
func mountAt(t *testing.T, directory string, args ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "mount", append(args, directory)...).CombinedOutput(); err != nil {
		t.Skipf("mount %v needs root: %v: %s", args, err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
}

func dropCachedFile(t *testing.T, path string) {
	t.Helper()
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
}

func TestPiecesWhoseWritebackFailedAreWrittenAgainAfterARestart(t *testing.T) {
	t.Parallel()
	fleet, backingDirectory := StartFleet(t, 1), t.TempDir()
	agent, imagePath := fleet.Agents[0], filepath.Join(backingDirectory, "image")
	// A sparse image on a small tmpfs is a thin-provisioned device. Its metadata is allocated.
	mountAt(t, backingDirectory, "-t", "tmpfs", "-o", "size=16m", "tmpfs")
	if output, err := exec.CommandContext(t.Context(), "mkfs.ext4", "-b", "4096", "-N", "512", imagePath, "64M").CombinedOutput(); err != nil {
		t.Skipf("needs mkfs.ext4: %v: %s", err, output)
	}
	image, err := os.OpenFile(imagePath, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Fallocate(int(image.Fd()), 0, 0, 14<<20))
	require.NoError(t, image.Close())
	agent.Stop()
	mountAt(t, agent.DataDirectory, "-o", "loop", imagePath)
	agent.Start()

	source := WriteFiles(t, map[string][]byte{"model.bin": GenerateBytes(1, 25<<20)})
	publish := fleet.StartCommand("publish", source, "--name", "v1", "--wait")
	agent.WaitForStderr("disk fault")
	agent.Stop()
	require.NoError(t, unix.Mount("", backingDirectory, "", unix.MS_REMOUNT, "size=128m"))
	agent.Start()
	publish.Wait().RequireSuccess(t)
	dropCachedFile(t, filepath.Join(agent.DataDirectory, "current", "model.bin"))
	agent.RequireActive(source)
}

func TestDownloadThatLacksInodesDoesNotBlockARollback(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	agent, source := fleet.Agents[0], WriteRelease(t, 1, smallSize)
	agent.Stop()
	mountAt(t, agent.DataDirectory, "-t", "tmpfs", "-o", "nr_inodes=400", "tmpfs")
	agent.Start()
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--wait")

	files := make(map[string][]byte)
	for index := range 600 {
		files[fmt.Sprint(index)] = fmt.Append(nil, index)
	}
	fleet.StartCommand("publish", WriteFiles(t, files), "--name", "v3")
	fleet.WaitUntilServers("reports the shortage", func(server ServerStatus) bool {
		return strings.Contains(server.Reason, "disk is full") && fleet.GetStatus().TargetRelease == "v3"
	})
	fleet.MustRun("rollback", "v1", "--wait")
	agent.RequireActive(source)
	agent.WaitForStderr("free inodes")
}

func TestAgentExitsWhenItsDataDirectoryIsGone(t *testing.T) {
	t.Parallel()
	for name, removeDirectory := range map[string]func(t *testing.T, agent *Node){
		"emptied": func(t *testing.T, agent *Node) {
			t.Helper()
			entries, err := os.ReadDir(agent.DataDirectory)
			require.NoError(t, err)
			trash := t.TempDir()
			for _, entry := range entries {
				require.NoError(t, os.Rename(filepath.Join(agent.DataDirectory, entry.Name()), filepath.Join(trash, entry.Name())))
			}
		},
		"mounted over": func(t *testing.T, agent *Node) {
			t.Helper()
			mountAt(t, agent.DataDirectory, "-t", "tmpfs", "tmpfs")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := StartFleet(t, 1)
			agent := fleet.Agents[0]
			fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
			removeDirectory(t, agent)
			agent.Wait().RequireFailure(t, 1, "was removed, replaced or mounted over")

			agent.Start()
			source := WriteRelease(t, 2, smallSize)
			fleet.MustRun("publish", source, "--name", "v2", "--wait")
			agent.RequireActive(source)
		})
	}
}

func TestReleasesDirectoryMayLinkToALargerDisk(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--retain-releases", "2")
	agent := fleet.Agents[0]
	agent.Stop()
	mountAt(t, agent.DataDirectory, "-t", "tmpfs", "-o", fmt.Sprint("size=", largeSize/2), "tmpfs")
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(agent.DataDirectory, "releases")))
	agent.Start()
	for seed := range byte(3) {
		source := WriteRelease(t, seed, largeSize)
		fleet.MustRun("publish", source, "--name", fmt.Sprint("v", seed), "--wait")
		agent.RequireActive(source)
	}
	waitForStoredCount(t, agent, 2)
	runVerify(t, agent, fleet.NodeCredentials).RequireSuccess(t)
}

func TestRestartedAgentReadsNoUnchangedFileIfRehashIsSkipped(t *testing.T) {
	t.Parallel()
	const modelBytes = 4 * largeSize
	fleet := StartFleet(t, 1, "--sharing-threshold", "512MiB")
	agent, files := fleet.Agents[0], map[string][]byte{"model.bin": GenerateBytes(1, modelBytes), "config.json": []byte("1")}
	fleet.MustRun("publish", WriteFiles(t, files), "--name", "v1", "--wait")
	agent.Kill()
	agent.Start()
	agent.WaitForStderr("release sealed")
	agent.WaitForStderr("caught up") // Until then it has no retention policy, and so makes no hard links.
	files["config.json"] = []byte("2")
	source := WriteFiles(t, files)
	fleet.MustRun("publish", source, "--name", "v2", "--wait", "--skip-rehash")
	agent.RequireActive(source)

	counters, err := os.ReadFile(fmt.Sprintf("/proc/%d/io", agent.command.Process.Pid))
	require.NoError(t, err)
	var readBytes, writtenBytes int
	_, err = fmt.Sscanf(string(counters), "rchar: %d\nwchar: %d", &readBytes, &writtenBytes)
	require.NoError(t, err)
	require.Less(t, writtenBytes, modelBytes/4)
	// Where a mount cannot be identified, seals are not inherited across a restart.
	var fileSystem unix.Statfs_t
	require.NoError(t, unix.Statfs(agent.DataDirectory, &fileSystem))
	if _, err := os.Stat("/sys/fs/ext4"); err == nil && fileSystem.Type == unix.EXT4_SUPER_MAGIC {
		require.Less(t, readBytes, modelBytes/4)
	}
}
