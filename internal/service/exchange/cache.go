package exchange

import (
	"container/list"
	"errors"
	"fmt"
	"sync"
	"time"
)

// cacheIdleChecks is the number of maintenance runs without a use that empties the cache.
const cacheIdleChecks = 5

var errContentRemoved = errors.New("content is no longer shared")

// cacheKey identifies one form of a piece.
type cacheKey struct {
	pieceKey

	encoding encoding
}

// cachedPiece is the frame that answers requests for a verified piece in one
// encoding. Concurrent uploads share it, so the disk read, the encoding and the
// encryption each happen once.
type cachedPiece struct {
	cacheKey

	shared    *sharedContent
	base      *deltaBase // set if the piece is to be loaded as a delta
	sizeBytes int        // decoded
	isImport  bool       // it was received from another rack

	loadOnce sync.Once
	frame    *frameBuffer
	loadErr  error
	// encodingTime is set with frame, and guarded by Exchange.mutex from then on.
	encodingTime time.Duration

	// Guarded by Exchange.mutex.
	referenceCount int           // uploads, plus one while the cache lists the piece
	chargedBytes   int           // share of pieceCache.sizeBytes
	element        *list.Element // nil once evicted
	renewedAt      time.Time     // of its insertion or latest queued request
	isLoaded       bool          // loadOnce has finished
}

// release drops one reference. The caller holds Exchange.mutex.
func (p *cachedPiece) release() {
	p.referenceCount--
	if p.referenceCount == 0 {
		p.frame.release()
	}
}

// pieceCache holds the most recently received, loaded or requested pieces. Imports stay
// importAgeFactor times as long as other pieces, which have further holders in the rack. It is
// guarded by Exchange.mutex.
type pieceCache struct {
	// scale multiplies maxCachedPieces and maxCachedBytes.
	scale int

	pieces          map[cacheKey]*cachedPiece
	imports, others list.List // of *cachedPiece, in order of renewedAt
	sizeBytes       int
	// pieceShares counts each piece by its encoded share, in 1/sharesPerPiece. Smaller
	// encodings arrive more often, so the cache then spans the same time.
	pieceShares     int
	checksUntilIdle int // zero while the cache is unused
}

const (
	sharesPerPiece  = 16
	importAgeFactor = 4
)

func newPieceCache(scale int) pieceCache {
	return pieceCache{scale: scale, pieces: map[cacheKey]*cachedPiece{}}
}

// findPiece returns the piece at key, or nil.
func (c *pieceCache) findPiece(key cacheKey) *cachedPiece {
	c.checksUntilIdle = cacheIdleChecks
	return c.pieces[key]
}

// insertPiece adds piece with a charge of byteCount.
func (c *pieceCache) insertPiece(piece *cachedPiece, byteCount int) {
	if previous := c.pieces[piece.cacheKey]; previous != nil {
		c.evictPiece(previous)
	}
	c.checksUntilIdle = cacheIdleChecks
	c.pieces[piece.cacheKey] = piece
	piece.element, piece.renewedAt = c.getList(piece).PushBack(piece), time.Now()
	piece.referenceCount++
	c.chargePiece(piece, byteCount)
}

// chargePiece replaces the charge of piece, and evicts down to the limits. One
// piece always remains.
func (c *pieceCache) chargePiece(piece *cachedPiece, byteCount int) {
	if piece.element == nil {
		return
	}
	c.setCharge(piece, byteCount)
	for len(c.pieces) > 1 && (c.pieceShares > c.scale*maxCachedPieces*sharesPerPiece || c.sizeBytes > c.scale*maxCachedBytes) {
		c.evictPiece(c.chooseVictim(time.Now()))
	}
}

func (c *pieceCache) getList(piece *cachedPiece) *list.List {
	if piece.isImport {
		return &c.imports
	}
	return &c.others
}

// renewPiece postpones the eviction of the piece at key, if there is one.
func (c *pieceCache) renewPiece(now time.Time, key cacheKey) {
	if piece := c.findPiece(key); piece != nil {
		piece.renewedAt = now
		c.getList(piece).MoveToBack(piece.element)
	}
}

// chooseVictim returns the next piece to evict. The cache is not empty.
func (c *pieceCache) chooseVictim(now time.Time) *cachedPiece {
	imported, other := getOldestPiece(&c.imports), getOldestPiece(&c.others)
	if other == nil || imported != nil && now.Sub(imported.renewedAt) > importAgeFactor*now.Sub(other.renewedAt) {
		return imported
	}
	return other
}

// getOldestPiece returns nil if pieces is empty.
func getOldestPiece(pieces *list.List) (oldest *cachedPiece) {
	if front := pieces.Front(); front != nil {
		oldest, _ = front.Value.(*cachedPiece)
	}
	return oldest
}

func (c *pieceCache) setCharge(piece *cachedPiece, byteCount int) {
	countShares := func(byteCount int) int { return (byteCount*sharesPerPiece + piece.sizeBytes - 1) / piece.sizeBytes }
	c.sizeBytes += byteCount - piece.chargedBytes
	c.pieceShares += countShares(byteCount) - countShares(piece.chargedBytes)
	piece.chargedBytes = byteCount
}

// evictPiece removes piece, unless it has been evicted. Uploads keep their references.
func (c *pieceCache) evictPiece(piece *cachedPiece) {
	if piece.element == nil {
		return
	}
	delete(c.pieces, piece.cacheKey)
	c.getList(piece).Remove(piece.element)
	piece.element = nil
	c.setCharge(piece, 0)
	piece.release()
}

func (c *pieceCache) evictMatching(isMatch func(pieceKey) bool) {
	for key, piece := range c.pieces {
		if isMatch(key.pieceKey) {
			c.evictPiece(piece)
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

// ensurePiece returns the cache's entry for key, whose encoding may need base. The caller holds e.mutex.
func (e *Exchange) ensurePiece(content *sharedContent, key cacheKey, base *deltaBase) *cachedPiece {
	if piece := e.cache.findPiece(key); piece != nil {
		e.statistics.CacheHits++
		return piece
	}
	e.statistics.CacheMisses++
	piece := &cachedPiece{cacheKey: key, shared: content, base: base, sizeBytes: content.GetPieceSize(key.index)}
	e.cache.insertPiece(piece, piece.sizeBytes)
	e.scheduleMaintenance()
	return piece
}

// prepareFrame returns the frame of piece, which the caller references. It reads and
// encodes the piece unless that has been done. The caller does not hold e.mutex.
func (e *Exchange) prepareFrame(piece *cachedPiece) (*frameBuffer, error) {
	piece.loadOnce.Do(func() {
		piece.frame, piece.loadErr = e.loadFrame(piece)
		e.mutex.Lock()
		defer e.mutex.Unlock()
		if piece.isLoaded = true; piece.loadErr != nil {
			e.cache.evictPiece(piece) // The next request reads again.
		} else {
			e.cache.chargePiece(piece, len(piece.frame.getPayload()))
		}
	})
	return piece.frame, piece.loadErr
}

func (e *Exchange) loadFrame(piece *cachedPiece) (*frameBuffer, error) {
	e.loadSlots <- struct{}{}
	defer func() { <-e.loadSlots }()

	content := piece.shared
	e.mutex.Lock()
	if content.isRemoved {
		e.mutex.Unlock()
		return nil, errContentRemoved
	}
	content.calls.Add(1)
	e.mutex.Unlock()
	defer content.calls.Done()

	raw := allocateFrame(header{kindRawPiece, piece.pieceKey, piece.sizeBytes, encodingRaw})
	data, err := content.ReadPiece(piece.index, raw.getPayload())
	if err != nil {
		raw.release()
		return nil, fmt.Errorf("read piece %d of content %d: %w", piece.index, content.id, err)
	}
	raw.setPayload(data)
	return e.encodeFrame(piece, raw).encryptPayload(), nil
}
