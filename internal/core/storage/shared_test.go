package storage

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

const sharedPieceCount = 20

// newSharingFixtures returns a release and a fix that have the same a.bin and b.bin.
func newSharingFixtures() (base, fix *fixture) {
	first, second := generateBytes(1, sharedPieceCount*largePieceSize), generateBytes(2, sharedPieceCount*largePieceSize)
	return newLargeFixture(content{"a.bin": first, "b.bin": second, "config": {1}}), newLargeFixture(content{"a.bin": first, "b.bin": second, "config": {2}})
}

// stageSharedFix activates a release in directory, and seals a fix of it.
func stageSharedFix(t *testing.T, directory string, options Options) (active, fix *download) {
	t.Helper()
	options.SharingThreshold, options.scanRetryTimeout = 1, minRetryDelay
	baseFixture, fixFixture := newSharingFixtures()
	active = installRelease(t, openStore(t, directory, options), baseFixture)
	if err := probeWriters(active.getPath("a.bin")); err != nil {
		t.Skipf("needs file leases: %v", err)
	}
	fix = openSelected(t, active.store, fixFixture)
	fix.complete()
	return active, fix
}

func stageLinkedFix(t *testing.T) (active, fix *download) {
	t.Helper()
	return stageSharedFix(t, t.TempDir(), Options{intercept: refuseClones})
}

// countRereadPieces selects d again, and returns how many pieces it reads until it is sealed.
func (d *download) countRereadPieces() int {
	readBytes, _ := measureIO(d.t, func() {
		d.RequireRehash(time.Now())
		d.complete()
	})
	return readBytes / largePieceSize
}

// runOnEachFileSystem passes an empty imagePath for tmpfs.
func runOnEachFileSystem(t *testing.T, test func(t *testing.T, directory, imagePath string)) {
	t.Helper()
	for _, name := range []string{"ext4", "xfs", "btrfs"} {
		t.Run(name, func(t *testing.T) {
			imagePath := createImage(t, name)
			test(t, mountImage(t, imagePath), imagePath)
		})
	}
	t.Run("tmpfs", func(t *testing.T) { test(t, mountFileSystem(t, "-t", "tmpfs", "tmpfs"), "") })
}

func TestFixAndRollbackNeitherReadNorWriteSharedFiles(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	runOnEachFileSystem(t, func(t *testing.T, directory, _ string) {
		t.Helper()
		baseFixture, fixFixture := newSharingFixtures()
		previous := installRelease(t, openStore(t, directory, Options{SharingThreshold: 1}), baseFixture)
		for _, selected := range []*fixture{fixFixture, baseFixture} {
			var d *download
			readBytes, writtenBytes := measureIO(t, func() {
				d = openSelected(t, previous.store, selected)
				d.complete()
			})
			require.Less(t, readBytes+writtenBytes, largePieceSize)
			d.activate()
			require.NoError(t, previous.Close())
			previous = d
		}
	})
}

func TestVerificationBeforeARollbackOmitsOnlyTheDataOfTheActiveRelease(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	runOnEachFileSystem(t, func(t *testing.T, directory, _ string) {
		t.Helper()
		base, fix := stageSharedFix(t, directory, Options{})
		fix.activate()
		require.NoError(t, base.Close())
		countReadPieces := func(d *download, options VerifyOptions, expectsIntact bool) int {
			readBytes, _ := measureIO(t, func() {
				require.Equal(t, expectsIntact, fix.store.VerifyStored(t.Context(), d.getManifestDigest(), options))
			})
			return readBytes / largePieceSize
		}
		forRollback := VerifyOptions{OmitsSharedData: true}
		require.Zero(t, countReadPieces(base, forRollback, true))
		require.Equal(t, 2*sharedPieceCount, countReadPieces(base, VerifyOptions{}, true))
		require.Equal(t, 2*sharedPieceCount, countReadPieces(fix, forRollback, true), "the active release")
		flipByte(t, base.getPath("a.bin"), 5*largePieceSize) // The page is still dirty.
		countReadPieces(base, forRollback, false)
	})
}

func TestCloneRereadsExactlyTheBlocksThatAreNotActive(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	for _, name := range []string{"xfs", "btrfs"} {
		t.Run(name, func(t *testing.T) {
			imagePath, weights := createImage(t, name), generateBytes(1, sharedPieceCount*largePieceSize)
			store := openStore(t, mountImage(t, imagePath), Options{SharingThreshold: 1, scanRetryTimeout: minRetryDelay})
			installRelease(t, store, newLargeFixture(content{"model.onnx": weights}))
			changed := append(generateBytes(2, largePieceSize), weights[largePieceSize:]...)
			fix := openSelected(t, store, newLargeFixture(content{"model.onnx": changed}))
			fix.complete()
			require.Equal(t, 1, fix.countRereadPieces())
			corruptImage(t, imagePath, changed)
			fix.RequireRehash(time.Now())
			fix.activate()
			require.Equal(t, 2, fix.writtenCount)
		})
	}
}

func TestChangedSharedFileIsRepairedBeforeTheSwitch(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	runOnEachFileSystem(t, func(t *testing.T, directory, _ string) {
		t.Helper()
		active, fix := stageSharedFix(t, directory, Options{})
		flipByte(t, fix.getPath("a.bin"), 5*largePieceSize) // The page is still dirty.
		fix.RequireRehash(time.Now())
		fix.activate()
		requireTree(t, active.directory, active.fixture)
	})
}

func TestScrubRepairsSharedBitRotAfterTheSwitchAndBeforeARollback(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	for _, name := range []string{"ext4", "xfs"} {
		t.Run(name, func(t *testing.T) {
			imagePath := createImage(t, name)
			base, fix := stageSharedFix(t, mountImage(t, imagePath), Options{})
			corruptImage(t, imagePath, fix.fixture.pieces[3])
			var progress scrubProgress
			require.Zero(t, fix.scrubExemptedFiles(t.Context(), &progress, math.MaxInt64), "before the switch")
			_, err := fix.store.Activate(record.DefaultChannel, fix.Release)
			require.NoError(t, err)
			require.NoError(t, base.Close())
			fix.RequireRehash(time.Time{})
			fix.scrubExemptedFiles(t.Context(), &progress, math.MaxInt64)
			require.Positive(t, fix.GetOldDamageCount())
			fix.complete()
			for _, d := range []*download{fix, openSelected(t, fix.store, base.fixture)} {
				d.activate()
				result, err := VerifyActive(t.Context(), d.store.directory, record.DefaultChannel)
				require.NoError(t, err)
				require.Empty(t, result.Problems)
			}
		})
	}
}

func TestLinkedFileIsRereadUnlessItsSealIsTrusted(t *testing.T) {
	for name, test := range map[string]struct {
		prepare           func(active, fix *download)
		expectedFileCount int
	}{
		"trusted": {func(_, _ *download) {}, 0},
		"expired seal": {func(active, _ *download) {
			current, _, _ := active.findSeal(0)
			active.store.seals.renew(current, current.verifiedAt-int64(maxSealAge))
		}, 1},
		"read error": {func(active, _ *download) { active.t.Cleanup(active.beginReadFault(os.ErrInvalid)) }, 2},
		"writer": {func(active, _ *download) {
			path := active.getPath("a.bin")
			current, _, _ := active.findSeal(0)
			writer, err := active.openExistingFile(path, finalFileMode)
			require.NoError(active.t, err)
			active.t.Cleanup(func() { require.NoError(active.t, writer.Close()) })
			current.status = mustStatFile(active.t, path)
			active.store.seals.add(current)
		}, 1},
		"other active release": {func(active, _ *download) { installRelease(active.t, active.store, newMixedFixture()) }, 2},
	} {
		t.Run(name, func(t *testing.T) {
			active, fix := stageLinkedFix(t)
			test.prepare(active, fix)
			require.Equal(t, test.expectedFileCount*sharedPieceCount, fix.countRereadPieces())
		})
	}
}

func TestExemptionIsValidOnlyForASwitchFromTheReleaseThatSharesTheFile(t *testing.T) {
	for _, channel := range []string{record.DefaultChannel, "other"} {
		_, fix := stageLinkedFix(t)
		rotByte(t, fix.store, fix.getPath("a.bin"), 0)
		if channel == record.DefaultChannel {
			installRelease(t, fix.store, newMixedFixture())
		}
		_, err := fix.store.Activate(channel, fix.Release)
		require.ErrorIs(t, err, ErrNotSealed)
		fix.complete()
		_, err = fix.store.Activate(channel, fix.Release)
		require.NoError(t, err)
		requireTree(t, fix.directory, fix.fixture)
	}
}

func TestPreparedSwitchOfAnotherChannelIsNotRefused(t *testing.T) {
	_, fix := stageLinkedFix(t)
	require.True(t, fix.PrepareSwitch(record.DefaultChannel))
	require.Zero(t, fix.countRereadPieces())
	require.False(t, fix.PrepareSwitch("other"))
	fix.complete()
	for _, channel := range []string{record.DefaultChannel, "other"} {
		require.True(t, fix.PrepareSwitch(channel))
		_, err := fix.store.Activate(channel, fix.Release)
		require.NoError(t, err)
	}
}

func TestBitRotFoundThroughALinkRequiresAReloadOfTheActiveRelease(t *testing.T) {
	active, fix := stageLinkedFix(t)
	rotByte(t, fix.store, fix.getPath("a.bin"), 0)
	fix.scrubContent(t.Context(), new(scrubCursor), math.MaxInt64, 0)
	require.Positive(t, active.GetOldDamageCount())
	fix.activate()
	requireTree(t, active.directory, active.fixture)
}

func TestRepairOfATruncatedLinkDoesNotExtendTheActiveFile(t *testing.T) {
	active, fix := stageLinkedFix(t)
	truncateFile(t, fix.getPath("a.bin"), largePieceSize)
	fix.complete()
	requireTree(t, fix.directory, fix.fixture)
	require.EqualValues(t, largePieceSize, getStoredSize(active.getPath("a.bin")))
}

func TestActiveReleaseRepairsATruncatedLinkForEveryRelease(t *testing.T) {
	active, fix := stageLinkedFix(t)
	require.NoError(t, fix.Close())
	truncateFile(t, active.getPath("a.bin"), (sharedPieceCount-1)*largePieceSize)
	active.writtenCount = 0
	active.activate()
	require.Equal(t, 1, active.writtenCount)
	requireTree(t, fix.directory, fix.fixture)
}

// The seal log is never synced, so it may lack the ctime of a link that has survived a crash.
func TestLinkWithoutALoggedSealIsReread(t *testing.T) {
	active, fix := stageLinkedFix(t)
	current, _, _ := active.findSeal(0)
	rotByte(t, fix.store, fix.getPath("a.bin"), 0)
	current.status.linkCount = 1
	fix.store.seals.add(current)
	store := reopenStore(t, fix.store)
	openDownload(t, store, active.fixture)
	openSelected(t, store, fix.fixture).activate()
}

func TestLargeReleaseThatReusesLittleCopiesAndRereadsIt(t *testing.T) {
	base, _ := newSharingFixtures()
	store := openStore(t, t.TempDir(), Options{intercept: refuseClones, SharingThreshold: (sharedPieceCount + 1) * largePieceSize})
	rotByte(t, store, installRelease(t, store, base).getPath("a.bin"), 0)
	successor := openSelected(t, store, newLargeFixture(content{"a.bin": base.content["a.bin"], "b.bin": generateBytes(3, sharedPieceCount*largePieceSize)}))
	successor.activate()
	require.EqualValues(t, 1, mustStatFile(t, successor.getPath("a.bin")).linkCount)
}
