package swarm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/topology"
)

func TestTreeReachesEveryRackAlongSiteLinks(t *testing.T) {
	chain := []topology.SiteLink{{A: "a", B: "b"}, {A: "b", B: "c"}}
	for name, test := range map[string]struct {
		origin string
		links  []topology.SiteLink
	}{
		"mesh, origin at a core":  {"a-origin", nil},
		"mesh, origin in a rack":  {"b2-origin", nil},
		"chain, origin at a core": {"c-origin", chain},
		"chain, origin in a rack": {"a1-origin", chain},
	} {
		t.Run(name, func(t *testing.T) {
			members := buildFleet(test.origin, "a1-x", "a1-y", "a2-x", "b1-x", "b2-x", "b2-y", "c1-x", "c2-x").Members()
			fleet := topology.NewFleet(members, test.links)
			for stripeIndex := range stripeCount {
				shape := newTreeShape(fleet, stripeIndex)
				childCounts := map[topology.Location]int{shape.root.Location: 0}
				for _, rack := range shape.listRacks()[1:] {
					parent, _ := fleet.FindMember(shape.listParents(rack)[0])
					require.Contains(t, childCounts, parent.Location, "the parent of %s is connected to the root", rack)
					require.True(t, parent.Site == rack.Site || fleet.AreLinked(parent.Site, rack.Site))
					childCounts[rack] = 0
					childCounts[parent.Location]++
					require.True(t, parent.IsCore() || childCounts[parent.Location] == 1, "%s sends a piece twice", parent.Location)
				}
				for _, member := range members {
					require.Contains(t, childCounts, member.Location)
				}
			}
		})
	}
}
