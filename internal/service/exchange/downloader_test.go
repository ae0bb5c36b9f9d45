package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/service/exchange/exchangepb"
	"rackswarm/internal/service/transport"
)

func (f *testFleet) newDialerWithRole(role credentials.Role) *transport.Dialer {
	return transport.NewDialer(f.authority.Issue(f.tb, credentials.Identity{Role: role, Name: "client"}), transport.Options{})
}

func TestDownloaderGetsPiecesAndViewerDoesNot(t *testing.T) {
	for role, expected := range map[credentials.Role]swarm.Outcome{credentials.RoleDownloader: swarm.OutcomeStored, credentials.RoleViewer: swarm.OutcomeUnreachable} {
		fleet := newTestFleet(t)
		source, sink := fleet.startNode("source"), fleet.startNode("sink", func(config *Config) {
			config.Dialer = fleet.newDialerWithRole(role)
			config.Self.Name = config.Dialer.GetCredentials().GetIdentity().NewPullName()
		})
		sink.shareContent(source.shareContent(generatePieces(1, smallPieceBytes, 0xff), true).pieces, false)
		require.Equal(t, expected, sink.fetchPiece("source", 0, true).Outcome, role)
	}
}

func TestDownloaderCannotSendSchedulingMessagesAsAMember(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.startNode("node")
	fleet.dialer = fleet.newDialerWithRole(credentials.RoleDownloader)
	refused := fleet.dialWithHello(node, controlProtocol, &exchangepb.Hello{Version: protocolVersion, Sender: "member", Recipient: "node"})
	require.Error(t, refused.ReadMessage(new(exchangepb.HelloReply), maxHelloBytes))

	name := fleet.dialer.GetCredentials().GetIdentity().NewPullName()
	conn := fleet.dialWithHello(node, controlProtocol, &exchangepb.Hello{Version: protocolVersion, Sender: name, Recipient: "node"})
	require.NoError(t, conn.WriteMessage(&swarmpb.Message{Kind: &swarmpb.Message_Directive{Directive: &swarmpb.Directive{}}}))
	require.Equal(t, swarm.PeerDisconnected{Peer: name}, receiveValue(t, node.control))
}

func TestDisconnectPeerFreesTheConnectionsOfTheSource(t *testing.T) {
	fleet := newTestFleet(t)
	source, sink := fleet.startNode("source"), fleet.startNode("sink")
	sink.shareContent(source.shareContent(generatePieces(1, smallPieceBytes, 0xff), true).pieces, false)
	sink.injectActions(swarm.SendMessage{Peer: "source", Message: &swarmpb.Message{}})
	receiveValue(t, source.control)
	require.Equal(t, swarm.OutcomeStored, sink.fetchPiece("source", 0, true).Outcome)
	sink.injectActions(swarm.DisconnectPeer{Peer: "source"})
	waitUntil(t, func() bool {
		statistics := source.GetStatistics()
		return statistics.ControlConnections+statistics.DataConnections == 0
	})
}
