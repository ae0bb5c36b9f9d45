package agent

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/test/knownissue"
)

func TestRestartedServerDialsServersThatHaveJoinedTheVoters(t *testing.T) {
	names := []string{"r0:0", "r1:0", "r2:0", "r3:0", "r4:0"}
	checkCatchUp := func(knownCount int) (err error) {
		synctest.Test(t, func(t *testing.T) {
			network := newTestNetwork(t, len(names), 1, fakeSession{})
			restarted := network.nodes[names[0]]
			var members []topology.Member
			for _, name := range names[:knownCount] {
				members = append(members, network.nodes[name].peers.getSelf())
			}
			restarted.peers.setFleet(topology.NewFleet(members, nil))
			signed, signError := record.Sign(network.credentials.Operator, record.State{
				FleetID: network.credentials.Operator.GetFleetID(), Position: record.Position{Generation: 1, Sequence: 5}, Action: record.ActionResume, Operator: "test",
				Voters: record.Voters{ServerNames: names, WitnessNames: names[2:]},
			})
			require.NoError(t, signError)
			for _, name := range names[1:] {
				_, acceptError := network.nodes[name].ledger.Accept(signed.Envelope)
				require.NoError(t, acceptError)
			}
			err = originNetwork{network, restarted}.checkCatchUp()
		})
		return err
	}
	require.NoError(t, checkCatchUp(len(names)))
	err := checkCatchUp(2)
	if err != nil {
		require.ErrorContains(t, err, "have not answered: r2:0, r3:0, r4:0")
	}
	knownissue.ExpectFailure(t, "a server without a tracker learns no address of a voter that its membership lacks, if any voter is a server", err != nil)
}
