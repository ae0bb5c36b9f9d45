package piecestore

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

const testPieceSize = 16 << 10

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// testRelease is one file whose pieces are generated from seeds.
type testRelease struct {
	*manifest.Manifest

	pieces [][]byte
}

func newTestRelease(seeds ...byte) testRelease {
	release := testRelease{Manifest: &manifest.Manifest{Files: []manifest.File{{Path: "weights"}}}}
	for index, seed := range seeds {
		data := make([]byte, testPieceSize)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
		release.pieces = append(release.pieces, data)
		release.Pieces = append(release.Pieces, manifest.Piece{Hash: manifest.BLAKE3.HashPiece(data), Size: len(data)})
		release.Files[0].Pieces = append(release.Files[0].Pieces, int32(index))
		release.Files[0].Size += testPieceSize
	}
	return release
}

func (r testRelease) writePiece(view *View, index int) error {
	piece, err := r.VerifyPiece(index, r.pieces[index])
	if err != nil {
		return err
	}
	return view.WritePiece(piece)
}

func (r testRelease) getDigest() manifest.Digest { return manifest.ComputeDigest(r.Marshal()) }

func (s *Store) openTestView(m *manifest.Manifest) *View {
	return s.OpenManifestView(manifest.ComputeDigest(m.Marshal()), m, nil)
}

// deleteCache frees the space of every release that is not open.
func deleteCache(t *testing.T, store *Store) {
	t.Helper()
	store.SetPolicy(retention.Policy{CacheDeadline: time.Now().Add(time.Hour)})
	require.NoError(t, errors.Join(store.Collect(t.Context()), store.reclaimSpace(t.Context())))
}

// storeRelease returns a view in which every piece of release is durable.
func storeRelease(t *testing.T, store *Store, release testRelease) *View {
	t.Helper()
	view := store.openTestView(release.Manifest)
	for index := range release.pieces {
		require.NoError(t, release.writePiece(view, index))
	}
	require.NoError(t, store.Sync())
	require.True(t, view.GetProgress().IsDurable())
	view.TakeChanges()
	return view
}

// requireReadable checks that every piece that view claims to hold is read back intact.
func requireReadable(t *testing.T, view *View, release testRelease) {
	t.Helper()
	missing := view.ListMissingPieces(0)
	for index, expected := range release.pieces {
		require.NotEqual(t, slices.Contains(missing, index), view.GetHeldPieces().Test(uint(index)))
		if !slices.Contains(missing, index) {
			actual, err := view.ReadPiece(index, nil)
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}
}

func openStore(t *testing.T, directory string, options Options) *Store {
	t.Helper()
	store, err := Open(directory, options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Sync() })
	return store
}

func listFiles(t *testing.T, directory, extension string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(directory, "*"+extension))
	require.NoError(t, err)
	return paths
}

func measureAllocatedBytes(t *testing.T, directory string) (total int64) {
	t.Helper()
	for _, path := range listFiles(t, directory, packExtension) {
		info, err := os.Stat(path)
		require.NoError(t, err)
		total += info.Sys().(*syscall.Stat_t).Blocks * 512
	}
	return total
}

func saveManifest(t *testing.T, view *View, release testRelease) {
	t.Helper()
	_, err := view.SaveManifest(release.Manifest)
	require.NoError(t, err)
}
