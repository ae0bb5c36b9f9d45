package e2e

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func listPacks(tb testing.TB, origin *Node) []string {
	tb.Helper()
	paths, err := filepath.Glob(filepath.Join(origin.DataDirectory, "pieces", "*.pack"))
	require.NoError(tb, err)
	return paths
}

func listOriginManifests(t *testing.T, origin *Node) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(origin.DataDirectory, "pieces", "*.document"))
	require.NoError(t, err)
	return paths
}

func measurePacks(t *testing.T, origin *Node) (allocatedBytes int64) {
	t.Helper()
	for _, path := range listPacks(t, origin) {
		if info, err := os.Stat(path); err == nil {
			allocatedBytes += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
	}
	return allocatedBytes
}

// waitUntilPacksContain returns once the packs of origin have every piece of source, a result of WriteRelease.
// Their size proves no such thing: it reaches that of the model without the small config.json.
func waitUntilPacksContain(t *testing.T, origin *Node, source string) {
	t.Helper()
	const pieceSize = 64 << 10
	var missingPieces [][]byte
	for _, name := range []string{"model.bin", "config.json"} {
		content, err := os.ReadFile(filepath.Join(source, name))
		require.NoError(t, err)
		missingPieces = slices.AppendSeq(missingPieces, slices.Chunk(content, pieceSize))
	}
	WaitUntil(t, "the packs of "+origin.Name+" contain every piece", func() bool {
		for _, path := range listPacks(t, origin) {
			pack, _ := os.ReadFile(path) // The origin may have deleted it.
			missingPieces = slices.DeleteFunc(missingPieces, func(piece []byte) bool { return bytes.Contains(pack, piece) })
		}
		return len(missingPieces) == 0
	})
}

func TestOriginSpaceFollowsNewBytes(t *testing.T) {
	t.Parallel()
	fleet, model := StartFleet(t, 0), GenerateBytes(1, largeSize)
	for index := range 5 {
		model[index*smallSize]++
		fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", fmt.Sprint("v", index))
	}
	require.Less(t, measurePacks(t, fleet.Origins[0]), int64(largeSize*11/10))
}

func TestOriginRemovesAbandonedUploadAfterNextPublication(t *testing.T) {
	t.Parallel()
	fleet, openGate := startGatedFleet(t)
	startGatedPublish(fleet, WriteRelease(t, 1, largeSize), "v1").Kill()
	openGate()
	fleet.MustRun("publish", WriteRelease(t, 2, 1000), "--name", "v2")
	WaitUntil(t, "the origin holds only v2", func() bool { return measurePacks(t, fleet.Origins[0]) < 32<<10 })
}

func TestOriginEvictsOldestReleaseForSpace(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	origin := fleet.Origins[0]
	restartOnSmallDisk(t, origin, largeSize*7/2)
	for index := range 4 {
		fleet.MustRun("publish", WriteRelease(t, byte(index), largeSize), "--name", fmt.Sprint("v", index), "--allow-eviction")
	}
	fleet.Run("publish", WriteRelease(t, 9, 3*largeSize), "--name", "huge", "--allow-eviction").RequireFailure(t, 1, "disk is full", "the release needs")
	require.Equal(t, 1, strings.Count(origin.ReadStderr(), "release deleted"), "a release that cannot fit evicts nothing")

	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(WriteRelease(t, 1, largeSize))
}

func TestOriginRefillsDamagedPiecesFromFleet(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteRelease(t, 1, largeSize)
	origin := fleet.Origins[0]
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	for _, path := range listPacks(t, origin) {
		require.NoError(t, os.Truncate(path, 1000))
	}
	origin.WaitForStderr("stored pieces are damaged")
	waitUntilPacksContain(t, origin, source)

	fleet.Agents[0].Kill()
	fleet.Agents[0].EraseDataDirectory()
	fleet.Agents[0].Start()
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(source)
}

func TestOriginRecoversFromDeletedPieceStore(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1), WriteRelease(t, 1, largeSize)
	origin := fleet.Origins[0]
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	// RemoveAll fails with ENOTEMPTY if the origin creates a file meanwhile.
	WaitUntil(t, "the piece store is deleted", func() bool { return os.RemoveAll(filepath.Join(origin.DataDirectory, "pieces")) == nil })
	waitUntilPacksContain(t, origin, source)
	WaitUntil(t, "the origin has the manifest", func() bool { return len(listOriginManifests(t, origin)) == 1 })
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"new": []byte("file")}), "--name", "v2", "--base", "v1", "--wait")
}

func TestOriginMigratesEveryReleaseTree(t *testing.T) {
	t.Parallel()
	fleet := newFleetIn(t, CreateDirectory(t))
	runTar(t, "-xzf", filepath.Join(fixtureDirectory, "v1.tar.gz"), "-C", fleet.directory, "--no-same-owner", "./credentials", "./tracker-1", "./origin-1")
	fleet.StartTracker()
	origin := fleet.StartOrigin("ams")
	// The new server has the name of the fixture's, and none of its data.
	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	fleet.MustRun("resume") // The first version had no tracker group, which must confirm a switch.
	fleet.WaitUntilServers("has activated v2", func(server ServerStatus) bool { return server.State == "active" })
	fleet.MustRun("rollback", "v1", "--wait")
	fleet.RequireActive(WriteRelease(t, 1, fixtureReleaseSize))
	fleet.MustRun("publish", t.TempDir(), "--name", "v3", "--base", "v2", "--wait")
	fleet.RequireActive(WriteRelease(t, 2, fixtureReleaseSize))
	require.Empty(t, listStoredReleases(t, origin))
}
