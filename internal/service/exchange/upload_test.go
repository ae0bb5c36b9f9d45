package exchange

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
)

func TestPieceIsReadOnceAndWithdrawn(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	content := node.shareContent(generatePieces(1, smallPieceBytes, 0xff), true)
	conn := fleet.dialNode("mock", node, dataProtocol)
	requestPiece := func(piece int) frameKind {
		conn.sendFrame(kindRequestInRack, piece, 0, nil)
		return conn.receiveFrame().kind
	}
	require.Equal(t, kindRawPiece, requestPiece(0))
	require.Equal(t, kindRawPiece, requestPiece(0))
	require.EqualValues(t, 1, content.readCount.Load())
	require.Equal(t, kindMissing, requestPiece(1<<30))

	node.WithdrawPieces(testContent, []int{0})
	require.Equal(t, kindMissing, requestPiece(0))
	node.AddPieces(testContent, []int{0})
	require.Equal(t, kindRawPiece, requestPiece(0))
	node.RemoveContent(testContent)
	require.Equal(t, kindMissing, requestPiece(0))
}

func TestFailedReadIsNeitherSentNorCached(t *testing.T) {
	fleet := newTestFleet(t)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	content := source.shareContent(generatePieces(1, smallPieceBytes, 0xff), true)
	content.beforeRead = func(int) error {
		if content.readCount.Load() == 1 {
			return errors.New("input/output error")
		}
		return nil
	}
	sink.shareContent(content.pieces, false)
	require.Equal(t, swarm.OutcomeMissing, sink.fetchPiece("source", 0, false).Outcome)
	require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", 0, false).Outcome)
	source.requireQuotasFree()
}

func TestCancelDropsQueuedRequest(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	diskResumed := make(chan struct{})
	node.shareContent(generatePieces(3, smallPieceBytes, 0xff), true).beforeRead = func(int) error {
		<-diskResumed
		return nil
	}
	conn := fleet.dialNode("mock", node, dataProtocol)
	conn.sendFrame(kindRequestInRack, 0, 0, nil)
	conn.sendFrame(kindRequestInRack, 1, 0, nil)
	conn.sendFrame(kindCancel, 1, 0, nil)
	conn.sendFrame(kindRequestInRack, 2, 0, nil)
	require.Equal(t, header{kind: kindCancelled, key: pieceKey{testContent, 1}}, conn.receiveFrame())
	close(diskResumed)
	for _, expected := range []int{0, 2} {
		require.Equal(t, header{kindRawPiece, pieceKey{testContent, expected}, smallPieceBytes, encodingRaw}, conn.receiveFrame())
	}
	node.requireQuotasFree()
}

func TestSmallContentOvertakesQueuedRequests(t *testing.T) {
	const urgentContent, pieceCount = testContent + 1, urgentSizeRatio + 1
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	diskResumed := make(chan struct{})
	content := node.shareContent(generatePieces(pieceCount, smallPieceBytes, 0xff), true)
	content.beforeRead = func(int) error {
		<-diskResumed
		return nil
	}
	node.AddContent(urgentContent, &memoryContent{pieces: content.pieces[:1]}, bitset.New(1).Set(0), false)
	conn := fleet.dialNode("mock", node, dataProtocol)
	for piece := range pieceCount {
		conn.sendFrame(kindRequestInRack, piece, 0, nil)
	}
	waitUntil(t, func() bool { return content.readCount.Load() == 1 })
	conn.sendMessage(header{kind: kindRequestInRack, key: pieceKey{urgentContent, 0}})
	conn.sendFrame(kindCancel, pieceCount-1, 0, nil)
	require.Equal(t, kindCancelled, conn.receiveFrame().kind)
	close(diskResumed)
	for _, expected := range []pieceKey{{testContent, 0}, {urgentContent, 0}, {testContent, 1}} {
		require.Equal(t, expected, conn.receiveFrame().key)
	}
}

func TestQueuedRequestsBeyondTheQuotaAreServed(t *testing.T) {
	const pieceBytes, requestCount = 1 << 20, hugePieceBytes >> 20
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	node.shareContent(generatePieces(1, pieceBytes, 0xff), true)
	conns := make([]*mockConn, 2*maxInRackUploadBytes/hugePieceBytes)
	for index := range conns {
		conns[index] = fleet.dialNode(fmt.Sprint("mock", index), node, dataProtocol)
		for range requestCount {
			conns[index].sendFrame(kindRequestInRack, 0, 0, nil)
		}
	}
	for _, conn := range conns {
		for range requestCount {
			require.Equal(t, kindRawPiece, conn.receiveFrame().kind)
		}
	}
	node.requireQuotasFree()
}

// startStalledReceivers exhausts the in-rack quota of node with peers that never read.
func startStalledReceivers(fleet *testFleet, node *testNode) {
	pieces := slices.Repeat(generatePieces(1, hugePieceBytes, 0xff), 2)
	node.shareContent(pieces, true)
	const receiverCount = maxInRackUploadBytes / hugePieceBytes
	for index := range receiverCount {
		fleet.dialNode(fmt.Sprint("stalled", index), node, dataProtocol).sendFrame(kindRequestInRack, 0, 0, nil)
	}
	waitUntil(fleet.tb, func() bool {
		statistics := node.GetStatistics()
		return statistics.CacheHits+statistics.CacheMisses == receiverCount
	})
}

func TestInRackLoadDoesNotStarveCrossRackRequests(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	startStalledReceivers(fleet, node)
	conn := fleet.dialNode("mock", node, dataProtocol)
	conn.sendFrame(kindRequestInRack, 1, 0, nil)
	require.Equal(t, kindBusy, conn.receiveFrame().kind)
	conn.sendFrame(kindRequestCrossRack, 1, 0, nil)
	require.Equal(t, kindRawPiece, conn.receiveFrame().kind)
}

func TestStalledReceiversLoseTheirSlots(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.stallTimeout = time.Second
	node := fleet.startNode("node")
	startStalledReceivers(fleet, node)
	node.requireQuotasFree()
	require.Zero(t, node.GetStatistics().UploadedBytes)
}

func TestInvalidRequestsCloseTheConnection(t *testing.T) {
	encode := func(message header) []byte {
		return encodeLinkFrame(linkMessage, [4]uint64{}, message.encodeMessage(0))
	}
	request := encode(header{kindRequestInRack, pieceKey{testContent, 0}, 0, encodingRaw})
	for name, data := range map[string][]byte{
		"unknown kind":      encode(header{kind: 99}),
		"response kind":     encode(header{kind: kindRawPiece}),
		"payload":           encode(header{kind: kindRequestInRack, payloadBytes: 1}),
		"short message":     encodeLinkFrame(linkMessage, [4]uint64{}, []byte{1}),
		"block":             encodeLinkFrame(linkBlock, [4]uint64{0, 1, 0, 1}, nil),
		"too many requests": slices.Repeat(request, 2*maxPipelinedRequests),
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			node := fleet.startNode("node")
			node.shareContent(generatePieces(1, largePieceBytes, 0xff), true)
			conn := fleet.dialNode("mock", node, dataProtocol)
			_, _ = conn.Write(data) // The node may close during the write.
			conn.requireClosed()
			node.requireQuotasFree()
		})
	}
}

func TestCacheStaysWithinItsLimits(t *testing.T) {
	for _, sizeBytes := range []int{smallPieceBytes, largePieceBytes, 2 * maxCachedBytes} {
		cache := newPieceCache(1)
		const pieceCount = 3 * maxCachedPieces
		for index := range pieceCount {
			cache.insertPiece(&cachedPiece{cacheKey: cacheKey{pieceKey: pieceKey{index: index}}, sizeBytes: sizeBytes}, sizeBytes)
		}
		expectedCount := max(1, min(maxCachedPieces, maxCachedBytes/sizeBytes))
		require.Len(t, cache.pieces, expectedCount)
		require.Equal(t, expectedCount*sizeBytes, cache.sizeBytes)
		require.NotNil(t, cache.findPiece(cacheKey{pieceKey: pieceKey{index: pieceCount - expectedCount}}))
	}
}
