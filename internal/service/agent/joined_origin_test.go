package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestRestartedServerAwaitsAnOriginThatOnlyTheVoterKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newTestNetwork(t, 1, 2, fakeSession{})
		server, voter := network.nodes["r0:0"], network.nodes["r0:1"]
		oldOrigin := voter.peers.getSelf()
		oldOrigin.IsOrigin = true
		members := []topology.Member{server.peers.getSelf(), oldOrigin}
		server.peers.setFleet(topology.NewFleet(members, nil))
		signed, err := record.Sign(network.credentials.Operator, record.State{
			FleetID: network.credentials.Operator.GetFleetID(), Position: record.Position{Generation: 1, Sequence: 1}, Action: record.ActionResume, Operator: "test",
			Voters: record.Voters{OriginNames: []string{oldOrigin.Name}, WitnessNames: []string{oldOrigin.Name}},
		})
		require.NoError(t, err)
		require.NoError(t, voter.acceptEnvelope(signed.Envelope))
		checkQuorumWith := func(joined ...topology.Member) error {
			voter.peers.setFleet(topology.NewFleet(append(joined, members...), nil))
			time.Sleep(catchUpDelay)
			server.runCatchUpRound(t.Context())
			return server.buildPoll().CheckQuorum()
		}
		require.ErrorContains(t, checkQuorumWith(topology.Member{Location: oldOrigin.Location, Name: "new-origin", IsOrigin: true}), "have not answered: new-origin")
		require.NoError(t, checkQuorumWith(), "the voter no longer knows it")
	})
}
