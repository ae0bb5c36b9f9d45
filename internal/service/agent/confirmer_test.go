package agent

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/consensus/consensuspb"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/support/wakeup"
)

const voterName = "r0:0"

// confirmerNetwork has no tracker. The node called voterName confirms its ledger while hasMajority is set.
type confirmerNetwork struct {
	*testNetwork

	confirmers  map[string]*confirmer
	hasMajority atomic.Bool
	callCount   atomic.Int64
}

func newConfirmerNetwork(t *testing.T, rackCount, rackSize int) *confirmerNetwork {
	t.Helper()
	n := &confirmerNetwork{testNetwork: newTestNetwork(t, rackCount, rackSize, fakeSession{}), confirmers: map[string]*confirmer{}}
	n.hasMajority.Store(true)
	for name, node := range n.nodes {
		n.giveRecord(name, 1)
		session := &trackerclient.Session{}
		session.SetVoterAddresses([]string{voterName})
		n.confirmers[name] = &confirmer{
			session: session, ledger: node.ledger, peers: node.peers, logger: slog.New(slog.DiscardHandler), requests: wakeup.NewSignal(), isVoter: func() bool { return name == voterName },
			confirmAsVoter: func(ctx context.Context) error {
				if !n.hasMajority.Load() {
					<-ctx.Done()
				}
				return ctx.Err()
			},
			fetchNewest: func(ctx context.Context, address string, request *consensuspb.NewestRequest) (*record.Record, []string, error) {
				if n.callCount.Add(1); n.isCut(node.peers.getSelf().Location, n.nodes[address].peers.getSelf().Location) {
					<-ctx.Done()
					return nil, nil, ctx.Err()
				}
				err := n.confirmers[address].confirm(ctx, request.GetRelayLimit())
				return n.nodes[address].ledger.GetNewest(), []string{voterName}, err
			},
		}
	}
	n.giveRecord(voterName, 2)
	return n
}

// waitForConfirmation reports whether the node called name is confirmed within timeout, while it keeps asking as an activator does.
func (n *confirmerNetwork) waitForConfirmation(name string, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(n.t.Context(), timeout)
	var runner sync.WaitGroup
	defer runner.Wait()
	defer cancel()
	own := n.confirmers[name]
	runner.Go(func() { own.run(ctx, func() {}) })
	number := own.RequestConfirmation()
	for !own.IsConfirmed(number) && ctx.Err() == nil {
		time.Sleep(100 * time.Millisecond)
	}
	return own.IsConfirmed(number)
}

func TestVoterConfirmsASwitchAndSuppliesTheRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newConfirmerNetwork(t, 2, 4)
		require.True(t, n.waitForConfirmation("r1:1", time.Second))
		n.requireSequence("r1:1", 2)
		require.EqualValues(t, 1, n.callCount.Load())
	})
}

func TestPeersRelayAConfirmationAlongAChainOfRacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newConfirmerNetwork(t, 4, 2)
		n.isCut = func(a, b topology.Location) bool { return max(a.Rack[1], b.Rack[1])-min(a.Rack[1], b.Rack[1]) > 1 }
		for _, name := range []string{"r2:0", "r3:0"} {
			require.True(t, n.waitForConfirmation(name, 20*time.Minute), name)
			n.requireSequence(name, 2)
		}
	})
}

func TestNothingIsConfirmedWithoutAMajorityAndRequestsDoNotMultiply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newConfirmerNetwork(t, 3, 10)
		n.hasMajority.Store(false)
		var servers sync.WaitGroup
		for _, name := range slices.Sorted(maps.Keys(n.nodes)) {
			servers.Go(func() {
				if n.waitForConfirmation(name, time.Minute) {
					t.Errorf("%s is confirmed", name)
				}
			})
		}
		servers.Wait()
		require.Less(t, n.callCount.Load()/int64(len(n.nodes)), int64(3*60), "calls of each server in a minute")
	})
}
