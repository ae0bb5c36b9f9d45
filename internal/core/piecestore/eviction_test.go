package piecestore

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// openGuardedUpload returns an upload that knows every hash, and evicts no last copy.
func (o *fullOrigin) openGuardedUpload(release testRelease) *View {
	o.addEntry(release, retention.ClassUpload)
	return o.openTestView(release.Manifest)
}

func TestUploadEvictsNoLastCopy(t *testing.T) {
	o, next := newFullOrigin(t), newSizedRelease(100, 30)
	o.addEntry(o.newer, retention.ClassBase)
	view := o.openGuardedUpload(next)
	var refusal *LastCopyError
	require.ErrorAs(t, view.Reserve(), &refusal)
	require.ElementsMatch(t, []manifest.Digest{o.oldest.getDigest(), o.newer.getDigest()}, refusal.ManifestDigests)
	require.ErrorIs(t, next.writePieces(view, 30), syscall.ENOSPC)
	o.requireComplete(o.active, o.newer, o.oldest)
}

// replicateNewer makes other nodes keep all but the oldest release.
func (o *fullOrigin) replicateNewer(isConfirmed bool) {
	o.options.ListReplicated = func() []manifest.Digest { return []manifest.Digest{o.active.getDigest(), o.newer.getDigest()} }
	o.options.ConfirmReplicated = func(manifest.Digest) (endEviction func()) {
		if isConfirmed {
			endEviction = func() {}
		}
		return endEviction
	}
}

func TestUploadEvictsNoReleaseThatOtherNodesKeep(t *testing.T) {
	o, next := newFullOrigin(t), newSizedRelease(100, 30)
	o.replicateNewer(true)
	view := o.openGuardedUpload(next)
	require.ErrorIs(t, view.Reserve(), syscall.ENOSPC)
	require.ErrorIs(t, next.writePieces(view, 30), syscall.ENOSPC)
	o.requireComplete(o.active, o.newer, o.oldest)
}

func TestConsentForOneChannelEvictsOnlyWhatNoOtherRetains(t *testing.T) {
	for _, isNewerShared := range []bool{false, true} {
		o, next := newFullOrigin(t), newSizedRelease(100, 30)
		for index := range o.entries {
			o.entries[index].Channel = map[manifest.Digest]string{o.newer.getDigest(): "sandbox", o.oldest.getDigest(): "default"}[o.entries[index].ID]
		}
		if isNewerShared {
			o.entries = append(o.entries, retention.Entry{ID: o.newer.getDigest(), Class: retention.ClassRollback, Channel: "default"})
		}
		view, consent := o.openGuardedUpload(next), retention.EvictionConsent{IsGranted: true, Channel: "sandbox"}
		require.Equal(t, isNewerShared, o.MeasureUploadSpace(consent) < next.GetSizeBytes())
		view.SetEvictionConsent(consent)
		if err := errors.Join(view.Reserve(), next.writePieces(view, 30)); isNewerShared {
			require.ErrorIs(t, err, syscall.ENOSPC)
			o.requireComplete(o.active, o.newer, o.oldest)
		} else {
			require.NoError(t, err)
			o.requireComplete(o.active, o.oldest)
		}
	}
}

func TestConsentIsReportedBeforeItsEviction(t *testing.T) {
	o, next := newFullOrigin(t), newSizedRelease(100, 30)
	var evictedDigests []manifest.Digest
	o.options.BeginConsentedEviction = func(digest manifest.Digest) func() {
		require.FileExists(t, o.getManifestPath(digest))
		return func() {
			require.NoFileExists(t, o.getManifestPath(digest))
			evictedDigests = append(evictedDigests, digest)
		}
	}
	view := o.openGuardedUpload(next)
	view.SetEvictionConsent(retention.EvictionConsent{IsGranted: true})
	require.NoError(t, errors.Join(view.Reserve(), next.writePieces(view, 30)))
	require.Equal(t, []manifest.Digest{o.oldest.getDigest()}, evictedDigests)
}

func TestCommittedReleaseEvictsOnlyWhatOtherNodesConfirm(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		o, next := newFullOrigin(t), newSizedRelease(100, 30)
		o.replicateNewer(isConfirmed)
		o.addEntry(next, retention.ClassPinned)
		if err := next.writePieces(o.openTestView(next.Manifest), 30); isConfirmed {
			require.NoError(t, err)
			o.requireComplete(o.active, o.oldest)
		} else {
			var refusal *LastCopyError
			require.ErrorAs(t, err, &refusal)
			o.requireComplete(o.active, o.newer, o.oldest)
		}
	}
}

func TestReleaseWhoseDeletionFreesNothingIsNotEvicted(t *testing.T) {
	o, next := newFullOrigin(t), newSizedRelease(100, 30)
	for _, path := range listFiles(t, o.directory, packExtension) {
		require.NoError(t, os.Link(path, filepath.Join(o.directory, "backup-"+filepath.Base(path))))
	}
	view := o.openGuardedUpload(next)
	view.SetEvictionConsent(retention.EvictionConsent{IsGranted: true})
	require.ErrorIs(t, view.Reserve(), syscall.ENOSPC)
	require.ErrorIs(t, next.writePieces(view, 30), syscall.ENOSPC)
	o.requireComplete(o.active, o.newer, o.oldest)
}

// The last hashes can arrive between a write's reservation and its measurement of the store.
func TestUploadEvictsNothingUntilItsReservationCoversEveryPiece(t *testing.T) {
	o, huge := newFullOrigin(t), newSizedRelease(100, 100)
	view := o.openUpload(huge, 30)
	view.LearnHashes(len(huge.Pieces))
	deleted, err := view.planDeletions(o.measureUsage(0), 0)
	require.Empty(t, deleted)
	require.ErrorIs(t, err, retention.ErrUndecided)
}

func TestImportFromAnotherFileSystemConsumesNothingUnlessItFits(t *testing.T) {
	o, release, directory := newFullOrigin(t), newSizedRelease(100, 40), t.TempDir()
	path, content := filepath.Join(directory, "weights"), slices.Concat(release.pieces...)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.ErrorIs(t, o.ImportTrees(t.Context(), []Tree{{Directory: directory, Manifest: release.Manifest}}), syscall.ENOSPC)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, int64(len(content)), info.Size())
}

func TestPlanWaitsForAWriteInFlight(t *testing.T) {
	o, next := newFullOrigin(t), newSizedRelease(100, 2)
	view := o.openUpload(next, 2)
	require.NoError(t, view.writeWithEviction(testPieceSize, 0, func() error {
		require.False(t, o.planMutex.TryLock(), "a plan would count the piece both as used and as needed")
		return nil
	}))
}

func TestConcurrentUploadLeavesNoBlockBehind(t *testing.T) {
	o, kept, abandoned := newFullOrigin(t), newSizedRelease(100, 10), newSizedRelease(150, 10)
	initialBytes := measureAllocatedBytes(t, o.directory)
	keptView, abandonedView := o.openUpload(kept, 10), o.openTestView(abandoned.Manifest)
	for index := range 10 {
		require.NoError(t, errors.Join(kept.writePiece(keptView, index), abandoned.writePiece(abandonedView, index)))
	}
	abandonedView.Close()
	o.SetPolicy(retention.Policy{Entries: o.entries, CacheDeadline: time.Now().Add(time.Hour)})
	require.NoError(t, errors.Join(o.Collect(t.Context()), o.reclaimSpace(t.Context())))
	require.Less(t, measureAllocatedBytes(t, o.directory)-initialBytes, int64(11*testPieceSize))
}

func TestSpaceOfCacheThatWasJustDeletedCountsAsAvailable(t *testing.T) {
	o := newFullOrigin(t)
	storeRelease(t, o.Store, newSizedRelease(100, 20)).Close()
	o.SetPolicy(retention.Policy{Entries: o.entries, CacheDeadline: time.Now().Add(time.Hour)})
	require.NoError(t, o.Collect(t.Context()))
	require.True(t, o.HasSpaceFor(newSizedRelease(150, 20).Manifest))
}

func TestManifestWithACorruptInodeBlocksNoDeletion(t *testing.T) {
	var readErr error
	store, lost := openStore(t, t.TempDir(), Options{injectReadError: func() error { return readErr }}), newTestRelease(1)
	commitRelease(t, store, lost)
	readErr = syscall.EBADMSG
	store, expired := openStore(t, store.directory, store.options), newTestRelease(2)
	commitRelease(t, store, expired)
	store.SetPolicy(retention.Policy{Entries: []retention.Entry{{ID: lost.getDigest(), Class: retention.ClassRollback}, {ID: expired.getDigest(), Class: retention.ClassExpired}}})
	require.NoError(t, store.Collect(t.Context()))
	require.Nil(t, store.FindRelease(expired.getDigest()))
}

func TestUploadThatNeedsTheSpaceOfItsPinnedBaseIsUndecided(t *testing.T) {
	for _, pieceCount := range []byte{42, 60} {
		o, next := newFullOrigin(t), newSizedRelease(100, pieceCount)
		view := o.openUpload(next, 0)
		o.SetPolicy(retention.Policy{Entries: append(slices.Clone(o.entries), retention.Entry{ID: o.newer.getDigest(), Class: retention.ClassPinned})})
		view.SetRefusalDeferred(true)
		view.LearnHashes(41)
		require.NoError(t, view.Reserve())
		require.ErrorIs(t, next.writePieces(view, 41), retention.ErrUndecided)
		o.requireComplete(o.active, o.newer, o.oldest)

		view.LearnHashes(len(next.Pieces))
		o.SetPolicy(retention.Policy{Entries: o.entries})
		view.SetRefusalDeferred(false)
		if pieceCount == 60 {
			require.ErrorIs(t, view.Reserve(), syscall.ENOSPC)
			o.requireComplete(o.active, o.newer, o.oldest)
			continue
		}
		require.NoError(t, view.Reserve())
		require.NoError(t, next.writePieces(view, len(next.Pieces)))
		o.requireComplete(o.active)
	}
}

func TestSpaceOfANamedUploadIsAvailableOnce(t *testing.T) {
	o, variant, consent := newFullOrigin(t), newSizedRelease(100, 20), retention.EvictionConsent{IsGranted: true}
	expectedBytes := o.MeasureUploadSpace(consent)
	view := o.openUpload(variant, 20)
	saveManifest(t, view, variant)
	for _, writtenCount := range []int{10, 20} {
		require.NoError(t, variant.writePieces(view, writtenCount))
		require.NoError(t, o.Sync())
		require.InDelta(t, expectedBytes, o.MeasureUploadSpace(consent, variant.getDigest(), o.active.getDigest()), 3*testPieceSize, "%d pieces", writtenCount)
	}
	require.Less(t, o.MeasureUploadSpace(consent), expectedBytes-19*testPieceSize)
}
