package exchange

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/codec"
)

// raiseLevel reports an overloaded host to controller until it selects level for every piece.
func raiseLevel(controller *effort.Controller, level effort.Level) {
	controller.AddPiece(time.Now(), effort.Piece{Level: effort.Fast, SizeBytes: 100, WireBytes: 50, CodingTime: time.Second})
	for controller.SelectLevel(0) < level {
		controller.AdjustLevel(true, 0)
	}
}

func (n deltaNode) raiseRequestLevel(level effort.Level) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	raiseLevel(&n.contents[testContent].requests.Controller, level)
}

func (n deltaNode) raiseResponseLevel(peer string, level effort.Level) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	raiseLevel(&n.contents[testContent].ensureResponseSelector(peer).Controller, level)
}

// measureWireBytes returns the size of piece 0 at each level.
func (n deltaNode) measureWireBytes() (sizes [effort.Raw + 1]int) {
	for level := range effort.Raw {
		encoded, _, err := n.coder.EncodePiece(0, level, nil, n.content.pieces[0])
		require.NoError(n.tb, err)
		sizes[level] = len(encoded)
	}
	require.NotEqual(n.tb, sizes[effort.Smallest], sizes[effort.Fast])
	sizes[effort.Raw] = weightPieceBytes
	return sizes
}

func (n deltaNode) importPiece(peer string) (wireBytes int) {
	n.tb.Helper()
	finished := n.fetchPiece(peer, 0, true)
	require.Equal(n.tb, swarm.OutcomeStored, finished.Outcome)
	return finished.WireBytes
}

func TestSimplifiedImportIsForwardedInRackAndEncodedAgainForOtherRacks(t *testing.T) {
	for _, level := range []effort.Level{effort.Fast, effort.Raw} {
		fleet := newTestFleet(t)
		expected := fleet.startDeltaNode("source", true, 1).measureWireBytes()
		importer, sink := fleet.startDeltaNode("importer", false, 1), fleet.startDeltaNode("sink", false, 1)
		importer.raiseRequestLevel(level)
		require.Equal(t, expected[level], importer.importPiece("source"))
		require.Equal(t, expected[level], sink.requireStored("importer", 0))
		require.Zero(t, importer.content.readCount.Load())
		require.Equal(t, expected[effort.Smallest], sink.importPiece("importer"))
	}
}

func TestSenderSimplifiesOnlyThePathThatItLimits(t *testing.T) {
	for _, level := range []effort.Level{effort.Fast, effort.Raw} {
		fleet := newTestFleet(t)
		source, near, far := fleet.startDeltaNode("source", true, 1), fleet.startDeltaNode("near", false, 1), fleet.startDeltaNode("far", false, 1)
		expected := source.measureWireBytes()
		source.raiseResponseLevel("near", level)
		require.Equal(t, expected[level], near.importPiece("source"))
		require.Equal(t, expected[effort.Smallest], far.importPiece("source"))
		require.Equal(t, expected[effort.Smallest], near.importPiece("source"), "a cached smaller frame costs the sender nothing")
	}
}

// recordUploads reports two intervals of deltas at 1 Gbit/s, and returns the resulting level.
func recordUploads(u *uploader, content *sharedContent, times writerTimes) effort.Level {
	piece := &cachedPiece{shared: content, sizeBytes: 1 << 20, cacheKey: cacheKey{encoding: firstDeltaEncoding}}
	for range 70 {
		time.Sleep(3 * time.Millisecond)
		u.recordResponse(piece, piece.sizeBytes/3, times)
	}
	return content.ensureResponseSelector(u.peer).SelectLevel(0)
}

func TestSenderSimplifiesOnlyWhileItsWriterWaitsForCoders(t *testing.T) {
	for name, test := range map[string]struct {
		times    writerTimes
		expected effort.Level
	}{
		"slow coders": {writerTimes{stalled: 60, total: 100}, effort.Fast},
		"slow link":   {writerTimes{stalled: 5, total: 100}, effort.Smallest},
		"capped link": {writerTimes{idle: 60, stalled: 30, total: 100}, effort.Smallest},
	} {
		synctest.Test(t, func(t *testing.T) {
			require.Equal(t, test.expected, recordUploads(new(uploader), new(sharedContent), test.times), name)
		})
	}
}

func TestWaitingForAFrameIsNoStallWhileTheSocketHasUnsentData(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	node.shareContent(generatePieces(1, hugePieceBytes, 0xff), true)
	conn := fleet.dialNode("mock", node, dataProtocol)
	conn.sendFrame(kindRequestInRack, 1, 0, nil)
	conn.receiveFrame()
	node.mutex.Lock()
	u := node.uploaders[linkKey{peer: "mock"}]
	node.mutex.Unlock()
	require.Equal(t, time.Second, u.measureStall(time.Second))

	conn.sendFrame(kindRequestInRack, 0, 0, nil) // The mock reads none of it.
	waitUntil(t, func() bool { return u.measureStall(time.Second) == 0 })
}

// recordDeltas reports 700 deltas of 1 MiB for pieces of 4 MiB, one per interval, and returns their content.
func recordDeltas(e *Exchange, kind frameKind, interval, decodingTime time.Duration) *sharedContent {
	stored := &fetch{request: header{kind: kind}, content: new(sharedContent), sizeBytes: 4 << 20, decodingTime: decodingTime}
	for range 700 {
		time.Sleep(interval)
		e.recordDecoding(stored, header{payloadBytes: 1 << 20, encoding: firstDeltaEncoding})
	}
	return stored.content
}

func TestReceiverSimplifiesWhileItsDecodersAreSaturated(t *testing.T) {
	for decodingTime, expected := range map[time.Duration]effort.Level{time.Hour: effort.Smallest, 2 * saturatedDecoderCount * time.Hour: effort.Raw} {
		synctest.Test(t, func(t *testing.T) {
			require.Equal(t, expected, recordDeltas(New(Config{}), kindRequestCrossRack, time.Hour, decodingTime).requests.SelectLevel(1))
		})
	}
}

func TestNextContentStartsFastOnlyAfterFastImports(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := New(Config{})
		requireInitialLevel := func(expected effort.Level) {
			selector := e.newRequestSelector()
			require.Equal(t, expected, selector.SelectLevel(0))
		}
		recordDeltas(e, kindRequestCrossRack, 8*time.Millisecond, time.Millisecond)
		recordDeltas(e, kindRequestInRack, time.Millisecond, time.Millisecond)
		requireInitialLevel(effort.Smallest)
		recordDeltas(e, kindRequestCrossRack, time.Millisecond, time.Millisecond)
		requireInitialLevel(effort.Fast)
	})
}

func TestSaturatedServerSimplifiesOnlyUploadsWithSpareCapacity(t *testing.T) {
	for writingTime, expected := range map[time.Duration]effort.Level{10: effort.Fast, 90: effort.Smallest} {
		synctest.Test(t, func(t *testing.T) {
			u := uploader{exchange: &Exchange{peakImportRate: 2 * effort.FastPathRate}}
			content := &sharedContent{requests: requestSelector{saturatedUntil: time.Now().Add(time.Hour)}}
			require.Equal(t, expected, recordUploads(&u, content, writerTimes{writing: writingTime, total: 100}))
		})
	}
}

func TestFastPayloadLabelledAsVersion1IsCorrupt(t *testing.T) {
	node, content, conn := startMockDownload(newTestFleet(t), false)
	clear(content.pieces[0])
	payload, _ := codec.EncodeFast(nil, content.pieces[0])
	conn.sendFrame(kindEncodedPiece, 0, len(payload), payload)
	require.Equal(t, swarm.OutcomeCorrupt, receiveValue(t, node.fetches).Outcome)
}

func TestUploadedEncodingIsSentWithoutAReadUnlessThePathNeedsASmallerOne(t *testing.T) {
	for level, expectedReadCount := range map[effort.Level]int64{effort.Smallest: 0, effort.Fast: 1} {
		fleet := newTestFleet(t)
		origin := fleet.startDeltaNode("origin", true, 1)
		delta, _, err := origin.coder.EncodePiece(0, level, nil, origin.content.pieces[0])
		require.NoError(t, err)
		plain, _ := codec.EncodeFast(nil, origin.content.pieces[0])
		origin.CacheEncodedPiece(testContent, 0, EncodedPiece{Encoded: delta, Level: level, CoderID: 1})
		origin.CacheEncodedPiece(testContent, 0, EncodedPiece{Encoded: plain, Level: effort.Fast})
		origin.CacheEncodedPiece(testContent+1, 0, EncodedPiece{Encoded: plain, Level: effort.Fast})

		fleet.startDeltaNode("no-base", false, 0).requirePlainStored("origin", 0)
		require.Equal(t, origin.measureWireBytes()[effort.Smallest], fleet.startDeltaNode("sink", false, 1).importPiece("origin"))
		require.Equal(t, expectedReadCount, origin.content.readCount.Load())
	}
}
