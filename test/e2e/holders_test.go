package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/format/record"
)

// publishSequence publishes the releases called vN for N from first to last, whose seed is N, and returns their names.
func publishSequence(t *testing.T, fleet *Fleet, first, last byte, sizeBytes int, args ...string) (names []string) {
	t.Helper()
	for seed := first; seed <= last; seed++ {
		names = append(names, fmt.Sprint("v", seed))
		fleet.MustRun(append([]string{"publish", WriteRelease(t, seed, sizeBytes), "--name", names[len(names)-1]}, args...)...)
	}
	return names
}

// waitForHolders returns once holderCount nodes hold each of names.
func waitForHolders(t *testing.T, fleet *Fleet, holderCount int, names ...string) {
	t.Helper()
	WaitUntil(t, fmt.Sprint(holderCount, " nodes hold ", names), func() bool {
		held := listHeldReleases(t, fleet, holderCount)
		return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(held, name) })
	})
}

func TestUploadThatNeedsTheSpaceOfALastCopyIsRefused(t *testing.T) {
	t.Parallel()
	fleet, source := startFleetWithFullOrigin(t, largeSize/2), WriteRelease(t, 4, largeSize)
	require.Contains(t, fleet.MustRun("publish", source, "--name", "v4", "--dry-run", "--json").Stdout, "origin-1")
	require.NotContains(t, fleet.MustRun("publish", source, "--name", "v4", "--dry-run", "--json", "--allow-eviction").Stdout, "origin-1")
	fleet.Run("publish", source, "--name", "v4").RequireFailure(t, 1, "disk is full", "`rackswarm releases delete v1`", "--allow-eviction")
	waitForHeldReleases(t, fleet, "v1", "v2", "v3")
	fleet.MustRun("releases", "delete", "v1")
	fleet.MustRun("publish", source, "--name", "v4")
}

func TestUploadEvictsNothingThatAServerKeepsWithoutConsent(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	origin := fleet.Origins[0]
	restartOnSmallDisk(t, origin, 3*largeSize+largeSize/4)
	publishSequence(t, fleet, 1, 3, largeSize, "--wait")
	source := WriteRelease(t, 4, largeSize)
	fleet.Run("publish", source, "--name", "v4").RequireFailure(t, 1, "disk is full", "releases delete v1", "--allow-eviction")
	require.NotContains(t, origin.ReadStderr(), "release deleted")
}

func TestOriginsThatAreReplacedInTurnKeepEveryRollbackRelease(t *testing.T) {
	t.Parallel()
	const releaseCount = record.MaxRecentCount + 3 // The newest record does not name the first.
	fleet := NewFleet(t)
	fleet.StartTracker()
	for _, site := range []string{"ams", "fra"} {
		fleet.StartOrigin(site, "--retain-releases", fmt.Sprint(releaseCount))
	}
	fleet.WaitUntilRegistered()
	names := publishSequence(t, fleet, 1, releaseCount, smallSize)
	for _, origin := range fleet.Origins {
		origin.Stop()
		origin.EraseDataDirectory()
		origin.Start()
		WaitUntil(t, origin.Name+" has every manifest", func() bool { return len(listOriginManifests(t, origin)) == releaseCount })
		waitForHolders(t, fleet, 2, names...)
	}
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(WriteRelease(t, 1, smallSize))
}

// containsBytes reports whether the device has content. It skips the holes of the image.
func (v volume) containsBytes(content []byte) bool {
	v.t.Helper()
	image, err := os.Open(v.imagePath)
	require.NoError(v.t, err)
	defer image.Close()
	for end := int64(0); ; {
		start, err := image.Seek(end, unix.SEEK_DATA)
		if err != nil {
			require.ErrorIs(v.t, err, unix.ENXIO)
			return false
		}
		end, err = image.Seek(start, unix.SEEK_HOLE)
		require.NoError(v.t, err)
		extent := make([]byte, end-start)
		_, err = image.ReadAt(extent, start)
		require.NoError(v.t, err)
		if bytes.Contains(extent, content) {
			return true
		}
	}
}

// publishAfterBitRot publishes v1 to two origins and a server, flips a bit on one of them, and
// publishes the same files as name. It reports whether that node had repaired its disk when the command ended.
func publishAfterBitRot(t *testing.T, damagedIndex int, name string, firstArgs, secondArgs []string) (isRepaired bool) {
	t.Helper()
	fleet, model := NewFleet(t), GenerateBytes(1, largeSize)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--scrub-rate", "0")
	fleet.StartOrigin("fra", "--scrub-rate", "0")
	fleet.StartAgent("ams", "r1", "--scrub-rate", "0")
	fleet.WaitUntilRegistered()
	damaged := slices.Concat(fleet.Origins, fleet.Agents)[damagedIndex]
	disk, source := restartOnVolume(t, damaged, "ext4"), WriteFiles(t, map[string][]byte{"model.bin": model})
	fleet.WaitUntilRegistered()
	fleet.MustRun(append([]string{"publish", source, "--name", "v1", "--copies", "3"}, firstArgs...)...)
	intactBytes := model[len(model)/2:][:64]
	disk.flipBit(intactBytes)
	for disk.containsBytes(intactBytes) { // A node may have written a piece twice.
		disk.flipBit(intactBytes)
	}
	fleet.MustRun(append([]string{"publish", source, "--name", name, "--copies", "3"}, secondArgs...)...)
	damaged.Kill() // A copy that has counted is already durable.
	return disk.containsBytes(intactBytes)
}

func TestOriginCountsAsACopyOnlyAfterItsReread(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		damagedIndex int
		releaseName  string
		firstArgs    []string
	}{
		"origin of the upload": {0, "v2", nil}, "second origin": {1, "v2", nil}, "repeated command": {0, "v1", nil},
		"staged release": {1, "v1", []string{"--stage"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.True(t, publishAfterBitRot(t, test.damagedIndex, test.releaseName, test.firstArgs, nil))
		})
	}
}

func TestRepeatedPublicationRereadsEveryCopy(t *testing.T) {
	t.Parallel()
	for name, damagedIndex := range map[string]int{"second origin": 1, "server": 2} {
		for kind, args := range map[string][]string{"active": nil, "staged": {"--stage"}} {
			t.Run(name+"/"+kind, func(t *testing.T) {
				t.Parallel()
				require.True(t, publishAfterBitRot(t, damagedIndex, "v1", args, args))
			})
		}
	}
}

func TestRollbackCombinesTheFilesOfSeveralServers(t *testing.T) {
	t.Parallel()
	fleet, names := StartFleet(t, 2), []string{"a.bin", "b.bin"}
	source := WriteFiles(t, map[string][]byte{names[0]: GenerateBytes(1, smallSize), names[1]: GenerateBytes(2, smallSize)})
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	var directories []string
	for _, agent := range fleet.Agents {
		directory, err := filepath.EvalSymlinks(filepath.Join(agent.DataDirectory, "current"))
		require.NoError(t, err)
		directories = append(directories, directory)
	}
	publishSequence(t, fleet, 3, 3, smallSize, "--wait")
	fleet.Origins[0].Stop()
	movedPath := filepath.Join(fleet.Agents[0].DataDirectory, names[1])
	require.NoError(t, os.Rename(filepath.Join(directories[0], names[1]), movedPath))
	for index, directory := range directories {
		require.NoError(t, os.Remove(filepath.Join(directory, names[index])))
	}
	waitForLossOfFirstRelease(t, fleet, 1)
	fleet.Run("rollback", "v1").RequireFailure(t, 1, "cannot roll back")

	require.NoError(t, os.Rename(movedPath, filepath.Join(directories[0], names[1])))
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(source)
}

func TestRollbackIsRefusedWhileItsOnlyHolderIsUnreachable(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1, "--retain-releases", "2")
	publishSequence(t, fleet, 1, 3, smallSize, "--wait")
	waitForStoredCount(t, fleet.Agents[0], 2) // The server holds v1 until its next reconciliation, which --wait does not cover.
	fleet.Origins[0].Kill()
	fleet.Run("rollback", "v1").RequireFailure(t, 1, "cannot roll back", "origin-1")
	require.Equal(t, "v3", fleet.GetStatus().TargetRelease)
	fleet.Origins[0].Start()
	fleet.WaitUntilRegistered()
	fleet.MustRun("rollback", "v1", "--wait")
}

func TestRunningReleaseIsRepairedFromTheRollbackReleaseOfAPeer(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 2), GenerateBytes(1, largeSize)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	fleet.MustRun("cordon", fleet.Agents[0].Name)
	publishSequence(t, fleet, 2, 2, smallSize, "--wait")
	fleet.Origins[0].Stop()
	fleet.Agents[1].Stop() // It then no longer has v1 open.
	fleet.Agents[1].Start()

	path := filepath.Join(fleet.Agents[0].DataDirectory, "current", "model.bin")
	require.NoError(t, os.Chmod(path, 0o644))
	require.NoError(t, os.Truncate(path, largeSize/2))
	WaitUntil(t, "the file is repaired", func() bool {
		actual, _ := os.ReadFile(path)
		return slices.Equal(model, actual)
	})
}

// startFleetWithInterleavedReleases returns a fleet whose origin has v1 and v2, and no room for a third. Each publishChange
// replaces every second file, so the pieces that only v1 has lie between those that v2 has too.
func startFleetWithInterleavedReleases(t *testing.T, kind string, fileSize, changedBytes int) (fleet *Fleet, publishChange func(seed byte) Result) {
	t.Helper()
	fleet, files := StartFleet(t, 0), map[string][]byte{}
	restartOnVolume(t, fleet.Origins[0], kind).limitSpace(int64(3*changedBytes + 3*changedBytes/4))
	replaceFiles := func(seed byte, parity int) {
		for index, content := range slices.Collect(slices.Chunk(GenerateBytes(seed, changedBytes), fileSize)) {
			files[fmt.Sprintf("%05d", 2*index+parity)] = content
		}
	}
	publishChange = func(seed byte) Result {
		replaceFiles(seed, 1)
		return fleet.Run("publish", WriteFiles(t, files), "--name", fmt.Sprint("v", seed), "--allow-eviction")
	}
	replaceFiles(0, 0)
	publishChange(1).RequireSuccess(t)
	publishChange(2).RequireSuccess(t)
	return fleet, publishChange
}

func TestOriginEvictsOnlyIfTheFileSystemFreesTheSpace(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"btrfs", "ext4"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			fleet, publishChange := startFleetWithInterleavedReleases(t, kind, 4<<10, 4<<20)
			publishChange(3).RequireFailure(t, 1, "disk is full")
			waitForHeldReleases(t, fleet, "v1", "v2")
		})
	}
}

func TestOriginOnBtrfsRecoversTheSpaceOfAReleaseThatItNoLongerRetains(t *testing.T) {
	t.Parallel()
	fleet, publishChange := startFleetWithInterleavedReleases(t, "btrfs", 128<<10, 2<<20)
	origin := fleet.Origins[0]
	origin.Stop()
	origin.Args = append(origin.Args, "--retain-releases", "1")
	origin.Start()
	fleet.WaitUntilRegistered()
	publishChange(3).RequireSuccess(t)
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("has activated v3", func(server ServerStatus) bool { return server.ActiveRelease == "v3" })
}

func TestPauseDelaysNoRepairOfAnOrigin(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	origin := fleet.Origins[0]
	publishSequence(t, fleet, 1, 1, largeSize, "--wait")
	fleet.MustRun("pause")
	origin.WaitForStderr("action=pause")
	for _, path := range listPacks(t, origin) {
		require.NoError(t, os.Remove(path))
	}
	waitUntilPacksContain(t, origin, WriteRelease(t, 1, largeSize))
}

func TestNewAuthorityKeepsTheCutsOfTheRunningRelease(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteRelease(t, 1, largeSize)
	fleet.MustRun("publish", source, "--name", "v1", "--piece-size", "128KiB", "--wait")
	nodes, credentials := slices.Concat(fleet.Trackers, fleet.Origins, fleet.Agents), filepath.Dir(fleet.OperatorCredentials)
	for _, node := range nodes {
		node.Stop()
		require.NoError(t, os.RemoveAll(filepath.Join(node.DataDirectory, "state")))
	}
	fleet.Trackers[0].EraseDataDirectory()
	RemoveTree(t, credentials)
	Run(t, "init", credentials).RequireSuccess(t)
	for _, node := range nodes {
		node.Start()
	}
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes, int64(smallSize))
}

func TestRollbackFindsAReleaseThatOnlyAServerRemembers(t *testing.T) {
	t.Parallel()
	const releaseCount = max(record.MaxRecentCount, record.MaxPastRolloutCount+1) + 1
	fleet := StartFleet(t, 1, "--retain-releases", fmt.Sprint(releaseCount))
	publishSequence(t, fleet, 1, releaseCount, smallSize, "--wait")
	fleet.Origins[0].Stop()
	restartWithoutRecordsOfV1(t, fleet.Agents[0], fleet.Trackers[0])
	fleet.WaitUntilServers("is active", func(server ServerStatus) bool { return server.State == "active" })
	fleet.MustRun("pull", "v1", "--output-dir", t.TempDir())
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(WriteRelease(t, 1, smallSize))
}

func TestUploadEvictsNoReleaseThatIsDamagedOnTheServers(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	restartOnSmallDisk(t, fleet.Origins[0], 2*largeSize+largeSize/4)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": GenerateBytes(1, largeSize)}), "--name", "v1", "--wait")
	path := filepath.Join(resolveCurrent(t, fleet.Agents[0]), "model.bin")
	publishSequence(t, fleet, 2, 2, largeSize, "--wait")
	fleet.Agents[0].Stop()
	require.NoError(t, os.WriteFile(path, GenerateBytes(9, largeSize), 0o600))
	fleet.Agents[0].Start()
	fleet.WaitUntilRegistered()
	fleet.Run("publish", WriteRelease(t, 3, largeSize), "--name", "v3").RequireFailure(t, 1, "disk is full", "releases delete v1")
}
