package exchange

import (
	"bufio"
	"bytes"
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
)

// newOfflineNode returns a node without sockets that shares two pieces, holding the first.
func newOfflineNode(t *testing.T, pieces [][]byte) (*testNode, *memoryContent) {
	t.Helper()
	script := &scriptedNode{fetches: make(chan swarm.FetchFinished, 8)}
	node := &testNode{Exchange: newExchange(Config{Logger: discardLogger}, script), scriptedNode: script, tb: t}
	t.Cleanup(node.Exchange.stop)
	content := &memoryContent{pieces: pieces}
	node.AddContent(testContent, content, bitset.New(2).Set(0), true)
	return node, content
}

func FuzzReceiveResponses(f *testing.F) {
	pieces := generatePieces(2, 64, 0x01)
	f.Add(slices.Concat(header{kindRawPiece, pieceKey{testContent, 0}, 64, encodingPlain}.appendTo(nil), pieces[0],
		header{kindBusy, pieceKey{testContent, 1}, 0, encodingPlain}.appendTo(nil)))
	f.Add(append(header{kindEncodedPiece, pieceKey{testContent, 0}, 3, encodingPlain}.appendTo(nil), 1, 2, 3))
	f.Add(slices.Concat(buildDetachedFrame(pieces[0])))
	f.Fuzz(func(t *testing.T, stream []byte) {
		node, content := newOfflineNode(t, pieces)
		d := &downloader{exchange: node.Exchange, path: new(peerPath), stripeKey: stripeKey{peer: "mock"}, cancel: func() {}, outbox: newOutbox()}
		node.downloaders[d.stripeKey] = d
		node.injectActions(buildFetch(d.peer, 0, true), buildFetch(d.peer, 1, false))

		reader := bufio.NewReader(bytes.NewReader(stream))
		var err error
		for err == nil {
			err = d.receiveResponse(t.Context(), &connection{reader: reader, detachedReader: reader})
		}
		d.closeConnection(err)

		require.Len(t, node.fetches, 2)
		storedCount := 0
		for range 2 {
			if (<-node.fetches).Outcome == swarm.OutcomeStored {
				storedCount++
			}
		}
		require.EqualValues(t, storedCount, content.writeCount.Load())
		require.Len(t, node.cache.pieces, storedCount)
		require.True(t, node.downloadMemory.TryAcquire(maxDownloadBytes))
	})
}

func FuzzReadRequests(f *testing.F) {
	pieces := generatePieces(2, 64, 0x01)
	f.Add(slices.Concat(
		header{kindRequestCrossRack, pieceKey{testContent, 0}, 0, encodingPlain}.appendTo(nil),
		header{kindRequestInRack, pieceKey{testContent, 1}, 0, encodingPlain}.appendTo(nil),
		header{kindCancel, pieceKey{testContent, 0}, 0, encodingPlain}.appendTo(nil)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		node, _ := newOfflineNode(t, pieces)
		u := node.newUploader("mock", &connection{reader: bufio.NewReader(bytes.NewReader(stream))}, nil)
		require.Error(t, u.readRequests())
		require.LessOrEqual(t, len(u.queue), maxPipelinedRequests)
		for _, upload := range u.queue {
			require.True(t, upload.piece == nil || upload.piece.pieceKey == pieceKey{testContent, 0})
		}
		node.removeUploader(u)
		require.Zero(t, node.inRackUploads.pieceCount+node.crossRackUploads.pieceCount)
	})
}

func FuzzFindSizeClass(f *testing.F) {
	for _, seed := range []uint32{0, minBufferBytes, minBufferBytes + 1, 64 << 10, manifest.MaxEncodedSize} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint32) {
		payloadBytes := int(seed % (manifest.MaxEncodedSize + 1))
		sizeClass, capacity := findSizeClass(payloadBytes)
		require.GreaterOrEqual(t, capacity, payloadBytes)
		require.LessOrEqual(t, capacity, max(minBufferBytes, payloadBytes+payloadBytes/4))
		fullClass, _ := findSizeClass(capacity)
		nextClass, _ := findSizeClass(capacity + 1)
		require.Equal(t, []int{sizeClass, sizeClass + 1}, []int{fullClass, nextClass})
		require.Less(t, sizeClass, len(bufferPools))
	})
}
