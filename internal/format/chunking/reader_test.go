package chunking

import (
	"fmt"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/manifest"
)

const testWindowSize = 32 << 20

// openLargeSource returns a source of more than one window, and counts the bytes read after it was cut.
func openLargeSource(t *testing.T) (*Source, *atomic.Int64) {
	t.Helper()
	directory, readBytes := t.TempDir(), new(atomic.Int64)
	content := make([]byte, testWindowSize*5/4)
	for offset := 0; offset < len(content); offset += MinPieceSize {
		copy(content[offset:], fmt.Sprint(offset))
	}
	writeFile(t, directory+"/large", string(content))
	writeFile(t, directory+"/small", "content")
	listing, err := ListDirectory(t.Context(), directory, ListOptions{CheckRead: func(_ string, _ io.ReaderAt, _ int64, data []byte) error {
		readBytes.Add(int64(len(data)))
		return nil
	}})
	require.NoError(t, err)
	source, err := listing.OpenSource(t.Context(), CutOptions{PieceSize: MinPieceSize}, nil)
	require.NoError(t, err)
	readBytes.Store(0)
	source.windowSize = testWindowSize
	return source, readBytes
}

// fillWindow starts a Reader in a synctest bubble, and returns once it pauses.
func fillWindow(t *testing.T, source *Source) (*Reader, *errgroup.Group) {
	t.Helper()
	reader, group := source.NewReader(), new(errgroup.Group)
	group.Go(func() error { return reader.Run(t.Context()) })
	synctest.Wait()
	return reader, group
}

func TestReaderReadsSourceOnceWithinWindow(t *testing.T) {
	source, readBytes := openLargeSource(t)
	synctest.Test(t, func(t *testing.T) {
		reader, group := fillWindow(t, source)
		require.InDelta(t, testWindowSize-minSegmentSize/2, reader.GetReadBytes(), minSegmentSize/2, "reading pauses until a segment is released")

		pieceIndex := 0
		for segmentIndex := range reader.ListSegmentPieceCounts() {
			<-reader.WatchSegment(segmentIndex)
			for _, expected := range reader.GetHashes(segmentIndex) {
				require.Equal(t, expected, manifest.BLAKE3.HashPiece(clonePiece(reader, pieceIndex)))
				pieceIndex++
			}
			reader.ReleaseSegment(segmentIndex)
		}
		require.NoError(t, group.Wait())
		require.Len(t, source.Layout.Pieces, pieceIndex)
		require.Equal(t, source.ListedBytes, readBytes.Load())

		require.Nil(t, clonePiece(reader, 0))
		rereader, err := reader.NewRereader([]int{0})
		require.NoError(t, err)
		require.NoError(t, rereader.Run(t.Context()))
		require.Nil(t, clonePiece(rereader, 1))
		require.Equal(t, reader.GetHashes(0)[0], manifest.BLAKE3.HashPiece(clonePiece(rereader, 0)), "a released piece is read again")
	})
}

func TestReaderFailsIfFileChangesDuringPause(t *testing.T) {
	source, _ := openLargeSource(t)
	synctest.Test(t, func(t *testing.T) {
		reader, group := fillWindow(t, source)
		require.NoError(t, os.Truncate(source.listing.tree.(directoryTree).resolvePath("large"), source.ListedBytes))
		reader.DiscardPieces()
		require.ErrorIs(t, group.Wait(), ErrSourceChanged)
	})
}

func clonePiece(reader *Reader, index int) []byte {
	data, release := reader.BorrowPiece(index)
	defer release()
	return slices.Clone(data)
}

func TestBorrowedPieceOutlivesItsSegment(t *testing.T) {
	source, _ := openLargeSource(t)
	synctest.Test(t, func(t *testing.T) {
		reader, group := fillWindow(t, source)
		borrowed := map[int][]byte{}
		for index := 0; index < int(reader.GetReadBytes())/MinPieceSize; index += blockSize / MinPieceSize {
			data, release := reader.BorrowPiece(index)
			t.Cleanup(release)
			borrowed[index] = data
		}
		reader.DiscardPieces()
		require.NoError(t, group.Wait())
		require.NotEmpty(t, borrowed)
		for index, data := range borrowed {
			require.Equal(t, reader.hashes[index], manifest.BLAKE3.HashPiece(data))
		}
	})
}
