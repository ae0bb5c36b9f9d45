package agent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/test/knownissue"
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
		require.ErrorContains(t, checkQuorumWith(topology.Member{Location: oldOrigin.Location, Name: "new-origin", Address: "r0:0", IsOrigin: true}), "have not answered: new-origin")
		require.NoError(t, checkQuorumWith(), "the voter no longer knows it")
	})
}

// The nodes of an originNetwork.
const (
	serverName       = "r0:0"
	firstOriginName  = "r1:0"
	secondOriginName = "r2:0"
	thirdOriginName  = "r3:0"
)

// originNetwork has one server and three origins, each in its own rack, and no tracker.
type originNetwork struct {
	*testNetwork

	server *gossip
}

// newOriginNetwork returns a network in which the node called stoppedName answers no call.
func newOriginNetwork(t *testing.T, stoppedName string) originNetwork {
	t.Helper()
	network := newTestNetwork(t, 4, 1, fakeSession{})
	network.isCut = func(_, to topology.Location) bool { return to.Rack+":0" == stoppedName }
	return originNetwork{network, network.nodes[serverName]}
}

// setMembers gives the node called name a membership of the server and originNames, as a tracker does.
func (n originNetwork) setMembers(name string, originNames ...string) {
	members := []topology.Member{n.server.peers.getSelf()}
	for _, originName := range originNames {
		origin := n.nodes[originName].peers.getSelf()
		origin.IsOrigin = true
		members = append(members, origin)
	}
	n.nodes[name].peers.setFleet(topology.NewFleet(members, nil))
}

// storeRecord gives the nodes called holderNames a record with voterNames, as a tracker does.
func (n originNetwork) storeRecord(sequence uint64, voterNames []string, holderNames ...string) {
	signed, err := record.Sign(n.credentials.Operator, record.State{
		FleetID: n.credentials.Operator.GetFleetID(), Position: record.Position{Generation: 1, Sequence: sequence}, Action: record.ActionResume, Operator: "test",
		Voters: record.Voters{OriginNames: voterNames, WitnessNames: voterNames},
	})
	require.NoError(n.t, err)
	for _, name := range holderNames {
		_, err := n.nodes[name].ledger.Accept(signed.Envelope)
		require.NoError(n.t, err)
	}
}

// checkCatchUp returns the server's CheckQuorum after as many rounds as a cold start takes.
func (n originNetwork) checkCatchUp() error {
	for range coldStartRoundCount {
		time.Sleep(catchUpDelay)
		n.server.runCatchUpRound(n.t.Context())
	}
	return n.server.buildPoll().CheckQuorum()
}

func TestRestartedServerAwaitsNoRemovedOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newOriginNetwork(t, secondOriginName)
		network.setMembers(serverName, firstOriginName, secondOriginName)
		network.storeRecord(1, []string{firstOriginName, secondOriginName}, serverName)
		network.setMembers(firstOriginName, firstOriginName)
		network.storeRecord(5, []string{firstOriginName}, firstOriginName)
		require.NoError(t, network.checkCatchUp())

		network.setMembers(firstOriginName, firstOriginName, secondOriginName)
		require.ErrorContains(t, network.checkCatchUp(), "have not answered: "+secondOriginName, "the voter knows that it has joined again")
		network.setMembers(firstOriginName, firstOriginName)
		network.setMembers(serverName, firstOriginName, secondOriginName)
		require.ErrorContains(t, network.checkCatchUp(), "have not answered: "+secondOriginName, "the server knows that it has joined again")
	})
}

func TestOriginNamesNoRemovedOriginAsJoined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newOriginNetwork(t, thirdOriginName)
		network.setMembers(firstOriginName, firstOriginName, secondOriginName, thirdOriginName)
		network.storeRecord(1, []string{firstOriginName, secondOriginName, thirdOriginName}, firstOriginName)
		for _, name := range []string{serverName, secondOriginName} {
			network.setMembers(name, firstOriginName, secondOriginName)
		}
		network.storeRecord(5, []string{firstOriginName, secondOriginName}, serverName, secondOriginName)
		require.NoError(t, network.checkCatchUp())
	})
}

func TestRestartedServerAwaitsNoRemovedOriginThatWasNoVoterOfItsRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newOriginNetwork(t, secondOriginName)
		network.setMembers(serverName, firstOriginName, secondOriginName)
		network.storeRecord(1, []string{firstOriginName}, serverName)
		network.setMembers(firstOriginName, firstOriginName)
		network.storeRecord(5, []string{firstOriginName}, firstOriginName)
		err := network.checkCatchUp()
		if err != nil {
			require.ErrorContains(t, err, "have not answered: "+secondOriginName)
		}
		knownissue.ExpectFailure(t, "a server that has missed the removal of an origin which was no voter of its record awaits that origin", err != nil)
	})
}

// newJoinedOriginNetwork returns a network whose server does not know that the second origin has joined the only voter.
func newJoinedOriginNetwork(t *testing.T, stoppedName string) originNetwork {
	t.Helper()
	network := newOriginNetwork(t, stoppedName)
	network.setMembers(serverName, firstOriginName)
	for _, name := range []string{firstOriginName, secondOriginName} {
		network.setMembers(name, firstOriginName, secondOriginName)
	}
	network.storeRecord(1, []string{firstOriginName}, serverName, firstOriginName, secondOriginName)
	return network
}

func TestRestartedServerDialsAnOriginThatOnlyTheVoterKnows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, newJoinedOriginNetwork(t, "").checkCatchUp())
	})
}

func TestRunningServerAwaitsAnOriginThatOnlyTheVoterKnows(t *testing.T) {
	for stoppedName, expectsIsolation := range map[string]bool{"": false, secondOriginName: true} {
		synctest.Test(t, func(t *testing.T) {
			network := newJoinedOriginNetwork(t, stoppedName)
			close(network.server.recordConfirmed)
			detector := newIsolationDetector(network.server, func() bool { return true })
			for roundCount := range fastRoundCount {
				time.Sleep(fastRoundInterval)
				for _, peer := range detector.selectTargets(roundCount) {
					detector.requestAnswer(t.Context(), peer, 0)
				}
			}
			require.Equal(t, expectsIsolation, detector.checkIsolation(false, true), "stoppedName: %q", stoppedName)
		})
	}
}

func TestRestartedServerDialsAVoterThatHasJoined(t *testing.T) {
	for name, isPeerAVoter := range map[string]bool{"an origin has the address": true, "a server has the address": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := newJoinedOriginNetwork(t, "")
				voterNames := []string{firstOriginName, secondOriginName}
				if !isPeerAVoter {
					voterNames = voterNames[1:]
					peer := network.nodes[thirdOriginName].peers // No membership marks it as an origin.
					members := []topology.Member{network.server.peers.getSelf(), peer.getSelf()}
					network.server.peers.setFleet(topology.NewFleet(members, nil))
					peer.setFleet(topology.NewFleet(append(members, network.nodes[secondOriginName].peers.getSelf()), nil))
					network.setMembers(secondOriginName, secondOriginName)
				}
				network.storeRecord(5, voterNames, firstOriginName, secondOriginName, thirdOriginName)
				require.NoError(t, network.checkCatchUp())
			})
		})
	}
}

func TestRestartedServerDialsTheNewAddressOfAnOrigin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := newJoinedOriginNetwork(t, thirdOriginName)
		moved := network.nodes[secondOriginName].peers.getSelf()
		moved.Address = thirdOriginName
		network.server.peers.setFleet(topology.NewFleet(append([]topology.Member{moved}, network.server.peers.getFleet().ListMembers()...), nil))
		require.NoError(t, network.checkCatchUp())
	})
}
