package exchange

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"

	"rackswarm/internal/core/effort"
)

// blockedCoder encodes nothing, and returns once unblocked is closed.
type blockedCoder struct {
	DeltaCoder

	callCount atomic.Int64
	unblocked chan struct{}
}

func (c *blockedCoder) EncodePiece(int, effort.Level, []byte, []byte) ([]byte, bool, error) {
	c.callCount.Add(1)
	<-c.unblocked
	return nil, false, nil
}

func TestServerBoundsTheBytesThatItEncodesAtOnce(t *testing.T) {
	for sizeBytes, expectedCount := range map[int]int64{1 << 20: minConcurrentLoads, 2 << 20: 2, 8 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			server, coder := New(Config{}), &blockedCoder{unblocked: make(chan struct{})}
			for range minConcurrentLoads {
				piece := &cachedPiece{shared: &sharedContent{}, base: &deltaBase{DeltaCoder: coder}, sizeBytes: sizeBytes, cacheKey: cacheKey{encoding: firstDeltaEncoding}}
				go server.encodeFrame(piece, allocateFrame(header{payloadBytes: sizeBytes}))
			}
			synctest.Wait()
			assert.Equal(t, expectedCount, coder.callCount.Load(), "pieces of %d bytes", sizeBytes)
			close(coder.unblocked)
		})
	}
}
