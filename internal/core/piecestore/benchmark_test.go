package piecestore

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
)

// BenchmarkConcurrentReads measures the calls that index a release and sample it for deltas.
func BenchmarkConcurrentReads(b *testing.B) {
	const pieceCount, pieceSize = 60000, 8
	release := testRelease{Manifest: &manifest.Manifest{Files: []manifest.File{{Path: "weights", Size: pieceCount * pieceSize}}}}
	for index := range pieceCount {
		data := binary.LittleEndian.AppendUint64(nil, uint64(index))
		release.pieces = append(release.pieces, data)
		release.Pieces = append(release.Pieces, manifest.Piece{Hash: manifest.BLAKE3.HashPiece(data), Size: pieceSize})
		release.Files[0].Pieces = append(release.Files[0].Pieces, int32(index))
	}
	store, err := Open(b.TempDir(), Options{})
	require.NoError(b, err)
	view := store.openTestView(release.Manifest)
	for index := range pieceCount {
		require.NoError(b, release.writePiece(view, index))
	}
	require.NoError(b, store.Sync())

	b.Run("ReadRange", func(b *testing.B) {
		b.RunParallel(func(iterations *testing.PB) {
			for data := make([]byte, pieceSize); iterations.Next(); {
				if err := view.ReadRange(0, 0, data); err != nil {
					b.Error(err)
				}
			}
		})
	})
	b.Run("GetHeldPieces", func(b *testing.B) {
		b.RunParallel(func(iterations *testing.PB) {
			for iterations.Next() {
				view.GetHeldPieces()
			}
		})
	})
}
