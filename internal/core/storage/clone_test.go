package storage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
)

// cutUnaligned cuts files into pieces whose bounds are not those of any block.
func cutUnaligned(files content) *fixture { return newFixtureWithPieceSize(unalignedPieceSize, files) }

const unalignedPieceSize = 256<<10 + 13

func TestChangedFileSharesBlocksAndVerification(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	weights := generateBytes(1, 100*unalignedPieceSize)
	changed := slices.Clone(weights)
	changed[7*unalignedPieceSize], changed[60*unalignedPieceSize] = ^changed[7*unalignedPieceSize], ^changed[60*unalignedPieceSize]
	const changedBytes = 2 * unalignedPieceSize
	for _, fileSystemName := range []string{"xfs", "btrfs"} {
		t.Run(fileSystemName, func(t *testing.T) {
			directory := mountImage(t, createImage(t, fileSystemName))
			store := openStore(t, directory, Options{})
			first := installRelease(t, store, cutUnaligned(content{"model.bin": weights}))
			store.volume.Sync()
			availableBytes, fix := getAvailableBytes(t, directory), cutUnaligned(content{"model.bin": changed})

			var second *download
			readBytes, writtenBytes := measureIO(t, func() {
				second = openDownload(t, store, fix)
				second.complete()
			})
			require.Less(t, readBytes, changedBytes/4)
			require.Less(t, writtenBytes, changedBytes*5/4)
			store.volume.Sync()
			require.Less(t, availableBytes-getAvailableBytes(t, directory), int64(len(weights)/4))
			second.activate()
			require.True(t, first.checkSeals(0, 1))

			// A damaged source passes on no verification, and shares no repair.
			flipByte(t, second.getPath("model.bin"), 30*unalignedPieceSize)
			requireTree(t, first.directory, first.fixture)
			require.NoError(t, first.Close())
			require.NoError(t, collectAllBut(store))
			require.Equal(t, 3, installRelease(t, store, cutUnaligned(content{"model.bin": weights})).writtenCount)
		})
	}
}

func TestMovedRangesAreClonedOnlyIfAligned(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, weights := openStore(t, mountImage(t, createImage(t, "xfs")), Options{}), generateBytes(1, 100*largePieceSize)
	installRelease(t, store, newLargeFixture(content{"model.bin": weights}))
	moved := newLargeFixture(content{"model.bin": append(generateBytes(2, largePieceSize), weights...), "tool.sh": weights})
	_, writtenBytes := measureIO(t, func() { installRelease(t, store, moved) })
	require.Less(t, writtenBytes, 2*largePieceSize)

	weights = generateBytes(3, 10*unalignedPieceSize)
	installRelease(t, store, cutUnaligned(content{"model.bin": weights}))
	require.Zero(t, installRelease(t, store, cutUnaligned(content{"model.bin": weights[unalignedPieceSize:]})).writtenCount)
}

func TestClonedPiecesKeepNoOtherBlocksOfADeletedRelease(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const sizeBytes = 100 * unalignedPieceSize
	for _, fileSystemName := range []string{"xfs", "btrfs"} {
		t.Run(fileSystemName, func(t *testing.T) {
			store := openStore(t, mountImage(t, createImage(t, fileSystemName)), Options{})
			previous := installRelease(t, store, cutUnaligned(content{"model.bin": generateBytes(0, sizeBytes)}))
			store.volume.Sync()
			availableBytes := getAvailableBytes(t, store.directory)
			// The first source is preallocated, and the later ones are sparse.
			for generation := 1; generation <= 3; generation++ {
				weights := generateBytes(byte(generation), sizeBytes)
				for offset := generation * unalignedPieceSize; offset < sizeBytes; offset += 25 * unalignedPieceSize {
					copy(weights[offset:], previous.fixture.content["model.bin"][offset:][:unalignedPieceSize])
				}
				require.NoError(t, previous.Close())
				previous = installRelease(t, store, cutUnaligned(content{"model.bin": weights}))
				require.Equal(t, 96, previous.writtenCount)
				require.NoError(t, collectAllBut(store))
				waitUntilTrue(t, func() bool {
					store.volume.Sync()
					return availableBytes-getAvailableBytes(t, store.directory) < sizeBytes/10
				})
			}
		})
	}
}

func TestBlocksThatOnlyRollbackReleasesShareAreEvictableOnXFS(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, weights := openStore(t, mountImage(t, createImage(t, "xfs")), Options{}), generateBytes(1, 100*largePieceSize)
	first := installClosed(t, store, newLargeFixture(content{"model.bin": weights}))
	fix := installClosed(t, store, newLargeFixture(content{"model.bin": weights, "config": {1}}))
	installRelease(t, store, newLargeFixture(content{"model.bin": slices.Concat(weights[:largePieceSize], generateBytes(2, 99*largePieceSize))}))
	store.SetPolicy(newPolicy(retention.ClassRollback, fix.id, first.id))
	usage, err := store.measureUsage(t.Context())
	require.NoError(t, err)
	require.InDelta(t, 99*largePieceSize, usage.ComputeReclaimable(retention.ClassPinned).Bytes, largePieceSize/2)
}

func TestDraftClonesAPieceThatIsRepeatedAfterItsFirstClone(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	embedding := generateBytes(1, 40*largePieceSize)
	buildModel := func(seed byte) *fixture {
		return newLargeFixture(content{"model.bin": slices.Concat(embedding, generateBytes(seed, largePieceSize), embedding)})
	}
	for _, fileSystemName := range []string{"xfs", "btrfs"} {
		t.Run(fileSystemName, func(t *testing.T) {
			store, fix := openStore(t, mountImage(t, createImage(t, fileSystemName)), Options{}), buildModel(3)
			installRelease(t, store, buildModel(2))
			draft := openDraftDownload(t, store, fix, 1)
			_, writtenBytes := measureIO(t, func() {
				draft.streamPieces(41)
				waitUntilTrue(t, func() bool { return len(draft.listWrittenExtents(0)) == 41 })
				draft.streamPieces(81)
				require.NoError(t, draft.SetManifest(fix.manifest))
				draft.complete()
			})
			require.Less(t, writtenBytes, 4*largePieceSize)
			draft.activate()
		})
	}
}
