package scheduler

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
)

// initialRackCount is how many racks a core and a site link are first assumed to feed.
const initialRackCount = 4

// A rack is the members behind one uplink, or those at the core.
type rack struct {
	topology.Location

	members          []*member // most preferred as importer, source and standby first
	ingress, egress  window
	flowCount        float64 // pairs of servers over which it spreads its imports
	groupImportCount int     // running imports from the groups of split sites
	hasLateWindow    bool    // as of the start of checkTransfers
	budget           queueBudget
	baseLatency      time.Duration // lowest of a transfer from another rack of the site
}

// computeExportLoad returns the share of r's export quota that is in use. The quota is what the uplink
// carries in the latency that its receivers allow for, so the scheduler and not TCP decides who gets a busy uplink.
// The rate is that of the faster direction, since the egress alone shows only what it was assigned.
func (r *rack) computeExportLoad() float64 {
	return float64(r.egress.transferCount) / r.computeExportQuota()
}

func (r *rack) computeExportQuota() float64 {
	return r.egress.computeSizeAtRate(max(r.ingress.peakRate, r.egress.peakRate))
}

// sampleWindows is called after the pass of each check, when no window that could be filled has room.
func (s *Scheduler) sampleWindows() {
	for _, r := range s.racks {
		r.budget.checkRound(s.now, &r.ingress)
		s.updateFlowCount(r)
		r.ingress.decayIngress(s.now)
		r.egress.decayIfCongested(s.now)
		// An uplink can receive what it sends, even while slow sources keep it from showing that.
		if !r.IsCore() {
			r.ingress.peakRate = max(r.ingress.peakRate, r.egress.getRate(s.now))
		}
	}
	for _, site := range s.remoteGroups {
		if !site.sharesLink {
			site.link.decayIfCongested(s.now)
		}
	}
}

// ComputeRank orders the nodes of a fleet pseudo-randomly and identically on
// every node. A lower rank is preferred.
func ComputeRank(name string) uint64 {
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // a hash.Hash never fails
	// FNV leaves similar names close together; the multiplication scatters them.
	sum := hash.Sum64()
	return (sum ^ sum>>32) * 0x9e3779b97f4a7c15
}

func (s *Scheduler) rebuildRacks() {
	previousMembers, previousRacks := s.members, s.racks
	var previousOrder []*member
	for _, r := range previousRacks {
		previousOrder, r.members = append(previousOrder, r.members...), nil
	}
	s.members, s.racks = map[string]*member{}, nil
	for _, location := range ListGroupRacks(s.Fleet, s.Self.Location, s.Tuning.MaxGroupRackCount) {
		r := &rack{Location: location, flowCount: s.Tuning.MinFlowCount, ingress: s.newWindow(1, 1), egress: s.newWindow(1, s.Tuning.PathGain)}
		if location.IsCore() {
			r.egress = s.newWindow(initialRackCount, s.Tuning.PathGain)
		}
		if index := slices.IndexFunc(previousRacks, func(r *rack) bool { return r.Location == location }); index >= 0 {
			r = previousRacks[index]
		}
		for _, node := range s.Fleet.ListRackMembers(location) {
			m := previousMembers[node.Name]
			if m == nil || m.rack != r {
				m = &member{rack: r, importCounts: flowCounts{}, rank: ComputeRank(node.Name), silentAt: s.now.Add(s.Tuning.ReadyTimeout)}
			}
			m.Member, s.members[node.Name], r.members = node, m, append(r.members, m)
		}
		s.sortMembers(r)
		s.racks = append(s.racks, r)
	}
	for _, m := range previousOrder {
		if s.members[m.Name] != m {
			s.disconnectMember(m)
		}
	}
}

// sortMembers puts reliable members first. The order is the same for every
// content and every scheduler, so few pairs of servers ever need a connection.
func (s *Scheduler) sortMembers(r *rack) {
	computeCost := func(m *member) int {
		if m.Name == s.Self.Name || m.IsOrigin {
			return 2*m.demotionCount + 1
		}
		return 2 * m.demotionCount
	}
	slices.SortFunc(r.members, func(a, b *member) int {
		return cmp.Or(cmp.Compare(computeCost(a), computeCost(b)), cmp.Compare(a.rank, b.rank))
	})
	s.invalidateRack(r)
}
