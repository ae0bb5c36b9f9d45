package exchange

import (
	"bytes"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/deltacodec"
	"rackswarm/test/synthetic"
)

const (
	weightPieceBytes = 16 << 10
	weightPieceCount = 2 * maxConsecutiveBaseFailures
	// A delta of the generated weights is below maxDeltaBytes, and their plain encoding is above it.
	maxDeltaBytes = weightPieceBytes * 55 / 100
)

func generateWeightPieces(changes ...synthetic.Change) [][]byte {
	weights := synthetic.GenerateWeights(synthetic.KindBF16, (weightPieceCount+1)*weightPieceBytes, 1, changes...)
	return slices.Collect(slices.Chunk(weights, weightPieceBytes))[1:]
}

// memoryCoder matches each piece with the base piece of the same index.
type memoryCoder struct {
	id               uint32
	expected, stored [][]byte
	encodeCount      atomic.Int64
	readDelay        time.Duration
}

func (c *memoryCoder) GetID() uint32  { return c.id }
func (*memoryCoder) GetRank() int     { return 1 }
func (*memoryCoder) HasBase(int) bool { return true }

func (c *memoryCoder) EncodePiece(index int, level effort.Level, dst, piece []byte) ([]byte, bool, error) {
	c.encodeCount.Add(1)
	base := make([]byte, len(piece))
	if err := c.ReadBase(index, base, true); err != nil {
		return nil, false, err
	}
	encode := deltacodec.NewEncoder(1).Encode
	if level == effort.Fast {
		encode = deltacodec.NewEncoder(1).EncodeFast
	}
	encoded, isSmaller := encode(dst, piece, base, []deltacodec.Span{{Size: len(piece)}})
	return encoded, isSmaller, nil
}

func (c *memoryCoder) ReadBase(index int, base []byte, isVerified bool) error {
	time.Sleep(c.readDelay)
	if c.stored[index] == nil || (isVerified && !bytes.Equal(c.stored[index], c.expected[index])) {
		return errors.New("base piece is missing or damaged")
	}
	copy(base, c.stored[index])
	return nil
}

// deltaNode shares a fine-tuned model, and has its base unless coder is nil.
type deltaNode struct {
	*testNode

	content *memoryContent
	coder   *memoryCoder
}

// startDeltaNode gives the node a base unless coderID is 0.
func (f *testFleet) startDeltaNode(name string, isHeld bool, coderID uint32, options ...func(*Config)) deltaNode {
	node := deltaNode{testNode: f.startNode(name, options...)}
	node.content = node.shareContent(generateWeightPieces(synthetic.ChangeLight), isHeld)
	if coderID != 0 {
		node.coder = &memoryCoder{id: coderID, expected: generateWeightPieces(), stored: generateWeightPieces()}
		node.SetDeltaCoders(testContent, []DeltaCoder{node.coder})
	}
	return node
}

func (n deltaNode) requireStored(peer string, piece int) (wireBytes int) {
	n.tb.Helper()
	finished := n.fetchPiece(peer, piece, false)
	require.Equal(n.tb, swarm.OutcomeStored, finished.Outcome)
	return finished.WireBytes
}

func (n deltaNode) requirePlainStored(peer string, piece int) {
	n.tb.Helper()
	expected, _ := codec.EncodeFast(nil, n.content.pieces[piece])
	require.Len(n.tb, expected, n.requireStored(peer, piece))
}

func TestPieceTravelsInSmallestFormThatBothEndsSupport(t *testing.T) {
	fleet := newTestFleet(t)
	source := fleet.startDeltaNode("source", true, 1)
	fleet.startDeltaNode("no-base-source", true, 0)
	disabled := fleet.startDeltaNode("disabled", true, 1, func(config *Config) { config.IsCompressionDisabled = true })
	sink := fleet.startDeltaNode("sink", false, 1)
	require.True(t, source.hasBase.Load())
	require.False(t, disabled.hasBase.Load())

	require.Less(t, sink.requireStored("source", 0), maxDeltaBytes)
	sink.requirePlainStored("no-base-source", 0)
	fleet.startDeltaNode("no-base", false, 0).requirePlainStored("source", 0)
	fleet.startDeltaNode("other-base", false, 2).requirePlainStored("source", 0)
	require.Equal(t, weightPieceBytes, sink.requireStored("disabled", 0))
	require.Equal(t, weightPieceBytes, disabled.requireStored("source", 0))
}

func TestPieceTravelsAgainstClosestBaseThatBothEndsHold(t *testing.T) {
	fleet := newTestFleet(t)
	addCloserBase := func(node deltaNode) *memoryCoder {
		pieces := generateWeightPieces(synthetic.ChangeLight, synthetic.ChangeCheckpoint)
		closer := &memoryCoder{id: 2, expected: pieces, stored: slices.Clone(pieces)}
		node.SetDeltaCoders(testContent, []DeltaCoder{closer, node.coder})
		return closer
	}
	addCloserBase(fleet.startDeltaNode("source", true, 1))
	fleet.startDeltaNode("farther-source", true, 1)
	sink := fleet.startDeltaNode("sink", false, 1)
	closer := addCloserBase(sink)

	fartherBytes := fleet.startDeltaNode("farther-sink", false, 1).requireStored("source", 0)
	require.Less(t, fartherBytes, maxDeltaBytes)
	require.Less(t, sink.requireStored("source", 0), fartherBytes/2)
	require.Equal(t, fartherBytes, sink.requireStored("farther-source", 0))
	closer.stored[0] = nil
	require.Equal(t, swarm.OutcomeCancelled, sink.fetchPiece("source", 0, false).Outcome)
	require.Equal(t, fartherBytes, sink.requireStored("source", 0))
}

func TestEncodedPieceIsMadeOnceAndRelayedUnchanged(t *testing.T) {
	for _, coderID := range []uint32{0, 1} {
		fleet := newTestFleet(t)
		source, relay := fleet.startDeltaNode("source", true, coderID), fleet.startDeltaNode("relay", false, coderID)
		sink := fleet.startDeltaNode("sink", false, coderID)
		expected := relay.requireStored("source", 0)
		require.Less(t, expected, weightPieceBytes)
		require.Equal(t, expected, sink.requireStored("relay", 0))
		require.Equal(t, expected, sink.fetchPiece("source", 0, true).WireBytes)
		require.EqualValues(t, 1, source.content.readCount.Load())
		require.Zero(t, relay.content.readCount.Load())
	}
}

func TestPieceFromPeerWithoutBaseIsForwardedAsDelta(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.startDeltaNode("no-base", true, 0)
	fleet.startDeltaNode("relay", false, 1).requirePlainStored("no-base", 0)
	require.Less(t, fleet.startDeltaNode("sink", false, 1).requireStored("relay", 0), maxDeltaBytes)
}

func TestRelayDoesNotRetryDeltaThatDidNotPay(t *testing.T) {
	fleet := newTestFleet(t)
	source, relay := fleet.startDeltaNode("source", true, 1), fleet.startDeltaNode("relay", false, 1)
	clear(source.coder.expected[0])
	clear(source.coder.stored[0])
	expected, _ := codec.Encode(nil, source.content.pieces[0])
	require.Len(t, expected, relay.requireStored("source", 0))
	require.Len(t, expected, fleet.startDeltaNode("sink", false, 1).requireStored("relay", 0))
	require.Zero(t, relay.coder.encodeCount.Load())
}

func TestDamagedBaseCostsPlainFetchAndBlamesNobody(t *testing.T) {
	fleet := newTestFleet(t)
	source, sink := fleet.startDeltaNode("source", true, 1), fleet.startDeltaNode("sink", false, 1)
	sink.coder.stored[0][1001] ^= 0x40
	source.coder.stored[1][1001] ^= 0x40

	require.Equal(t, swarm.OutcomeCancelled, sink.fetchPiece("source", 0, false).Outcome)
	sink.requirePlainStored("source", 0)
	sink.requirePlainStored("source", 1)
	require.Less(t, sink.requireStored("source", 2), maxDeltaBytes)
	require.Zero(t, sink.GetStatistics().CorruptPieces)
	require.True(t, sink.hasBase.Load())
}

func TestDeletedBaseEndsDeltaRequests(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.startDeltaNode("source", true, 1)
	sink := fleet.startDeltaNode("sink", false, 1)
	clear(sink.coder.stored)
	for piece := range maxConsecutiveBaseFailures {
		require.Equal(t, swarm.OutcomeCancelled, sink.fetchPiece("source", piece, false).Outcome)
	}
	require.False(t, sink.hasBase.Load())
	sink.requirePlainStored("source", maxConsecutiveBaseFailures)
	require.Zero(t, sink.GetStatistics().CorruptPieces)
}

func TestSlowBaseReadsEndDeltasInRackAndThenSuspendBase(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.baseSuspension = time.Hour
	fleet.startDeltaNode("source", true, 1)
	sink := fleet.startDeltaNode("sink", false, 1)
	sink.coder.readDelay = slowBaseReadDuration
	for range congestedReadCount {
		require.Less(t, sink.requireStored("source", 0), maxDeltaBytes)
	}
	sink.requirePlainStored("source", 0)
	for range congestedReadCount {
		require.True(t, sink.hasBase.Load())
		require.Less(t, sink.fetchPiece("source", 0, true).WireBytes, maxDeltaBytes)
	}
	require.False(t, sink.hasBase.Load())
	require.Greater(t, sink.fetchPiece("source", 0, true).WireBytes, maxDeltaBytes)
}

func TestSuspendedBaseReturns(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.baseSuspension = time.Millisecond
	node := fleet.startDeltaNode("node", true, 1)
	base := node.deltaBases[testContent]
	*base.congestion = baseCongestion{slowReadExcess: congestedReadCount - 1, inRackPlainUntil: time.Now().Add(time.Hour)}
	node.hasBase.Store(false)
	node.recordBaseRead(testContent, base, time.Second, weightPieceBytes)
	waitUntil(t, node.hasBase.Load)
}

func TestOccasionalSlowBaseReadsAreNoCongestion(t *testing.T) {
	var congestion baseCongestion
	for index := range 100 * congestedReadCount {
		require.False(t, congestion.countRead(time.Unix(int64(index), 0), time.Duration(index/(congestedReadCount-1)%2)*time.Second, weightPieceBytes))
	}
}

func TestQueuedBaseReadsAreCongestionOnlyBelowRateOfPlainPieces(t *testing.T) {
	for interval, expected := range map[time.Duration]bool{2 * time.Millisecond: false, 10 * time.Millisecond: true} {
		var congestion baseCongestion
		var actual bool
		for index := range congestedReadCount {
			actual = congestion.countRead(time.Unix(0, 0).Add(time.Duration(index)*interval), 16*interval, 1<<20)
		}
		require.Equal(t, expected, actual, interval)
	}
}

func TestWrongDeltaAgainstIntactBaseBlamesPeer(t *testing.T) {
	fleet := newTestFleet(t)
	source, sink := fleet.startDeltaNode("source", true, 1), fleet.startDeltaNode("sink", false, 1)
	source.content.pieces[0][1000] ^= 1
	require.Equal(t, swarm.OutcomeCorrupt, sink.fetchPiece("source", 0, false).Outcome)
	require.Zero(t, sink.content.writeCount.Load())
	require.Equal(t, swarm.OutcomeMissing, source.fetchPiece("sink", 0, false).Outcome)
}

func TestUnrequestedEncodingClosesConnection(t *testing.T) {
	node, _, conn := startMockDownload(newTestFleet(t), false)
	encodedHeader, ciphertext := encryptPiece(header{kindEncodedPiece, pieceKey{testContent, 0}, 99, firstDeltaEncoding}, make([]byte, 99))
	conn.sendPayload(0, encodedHeader, ciphertext, len(ciphertext))
	require.Equal(t, swarm.OutcomeUnreachable, receiveValue(t, node.fetches).Outcome)
}
