package pull

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/topology"
)

func newMember(name, site, rack string) topology.Member {
	return topology.Member{Name: name, Location: topology.Location{Site: site, Rack: rack}}
}

func TestPullsBesideAHolderShareOnlyWithinTheirRack(t *testing.T) {
	holders := []topology.Member{newMember("holder", "ams", "r1")}
	peers := []topology.Member{newMember("a", "ams", "r1"), newMember("b", "ams", "r2"), newMember("c", "ams", "r3")}
	require.Equal(t, peers[:1], selectPeers(peers[0].Location, peers, holders))
	require.Equal(t, peers[1:], selectPeers(peers[1].Location, peers, holders))
}

func TestSourcesAreBoundedAtEachDistanceAndGrowWithStalls(t *testing.T) {
	var sources []topology.Member
	for index := range 400 {
		sources = append(sources, newMember(fmt.Sprint("server-", index), "ams", fmt.Sprint("r", index%20)))
	}
	origin, location := newMember("origin", "ams", ""), topology.Location{Site: "ams"}
	origin.IsOrigin = true
	selected := limitSources(append(sources, origin), location, "seed", 0)
	require.Len(t, selected, maxSourceRackCount*maxRackSourceCount+1)
	require.Contains(t, selected, origin)
	slices.Reverse(sources)
	require.Equal(t, selected, limitSources(append(sources, origin), location, "seed", 0))
	widened := limitSources(append(sources, origin), location, "seed", 1)
	require.Len(t, widened, 4*maxSourceRackCount*maxRackSourceCount+1)
	require.Subset(t, widened, selected)
}

func TestRacksOfEqualNameInTwoSitesStayApart(t *testing.T) {
	self := buildSelf("self", topology.Location{Site: "ams", Rack: "r1"})
	fleet := buildFleet(self, "ams", []topology.Member{newMember("peer", "ams", "r1")}, []topology.Member{newMember("holder", "fra", "r1")})
	require.Len(t, fleet.ListSites(), 1)
	require.Len(t, fleet.ListRackMembers(self.Location), 2)
	require.Len(t, fleet.ListOrigins(), 1)
}
