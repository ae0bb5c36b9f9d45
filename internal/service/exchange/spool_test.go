package exchange

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/volume"
)

// overflowCache evicts every frame but a new one, as further pieces would.
func (n deltaNode) overflowCache() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	const sizeBytes = 2 * maxCachedBytes
	n.cache.insertPiece(&cachedPiece{cacheKey: cacheKey{pieceKey: pieceKey{testContent + 1, 0}}, sizeBytes: sizeBytes, isImport: true}, sizeBytes)
}

// startSpoolingRelay returns a node whose spool, and not whose cache, has piece 0 from source.
func startSpoolingRelay(t *testing.T, fleet *testFleet) (relay deltaNode, wireBytes int) {
	t.Helper()
	spoolVolume := &volume.Volume{Directory: t.TempDir()}
	if spoolVolume.ReadStatus().GetAvailable().Bytes < minSpoolSpareBytes+spoolCapacityBytes {
		t.Skip("the temporary directory has too little free space for a spool")
	}
	fleet.limits.maintenanceInterval = defaultLimits.idleTimeout
	fleet.startDeltaNode("source", true, 1)
	relay = fleet.startDeltaNode("relay", false, 1, func(config *Config) { config.SpoolVolume = spoolVolume })
	wireBytes = relay.importPiece("source")
	relay.overflowCache()
	waitUntil(t, func() bool {
		relay.mutex.Lock()
		defer relay.mutex.Unlock()
		return relay.spool.queuedBytes == 0
	})
	return relay, wireBytes
}

func TestEvictedDeltaIsRelayedWithoutAReadOfThePiece(t *testing.T) {
	fleet := newTestFleet(t)
	relay, expected := startSpoolingRelay(t, fleet)
	require.Equal(t, expected, fleet.startDeltaNode("sink", false, 1).importPiece("relay"))
	require.Zero(t, relay.content.readCount.Load())
}

func TestSpooledDeltaDoesNotAnswerForAnotherContentWithTheSameID(t *testing.T) {
	fleet := newTestFleet(t)
	relay, _ := startSpoolingRelay(t, fleet)
	relay.RemoveContent(testContent)
	replacement := relay.shareContent(relay.content.pieces, true)
	fleet.startDeltaNode("sink", false, 1).importPiece("relay")
	require.EqualValues(t, 1, replacement.readCount.Load())
}

func TestSpoolLeavesTheReserveFree(t *testing.T) {
	node := newTestFleet(t).startDeltaNode("node", true, 1, func(config *Config) {
		config.SpoolVolume = &volume.Volume{Directory: t.TempDir(), ReserveBytes: math.MaxInt64 / 2}
	})
	require.ErrorIs(t, node.checkSpoolSpace(), errSpoolSpace)
}

func TestSpoolWithoutHitsTakesOnlySamples(t *testing.T) {
	e := New(Config{SpoolVolume: new(volume.Volume)})
	e.spool.deficitBytes = maxSpoolDeficitBytes
	frame := &frameBuffer{bytes: make([]byte, 1<<10), cipher: cipherGCM}
	for range 10 * spoolSampleDivisor {
		e.spoolPiece(&cachedPiece{cacheKey: cacheKey{encoding: firstDeltaEncoding}, frame: frame, sizeBytes: 4 << 10, isImport: true, isLoaded: true})
	}
	require.Len(t, e.spool.queue, 10)
}
