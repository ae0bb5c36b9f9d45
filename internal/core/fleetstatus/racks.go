package fleetstatus

import (
	"cmp"
	"slices"
)

// MaxListedRackCount is the number of racks above which a summary lists the sites and ListLaggingRacks.
const MaxListedRackCount = 50

// HasManyRacks reports whether a summary omits racks.
func (r *Rollout) HasManyRacks() bool { return len(r.ListRacks()) > MaxListedRackCount }

// ListLaggingRacks returns up to maxListedCount racks that have a straggler or trail the fleet:
// those with most failed servers first, then by their share of stragglers, then by progress.
func (r *Rollout) ListLaggingRacks() []*Group {
	stragglerShares := map[*Group]float64{}
	racks := slices.DeleteFunc(r.ListRacks(), func(rack *Group) bool {
		stragglers := rack.ListServers(func(server *Node) bool { return server.Explanation != "" })
		stragglerShares[rack] = float64(len(stragglers)) / float64(len(rack.Servers))
		return len(stragglers) == 0 && rack != r.SlowestRack && r.GetFraction()-rack.GetFraction() < slowRackLag
	})
	slices.SortStableFunc(racks, func(a, b *Group) int {
		return cmp.Or(b.StateCounts[StateFailed]-a.StateCounts[StateFailed], cmp.Compare(stragglerShares[b], stragglerShares[a]), cmp.Compare(a.GetFraction(), b.GetFraction()))
	})
	return racks[:min(len(racks), maxListedCount)]
}
