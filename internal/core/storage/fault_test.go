package storage

import (
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

func TestDiskFaultIsTypedAndClearsItself(t *testing.T) {
	for name, testCase := range map[string]struct {
		operations []operation
		pathSuffix string
		cause      syscall.Errno
		expected   error
	}{
		"full":              {[]operation{operationWrite, operationAllocate}, "", syscall.ENOSPC, ErrDiskFull},
		"read-only":         {[]operation{operationWrite, operationCreate, operationChmod, operationRemove}, "", syscall.EROFS, ErrDiskReadOnly},
		"one file fails":    {[]operation{operationWrite}, "model.bin", syscall.EIO, ErrDiskFailed},
		"sync fails":        {[]operation{operationSync}, "", syscall.EIO, ErrDiskFailed},
		"file size limited": {[]operation{operationWrite}, "model.bin", syscall.EFBIG, ErrDiskFull},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			synctest.Test(t, func(t *testing.T) {
				var isFailing atomic.Bool
				store := openStore(t, directory, Options{intercept: func(op operation, path string, execute func() error) error {
					if isFailing.Load() && slices.Contains(testCase.operations, op) && strings.HasSuffix(path, testCase.pathSuffix) {
						return testCase.cause
					}
					return skipSyncs(op, path, execute)
				}})
				d := openDownload(t, store, newFixture(content{"model.bin": generateBytes(1, 10*testPieceSize)}))
				d.writePieces(0, 5)
				d.commitNow()

				isFailing.Store(true)
				_ = d.attemptPiece(5) // A failing sync shows only later.
				time.Sleep(2 * commitInterval)
				for range 600 {
					require.ErrorIs(t, d.GetFault(), testCase.expected)
					time.Sleep(100 * time.Millisecond)
				}
				require.ErrorIs(t, d.attemptPiece(6), testCase.expected)
				require.Equal(t, int64(5*testPieceSize), d.GetDurableBytes())
				require.Equal(t, uint(5), d.GetHeldPieces().Count())
				_, err := d.ReadPiece(4, nil)
				require.NoError(t, err)

				isFailing.Store(false)
				time.Sleep(2 * maxRetryDelay)
				require.NoError(t, d.GetFault())
				d.activate()
			})
		})
	}
}

func TestSlowDiskBoundsUncommittedBytes(t *testing.T) {
	const pieceSize = 1 << 20
	directory, data := t.TempDir(), make([]byte, pieceSize)
	m := &manifest.Manifest{
		Pieces: []manifest.Piece{{Hash: manifest.ComputeDigest(data), Size: pieceSize}},
		Files:  []manifest.File{{Path: "model.bin", Size: 2 * maxUncommittedBytes, Pieces: make([]int32, 2*maxUncommittedBytes/pieceSize)}},
	}
	synctest.Test(t, func(t *testing.T) {
		var writtenBytes atomic.Int64
		syncGate := make(chan struct{})
		store := openStore(t, directory, Options{intercept: func(op operation, path string, execute func() error) error {
			switch {
			case filepath.Base(path) != "model.bin":
			case op == operationSync:
				<-syncGate
			case op == operationWrite:
				writtenBytes.Add(pieceSize)
				return nil
			}
			return skipSyncs(op, path, execute)
		}})
		d := openDownload(t, store, &fixture{manifest: m, digest: manifest.ComputeDigest(m.Marshal()), pieces: [][]byte{data}})
		synctest.Wait()
		writeErr := d.attemptPiece(0)
		time.Sleep(2 * slowCommitThreshold) // The copier repeats the piece.
		fault, actualBytes := d.GetFault(), writtenBytes.Load()
		close(syncGate)
		require.NoError(t, writeErr)
		require.ErrorIs(t, fault, ErrDiskSlow)
		require.InDelta(t, maxUncommittedBytes, actualBytes, maxCopyWorkers*pieceSize)
		synctest.Wait()
		require.NoError(t, d.GetFault())
	})
}

func TestOnlyLastingSlowWritesAreReported(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		var latency atomic.Int64
		store := openStore(t, directory, Options{intercept: func(op operation, path string, execute func() error) error {
			if op == operationWrite && filepath.Base(path) == "model.bin" {
				time.Sleep(time.Duration(latency.Load()))
			}
			return skipSyncs(op, path, execute)
		}})
		d := openDownload(t, store, newFixture(content{"model.bin": generateBytes(1, 30*testPieceSize)}))
		latency.Store(int64(250 * time.Millisecond))
		d.writePieces(0, 2)
		require.NoError(t, d.CheckWriteLatency())
		d.writePieces(2, 10)
		require.ErrorIs(t, d.CheckWriteLatency(), ErrDiskSlow)
		require.NoError(t, d.GetFault())
		time.Sleep(2 * slowWritePeriod)
		require.NoError(t, d.CheckWriteLatency(), "no write is running")

		d.writePieces(10, 20)
		require.ErrorIs(t, d.CheckWriteLatency(), ErrDiskSlow)
		latency.Store(0)
		d.writePieces(20, 21)
		require.NoError(t, d.CheckWriteLatency())
	})
}

func TestOpenReleaseReportsTheBytesNeeded(t *testing.T) {
	const pieceCount, sizeBytes = 1 << 20, int64(manifest.MaxPieceSize) << 20
	m := &manifest.Manifest{
		Pieces: []manifest.Piece{{Size: manifest.MaxPieceSize}},
		Files:  []manifest.File{{Path: "huge.bin", Size: sizeBytes, Pieces: make([]int32, pieceCount)}},
	}
	store := openTemporaryStore(t)
	_, err := store.OpenRelease(t.Context(), manifest.Digest{1}, m, nil)
	var spaceErr *retention.SpaceError
	require.ErrorAs(t, err, &spaceErr)
	require.ErrorIs(t, err, ErrDiskFull)
	require.Equal(t, sizeBytes, spaceErr.Needed.Bytes)
	require.NoDirExists(t, store.GetReleasePath(manifest.Digest{1}))
}
