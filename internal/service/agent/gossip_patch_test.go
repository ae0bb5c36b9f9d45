package agent

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/agent/agentpb"
)

func TestGossipSendsALargeRecordWholeOnlyToANodeWithoutItsAncestor(t *testing.T) {
	const namesSize = 100_000
	network, exchangedBytes := newTestNetwork(t, 1, 2, fakeSession{}), 0
	caller, peer := network.nodes["r0:0"], network.nodes["r0:1"]
	caller.callPeer = func(ctx context.Context, _ string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
		response, err := peer.handleRequest(ctx, proto.CloneOf(request))
		exchangedBytes += proto.Size(request) + proto.Size(response)
		return response, err
	}
	measureExchange := func(holder *gossip, sequence uint64) int {
		signed, err := record.Sign(network.credentials.Operator, record.State{Position: record.Position{Sequence: sequence}, Names: make(record.NameTable, namesSize)})
		require.NoError(t, err)
		if exchangedBytes = 0; holder != nil {
			_, err = holder.ledger.Accept(signed.Envelope)
			require.NoError(t, err)
		}
		require.NotNil(t, caller.exchangeRecords(t.Context(), peer.peers.getSelf()))
		network.requireSequence("r0:0", sequence)
		network.requireSequence("r0:1", sequence)
		return exchangedBytes
	}
	require.Greater(t, measureExchange(caller, 1), namesSize)
	require.Less(t, measureExchange(nil, 1), 1000)
	require.Less(t, measureExchange(caller, 2), 1000)
	require.Less(t, measureExchange(peer, 3), 1000)
}
