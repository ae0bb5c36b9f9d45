package exchange

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/transport"
)

// buildMessage carries text in an unknown field, so the tests do not depend on the swarm's messages.
func buildMessage(text string) *swarmpb.Message {
	message := new(swarmpb.Message)
	message.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 1000, protowire.BytesType), text))
	return message
}

func (n *testNode) sendText(peer, text string) {
	n.injectActions(swarm.SendMessage{Peer: peer, Message: buildMessage(text)})
}

func (n *testNode) requireText(peer, expected string) {
	n.tb.Helper()
	event := receiveValue(n.tb, n.control)
	require.IsType(n.tb, swarm.MessageReceived{}, event)
	actual := event.(swarm.MessageReceived)
	require.Equal(n.tb, peer, actual.Peer)
	require.Equal(n.tb, buildMessage(expected).ProtoReflect().GetUnknown(), actual.Message.ProtoReflect().GetUnknown())
}

func (n *testNode) requireDisconnect(peer string) {
	n.tb.Helper()
	require.Equal(n.tb, swarm.PeerDisconnected{Peer: peer}, receiveValue(n.tb, n.control))
}

func TestReplyUsesTheAcceptedConnection(t *testing.T) {
	fleet := newTestFleet(t)
	a, b := fleet.startNode("a"), fleet.startNode("b")
	a.sendText("b", "request")
	b.requireText("a", "request")
	b.sendText("a", "reply")
	a.requireText("b", "reply")
	require.Empty(t, a.sockets.accepted)
}

func TestSimultaneousDialsKeepOrder(t *testing.T) {
	const messageCount = 100
	fleet := newTestFleet(t)
	for round := range 30 {
		nameA, nameB := fmt.Sprint("a", round), fmt.Sprint("b", round)
		a, b := fleet.startNode(nameA), fleet.startNode(nameB)
		for index := range messageCount {
			a.sendText(nameB, fmt.Sprint(index))
			if index == 0 {
				time.Sleep(time.Duration(round) * 50 * time.Microsecond) // Varies the overlap of the dials.
			}
			b.sendText(nameA, fmt.Sprint(index))
		}
		for index := range messageCount {
			a.requireText(nameB, fmt.Sprint(index))
			b.requireText(nameA, fmt.Sprint(index))
		}
	}
}

func TestCrossedConnectionsShareOneSession(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	accepted := fleet.startMockPeer(controlProtocol)
	node.sendText("mock", "first")
	fromNode := receiveValue(t, accepted)
	toNode := fleet.dialNode("mock", node, controlProtocol)

	var reply exchangepb.HelloReply
	require.NoError(t, toNode.ReadMessage(&reply, maxHelloBytes))
	require.False(t, reply.GetIsBidirectional())
	require.NoError(t, fromNode.WriteMessage(&exchangepb.HelloReply{}))
	require.NoError(t, toNode.WriteMessage(buildMessage("crossed")))
	node.requireText("mock", "crossed")

	require.NoError(t, toNode.Close())
	node.requireDisconnect("mock")
	fromNode.requireClosed()
	require.Empty(t, node.control)
}

func TestRestartedPeerReplacesItsSession(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	previous := fleet.dialNode("mock", node, controlProtocol)
	require.NoError(t, previous.WriteMessage(buildMessage("before")))
	node.requireText("mock", "before")

	require.NoError(t, fleet.dialNode("mock", node, controlProtocol).WriteMessage(buildMessage("after")))
	node.requireDisconnect("mock")
	node.requireText("mock", "after")
	previous.requireClosed()
}

func TestStoppedPeerIsReportedAndRedialled(t *testing.T) {
	fleet := newTestFleet(t)
	a, b := fleet.startNode("a"), fleet.startNode("b")
	a.sendText("b", "first")
	b.requireText("a", "first")
	b.stop()
	a.requireDisconnect("b")
	a.sendText("b", "lost")
	a.requireDisconnect("b")

	b = fleet.startNode("b")
	a.sendText("b", "second")
	b.requireText("a", "second")
}

func TestUnknownPeerIsReported(t *testing.T) {
	node := newTestFleet(t).startNode("node")
	node.sendText("unknown", "lost")
	node.requireDisconnect("unknown")
	node.shareContent(generatePieces(1, 100, 0xff), false)
	require.Equal(t, swarm.OutcomeUnreachable, node.fetchPiece("unknown", 0, false).Outcome)
}

func TestPartitionIsDetectedAndHeals(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.limits.stallTimeout = time.Second
	a, b := fleet.startNode("a"), fleet.startNode("b")
	a.sendText("b", "before")
	b.requireText("a", "before")
	b.sendText("a", "reply")
	a.requireText("b", "reply")

	b.sockets.setPartitioned(t, true)
	a.sendText("b", "unacknowledged")
	a.requireDisconnect("b")
	a.sendText("b", "dial times out")
	a.requireDisconnect("b")

	b.sockets.setPartitioned(t, false)
	a.sendText("b", "after")
	b.requireDisconnect("a")
	b.requireText("a", "after")
}

func TestFullSendQueueDisconnects(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	fleet.startMockPeer(controlProtocol) // It never reads.
	action := swarm.SendMessage{Peer: "mock", Message: buildMessage(string(make([]byte, 1<<20)))}
	for sentMiB := 0; len(node.control) == 0; sentMiB++ {
		require.Less(t, sentMiB, 64)
		node.injectActions(action)
	}
	node.requireDisconnect("mock")
}

func TestInvalidHelloIsRefused(t *testing.T) {
	for name, hello := range map[string]*exchangepb.Hello{
		"other version":   {Version: protocolVersion + 1, Sender: "mock", Recipient: "node"},
		"other recipient": {Version: protocolVersion, Sender: "mock", Recipient: "other"},
		"no sender":       {Version: protocolVersion, Recipient: "node"},
		"too large":       {Version: protocolVersion, Sender: string(make([]byte, maxHelloBytes)), Recipient: "node"},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			node := fleet.startNode("node")
			fleet.dialWithHello(node, controlProtocol, hello).requireClosed()
			fleet.dialWithHello(node, dataProtocol, hello).requireClosed()
			require.Empty(t, node.control)
		})
	}
}

func TestHelloMustMatchAPerHostCertificate(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	fleet.dialer = transport.NewDialer(fleet.authority.Issue(t, credentials.Identity{Role: credentials.RoleNode, Name: "mock"}), transport.Options{})
	fleet.dialNode("other", node, controlProtocol).requireClosed()
	require.NoError(t, fleet.dialNode("mock", node, controlProtocol).WriteMessage(buildMessage("accepted")))
	node.requireText("mock", "accepted")
}

func TestConnectionLimitsRefuseAndRecover(t *testing.T) {
	for protocol, getCount := range map[string]func(Statistics) int{
		controlProtocol: func(statistics Statistics) int { return statistics.ControlConnections },
		dataProtocol:    func(statistics Statistics) int { return statistics.DataConnections },
	} {
		t.Run(protocol, func(t *testing.T) {
			fleet := newTestFleet(t)
			fleet.limits.maxControlSessions, fleet.limits.maxUploadLinks = 1, 1
			node := fleet.startNode("node")
			waitForCount := func(expected int) { waitUntil(t, func() bool { return getCount(node.GetStatistics()) == expected }) }
			first := fleet.dialNode("first", node, protocol)
			waitForCount(1)
			fleet.dialNode("second", node, protocol).requireClosed()

			replacement := fleet.dialNode("first", node, protocol)
			first.requireClosed()
			waitForCount(1)
			require.NoError(t, replacement.Close())
			waitForCount(0)
			fleet.dialNode("second", node, protocol)
			waitForCount(1)
		})
	}
}

func TestInvalidControlMessageDisconnects(t *testing.T) {
	for name, data := range map[string][]byte{
		"too large": binary.AppendUvarint(nil, maxControlMessageBytes+1),
		"malformed": {2, 0xff, 0xff},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			node := fleet.startNode("node")
			require.NoError(t, fleet.dialNode("mock", node, controlProtocol).WriteBuffers(data))
			node.requireDisconnect("mock")
		})
	}
}
