package agent

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/agent/agentpb"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

type fakeSession struct {
	caughtUp         chan struct{}
	recordConfirmed  chan struct{}
	isConnected      bool
	trackerAddresses []string
}

func (s fakeSession) WatchCaughtUp() <-chan struct{}        { return s.caughtUp }
func (s fakeSession) IsConnected() bool                     { return s.isConnected }
func (s fakeSession) WatchRecordConfirmed() <-chan struct{} { return s.recordConfirmed }
func (s fakeSession) ListFleetTrackerAddresses() []string   { return s.trackerAddresses }

// testNetwork connects the gossip of several racks in memory. The address of a node is its name.
type testNetwork struct {
	t           *testing.T
	credentials *credentialstest.Fleet
	nodes       map[string]*gossip
	// isCut reports whether calls between two locations time out.
	isCut           func(a, b topology.Location) bool
	remoteCallCount atomic.Int64
	goroutines      sync.WaitGroup
}

// newTestNetwork names its nodes "RACK:INDEX", such as "r0:1".
func newTestNetwork(t *testing.T, rackCount, rackSize int, session fakeSession) *testNetwork {
	t.Helper()
	network := &testNetwork{
		t: t, credentials: credentialstest.NewFleet(t), nodes: map[string]*gossip{}, isCut: func(_, _ topology.Location) bool { return false },
	}
	t.Cleanup(network.goroutines.Wait)
	var members []topology.Member
	for index := range rackCount * rackSize {
		rack := fmt.Sprintf("r%d", index/rackSize)
		name := fmt.Sprintf("%s:%d", rack, index%rackSize)
		members = append(members, topology.Member{Location: topology.Location{Site: "ams", Rack: rack}, Name: name, Address: name})
	}
	fleet := topology.NewFleet(members, nil)
	for _, member := range members {
		ledger, err := record.OpenLedger(t.TempDir(), network.credentials.Node)
		require.NoError(t, err)
		peers := newPeerDirectory(member, func(*topology.Fleet) {})
		peers.setFleet(fleet)
		node := newGossip(ledger, session, peers, slog.New(slog.DiscardHandler))
		node.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
			return network.callPeer(ctx, member.Location, address, request)
		}
		node.listUnlistedPeers = func() []topology.Member { return nil }
		network.nodes[member.Name] = node
	}
	return network
}

func (n *testNetwork) callPeer(ctx context.Context, from topology.Location, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
	peer := n.nodes[address]
	to := peer.peers.getSelf().Location
	if from != to {
		n.remoteCallCount.Add(1)
	}
	if n.isCut(from, to) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return peer.handleRequest(ctx, request)
}

func (n *testNetwork) startAll(run func(*gossip, context.Context)) {
	for _, node := range n.nodes {
		n.goroutines.Go(func() { run(node, n.t.Context()) })
	}
	synctest.Wait()
}

func (n *testNetwork) giveRecord(name string, sequence uint64) {
	signed, err := record.Sign(n.credentials.Operator, record.State{
		FleetID: n.credentials.Operator.GetFleetID(), Position: record.Position{Generation: 1, Sequence: sequence}, Action: record.ActionResume, Operator: "test",
	})
	require.NoError(n.t, err)
	_, err = n.nodes[name].ledger.Accept(signed.Envelope)
	require.NoError(n.t, err)
}

func (n *testNetwork) requireSequence(name string, expected uint64) {
	n.t.Helper()
	newest := n.nodes[name].ledger.GetNewest()
	require.NotNil(n.t, newest, name)
	require.Equal(n.t, expected, newest.State.Position.Sequence, name)
}

func TestOffersSpreadARecordWithoutWaitingForATimer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 3, 10, fakeSession{})
		network.startAll((*gossip).run)
		network.giveRecord("r0:0", 1)
		synctest.Wait()
		for name := range network.nodes {
			network.requireSequence(name, 1)
		}
		require.LessOrEqual(t, network.remoteCallCount.Load(), int64(3*10*3), "24 offers per rack round up to 3 per node")
	})
}

func TestConnectedNodesMakeNoOffersButStillConverge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 2, 3, fakeSession{isConnected: true})
		network.startAll((*gossip).run)
		network.giveRecord("r0:0", 1)
		synctest.Wait()
		require.Zero(t, network.remoteCallCount.Load())
		time.Sleep(30 * connectedGossipInterval)
		for name := range network.nodes {
			network.requireSequence(name, 1)
		}
	})
}

func TestCatchUpWithATrackerAsksNoPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		session := fakeSession{caughtUp: make(chan struct{}), isConnected: true}
		network := newTestNetwork(t, 2, 1, session)
		network.startAll((*gossip).catchUp)
		time.Sleep(connectedCatchUpDelay / 2)
		require.False(t, network.nodes["r0:0"].isCaughtUp())
		close(session.caughtUp)
		synctest.Wait()
		require.True(t, network.nodes["r0:0"].isCaughtUp())
		require.Zero(t, network.remoteCallCount.Load())
	})
}

func TestInvalidRecordIsAnsweredWithTheNewest(t *testing.T) {
	network := newTestNetwork(t, 1, 1, fakeSession{})
	network.giveRecord("r0:0", 1)
	node := network.nodes["r0:0"]
	response, err := node.handleRequest(t.Context(), &agentpb.GossipRequest{Envelope: []byte("not an envelope")})
	require.NoError(t, err)
	require.Equal(t, node.ledger.GetNewest().Envelope, response.GetEnvelope())
}

func TestAnswerUnderAnotherNameIsDiscarded(t *testing.T) {
	network := newTestNetwork(t, 1, 2, fakeSession{})
	node := network.nodes["r0:0"]
	require.NotNil(t, node.exchangeRecords(t.Context(), topology.Member{Name: "r0:1", Address: "r0:1"}))
	require.Nil(t, node.exchangeRecords(t.Context(), topology.Member{Name: "retired", Address: "r0:1"}))
	require.Nil(t, node.exchangeRecords(t.Context(), topology.Member{Address: "r0:0"}))
}

func TestServersWithOneReachableRackPeerReceiveARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holder = "r0:0"
		network := newTestNetwork(t, 1, 13, fakeSession{})
		network.giveRecord(holder, 1)
		for name, node := range network.nodes {
			callPeer := node.callPeer
			node.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
				if name == holder || address != holder {
					return nil, context.DeadlineExceeded
				}
				return callPeer(ctx, address, request)
			}
		}
		network.startAll((*gossip).run)
		time.Sleep(25 * gossipInterval)
		for name := range network.nodes {
			network.requireSequence(name, 1)
		}
	})
}
