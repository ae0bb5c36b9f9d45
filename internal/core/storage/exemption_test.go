package storage

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestExemptionOfACloneEndsWhenTheActiveFileIsReplaced(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	for name, isResealed := range map[string]bool{"unnoticed": false, "resealed": true} {
		t.Run(name, func(t *testing.T) {
			imagePath := createImage(t, "xfs")
			directory := mountImage(t, imagePath)
			active, fix := stageSharedFix(t, directory, Options{})
			corruptImage(t, imagePath, fix.fixture.pieces[3])
			intactPath := filepath.Join(directory, "intact")
			require.NoError(t, os.WriteFile(intactPath, active.fixture.content["a.bin"], finalFileMode))
			require.NoError(t, os.Rename(intactPath, active.getPath("a.bin")))
			if isResealed {
				active.complete()
			}
			_, err := fix.store.Activate(record.DefaultChannel, fix.Release)
			require.ErrorIs(t, err, ErrNotSealed)
			fix.activate()
			result, err := VerifyActive(t.Context(), fix.store.directory, record.DefaultChannel)
			require.NoError(t, err)
			require.Empty(t, result.Problems)
		})
	}
}

func TestExemptionOfALinkEndsWhenTheFileHasAWriter(t *testing.T) {
	active, fix := stageLinkedFix(t)
	path := active.getPath("a.bin")
	current, _, _ := active.findSeal(0)
	writer, err := active.openExistingFile(path, finalFileMode)
	require.NoError(t, err)
	defer writer.Close()
	current.status = mustStatFile(t, path) // A write through a mapping need not change the status.
	active.store.seals.add(current)
	_, err = fix.store.Activate(record.DefaultChannel, fix.Release)
	require.ErrorIs(t, err, ErrNotSealed)
}

func TestExemptionOfALinkSurvivesAnotherLink(t *testing.T) {
	active, fix := stageLinkedFix(t)
	openSelected(t, fix.store, newLargeFixture(content{"a.bin": active.fixture.content["a.bin"]})).complete()
	require.EqualValues(t, 3, mustStatFile(t, fix.getPath("a.bin")).linkCount)
	_, err := fix.store.Activate(record.DefaultChannel, fix.Release)
	require.NoError(t, err)
}

func TestBadSectorInASharedFileRequiresAReloadOfTheActiveRelease(t *testing.T) {
	for _, isFoundThroughLink := range []bool{false, true} {
		active, reporter := stageLinkedFix(t)
		if !isFoundThroughLink {
			reporter = active
		}
		reporter.reportDamagedExtent(0, &os.PathError{Op: "read", Path: reporter.getPath("a.bin"), Err: syscall.EIO})
		require.Positive(t, active.GetOldDamageCount())
	}
}

// The rechecker of the active release may still be running when another release has repaired the piece.
func TestPendingRecheckEndsOnlyTheExemptionOfItsFile(t *testing.T) {
	active, fix := stageLinkedFix(t)
	active.mutex.Lock()
	active.suspectPieces[0]++ // Without a notification, the recheck of this piece of a.bin stays pending.
	active.mutex.Unlock()
	_, err := fix.store.Activate(record.DefaultChannel, fix.Release)
	require.ErrorIs(t, err, ErrNotSealed)
	fix.complete()
	fix.mutex.Lock()
	areExempted := []bool{fix.files[0].exemption.isGranted(), fix.files[1].exemption.isGranted()}
	fix.mutex.Unlock()
	require.Equal(t, []bool{false, true}, areExempted)
	fix.activate()
}
