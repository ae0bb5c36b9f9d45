package exchange

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
)

func TestBlockedInlineWriteDoesNotStopItsConnection(t *testing.T) {
	fleet, pieces := newTestFleet(t), generatePieces(2, 2*maxInlineBytes, 0xff)
	fleet.limits.minFastRate = 0
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	source.shareContent(pieces, true)
	unblocked := make(chan struct{}, 1)
	defer close(unblocked)
	sink.shareContent(pieces, false).beforeWrite = func(index int) error {
		if index == 0 {
			<-unblocked
		}
		return nil
	}
	sink.injectActions(buildFetch("source", 0, false), buildFetch("source", 1, false))
	for _, expectedIndex := range []int{1, 0} {
		finished := receiveValue(t, sink.fetches)
		require.Equal(t, swarm.OutcomeStored, finished.Outcome)
		require.Equal(t, expectedIndex, finished.Piece)
		unblocked <- struct{}{}
	}
	require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", 1, false).Outcome)
}

func TestOnlyAFastNodeWithSpareReaderTimeStoresRawPiecesInline(t *testing.T) {
	d, now := &downloader{exchange: &Exchange{limits: defaultLimits}}, time.Now()
	raw := header{kind: kindRawPiece, payloadBytes: 16 << 20}
	require.False(t, d.canStoreInline(now, raw, false))
	require.True(t, d.canStoreInline(now, raw, false))
	require.False(t, d.canStoreInline(now, header{kind: kindEncodedPiece}, false))
	require.False(t, d.canStoreInline(now, raw, true))
	d.inlineNanoseconds.addBytes(now, int(rateTimeConstant))
	require.False(t, d.canStoreInline(now, raw, false))
}
