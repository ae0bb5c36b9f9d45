package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
)

func TestCommittedDraftEvictsNoRollbackReleaseUntilItHasAllHashes(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk := newSmallDisk(t, 2.5)
	draft := openDraftDownload(t, disk.Store, newFixture(content{"a.bin": generateBytes(3, modelSize), "b.bin": generateBytes(4, modelSize)}), 1)
	disk.setEntries(retention.Entry{ID: draft.id, Class: retention.ClassPinned})
	for _, knownCount := range []int{1, 200} {
		draft.learnHashes(knownCount)
		require.ErrorIs(t, draft.GetFault(), ErrDiskFull)
		requireTree(t, disk.evictable.directory, disk.evictable.fixture)
	}
}

func TestCacheThatSuppliesAPieceIsEvictedBeforeARollbackRelease(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	activePiece := newModelFixture(2).pieces[0]
	for name, test := range map[string]struct {
		sharedPiece          []byte
		isProvisional        bool
		expectedWrittenCount int
	}{
		"the active release has it too": {activePiece, false, 99},
		"the same for an upload":        {activePiece, true, 99},
		"only the cache has it":         {generateBytes(9, testPieceSize), false, 100},
	} {
		t.Run(name, func(t *testing.T) {
			disk, otherSize := newSmallDisk(t, 3.5), modelSize-testPieceSize
			cache := leaveGarbage(t, disk.Store, newFixture(content{"model": slices.Concat(test.sharedPiece, generateBytes(3, otherSize))}), 80)
			next := newFixture(content{"model": slices.Concat(generateBytes(4, otherSize), test.sharedPiece)})
			disk.setEntries(retention.Entry{ID: next.digest, Class: retention.ClassPinned, IsProvisional: test.isProvisional})
			require.Equal(t, test.expectedWrittenCount, installRelease(t, disk.Store, next).writtenCount)
			require.NoDirExists(t, cache.directory)
			requireTree(t, disk.evictable.directory, disk.evictable.fixture)
		})
	}
}

func TestEvictedReleaseHandsOverTheFilesThatWereAboutToBeLinked(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk := newSmallDiskWithThreshold(t, 2.5, unreachedThreshold)
	files := disk.evictable.fixture.content
	fix := newFixture(content{"a.bin": replacePiece(files["a.bin"], 3), "b.bin": files["b.bin"]})
	disk.setEntries(retention.Entry{ID: fix.digest, Class: retention.ClassPinned, AllowsHardLinks: true})
	require.Equal(t, 1, installRelease(t, disk.Store, fix).writtenCount)
}

func TestEvictionGainsNothingFromAFileThatIsAboutToBeLinked(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk := newSmallDiskWithThreshold(t, 2.2, unreachedThreshold)
	fix := newFixture(content{"a.bin": disk.evictable.fixture.content["a.bin"], "c.bin": generateBytes(9, modelSize*8/10)})
	disk.setEntries(retention.Entry{ID: fix.digest, Class: retention.ClassPinned, AllowsHardLinks: true})
	_, err := disk.OpenRelease(t.Context(), fix.digest, fix.manifest, nil)
	require.ErrorIs(t, err, ErrDiskFull)
	requireTree(t, disk.evictable.directory, disk.evictable.fixture)
}
