package exchange

import (
	"container/list"
	"errors"
	"fmt"
	"sync"

	"rackswarm/internal/format/codec"
)

// cacheIdleChecks is the number of maintenance runs without a use that empties the cache.
const cacheIdleChecks = 5

var errContentRemoved = errors.New("content is no longer shared")

// cachedPiece is a verified piece in memory, ready to send. Concurrent uploads
// share it, so the disk read and the encoding each happen once.
type cachedPiece struct {
	key       pieceKey
	content   *sharedContent
	sizeBytes int

	loadOnce sync.Once
	raw      *frameBuffer
	loadErr  error

	encodeOnce sync.Once
	encoded    *frameBuffer // nil if encoding does not pay

	// Guarded by Exchange.mutex.
	referenceCount int           // uploads, plus one while the cache lists the piece
	chargedBytes   int           // share of pieceCache.sizeBytes
	element        *list.Element // nil once evicted
}

// release drops one reference. The caller holds Exchange.mutex.
func (p *cachedPiece) release() {
	p.referenceCount--
	if p.referenceCount == 0 {
		p.raw.release()
		p.encoded.release()
	}
}

// pieceCache holds the most recently received or loaded pieces. A rack moves
// through a release in one direction, so eviction is first in, first out. It is
// guarded by Exchange.mutex.
type pieceCache struct {
	pieces          map[pieceKey]*cachedPiece
	order           list.List // of *cachedPiece, oldest first
	sizeBytes       int
	checksUntilIdle int // zero while the cache is unused
}

// findPiece returns the piece at key, or nil.
func (c *pieceCache) findPiece(key pieceKey) *cachedPiece {
	c.checksUntilIdle = cacheIdleChecks
	return c.pieces[key]
}

// insertPiece adds piece and evicts older ones down to the limits.
func (c *pieceCache) insertPiece(piece *cachedPiece) {
	c.evictPiece(piece.key)
	c.checksUntilIdle = cacheIdleChecks
	c.pieces[piece.key] = piece
	piece.element = c.order.PushBack(piece)
	piece.referenceCount++
	c.chargeBytes(piece, piece.sizeBytes)
}

// chargeBytes accounts for a buffer of byteCount that piece gained. The newest
// piece is never evicted.
func (c *pieceCache) chargeBytes(piece *cachedPiece, byteCount int) {
	if piece.element == nil {
		return
	}
	piece.chargedBytes += byteCount
	c.sizeBytes += byteCount
	for len(c.pieces) > maxCachedPieces || (c.sizeBytes > maxCachedBytes && len(c.pieces) > 1) {
		c.evictPiece(c.order.Front().Value.(*cachedPiece).key) //nolint:forcetypeassert // See order.
	}
}

// evictPiece removes the piece at key, if any. Uploads keep their references.
func (c *pieceCache) evictPiece(key pieceKey) {
	piece := c.pieces[key]
	if piece == nil {
		return
	}
	delete(c.pieces, key)
	c.order.Remove(piece.element)
	piece.element = nil
	c.sizeBytes -= piece.chargedBytes
	piece.release()
}

func (c *pieceCache) evictMatching(isMatch func(pieceKey) bool) {
	for key := range c.pieces {
		if isMatch(key) {
			c.evictPiece(key)
		}
	}
}

// evictAllIfIdle counts one maintenance run, and reports whether that run ended
// a period of use.
func (c *pieceCache) evictAllIfIdle() bool {
	if c.checksUntilIdle == 0 {
		return false
	}
	if c.checksUntilIdle--; c.checksUntilIdle > 0 {
		return false
	}
	c.evictMatching(func(pieceKey) bool { return true })
	return true
}

// prepareFrame returns the frame that answers a request of kind for piece, which
// the caller references. It reads and encodes the piece unless that has been
// done. The caller does not hold e.mutex.
func (e *Exchange) prepareFrame(piece *cachedPiece, kind frameKind) (*frameBuffer, error) {
	piece.loadOnce.Do(func() { piece.loadErr = e.loadPiece(piece) })
	if piece.loadErr != nil {
		return nil, piece.loadErr
	}
	if kind != kindRequestEncoded || e.config.IsCompressionDisabled {
		return piece.raw, nil
	}
	piece.encodeOnce.Do(func() { e.encodePiece(piece) })
	if piece.encoded == nil {
		return piece.raw, nil
	}
	return piece.encoded, nil
}

func (e *Exchange) loadPiece(piece *cachedPiece) error {
	e.loadSlots <- struct{}{}
	defer func() { <-e.loadSlots }()

	content := piece.content
	e.mutex.Lock()
	if content.isRemoved {
		e.mutex.Unlock()
		return errContentRemoved
	}
	content.calls.Add(1)
	e.mutex.Unlock()
	defer content.calls.Done()

	piece.raw = allocateFrame(header{kindRawPiece, piece.key, piece.sizeBytes})
	data, err := content.ReadPiece(piece.key.index, piece.raw.getPayload())
	if err == nil {
		piece.raw.setPayload(data)
		return nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if piece.element != nil {
		e.cache.evictPiece(piece.key) // The next request reads again.
	}
	return fmt.Errorf("read piece %d of content %d: %w", piece.key.index, content.id, err)
}

// encodePiece sets piece.encoded if encoding makes the piece smaller.
func (e *Exchange) encodePiece(piece *cachedPiece) {
	frame := allocateFrame(header{kindEncodedPiece, piece.key, piece.sizeBytes})
	encoded, isSmaller := codec.Encode(frame.getPayload()[:0], piece.raw.getPayload())
	if !isSmaller {
		frame.release()
		return
	}
	frame.setHeader(header{kindEncodedPiece, piece.key, len(encoded)})
	frame.setPayload(encoded)
	piece.encoded = frame

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.cache.chargeBytes(piece, piece.sizeBytes)
}
