package storage

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	clonedPieceCount  = 7
	damagedPieceIndex = 3
)

// pausedClone is a download whose clone of a damaged source has been planned, but not executed.
// The clone is emulated, so that any file system will do.
type pausedClone struct {
	source, target *download
	cloneResult    chan error
	// afterWrite is called after the next write to the target's file.
	afterWrite atomic.Pointer[func()]
}

func startPausedClone(t *testing.T) *pausedClone {
	t.Helper()
	c, cloneStarted := &pausedClone{cloneResult: make(chan error)}, make(chan struct{})
	var hasCloned atomic.Bool
	store := openStore(t, t.TempDir(), Options{intercept: func(op operation, path string, execute func() error) error {
		switch isModel := filepath.Base(path) == "model.bin"; {
		case op == operationClone && !isModel: // The probe.
			return nil
		case op == operationClone && hasCloned.Swap(true):
			return errors.ErrUnsupported
		case op == operationClone:
			close(cloneStarted)
			return <-c.cloneResult
		case op == operationWrite && isModel:
			if callback := c.afterWrite.Swap(nil); callback != nil {
				defer (*callback)()
			}
		}
		return skipSyncs(op, path, execute)
	}})
	t.Cleanup(func() { close(c.cloneResult) })
	weights := generateBytes(1, clonedPieceCount*largePieceSize)
	c.source = installRelease(t, store, newLargeFixture(content{"model.bin": weights}))
	flipByte(t, c.source.getPath("model.bin"), damagedPieceIndex*largePieceSize)
	c.target = openDownload(t, store, newLargeFixture(content{"model.bin": slices.Concat(weights, []byte("new piece"))}))
	<-cloneStarted
	return c
}

// copyBlocks has the effect of the clone.
func (c *pausedClone) copyBlocks(t *testing.T) {
	t.Helper()
	data, err := os.ReadFile(c.source.getPath("model.bin"))
	require.NoError(t, err)
	file, err := os.OpenFile(c.target.getPath("model.bin"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.Write(data)
	require.NoError(t, errors.Join(err, file.Close()))
}

func replaceDamagedPiece(t *testing.T, d *download) {
	t.Helper()
	_, err := d.ReadPiece(damagedPieceIndex, nil)
	require.ErrorIs(t, err, ErrPieceNotHeld)
	d.writePieces(damagedPieceIndex, damagedPieceIndex+1)
}

func TestFailedCloneOverDownloadedPieceIsNeverActivated(t *testing.T) {
	c := startPausedClone(t)
	replaceDamagedPiece(t, c.target)
	c.copyBlocks(t)
	c.cloneResult <- syscall.ENOSPC
	c.target.activate()
}

func TestFailedCloneOverConcurrentWriteIsNeverActivated(t *testing.T) {
	c := startPausedClone(t)
	finishClone := func() {
		c.copyBlocks(t)
		c.cloneResult <- syscall.ENOSPC
		waitUntilTrue(t, func() bool {
			c.target.mutex.Lock()
			defer c.target.mutex.Unlock()
			return c.target.written.Test(0)
		})
	}
	c.afterWrite.Store(&finishClone)
	replaceDamagedPiece(t, c.target)
	c.target.activate()
}

func TestCloneDoesNotInheritSealOfLaterRepair(t *testing.T) {
	c := startPausedClone(t)
	c.copyBlocks(t)
	replaceDamagedPiece(t, c.source)
	c.source.complete()
	c.cloneResult <- nil
	c.target.activate()
}
