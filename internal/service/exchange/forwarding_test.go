package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/bits-and-blooms/bitset"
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

func TestUnsentLimitFollowsTheRate(t *testing.T) {
	var limiter unsentLimiter
	now := time.Unix(1, 0)
	for frameInterval, expected := range map[time.Duration]int{
		40 * time.Millisecond: minUnsentSocketBytes, 6 * time.Millisecond: 512 << 10, 100 * time.Microsecond: maxUnsentSocketBytes,
	} {
		for range time.Second / frameInterval {
			now = now.Add(frameInterval)
			limiter.addFrame(now, largePieceBytes)
		}
		require.Equal(t, expected, limiter.limitBytes, "one frame per %s", frameInterval)
	}
}

func TestDocumentBypassesQueuedPieces(t *testing.T) {
	const pieceCount, documentID = 32, testContent + 1
	fleet, pieces, diskResumed := newTestFleet(t), generatePieces(pieceCount, smallPieceBytes, 0xff), make(chan struct{})
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	defer close(diskResumed)
	source.shareContent(pieces, true).beforeRead = func(int) error {
		<-diskResumed
		return nil
	}
	sink.shareContent(pieces, false)
	document := generatePieces(1, 100, 0xff)
	source.AddContent(documentID, &memoryContent{pieces: document}, bitset.New(1).SetAll(), false)
	sink.AddContent(documentID, &memoryContent{pieces: document}, bitset.New(1), true)

	for piece := range pieceCount {
		sink.injectActions(buildLeasedFetch("source", piece))
	}
	documentFetch := buildLeasedFetch("source", 0)
	documentFetch.Content = documentID
	sink.injectActions(documentFetch)
	finished := receiveValue(t, sink.fetches)
	require.Equal(t, documentFetch.Transfer, finished.Transfer)
	require.Equal(t, swarm.OutcomeStored, finished.Outcome)
}
