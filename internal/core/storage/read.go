package storage

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/directio"
)

// ReadPiece reads a piece into buffer, which it replaces if the capacity is too small,
// and hashes it. A damaged copy is withdrawn; if no other local copy is intact, the
// error matches ErrPieceNotHeld and TakeChanges returns the piece. An EIO withdraws nothing until it has lasted.
func (r *Release) ReadPiece(index int, buffer []byte) (manifest.VerifiedPiece, error) {
	if index < 0 || index >= len(r.manifest.Pieces) {
		return manifest.VerifiedPiece{}, fmt.Errorf("read piece %d: the release has %d pieces", index, len(r.manifest.Pieces))
	}
	for r.ctx.Err() == nil {
		r.mutex.Lock()
		storedPiece := r.resolvePieceLocked(index)
		source := r.getLocationLocked(storedPiece)
		r.mutex.Unlock()
		if !source.isValid() {
			return manifest.VerifiedPiece{}, fmt.Errorf("read piece %d: %w", index, ErrPieceNotHeld)
		}
		data := resizeBuffer(&buffer, source.release.getExtentSize(source.index))
		err := r.store.handles.readFile(source.getPath(), data, source.getOffset())
		if err == nil {
			var piece manifest.VerifiedPiece
			if piece, err = r.manifest.VerifyPiece(index, data); err == nil {
				return piece, nil
			}
		}
		if errors.Is(err, syscall.EIO) {
			r.queueRecheck(storedPiece)
		}
		if errors.Is(err, syscall.EIO) || isTransientReadError(err) {
			return manifest.VerifiedPiece{}, fmt.Errorf("read piece %d: %w", index, err)
		}
		r.withdrawLocation(storedPiece, source, err)
	}
	return manifest.VerifiedPiece{}, ErrClosed
}

// readExtent is ReadPiece for a caller with another layout of the release, since a draft and its manifest
// number the extents alike, but not the pieces. It fails unless the piece has expectedHash.
func (r *Release) readExtent(index int, expectedHash manifest.Digest, buffer []byte) (manifest.VerifiedPiece, error) {
	if index >= r.getExtentCount() {
		return manifest.VerifiedPiece{}, fmt.Errorf("read extent %d: the release has %d extents", index, r.getExtentCount())
	}
	r.mutex.Lock()
	pieceIndex := r.getExtentPiece(index)
	r.mutex.Unlock()
	piece, err := r.ReadPiece(pieceIndex, buffer)
	if err == nil && piece.GetHash() != expectedHash {
		return manifest.VerifiedPiece{}, fmt.Errorf("read extent %d: its hash is %s, expected %s", index, piece.GetHash(), expectedHash)
	}
	return piece, err
}

// extentCheck is the result of hashing an extent as it is on the disk.
type extentCheck struct {
	index int
	inode uint64          // of the file that was read
	hash  manifest.Digest // of the stored bytes; zero if they could not be read
	err   error           // nil if the extent is intact
	// isFromCache is set if the device may have other bytes; see directio.IsHiddenByCache.
	isFromCache bool
}

// checkExtents hashes extents, which are in ascending order, and calls report for each, from
// several goroutines. It fails only for a reason that says nothing about the stored bytes.
func (c *handleCache) checkExtents(ctx context.Context, l *layout, extents []int32, report func(extentCheck)) error {
	runs := l.groupRuns(extents, maxRunBytes, nil)
	return l.runBufferedJobs(ctx, min(maxHashWorkers, c.limit), len(runs), func(job int, buffer *directio.Buffer) error {
		return c.checkRun(l, runs[job], buffer, report)
	})
}

func (c *handleCache) checkRun(l *layout, extents run, buffer *directio.Buffer, report func(extentCheck)) error {
	var data []byte
	var inode uint64
	var isFromCache bool
	h, readErr := c.acquire(l.getFilePath(l.getExtentFile(extents.first)))
	if readErr == nil {
		inode = h.opened.inode
		data, isFromCache, readErr = h.readIntoBuffer(buffer, l.getRunOffset(extents), int(l.getRunSize(extents)))
		h.release()
	}
	if isTransientReadError(readErr) {
		return readErr
	}
	for index := range extents.listExtents() {
		switch {
		case readErr == nil:
			hash := l.getExtentHash(index).RehashPiece(l.sliceExtent(extents, index, data))
			report(extentCheck{index, inode, hash, l.checkExtentHash(index, hash), isFromCache})
		case extents.getLength() == 1:
			report(extentCheck{index: index, inode: inode, err: readErr})
		default: // An unreadable sector costs only its own piece.
			if err := c.checkRun(l, newSingleRun(index), buffer, report); err != nil {
				return err
			}
		}
	}
	return nil
}
