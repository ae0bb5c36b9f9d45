package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/wakeup"
)

// This file reads pieces again that may be damaged: after an EIO, which can be temporary, and after
// another release has found damage in a copy that can share their blocks.

// checkExtentsWithRetries is checkExtents, but reports an EIO only once it counts as a bad sector.
// Until then it reads those extents again, and the release has a fault.
func (r *Release) checkExtentsWithRetries(ctx context.Context, l *layout, extents []int32, report func(extentCheck)) error {
	var firstErrorTime time.Time
	var readErr error
	for {
		isLastAttempt := !firstErrorTime.IsZero() && r.store.isBadSector(firstErrorTime, readErr)
		var mutex sync.Mutex
		var failed []int32
		err := r.store.handles.checkExtents(ctx, l, extents, func(check extentCheck) {
			if isLastAttempt || !errors.Is(check.err, syscall.EIO) {
				report(check)
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			failed, readErr = append(failed, int32(check.index)), check.err
		})
		if err != nil || len(failed) == 0 {
			return err
		}
		if firstErrorTime.IsZero() {
			firstErrorTime = time.Now()
			defer r.beginReadFault(readErr)()
		}
		if extents = slices.Sorted(slices.Values(failed)); !wakeup.Sleep(ctx, minRetryDelay) {
			return ctx.Err()
		}
	}
}

// beginReadFault makes GetFault report cause until the result is called.
func (r *Release) beginReadFault(cause error) (end func()) {
	r.logger.Warn("stored pieces cannot be read; retrying", "error", cause)
	addCount := func(count int) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.readFault = cmp.Or(r.readFault, fmt.Errorf("%w: %w", errScanFailed, cause))
		if r.readFaultCount += count; r.readFaultCount == 0 {
			r.readFault = nil
		}
		r.onChange()
	}
	addCount(1)
	return func() { addCount(-1) }
}

// suspectPiece has every open release but reporter, which may be nil, recheck its copies of a piece that was found damaged.
func (s *Store) suspectPiece(hash manifest.Digest, reporter *Release) {
	if s.CanClone() { // A hard link has lost its seal together with the damaged file.
		s.recheckPiece(hash, reporter)
	}
}

// recheckPiece is suspectPiece on every file system.
func (s *Store) recheckPiece(hash manifest.Digest, reporter *Release) {
	for _, r := range s.listOpenReleases() {
		if r == reporter {
			continue
		}
		r.mutex.Lock()
		piece := slices.IndexFunc(r.manifest.Pieces[:r.knownCount], func(piece manifest.Piece) bool { return piece.Hash == hash })
		r.mutex.Unlock()
		if piece >= 0 {
			r.queueRecheck(piece)
		}
	}
}

// queueRecheck keeps the release from counting as sealed until every copy of piece was read again.
func (r *Release) queueRecheck(piece int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isHeldLocked(piece) {
		r.suspectPieces[piece]++
		r.recheckSignal.Notify()
	}
}

// hasSuspectPiece reports whether a piece of file awaits a recheck.
func (r *Release) hasSuspectPiece(file int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece := range r.suspectPieces {
		for index := range r.listPieceExtents(piece) {
			if r.getExtentFile(index) == file {
				return true
			}
		}
	}
	return false
}

func (r *Release) runRechecker() {
	for r.recheckSignal.Wait(r.ctx) {
		if r.recheckSuspectPieces() != nil && wakeup.Sleep(r.ctx, minRetryDelay) {
			r.recheckSignal.Notify()
		}
	}
}

func (r *Release) recheckSuspectPieces() error {
	pieces, extents := make(map[location]int), make(map[*sourceRelease][]int32)
	addLocation := func(piece int, source location) {
		pieces[source], extents[source.release] = piece, append(extents[source.release], int32(source.index))
	}
	r.mutex.Lock()
	requestCounts := maps.Clone(r.suspectPieces)
	for piece := range requestCounts {
		if source := r.getLocationLocked(piece); source.isValid() && source.release != r.self {
			addLocation(piece, source)
		}
		for index := range r.listPieceExtents(piece) {
			if r.written.Test(uint(index)) {
				addLocation(piece, location{r.self, index})
			}
		}
	}
	r.mutex.Unlock()
	for release, indexes := range extents {
		slices.Sort(indexes)
		err := r.checkExtentsWithRetries(r.ctx, release.layout, indexes, func(check extentCheck) {
			if source := (location{release, check.index}); check.err != nil {
				r.withdrawLocation(pieces[source], source, check.err)
			}
		})
		if err != nil {
			return err
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for piece, requestCount := range requestCounts {
		if r.suspectPieces[piece] == requestCount {
			delete(r.suspectPieces, piece)
		}
		for index := range r.listPieceExtents(piece) {
			r.queueCopyLocked(index)
		}
	}
	r.onChange()
	r.broadcastProgressLocked()
	return nil
}
