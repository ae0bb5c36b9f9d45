package exchange

import (
	"slices"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/piecelink"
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
	refusal := header{kindBusy, pieceKey{testContent, 1}, 0, encodingPlain}.encodeMessage(1)
	encodedHeader, ciphertext := buildDetachedFrame(pieces[0])
	f.Add(uint64(0), encodedHeader, ciphertext, refusal)
	encodedHeader, ciphertext = encryptPiece(header{kindEncodedPiece, pieceKey{testContent, 0}, 3, encodingPlain}, []byte{1, 2, 3})
	f.Add(uint64(0), encodedHeader, ciphertext, []byte{})
	f.Fuzz(func(t *testing.T, requestID uint64, encodedHeader, ciphertext, refusal []byte) {
		node, content := newOfflineNode(t, pieces)
		d := &downloader{exchange: node.Exchange, linkKey: linkKey{"mock", true}, cancel: func(error) {}, link: piecelink.NewDialed(piecelink.Options{}, nil, nil)}
		node.downloaders[d.linkKey] = d
		node.injectActions(buildFetch(d.peer, 0, true), buildFetch(d.peer, 1, true))

		incoming, err := d.openPiece(requestID, len(ciphertext))
		_ = d.handleRefusal(refusal)
		if err == nil {
			copy(incoming.Buffer, ciphertext)
			err = incoming.Finish(t.Context(), encodedHeader)
		}
		d.closeLink(err)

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
		header{kindRequestCrossRack, pieceKey{testContent, 0}, 0, encodingPlain}.encodeMessage(0),
		header{kindRequestInRack, pieceKey{testContent, 1}, 0, encodingPlain}.encodeMessage(1),
		header{kindCancel, pieceKey{testContent, 0}, 0, encodingPlain}.encodeMessage(0)))
	f.Fuzz(func(t *testing.T, stream []byte) {
		node, _ := newOfflineNode(t, pieces)
		u := node.newUploader("mock", piecelink.NewDialed(piecelink.Options{}, nil, nil), nil)
		for message := range slices.Chunk(stream, requestIDBytes+headerBytes) {
			if u.handleRequest(message) != nil {
				break
			}
		}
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
