package agent

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/agent/agentpb"
)

func TestLastServerOfALargeFleetCollectsTheAnswerOfEveryVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		groupConfirmed := make(chan struct{})
		close(groupConfirmed)
		network, detectors := newTestNetwork(t, 12, 40, fakeSession{groupConfirmed: groupConfirmed}), map[string]*isolationDetector{}
		lastName := network.nameVotersAndLoseOrigin()[1].Name
		for name, node := range network.nodes {
			close(node.recordConfirmed)
			detectors[name] = newIsolationDetector(node, func() bool { return true })
		}
		network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
		require.True(t, detectors[lastName].checkIsolation(false, true))
		time.Sleep(answerRefreshAge)
		require.False(t, detectors[lastName].checkIsolation(false, true))
		require.True(t, waitForPeerConfirmation(detectors[lastName], new(peerConfirmation), 2*maxAnswerAge))
	})
}

func TestServerOfALargeFleetConfirmsASwitchThroughItsOnlyPeer(t *testing.T) {
	for _, isWitnessDown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network, detectors := newTestNetwork(t, 10, 16, fakeSession{}), map[string]*isolationDetector{}
			self := network.nodes["r0:0"]
			members := self.peers.getFleet().ListMembers()
			var voters record.Voters
			for _, member := range members[len(members)-record.MaxVoterCount:] {
				voters.ServerNames = append(voters.ServerNames, member.Name)
			}
			slices.Sort(voters.ServerNames)
			voters.WitnessNames = voters.ServerNames[:record.MaxWitnessCount]
			signed, err := record.Sign(network.credentials.Operator, record.State{
				FleetID: network.credentials.Operator.GetFleetID(), Position: record.Position{Generation: 1, Sequence: 1}, Action: record.ActionResume, Operator: "test", Voters: voters,
			})
			require.NoError(t, err)
			for name, node := range network.nodes {
				_, err := node.ledger.Accept(signed.Envelope)
				require.NoError(t, err)
				close(node.recordConfirmed)
				detectors[name] = newIsolationDetector(node, func() bool { return true })
				detectors[name].checkIsolation(node != self, node == self)
				callPeer := node.callPeer
				node.callPeer = func(ctx context.Context, address string, request *agentpb.GossipRequest) (*agentpb.GossipResponse, error) {
					if node == self && address != "r0:1" || isWitnessDown && address == voters.WitnessNames[0] {
						return nil, context.DeadlineExceeded
					}
					return callPeer(ctx, address, request)
				}
			}
			network.startAll(func(node *gossip, ctx context.Context) { detectors[node.peers.selfName].run(ctx, func() {}) })
			require.True(t, waitForPeerConfirmation(detectors["r0:0"], new(peerConfirmation), 5*time.Minute), "isWitnessDown: %t", isWitnessDown)
		})
	}
}
