package piecestore

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/retention"
)

// newInterleavedBtrfsOrigin returns a store with reserveBytes and little else free, in whose first pack every second piece is only in the oldest release.
func newInterleavedBtrfsOrigin(t *testing.T, reserveBytes int64) *fullOrigin {
	t.Helper()
	image, directory := filepath.Join(t.TempDir(), "image"), t.TempDir()
	const script = `truncate -s 320M "$0" && mkfs.btrfs -q "$0" && mount -o loop "$0" "$1"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, directory).CombinedOutput(); err != nil {
		t.Skipf("mounting Btrfs needs root and mkfs.btrfs: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	o := &fullOrigin{t: t, Store: openStore(t, directory, Options{ReserveBytes: reserveBytes})}
	var evenSeeds []byte
	for seed := range byte(80) {
		evenSeeds = append(evenSeeds, 2*seed)
	}
	o.oldest, o.active = newSizedRelease(0, 160), newTestRelease(evenSeeds...)
	commitRelease(t, o.Store, o.oldest)
	commitRelease(t, o.Store, o.active)
	o.addEntry(o.oldest, retention.ClassRollback)
	o.addEntry(o.active, retention.ClassPinned)

	filler, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	o.volume.Sync()
	require.NoError(t, unix.Fallocate(int(filler.Fd()), 0, 0, o.volume.ReadStatus().GetAvailable().Bytes-20*testPieceSize))
	o.volume.Sync()
	return o
}

func TestBtrfsOriginProposesADeletionOnlyIfTheRestOfThePackFitsInTheReserve(t *testing.T) {
	const keptBytes = 80 * testPieceSize
	for _, reserveBytes := range []int64{keptBytes / 2, 3 * keptBytes / 2, 3 * keptBytes} {
		o, next := newInterleavedBtrfsOrigin(t, reserveBytes), newSizedRelease(160, 60)
		view := o.openGuardedUpload(next)
		if err := view.Reserve(); reserveBytes < keptBytes {
			require.ErrorContains(t, err, "would not make room")
			o.requireComplete(o.active, o.oldest)
		} else {
			o.deleteProposed(err)
			require.NoError(t, errors.Join(view.Reserve(), next.writePieces(view, 60), o.Sync()))
			o.requireComplete(o.active)
			requireReadable(t, view, next)
		}
	}
}
