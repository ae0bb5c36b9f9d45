package chunking

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/manifest"
)

// windowPieceCount pieces of MinPieceSize fill the window, since a block has a limited number of pieces.
const windowPieceCount = windowSegmentCount * manifest.MaxSegmentPieceCount

// openLargeSource returns a source of more than one window, and counts the bytes read after it was cut.
func openLargeSource(t *testing.T) (*Source, *atomic.Int64) {
	t.Helper()
	directory, readBytes := t.TempDir(), new(atomic.Int64)
	content := make([]byte, windowPieceCount*5/4*MinPieceSize)
	for offset := 0; offset < len(content); offset += MinPieceSize {
		copy(content[offset:], fmt.Sprint(offset))
	}
	writeFile(t, directory+"/large", string(content))
	writeFile(t, directory+"/small", "content")
	listing, err := ListDirectory(t.Context(), directory, ListOptions{CheckRead: func(_ io.ReaderAt, _ int64, data []byte) error {
		readBytes.Add(int64(len(data)))
		return nil
	}})
	require.NoError(t, err)
	source, err := listing.OpenSource(t.Context(), CutOptions{PieceSize: MinPieceSize}, nil)
	require.NoError(t, err)
	readBytes.Store(0)
	return source, readBytes
}

func TestReaderReadsSourceOnceWithinWindow(t *testing.T) {
	source, readBytes := openLargeSource(t)
	synctest.Test(t, func(t *testing.T) {
		reader := source.NewReader()
		var group errgroup.Group
		group.Go(func() error { return reader.Run(t.Context()) })
		synctest.Wait()
		require.EqualValues(t, windowPieceCount*MinPieceSize, reader.GetReadBytes(), "reading pauses until a segment is released")

		pieceIndex := 0
		for segmentIndex := range reader.ListSegmentPieceCounts() {
			<-reader.WatchSegment(segmentIndex)
			for _, expected := range reader.GetHashes(segmentIndex) {
				data, err := reader.ReadPiece(pieceIndex, nil)
				require.NoError(t, err)
				require.Equal(t, expected, manifest.ComputeDigest(data))
				pieceIndex++
			}
			reader.ReleaseSegment(segmentIndex)
		}
		require.NoError(t, group.Wait())
		require.Len(t, source.Layout.Pieces, pieceIndex)
		require.Equal(t, source.ListedBytes, readBytes.Load())

		data, err := reader.ReadPiece(0, nil)
		require.NoError(t, err)
		require.Equal(t, reader.GetHashes(0)[0], manifest.ComputeDigest(data), "a released piece is read again")
	})
}

func TestReaderFailsIfFileChangesDuringPause(t *testing.T) {
	source, _ := openLargeSource(t)
	synctest.Test(t, func(t *testing.T) {
		reader := source.NewReader()
		var group errgroup.Group
		group.Go(func() error { return reader.Run(t.Context()) })
		synctest.Wait()
		require.NoError(t, os.Truncate(filepath.Join(source.listing.directory, "large"), source.ListedBytes))
		reader.ReleaseSegment(0)
		require.ErrorIs(t, group.Wait(), ErrSourceChanged)
	})
}
