package exchange

import (
	"errors"
	"sync/atomic"
	"time"
	"weak"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/core/spool"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

// Another rack requests a piece about half a second after this node got it, when a fast link has long emptied the
// cache. Deltas therefore move from the cache to a spool, and are not encoded again. See journal/delta-pipeline.md.
const (
	spoolCapacityBytes = 512 << 20
	// The spool exists only while minSpoolSpareBytes, and twice the largest content, are free beyond the reserve.
	minSpoolSpareBytes = 8 * spoolCapacityBytes
	// The spool is closed after spoolIdleChecks maintenance intervals without a use, and stays closed as long after an error.
	spoolIdleChecks = 2

	// Frames beyond these limits are dropped, so a slow disk delays nothing.
	maxSpoolQueueLength = 256
	maxSpoolQueueBytes  = 8 << 20

	// Writes may exceed their benefit by maxSpoolDeficitBytes. Encoding a byte takes as long as writing spoolHitGain bytes.
	// Beyond that deficit, one in spoolSampleDivisor frames is still written, so that later hits are noticed.
	maxSpoolDeficitBytes = 256 << 20
	spoolHitGain         = 4
	spoolSampleDivisor   = 16
)

var errSpoolSpace = errors.New("too little free space for a spool")

// spoolKey differs from that of any removed content, even with the same ID.
type spoolKey struct {
	cacheKey

	shared weak.Pointer[sharedContent]
}

func (p *cachedPiece) getSpoolKey() spoolKey { return spoolKey{p.cacheKey, weak.Make(p.shared)} }

// frameSpool holds the ciphertexts of evicted deltas. Their keys stay in memory.
type frameSpool struct {
	file   atomic.Pointer[spool.Spool[spoolKey, transport.PayloadKey]] // nil while closed
	isUsed atomic.Bool                                                 // since the last check
	queue  chan *cachedPiece                                           // each is referenced

	// Guarded by Exchange.mutex.
	queuedBytes, deficitBytes int
}

// spoolPiece queues a piece that is about to be evicted, if it is a delta that other racks may request. It requires e.mutex.
func (e *Exchange) spoolPiece(piece *cachedPiece) {
	isFromRackPeer := !piece.isImport && piece.base == nil && !e.config.Self.IsOrigin
	if e.config.SpoolVolume == nil || isFromRackPeer || !piece.isLoaded || piece.frame.cipher != cipherGCM ||
		piece.encoding.withLevel(effort.Smallest) < firstDeltaEncoding || len(piece.frame.getPayload()) >= piece.sizeBytes {
		return
	}
	s, size := &e.spool, len(piece.frame.bytes)
	s.deficitBytes = max(s.deficitBytes-size/spoolSampleDivisor, 0)
	if s.deficitBytes < maxSpoolDeficitBytes && s.queuedBytes < maxSpoolQueueBytes && len(s.queue) < cap(s.queue) {
		s.deficitBytes, s.queuedBytes = s.deficitBytes+size, s.queuedBytes+size
		piece.referenceCount++
		s.queue <- piece
	}
}

// readSpooledFrame returns the frame of piece, or nil if the spool lacks it. The caller does not hold e.mutex.
func (e *Exchange) readSpooledFrame(piece *cachedPiece) *frameBuffer {
	file := e.spool.file.Load()
	if file == nil {
		return nil
	}
	entry, isPresent := file.FindEntry(piece.getSpoolKey())
	if !isPresent {
		return nil
	}
	frame := allocateFrame(header{kindEncodedPiece, piece.pieceKey, entry.SizeBytes - transport.PayloadOverhead, piece.encoding})
	if frame.cipher, frame.key = cipherGCM, entry.Metadata; !file.ReadValue(entry, frame.getCiphertext()) {
		frame.release()
		return nil
	}
	e.spool.isUsed.Store(true)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.spool.deficitBytes = max(e.spool.deficitBytes-spoolHitGain*piece.sizeBytes, 0)
	return frame
}

// runSpoolWriter writes the queued frames until e.lifetime ends.
func (e *Exchange) runSpoolWriter() {
	for {
		select {
		case first := <-e.spool.queue:
			if err := e.fillSpool(first); err != nil {
				e.config.Logger.Debug("deltas are not spooled", "error", err)
				wakeup.Sleep(e.lifetime, spoolIdleChecks*e.limits.maintenanceInterval)
				for range len(e.spool.queue) {
					e.releaseQueuedPiece(<-e.spool.queue)
				}
			}
		case <-e.lifetime.Done():
			return
		}
	}
}

// fillSpool opens the spool, and writes first and the later frames to it until it is idle or fails.
func (e *Exchange) fillSpool(first *cachedPiece) (err error) {
	var file *spool.Spool[spoolKey, transport.PayloadKey]
	if err = e.checkSpoolSpace(); err == nil {
		file, err = spool.Create[spoolKey, transport.PayloadKey](e.config.SpoolVolume.Directory, spoolCapacityBytes)
	}
	if err != nil {
		e.releaseQueuedPiece(first)
		return err
	}
	e.spool.file.Store(file)
	defer func() { err = errors.Join(err, e.spool.file.Swap(nil).Close()) }()
	appendFrame := func(piece *cachedPiece) error {
		defer e.releaseQueuedPiece(piece)
		e.spool.isUsed.Store(true)
		return file.AppendValue(piece.getSpoolKey(), piece.frame.key, piece.frame.getCiphertext())
	}
	checks := time.NewTicker(e.limits.maintenanceInterval)
	defer checks.Stop()
	err = appendFrame(first)
	for idleCount := 0; err == nil && idleCount < spoolIdleChecks; {
		select {
		case piece := <-e.spool.queue:
			err = appendFrame(piece)
		case <-checks.C:
			if idleCount++; e.spool.isUsed.Swap(false) {
				idleCount = 0
			}
			err = e.checkSpoolSpace()
		case <-e.lifetime.Done():
			return nil
		}
	}
	return err
}

func (e *Exchange) releaseQueuedPiece(piece *cachedPiece) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.spool.queuedBytes -= len(piece.frame.bytes)
	piece.release()
}

// checkSpoolSpace returns errSpoolSpace if a release might need the space of the spool.
func (e *Exchange) checkSpoolSpace() error {
	spareBytes := e.config.SpoolVolume.ReadStatus().GetAvailable().Bytes - minSpoolSpareBytes
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, content := range e.contents {
		if spareBytes < 2*content.sizeBytes {
			return errSpoolSpace
		}
	}
	return nil
}
