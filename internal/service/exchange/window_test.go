package exchange

import (
	"encoding/binary"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/flowcontrol"
	"rackswarm/internal/core/swarm"
)

func buildLeasedFetch(peer string, piece int) swarm.FetchPiece {
	action := buildFetch(peer, piece, true)
	action.QueueBudgetBytes = 1
	return action
}

// readWindowClamp returns the TCP_WINDOW_CLAMP of the first stripe to peer, which must have no request.
func (n *testNode) readWindowClamp(peer string) (sizeBytes int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	raw, err := n.downloaders[stripeKey{peer: peer}].updater.conn.GetSocket().(*net.TCPConn).SyscallConn()
	require.NoError(n.tb, err)
	require.NoError(n.tb, raw.Control(func(descriptor uintptr) {
		sizeBytes, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_WINDOW_CLAMP)
	}))
	require.NoError(n.tb, err)
	return sizeBytes
}

func TestOnlyLeasedFetchIsClampedAndProbed(t *testing.T) {
	fleet, pieces := newTestFleet(t), generatePieces(2, smallPieceBytes, 0xff)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	source.shareContent(pieces, true)
	sink.shareContent(pieces, false)

	require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", 0, false).Outcome)
	require.Zero(t, source.probeServerCount.Load())
	initialBytes := sink.readWindowClamp("source")

	sink.injectActions(buildLeasedFetch("source", 1))
	require.Equal(t, swarm.OutcomeStored, receiveValue(t, sink.fetches).Outcome)
	require.NotEqual(t, initialBytes, sink.readWindowClamp("source"))
	require.Less(t, sink.readWindowClamp("source"), 3<<16, "expected two loopback segments")
	waitUntil(t, func() bool { return source.probeServerCount.Load() == 1 })

	sink.mutex.Lock()
	sink.downloaders[stripeKey{peer: "source"}].closeConnection(errIdle)
	require.Empty(t, sink.paths)
	sink.mutex.Unlock()
	waitUntil(t, func() bool { return source.probeServerCount.Load() == 0 })
}

func TestPeerThatRefusesProbesIsNotClamped(t *testing.T) {
	fleet, pieces := newTestFleet(t), generatePieces(1, smallPieceBytes, 0xff)
	node := fleet.startNode("node")
	node.shareContent(pieces, false)
	accepted := fleet.startMockPeer(dataProtocol)
	node.injectActions(buildLeasedFetch("mock", 0))
	conn := receiveValue(t, accepted)
	conn.receiveFrame()
	waitUntil(t, func() bool {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		return !node.paths["mock"].prober.failedAt.IsZero()
	})

	conn.sendFrame(kindRawPiece, 0, smallPieceBytes, pieces[0])
	require.Equal(t, swarm.OutcomeStored, receiveValue(t, node.fetches).Outcome)
	require.Greater(t, node.readWindowClamp("mock"), flowcontrol.MaxWindowBytes/8, "the kernel may lower it to the window scale")
}

func TestUnrequestedProbeResponseClosesTheConnection(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	accepted := fleet.startMockPeer(probeProtocol)
	node.mutex.Lock()
	node.ensureProber(time.Now(), "mock", new(prober))
	node.mutex.Unlock()

	conn := receiveValue(t, accepted)
	require.NoError(t, conn.WriteBuffers(make([]byte, 2*probeResponseBytes)))
	conn.requireClosed()
}

func TestEachProbeIsAnsweredUpToTheConnectionLimit(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.maxUploadConnections = 1
	node := fleet.startNode("node")
	conn := fleet.dialNode("mock", node, probeProtocol)
	require.NoError(t, conn.WriteBuffers([]byte{0, 0}))
	var peerTimes [2]uint64
	require.NoError(t, binary.Read(conn.reader, binary.BigEndian, &peerTimes))
	require.Less(t, peerTimes[0], peerTimes[1])

	fleet.dialNode("other", node, probeProtocol).requireClosed()
}
