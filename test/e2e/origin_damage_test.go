package e2e

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// startFleetWithDamagedOrigin returns a fleet without servers, whose only copy of v1 has a wrong bit in model.bin.
func startFleetWithDamagedOrigin(t *testing.T, model []byte) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--scrub-rate", "0")
	fleet.WaitUntilRegistered()
	disk := restartOnVolume(t, fleet.Origins[0], "ext4")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1")
	disk.flipBit(model[len(model)/2:][:64])
	return fleet
}

func TestPublishReplacesADamagedPieceThatOnlyTheOriginHolds(t *testing.T) {
	t.Parallel()
	model := GenerateBytes(1, largeSize)
	fleet := startFleetWithDamagedOrigin(t, model)
	source := WriteFiles(t, map[string][]byte{"model.bin": model, "config.json": []byte("{}")})
	fleet.MustRun("publish", source, "--name", "v2")
	fleet.Origins[0].WaitForStderr("stored piece is damaged")

	agent := fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("v2 is active", func(server ServerStatus) bool { return server.ActiveRelease == "v2" })
	agent.RequireActive(source)
}

func TestPublishRefusesADamagedBaseThatOnlyTheOriginHolds(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithDamagedOrigin(t, GenerateBytes(1, largeSize))
	fleet.Run("publish", WriteFiles(t, map[string][]byte{"config.json": []byte("{}")}), "--name", "fix", "--base", "v1").RequireFailure(t, 1, "model.bin")
	require.NotContains(t, fleet.MustRun("releases").Stdout, "fix")
}

func TestUnreadablePackBlocksNeitherUploadsNorEvictions(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithFullOrigin(t, largeSize/2)
	// Opening this pack fails, as it does with a damaged inode.
	path := filepath.Join(fleet.Origins[0].DataDirectory, "pieces", "unreadable")
	packs := listPacks(t, fleet.Origins[0])
	newestPack := packs[len(packs)-1]
	require.NoError(t, errors.Join(os.Symlink(newestPack, path), unix.Renameat2(0, path, 0, newestPack, unix.RENAME_EXCHANGE)))
	fleet.MustRun("publish", WriteRelease(t, 4, largeSize), "--name", "v4", "--allow-eviction")
}

func TestRestartedOriginRepairsItselfDuringAPause(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 1), GenerateBytes(1, largeSize)
	origin := fleet.Origins[0]
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1", "--wait")
	fleet.MustRun("pause")
	origin.WaitForStderr("action=pause")
	origin.Stop()
	packPaths, err := filepath.Glob(filepath.Join(origin.DataDirectory, "pieces", "*.pack"))
	require.NoError(t, err)
	require.NotEmpty(t, packPaths)
	for _, path := range packPaths {
		require.NoError(t, os.Truncate(path, 0))
	}
	origin.Start()
	WaitUntil(t, "the origin has every piece again", func() bool { return measurePacks(t, origin) >= largeSize })
}

func TestPausedOriginRepairsTheManifestOfARollbackRelease(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	origin := fleet.Origins[0]
	publishSequence(t, fleet, 1, 1, smallSize, "--wait")
	paths, err := filepath.Glob(filepath.Join(origin.DataDirectory, "pieces", "*.document"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	publishSequence(t, fleet, 2, 2, smallSize, "--wait")
	fleet.MustRun("pause")
	origin.WaitForStderr("action=pause")
	origin.Stop()
	intact, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.WriteFile(paths[0], make([]byte, len(intact)), 0o600))
	origin.Start()
	WaitUntil(t, "the origin has repaired the manifest of v1", func() bool {
		stored, _ := os.ReadFile(paths[0]) // The origin may have deleted the damaged file.
		return bytes.Equal(stored, intact)
	})
	waitForHolders(t, fleet, 2, "v1")
}
