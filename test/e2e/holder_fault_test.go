package e2e

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startFleetWithSoleHolder returns a fleet that runs v3. Only its origin, which is on the returned volume, holds v1 with model.
func startFleetWithSoleHolder(t *testing.T, model []byte) (*Fleet, volume) {
	t.Helper()
	fleet := StartFleet(t, 1, "--retain-releases", "2")
	disk := restartOnVolume(t, fleet.Origins[0], "ext4")
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	publishSequence(t, fleet, 2, 3, smallSize, "--wait")
	WaitUntil(t, "the server has deleted v1", func() bool { return len(listStoredReleases(t, fleet.Agents[0])) == 2 })
	return fleet, disk
}

// waitForLossOfFirstRelease returns once fewer than holderCount nodes hold v1.
func waitForLossOfFirstRelease(t *testing.T, fleet *Fleet, holderCount int) {
	t.Helper()
	WaitUntil(t, "v1 has lost a holder", func() bool { return !slices.Contains(listHeldReleases(t, fleet, holderCount), "v1") })
}

// evictFiles removes the files that match pattern from the page cache, from which a node could serve an intact piece.
func (v volume) evictFiles(pattern string) {
	v.t.Helper()
	paths, err := filepath.Glob(filepath.Join(v.directory, pattern))
	require.NoError(v.t, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(v.t, err)
		require.NoError(v.t, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

func TestRollbackToARottedSoleCopyIsRefused(t *testing.T) {
	t.Parallel()
	model := GenerateBytes(1, 16*largeSize)
	fleet, disk := startFleetWithSoleHolder(t, model)
	disk.flipBit(model[len(model)-32:])
	disk.evictFiles("pieces/*.pack")
	for range 2 {
		fleet.Run("rollback", "v1").RequireFailure(t, 1, `cannot roll back to release "v1"`)
		require.Equal(t, "v3", fleet.GetStatus().TargetRelease)
	}
}

func TestRollbackToRottedCopiesOfServersIsRefused(t *testing.T) {
	t.Parallel()
	for _, serverCount := range []int{1, 2} {
		t.Run(strconv.Itoa(serverCount), func(t *testing.T) {
			t.Parallel()
			fleet, model := StartFleet(t, serverCount), GenerateBytes(1, 16*largeSize)
			var disks []volume
			for _, agent := range fleet.Agents {
				disks = append(disks, restartOnVolume(t, agent, "ext4"))
			}
			fleet.WaitUntilRegistered()
			fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
			publishSequence(t, fleet, 2, 2, smallSize, "--wait")
			fleet.Origins[0].Stop()
			waitForLossOfFirstRelease(t, fleet, serverCount+1)
			for _, disk := range disks {
				disk.flipBit(model[len(model)-32:])
				disk.evictFiles("releases/*/model.bin")
			}
			for range 2 {
				fleet.Run("rollback", "v1").RequireFailure(t, 1, `cannot roll back to release "v1"`)
				require.Equal(t, "v2", fleet.GetStatus().TargetRelease)
			}
		})
	}
}

func TestPausedOriginRepairsARollbackRelease(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 1), GenerateBytes(1, largeSize)
	origin := fleet.Origins[0]
	disk := restartOnVolume(t, origin, "ext4")
	fleet.WaitUntilRegistered()
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	publishSequence(t, fleet, 2, 2, smallSize, "--wait")
	fleet.MustRun("pause")
	origin.Stop()
	intactBytes := model[len(model)/2:][:64]
	for disk.containsBytes(intactBytes) {
		disk.flipBit(intactBytes)
	}
	disk.evictFiles("pieces/*/*")
	origin.Start()
	WaitUntil(t, "the origin has repaired v1", func() bool { return disk.containsBytes(intactBytes) })
	waitForHolders(t, fleet, 2, "v1")
}

// abortJournal makes an ext4 volume read-only, as errors=remount-ro does.
func (v volume) abortJournal() {
	v.t.Helper()
	output, err := exec.CommandContext(v.t.Context(), "mount", "-o", "remount,abort", v.directory).CombinedOutput()
	require.NoError(v.t, err, "%s", output)
}

func TestOriginWithAReadOnlyDiskIsNeitherReadyNorAHolder(t *testing.T) {
	t.Parallel()
	fleet, disk := startFleetWithSoleHolder(t, GenerateBytes(1, smallSize))
	disk.abortJournal()
	WaitUntil(t, "the origin is not ready", func() bool { return !fleet.GetStatus().Origins[0].IsReady })
	fleet.Run("rollback", "v1").RequireFailure(t, 1, "cannot roll back", "origin-1")
	require.Equal(t, "v3", fleet.GetStatus().TargetRelease)
	waitForLossOfFirstRelease(t, fleet, 1)
}

func TestServerWithAReadOnlyDiskIsNoHolderForARollback(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	disk := restartOnVolume(t, fleet.Agents[0], "ext4")
	publishSequence(t, fleet, 1, 2, smallSize, "--wait")
	spare := fleet.StartAgent("ams", "r2")
	fleet.WaitUntilRegistered()
	fleet.Origins[0].Stop()
	fleet.waitUntilVoting(spare)
	disk.abortJournal()
	waitForLossOfFirstRelease(t, fleet, 1)
	fleet.Run("rollback", "v1").RequireFailure(t, 1, "cannot roll back")
}

func TestUploadEvictsNothingThatOnlyAReadOnlyServerKeeps(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	disk := restartOnVolume(t, fleet.Agents[0], "ext4")
	restartOnSmallDisk(t, fleet.Origins[0], 2*largeSize+largeSize/2)
	publishSequence(t, fleet, 1, 2, largeSize, "--wait")
	fleet.StartAgent("ams", "r2")
	fleet.WaitUntilRegistered()
	disk.abortJournal()
	waitForLossOfFirstRelease(t, fleet, 2)
	fleet.Run("publish", WriteRelease(t, 3, largeSize), "--name", "v3", "--stage").RequireFailure(t, 1, "disk is full", "releases delete v1")
}

func TestRepeatedRollbacksSucceedOnAFullBtrfs(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	disk := restartOnVolume(t, fleet.Agents[0], "btrfs")
	publishSequence(t, fleet, 1, 2, smallSize, "--wait")
	filler, err := os.Create(filepath.Join(disk.directory, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	for rollbackCount := range 10 {
		for _, size := range []int{1 << 20, 4 << 10} {
			require.NoError(t, unix.Syncfs(int(filler.Fd())))
			for err = nil; err == nil; {
				_, err = filler.WriteString(strings.Repeat("x", size))
			}
			require.ErrorIs(t, err, unix.ENOSPC)
		}
		fleet.MustRun("rollback", []string{"v1", "v2"}[rollbackCount%2], "--wait")
	}
}

func TestVoterStartsOnAReadOnlyDisk(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	agent := fleet.Agents[0]
	disk := restartOnVolume(t, agent, "ext4")
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	WaitUntil(t, "the server has a log", func() bool {
		_, err := os.Stat(filepath.Join(disk.directory, "state", "log", "log.db"))
		return err == nil
	})
	agent.Stop()
	WaitUntil(t, "the server is unreachable", func() bool { return fleet.GetStatus().Servers[0].State == "unreachable" })
	output, err := exec.CommandContext(t.Context(), "mount", "-o", "remount,ro", disk.directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	agent.Start()
	WaitUntil(t, "the server reports", func() bool { return fleet.GetStatus().Servers[0].State != "unreachable" })
	fleet.MustRun("pause")
}
