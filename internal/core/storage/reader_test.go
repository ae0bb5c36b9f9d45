package storage

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A streamed release with a repeated piece has the piece indexes of its draft until it is closed.
func TestReaderReturnsItsOwnPiecesAfterTheReleaseIsReopened(t *testing.T) {
	weights := generateBytes(1, 2*testPieceSize)
	store, final := openTemporaryStore(t), newFixture(content{"a": weights, "b": weights, "c": generateBytes(2, 2*testPieceSize+100)})
	draft := openDraftDownload(t, store, final, 1)
	draft.streamPieces(len(draft.fixture.pieces))
	built, err := draft.draft.GetManifest()
	require.NoError(t, err)
	require.NoError(t, draft.SetManifest(built))
	draft.activate()
	reader, err := store.OpenReader(final.digest)
	require.NoError(t, err)
	requirePieces := func(reader *Reader, expectedPieces [][]byte) {
		for index, expected := range expectedPieces {
			actual, err := reader.ReadPiece(index, nil)
			require.NoError(t, err)
			require.Equal(t, expected, actual.GetBytes(), "piece %d", index)
		}
	}
	for _, advance := range []func(){
		func() {},
		func() { require.NoError(t, draft.Close()) },
		func() { openDownload(t, store, final.withID(draft.id)).complete() },
	} {
		advance()
		requirePieces(reader, draft.fixture.pieces)
		requirePieces(reader.DeduplicatePieces(), final.pieces)
	}
}

func TestExtentWithAnotherHashIsNotReturned(t *testing.T) {
	d := installRelease(t, openTemporaryStore(t), newMixedFixture())
	_, err := d.readExtent(0, d.getExtentHash(1), nil)
	require.ErrorContains(t, err, "expected "+d.getExtentHash(1).String())
}
