package exchange

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/transport"
)

const spliceablePieceBytes = 256 << 10

func (n *testNode) getSplicedBytes() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.splicedBytes
}

// startSplicingNode returns a node that holds pieces, and a function that fetches one of them without sending a receipt.
func startSplicingNode(t *testing.T, pieces [][]byte) (node *testNode, conn *mockConn, fetchPiece func(index int) (needsReceipt bool)) {
	t.Helper()
	fleet := newTestFleet(t)
	fleet.limits.minFastRate = 0
	node = fleet.startNode("node")
	node.shareContent(pieces, true)
	conn = fleet.dialWithHello(node, dataProtocol, &exchangepb.Hello{
		Version: protocolVersion, Sender: "mock", Recipient: "node", AcceptsCtrPayloads: true, SendsReceipts: true,
	})
	detachedReader := conn.OpenDetachedReader()
	return node, conn, func(index int) bool {
		conn.sendFrame(kindRequestInRack, index, 0, nil)
		response, err := readHeader(conn.reader)
		require.NoError(t, err)
		key, payload := transport.PayloadKey{}, make([]byte, response.payloadBytes)
		_, err = io.ReadFull(conn.reader, key[:])
		require.NoError(t, err)
		_, err = io.ReadFull(detachedReader, payload)
		require.NoError(t, err)
		key.XORKeyStream(payload, payload)
		require.Equal(t, pieces[index], payload)
		return response.kind&kindReceiptFlag != 0
	}
}

func TestSplicedPieceStaysReferencedUntilItsReceipt(t *testing.T) {
	node, conn, fetchPiece := startSplicingNode(t, generatePieces(1, spliceablePieceBytes, 0xff))
	require.True(t, fetchPiece(0))
	node.requireQuotasFree()
	getReferenceCount := func() int {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		return node.cache.findPiece(cacheKey{pieceKey{testContent, 0}, encodingRaw}).referenceCount
	}
	require.Equal(t, 2, getReferenceCount())
	conn.sendFrame(kindReceipt, 0, 0, nil)
	waitUntil(t, func() bool { return getReferenceCount() == 1 })
	conn.sendFrame(kindReceipt, 0, 0, nil)
	conn.requireClosed()
}

func TestPeerThatWithholdsReceiptsGetsCopies(t *testing.T) {
	node, conn, fetchPiece := startSplicingNode(t, generatePieces(1, spliceablePieceBytes, 0xff))
	for range maxSplicedBytes / spliceablePieceBytes {
		require.True(t, fetchPiece(0))
	}
	require.False(t, fetchPiece(0))
	require.NoError(t, conn.Close())
	waitUntil(t, func() bool { return node.getSplicedBytes() == 0 })
}

func TestSplicedPiecesBeyondTheCacheArriveIntact(t *testing.T) {
	fleet, pieces := newTestFleet(t), generatePieces(2*maxCachedPieces+1, spliceablePieceBytes, 0xff)
	fleet.limits.minFastRate = 0
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	source.shareContent(pieces, true)
	sink.shareContent(pieces, false)
	for index := range pieces {
		sink.injectActions(buildFetch("source", index, false))
	}
	for range pieces {
		require.Equal(t, swarm.OutcomeStored, receiveValue(t, sink.fetches).Outcome)
	}
	sink.fireNodeTimer()
	waitUntil(t, func() bool { return source.getSplicedBytes() == 0 })
}
