package testbed

import (
	"errors"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
)

// PeerPort is the port of every server and origin.
const PeerPort = 7071

// installFirewalls applies scenario.Topology.DialOutOnly. Trackers listen on another port, and stay reachable.
func (t *Testbed) installFirewalls() (err error) {
	topology := t.Scenario.Topology
	for _, node := range t.Nodes {
		parent := node.Switch
		for name, inside := range map[string]*network.Switch{node.Name: nil, parent.Name: parent, parent.Site.Name: parent.Site} {
			if scenario.MatchName(topology.DialOutOnly, name) {
				err = errors.Join(err, node.BlockInboundConnections(PeerPort, inside, topology.RejectsDials))
			}
		}
	}
	for _, site := range t.Network.Sites {
		if topology.TranslatesAddresses && scenario.MatchName(topology.DialOutOnly, site.Name) {
			err = errors.Join(err, site.TranslateAddresses())
		}
	}
	return err
}
