package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
)

// newImporter returns an Exchange whose backlog is one piece over its limit, after its rack has requested forwardedCount imports.
func newImporter(forwardedCount int) *Exchange {
	e := newExchange(Config{}, nil)
	for index := -forwardedCount; index <= maxUnforwardedBytes/largePieceBytes; index++ {
		if e.unforwarded.addImport(time.Now(), pieceKey{index: index}, largePieceBytes); index < 0 {
			e.unforwarded.recordRequest(time.Now(), pieceKey{index: index})
		}
	}
	return e
}

func measureImportDelay(t *testing.T, e *Exchange) time.Duration {
	t.Helper()
	startTime := time.Now()
	e.waitForForwarding(t.Context())
	return time.Since(startTime)
}

func TestImportWaitsForFastRackPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestDelay = 3 * time.Millisecond
		e := newImporter(100)
		time.AfterFunc(requestDelay, func() {
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.unforwarded.recordRequest(time.Now(), pieceKey{index: 5})
		})
		require.Equal(t, requestDelay, measureImportDelay(t, e))
	})
}

func TestImportIgnoresSlowAndFailedRackPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Zero(t, measureImportDelay(t, newImporter(0)), "no peer")
		require.Zero(t, measureImportDelay(t, newImporter(6)), "a peer at 1 Gbit/s")
		require.LessOrEqual(t, measureImportDelay(t, newImporter(1000)), swarm.RecentPieceAge+forwardingCheckInterval, "a fast peer that has failed")
	})
}

func TestCacheKeepsImportsAndRequestedPiecesLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, importIndex, requestedIndex, otherIndex = maxCachedBytes / largePieceBytes, 0, 1, 2
		cache, insertedCount := newPieceCache(1), 0
		buildKey := func(index int) cacheKey { return cacheKey{pieceKey: pieceKey{index: index}} }
		insertPieces := func(pieceCount int) {
			for range pieceCount {
				time.Sleep(time.Millisecond)
				cache.insertPiece(&cachedPiece{cacheKey: buildKey(insertedCount), sizeBytes: largePieceBytes, isImport: insertedCount == importIndex}, largePieceBytes)
				insertedCount++
			}
		}
		insertPieces(capacity)
		cache.renewPiece(time.Now(), buildKey(requestedIndex))
		insertPieces(capacity / 2)
		require.NotNil(t, cache.findPiece(buildKey(importIndex)))
		require.NotNil(t, cache.findPiece(buildKey(requestedIndex)))
		require.Nil(t, cache.findPiece(buildKey(otherIndex)))
		insertPieces(importAgeFactor * capacity)
		require.Nil(t, cache.findPiece(buildKey(importIndex)))
		require.Equal(t, maxCachedBytes, cache.sizeBytes)
	})
}
