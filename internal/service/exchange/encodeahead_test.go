package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/core/swarm"
)

func TestPieceIsEncodedAheadOnlyIfItsRequestIsExpectedSoon(t *testing.T) {
	for name, test := range map[string]struct {
		changeTrend       func(*requestTrend)
		expectedReadCount int64
	}{
		"peers follow the upload": {func(*requestTrend) {}, 0},
		"no request so far":       {func(trend *requestTrend) { *trend = requestTrend{} }, 1},
		"peers lag":               {func(trend *requestTrend) { trend.meanWireBytes = maxCachedBytes }, 1},
		"frames were unused":      {func(trend *requestTrend) { trend.unusedFrameCount = maxUnusedFrameCount }, 1},
		"base is gone":            {func(trend *requestTrend) { trend.encoding++ }, 1},
	} {
		fleet := newTestFleet(t)
		origin, sink := fleet.startDeltaNode("origin", true, 1), fleet.startDeltaNode("sink", false, 1)
		sink.raiseRequestLevel(effort.Fast)
		sink.importPiece("origin")
		waitUntil(t, func() bool { return origin.predictRequest(pieceKey{testContent, 1}) != nil })
		origin.mutex.Lock()
		test.changeTrend(&origin.contents[testContent].trend)
		origin.mutex.Unlock()
		origin.content.readCount.Store(0)

		origin.EncodeAhead(testContent, 1, origin.content.pieces[1])
		finished := sink.fetchPiece("origin", 1, true)
		require.Equal(t, swarm.OutcomeStored, finished.Outcome, name)
		require.Less(t, finished.WireBytes, weightPieceBytes/2, name)
		require.Equal(t, test.expectedReadCount, origin.content.readCount.Load(), name)
		require.Empty(t, origin.loadSlots, name)
	}
}

func TestEvictionOfAnUnrequestedFrameIsCounted(t *testing.T) {
	origin := newTestFleet(t).startDeltaNode("origin", true, 1)
	trend := &origin.contents[testContent].trend
	trend.encoding = encodingPlain | encodingFastFlag
	origin.EncodeAhead(testContent, 0, origin.content.pieces[0])
	origin.overflowCache()
	require.Equal(t, 1, trend.unusedFrameCount)
}
