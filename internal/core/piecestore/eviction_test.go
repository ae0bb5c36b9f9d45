package piecestore

import (
	"context"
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

// listReleases makes the record list every release of the policy, in the channel that channels has for it.
func (o *fullOrigin) listReleases(channels map[manifest.Digest]string) {
	for index := range o.entries {
		entry := &o.entries[index]
		entry.ManifestDigest, entry.IsListed, entry.Channel = entry.ID, true, channels[entry.ID]
	}
}

// openGuardedUpload returns an upload that knows every hash, beside listed releases.
func (o *fullOrigin) openGuardedUpload(release testRelease) *View {
	o.listReleases(nil)
	o.addEntry(release, retention.ClassUpload)
	return o.openTestView(release.Manifest)
}

// deleteProposed ends the retention of the releases that err names.
func (o *fullOrigin) deleteProposed(err error) {
	refusal, isProposed := errors.AsType[*RetainedSpaceError](err)
	require.True(o.t, isProposed, "error: %v", err)
	o.entries = slices.DeleteFunc(o.entries, func(entry retention.Entry) bool { return slices.Contains(refusal.ManifestDigests, entry.ID) })
	o.SetPolicy(retention.Policy{Entries: o.entries})
}

func TestRefusalNamesTheOldestListedReleaseWhoseSpaceSuffices(t *testing.T) {
	for _, class := range []retention.Class{retention.ClassUpload, retention.ClassPinned} {
		o, next := newFullOrigin(t), newSizedRelease(100, 30)
		o.listReleases(nil)
		o.addEntry(next, class)
		view := o.openTestView(next.Manifest)
		err := next.writePieces(view, 30)
		require.ErrorIs(t, err, syscall.ENOSPC)
		o.requireComplete(o.active, o.newer, o.oldest)
		o.deleteProposed(err)
		require.NoError(t, next.writePieces(view, 30))
		o.requireComplete(o.active, o.newer)
	}
}

func TestRefusalNamesOnlyReleasesOfItsChannelScope(t *testing.T) {
	for _, isNewerShared := range []bool{false, true} {
		o, next := newFullOrigin(t), newSizedRelease(100, 30)
		o.listReleases(map[manifest.Digest]string{o.newer.getDigest(): "sandbox", o.oldest.getDigest(): "default"})
		if digest := o.newer.getDigest(); isNewerShared {
			o.entries = append(o.entries, retention.Entry{ID: digest, ManifestDigest: digest, Class: retention.ClassRollback, Channel: "default", IsListed: true})
		}
		o.addEntry(next, retention.ClassUpload)
		require.Equal(t, isNewerShared, o.MeasureUploadSpace(true, "sandbox") < next.GetSizeBytes())
		view := o.openTestView(next.Manifest)
		view.SetChannelScope("sandbox")
		if err := view.Reserve(); isNewerShared {
			require.ErrorContains(t, err, "would not make room")
		} else {
			o.deleteProposed(err)
			require.NoError(t, errors.Join(view.Reserve(), next.writePieces(view, 30)))
			o.requireComplete(o.active, o.oldest)
		}
	}
}

func TestSurplusReleaseIsDeletedOnlyAfterItsCheck(t *testing.T) {
	o := newFullOrigin(t)
	o.listReleases(nil)
	oldest := &o.entries[slices.IndexFunc(o.entries, func(entry retention.Entry) bool { return entry.ID == o.oldest.getDigest() })]
	oldest.Class, oldest.IsSurplus = retention.ClassHistory, true
	o.SetPolicy(retention.Policy{Entries: o.entries})
	o.options.CheckDeletion = func(context.Context, manifest.Digest) error { return errors.New("no other origin has it") }
	require.NoError(t, o.Collect(t.Context()))
	o.requireComplete(o.active, o.newer, o.oldest)
	o.options.CheckDeletion = func(context.Context, manifest.Digest) error { return nil }
	require.NoError(t, o.Collect(t.Context()))
	o.requireComplete(o.active, o.newer)
}

func TestReleaseWhoseDeletionFreesNothingIsNotProposed(t *testing.T) {
	o, next := newFullOrigin(t), newSizedRelease(100, 30)
	for _, path := range listFiles(t, o.directory, packExtension) {
		require.NoError(t, os.Link(path, filepath.Join(o.directory, "backup-"+filepath.Base(path))))
	}
	view := o.openGuardedUpload(next)
	require.ErrorContains(t, view.Reserve(), "would not make room")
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
