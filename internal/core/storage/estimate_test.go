package storage

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/support/wakeup"
)

// These tests check that the space that a release reserves is the space that it allocates.

const (
	mebibyte         = 1 << 20
	testReserveBytes = 16 * mebibyte
)

func openImageStore(t *testing.T, fileSystemName string) *Store {
	t.Helper()
	return openStore(t, mountImage(t, createImage(t, fileSystemName)), Options{ReserveBytes: testReserveBytes})
}

func newWeightsFixture(weights ...[]byte) *fixture {
	return newFixtureWithPieceSize(mebibyte, content{"model.bin": slices.Concat(weights...)})
}

func TestResizingAFileNeedsSpaceOnlyForItsGrowth(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	const fileSize = 2 * testReserveBytes
	d := installRelease(t, openImageStore(t, "xfs"), newWeightsFixture(generateBytes(1, fileSize)))
	fillFileSystem(t, d.store, testReserveBytes)
	for _, size := range []int64{fileSize - 10, fileSize + 10} {
		truncateFile(t, d.getPath("model.bin"), size)
		d.activate()
	}
}

func TestRefusedDraftFitsOnceItsLaterPiecesCanBeCloned(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, shared := openImageStore(t, "xfs"), generateBytes(1, 19*mebibyte)
	installRelease(t, store, newWeightsFixture(generateBytes(2, mebibyte), shared))
	fillFileSystem(t, store, testReserveBytes+8*mebibyte)
	final := newWeightsFixture(generateBytes(3, mebibyte), shared)
	draft := openDraftDownload(t, store, final, 1)
	draft.learnHashes(1)
	require.ErrorIs(t, draft.GetFault(), ErrDiskFull)
	draft.learnHashes(20)
	waitUntilTrue(t, func() bool { return draft.GetFault() == nil })
	require.NoError(t, draft.SetManifest(final.manifest))
	draft.activate()
}

func TestPiecesWithoutAWholeBlockReserveSpace(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, files := openImageStore(t, "xfs"), content{}
	for seed := range byte(200) {
		files[fmt.Sprint(seed)] = generateBytes(seed, 4000)
	}
	installRelease(t, store, newFixture(files))
	fillFileSystem(t, store, testReserveBytes+mebibyte/4)
	files["version"] = []byte("2")
	next := newFixture(files)
	_, err := store.OpenRelease(t.Context(), next.digest, next.manifest, nil)
	require.ErrorIs(t, err, ErrDiskFull)
}

func TestTakeoverByARefusedReleaseAllocatesNothing(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, shared := openImageStore(t, "ext4"), generateBytes(1, 2*mebibyte)
	leaveGarbage(t, store, newWeightsFixture(shared), 1)
	fillFileSystem(t, store, testReserveBytes+mebibyte)
	store.SetPolicy(retention.Policy{})
	next := newWeightsFixture(shared, generateBytes(2, 8*mebibyte))
	_, err := store.OpenRelease(t.Context(), next.digest, next.manifest, nil)
	require.ErrorIs(t, err, ErrDiskFull)
	require.GreaterOrEqual(t, getAvailableBytes(t, store.directory), int64(testReserveBytes))
}

func TestDraftReservesSpaceDuringASlowSync(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	syncStarted, gate := wakeup.NewSignal(), make(chan struct{})
	store := openStore(t, mountFileSystem(t, "-t", "tmpfs", "-o", fmt.Sprint("size=", modelSize), "tmpfs"), Options{
		intercept: func(op operation, path string, execute func() error) error {
			if op == operationSync && strings.HasSuffix(path, ".hashes") {
				syncStarted.Notify()
				<-gate
			}
			return execute()
		},
	})
	defer close(gate)
	draft := openDraftDownload(t, store, newModelFixture(1), 1)
	draft.learnHashes(1)
	<-syncStarted
	draft.reportSlowCommit()
	draft.learnHashes(100)
	require.ErrorIs(t, draft.GetFault(), ErrDiskFull)
}

func TestCopyInPlaceOfALinkKeepsTheReserve(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	disk := newSmallDiskWithThreshold(t, 2.6, unreachedThreshold)
	disk.options.intercept = func(op operation, _ string, execute func() error) error {
		if op == operationLink {
			return syscall.EPERM
		}
		return execute()
	}
	disk.Store = reopenStore(t, disk.Store)
	renamed := newFixture(content{"renamed.bin": newModelFixture(2).content["a.bin"]})
	disk.setEntries(retention.Entry{ID: renamed.digest, Class: retention.ClassPinned, AllowsHardLinks: true})
	require.Zero(t, installRelease(t, disk.Store, renamed).writtenCount)
	require.False(t, disk.volume.ReadStatus().IsReserveUsed())
}

func TestOverwritingTheSharedBlocksOfATakenOverFileReservesSpace(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	weights, header := generateBytes(1, 12*mebibyte), generateBytes(2, mebibyte)
	next := newWeightsFixture(header, generateBytes(3, len(weights)))
	for name, openNext := range map[string]func(*Store) error{
		"manifest": func(store *Store) error {
			_, err := store.OpenRelease(t.Context(), next.digest, next.manifest, nil)
			return err
		},
		"draft": func(store *Store) error {
			draft := openDraftDownload(t, store, next, 1)
			draft.learnHashes(1)
			draft.learnHashes(len(next.pieces))
			return draft.GetFault()
		},
	} {
		t.Run(name, func(t *testing.T) {
			store := openImageStore(t, "xfs")
			active, superseded := installRelease(t, store, newWeightsFixture(weights)), openDownload(t, store, newWeightsFixture(header, weights))
			superseded.complete()
			require.NoError(t, superseded.Close())
			fillFileSystem(t, store, testReserveBytes+4*mebibyte)
			store.SetPolicy(retention.Policy{})
			require.ErrorIs(t, openNext(store), ErrDiskFull)
			requireCurrent(t, store.directory, active.fixture)
		})
	}
}

func TestCancelledRequestForSpaceAllocatesNothing(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	store, final := openImageStore(t, "ext4"), newWeightsFixture(generateBytes(1, 8*mebibyte))
	fillFileSystem(t, store, testReserveBytes+mebibyte)
	draft := openDraftDownload(t, store, final, 1)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, draft.draft.AdoptManifest(final.manifest))
	_, _, err := draft.AddHashes(ctx, final.manifest.CountExtents())
	require.NoError(t, err)
	waitUntilTrue(t, func() bool { return draft.GetFault() != nil || getStoredSize(draft.getPath("model.bin")) > 0 })
	require.NoError(t, draft.Close())
	require.NoFileExists(t, draft.getPath("model.bin"))
}
