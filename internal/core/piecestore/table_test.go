package piecestore

import (
	"math/rand/v2"
	"runtime"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

func computeNumberHash(number int) manifest.Digest {
	return manifest.ComputeDigest([]byte(strconv.Itoa(number)))
}

func TestEntryTableAgreesWithAMap(t *testing.T) {
	var table entryTable
	random, expectedIDs := rand.New(rand.NewPCG(1, 2)), map[manifest.Digest]int32{}
	for range 100_000 {
		hash := computeNumberHash(random.IntN(4500))
		expectedID, isListed := expectedIDs[hash]
		require.Equal(t, isListed, table.findEntry(hash) != nil)
		switch {
		case !isListed:
			expectedIDs[hash] = table.ensureEntry(hash)
		case random.IntN(2) == 0:
			require.Equal(t, expectedID, table.ensureEntry(hash))
		default:
			table.removeEntry(hash)
			delete(expectedIDs, hash)
		}
	}
	actualIDs := map[manifest.Digest]int32{}
	for id, listed := range table.iterateEntries() {
		actualIDs[listed.hash] = id
	}
	require.Equal(t, expectedIDs, actualIDs)
	require.LessOrEqual(t, int(table.values.lastID), 4500, "IDs are reused")
}

func readLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestIdleReleaseNeedsLittleMemoryAndStillYieldsItsManifest(t *testing.T) {
	const pieceCount, maxBytesPerPiece = 8 * manifest.MaxSegmentPieceCount, 115
	store := openStore(t, t.TempDir(), Options{})
	startBytes := readLiveHeapBytes()
	expectedDigest := func() manifest.Digest {
		release := &manifest.Manifest{Files: []manifest.File{{Path: "weights", Size: pieceCount}, {Path: "repeat", Size: 1, Pieces: []int32{5}}, {Path: "empty"}}}
		segmentPieceCounts := []int{1}
		for index := range pieceCount {
			release.Files[0].Pieces = append(release.Files[0].Pieces, int32(index))
			release.Pieces = append(release.Pieces, manifest.Piece{Hash: computeNumberHash(index), Size: 1})
			if index%manifest.MaxSegmentPieceCount == 0 {
				segmentPieceCounts = append(segmentPieceCounts, manifest.MaxSegmentPieceCount)
			}
		}
		draft, err := manifest.ParseDraft(manifest.MarshalDraft(release.BuildLayout(), segmentPieceCounts, make([]byte, 32)))
		require.NoError(t, err)
		require.NoError(t, draft.AdoptManifest(release))
		built, err := draft.GetManifest()
		require.NoError(t, err)
		view := store.OpenManifestView(draft.GetDigest(), draft.Layout, nil)
		defer view.Close()
		_, err = view.SaveManifest(built)
		require.NoError(t, err)
		return release.ComputeDigest()
	}()
	require.Less(t, (readLiveHeapBytes()-startBytes)/pieceCount, maxBytesPerPiece)
	require.Equal(t, expectedDigest, manifest.ComputeDigest(store.LoadManifest(expectedDigest)))
}
