package exchange

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
)

const (
	smallPieceBytes = 4000
	largePieceBytes = 1 << 20
	hugePieceBytes  = 8 << 20
)

func TestEveryPipelinedFetchIsStored(t *testing.T) {
	for _, test := range []struct{ count, sizeBytes int }{
		{maxPipelinedRequests, 1},
		{320, smallPieceBytes},
		{20, largePieceBytes},
		{2, hugePieceBytes + 1},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			fleet := newTestFleet(t)
			source, sink := fleet.startNode("source"), fleet.startNode("sink")
			pieces := generatePieces(test.count, test.sizeBytes, 0xff)
			source.shareContent(pieces, true)
			sink.shareContent(pieces, false)
			for index := range pieces {
				sink.injectActions(buildFetch("source", index, index%2 == 0))
			}
			finished := map[int]bool{}
			for range pieces {
				event := receiveValue(t, sink.fetches)
				require.Equal(t, swarm.OutcomeStored, event.Outcome)
				finished[event.Piece] = true
			}
			require.Len(t, finished, test.count)

			expectedBytes := int64(test.count * test.sizeBytes)
			source.requireQuotasFree()
			require.Equal(t, expectedBytes, sink.GetStatistics().DownloadedBytes)
			require.Equal(t, Traffic{SentBytes: expectedBytes}, source.GetStatistics().Traffic[sink.config.Self.Location])
		})
	}
}

// startMockDownload starts the fetch of piece 0 from a mock peer, which has read the request.
func startMockDownload(fleet *testFleet, isCrossRack bool) (*testNode, *memoryContent, *mockConn) {
	node := fleet.startNode("node")
	content := node.shareContent(generatePieces(2, smallPieceBytes, 0xff), false)
	accepted := fleet.startMockPeer(dataProtocol)
	node.injectActions(buildFetch("mock", 0, isCrossRack))
	conn := receiveValue(fleet.tb, accepted)
	conn.receiveFrame()
	return node, content, conn
}

func TestResponseDecidesOutcome(t *testing.T) {
	garbage := generatePieces(1, smallPieceBytes, 0xfe)[0]
	for name, test := range map[string]struct {
		isCrossRack  bool
		kind         frameKind
		piece        int
		payloadBytes int
		payload      []byte
		expected     swarm.Outcome
	}{
		"busy":                    {kind: kindBusy, expected: swarm.OutcomeBusy},
		"missing":                 {kind: kindMissing, expected: swarm.OutcomeMissing},
		"cancelled by peer":       {kind: kindCancelled, expected: swarm.OutcomeMissing},
		"wrong bytes":             {kind: kindRawPiece, payloadBytes: smallPieceBytes, payload: garbage, expected: swarm.OutcomeCorrupt},
		"wrong encoding":          {isCrossRack: true, kind: kindEncodedPiece, payloadBytes: 99, payload: garbage[:99], expected: swarm.OutcomeCorrupt},
		"encoding not smaller":    {kind: kindEncodedPiece, payloadBytes: smallPieceBytes, payload: garbage, expected: swarm.OutcomeUnreachable},
		"wrong piece":             {kind: kindRawPiece, piece: 1, payloadBytes: smallPieceBytes, payload: garbage, expected: swarm.OutcomeUnreachable},
		"oversized":               {kind: kindRawPiece, payloadBytes: smallPieceBytes + 1, payload: append(garbage, 0), expected: swarm.OutcomeUnreachable},
		"shorter than announced":  {kind: kindRawPiece, payloadBytes: smallPieceBytes, payload: garbage[:99], expected: swarm.OutcomeUnreachable},
		"piece without a payload": {kind: kindRawPiece, payloadBytes: smallPieceBytes, expected: swarm.OutcomeUnreachable},
		"unknown kind":            {kind: 99, expected: swarm.OutcomeUnreachable},
		"refusal with length":     {kind: kindBusy, payloadBytes: 1, expected: swarm.OutcomeUnreachable},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			node, content, conn := startMockDownload(fleet, test.isCrossRack)
			conn.sendFrame(test.kind, test.piece, test.payloadBytes, test.payload)
			require.Equal(t, test.expected, receiveValue(t, node.fetches).Outcome)
			require.Zero(t, content.writeCount.Load())

			downstream := fleet.dialNode("downstream", node, dataProtocol)
			downstream.sendFrame(kindRequestInRack, 0, 0, nil)
			require.Equal(t, kindMissing, downstream.receiveFrame().kind)
		})
	}
}

func TestPeerThatStopsMidPieceTimesOut(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.stallTimeout, fleet.limits.maintenanceInterval = time.Second, 20*time.Millisecond
	node, content, conn := startMockDownload(fleet, false)
	node.injectActions(buildFetch("mock", 1, false))
	encodedHeader, ciphertext := buildDetachedFrame(content.pieces[0])
	conn.sendPayload(0, encodedHeader, ciphertext, 1000)
	node.waitUntilReceived(1000)
	for range 2 {
		require.Equal(t, swarm.OutcomeUnreachable, receiveValue(t, node.fetches).Outcome)
	}
	waitUntil(t, func() bool { return node.downloadMemory.TryAcquire(maxDownloadBytes) })
}

func TestCancelledFetchFinishesOnce(t *testing.T) {
	for name, crossesCancellation := range map[string]bool{"the peer confirms the cancellation": false, "the piece crosses the cancellation": true} {
		t.Run(name, func(t *testing.T) {
			node, content, conn := startMockDownload(newTestFleet(t), false)
			fetch := buildFetch("mock", 0, false)
			cancellation := swarm.CancelFetch{Transfer: fetch.Transfer}
			node.injectActions(cancellation, cancellation, fetch, buildFetch("mock", 1, false))
			require.Equal(t, swarm.OutcomeCancelled, receiveValue(t, node.fetches).Outcome)
			require.Equal(t, kindCancel, conn.receiveFrame().kind)
			require.Equal(t, 1, conn.receiveFrame().key.index, "piece 0 has only one unanswered request")

			if crossesCancellation {
				conn.sendFrame(kindRawPiece, 0, smallPieceBytes, content.pieces[0])
				conn.sendFrame(kindRawPiece, 1, smallPieceBytes, content.pieces[1])
			} else {
				conn.sendFrame(kindCancelled, 0, 0, nil)
				conn.sendFrame(kindRawPiece, 1, smallPieceBytes, content.pieces[1])
				require.Equal(t, 0, conn.receiveFrame().key.index, "the request is repeated")
				conn.sendFrame(kindRawPiece, 0, smallPieceBytes, content.pieces[0])
			}
			for range 2 {
				require.Equal(t, swarm.OutcomeStored, receiveValue(t, node.fetches).Outcome)
			}
			require.EqualValues(t, 2, content.writeCount.Load())
			require.EqualValues(t, 2*smallPieceBytes, node.GetStatistics().DownloadedBytes)
			require.Empty(t, node.fetches)
		})
	}
}

func TestPieceThatCrossesItsCancellationIsStoredOnce(t *testing.T) {
	node, content, conn := startMockDownload(newTestFleet(t), false)
	fetch := buildFetch("mock", 0, false)
	cancellation := swarm.CancelFetch{Transfer: fetch.Transfer}
	node.injectActions(cancellation, fetch, cancellation, buildFetch("mock", 1, false))
	for conn.receiveFrame().key.index != 1 {
		continue
	}
	for index := range 2 {
		conn.sendFrame(kindRawPiece, index, smallPieceBytes, content.pieces[index])
	}
	for _, expected := range []swarm.Outcome{swarm.OutcomeCancelled, swarm.OutcomeCancelled, swarm.OutcomeStored} {
		require.Equal(t, expected, receiveValue(t, node.fetches).Outcome)
	}
	require.EqualValues(t, 2, content.writeCount.Load(), "one write for each piece")
}

func TestConnectionWithOnlyCancelledRequestsCloses(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.stallTimeout, fleet.limits.maintenanceInterval = time.Hour, 10*time.Millisecond
	node, _, conn := startMockDownload(fleet, false)
	node.injectActions(swarm.CancelFetch{Transfer: buildFetch("mock", 0, false).Transfer})
	conn.requireClosed()
	require.Len(t, node.fetches, 1)
}

func TestIdleNodeReleasesConnectionsAndCache(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.idleTimeout, fleet.limits.maintenanceInterval = 50*time.Millisecond, 10*time.Millisecond
	node, content, conn := startMockDownload(fleet, false)
	conn.sendFrame(kindRawPiece, 0, smallPieceBytes, content.pieces[0])
	conn.requireClosed()
	waitUntil(t, func() bool {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		return !node.isMaintenanceScheduled && node.cache.sizeBytes == 0
	})
}

func TestLocalFailuresDoNotBlameThePeer(t *testing.T) {
	fleet := newTestFleet(t)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	pieces := generatePieces(2, smallPieceBytes, 0xff)
	source.shareContent(pieces, true)
	sink.shareContent(pieces, false).beforeWrite = func(index int) error {
		if index == 0 {
			return errors.New("disk full")
		}
		sink.WithdrawPieces(testContent, []int{index})
		return nil
	}
	require.Equal(t, swarm.OutcomeLocalError, sink.fetchPiece("source", 0, false).Outcome)
	require.Equal(t, swarm.OutcomeCancelled, sink.fetchPiece("source", 1, false).Outcome)
	for index := range pieces {
		require.Equal(t, swarm.OutcomeMissing, source.fetchPiece("sink", index, false).Outcome)
	}
}

func TestSlowDiskBoundsMemoryAndDelaysRemoval(t *testing.T) {
	const expectedWrites = maxDownloadBytes / largePieceBytes
	fleet := newTestFleet(t)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	piece := generatePieces(1, largePieceBytes, 0xff)[0]
	pieces := make([][]byte, expectedWrites+4)
	for index := range pieces {
		pieces[index] = piece
	}
	source.shareContent(pieces, true)
	content := sink.shareContent(pieces, false)
	diskResumed := make(chan struct{})
	content.beforeWrite = func(int) error {
		<-diskResumed
		return nil
	}
	for index := range pieces {
		sink.injectActions(buildFetch("source", index, false))
	}
	waitUntil(t, func() bool {
		return sink.GetStatistics().DownloadedBytes >= maxDownloadBytes && content.writeCount.Load() >= maxDecryptedBytes/largePieceBytes
	})

	removed := make(chan struct{})
	go func() {
		sink.RemoveContent(testContent)
		close(removed)
	}()
	select {
	case <-removed:
		t.Error("RemoveContent returned during a WritePiece")
	case <-time.After(200 * time.Millisecond):
	}
	blockedWriteCount := content.writeCount.Load()
	close(diskResumed)
	receiveValue(t, removed)
	require.EqualValues(t, maxDecryptedBytes/largePieceBytes, blockedWriteCount)
	for range pieces {
		require.Equal(t, swarm.OutcomeCancelled, receiveValue(t, sink.fetches).Outcome)
	}
	require.EqualValues(t, expectedWrites, content.writeCount.Load())
}

// waitUntilReceived fires the node's timer until BytesReceived events sum to expectedBytes.
func (n *testNode) waitUntilReceived(expectedBytes int64) {
	n.tb.Helper()
	waitUntil(n.tb, func() bool {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.deadline = time.Now()
		n.armNodeTimer(time.Now())
		return n.receivedBytes.Load() == expectedBytes
	})
}
