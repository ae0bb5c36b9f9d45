package scheduler

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/topology"
)

const (
	// idleSampleWeight is the weight of one check in a rack's idle share.
	idleSampleWeight = 0.1
	// initialRackCount is how many racks a source's port and a site link are first assumed to feed.
	initialRackCount = 4
)

// A rack is the members behind one uplink, or those at the core.
type rack struct {
	topology.Location

	members         []*member // most preferred as importer, source and standby first
	ingress, egress window
	idleShare       float64
	congestedUntil  time.Time     // until then, the ports of its members count as slow
	baseLatency     time.Duration // lowest of a transfer from another rack of the site
}

func (r *rack) isIdle() bool { return r.idleShare > 0.5 }

func (s *Scheduler) isCongested(r *rack) bool { return s.now.Before(r.congestedUntil) }

// exceedsEgressShare reports whether the uploads in flight need more than share of r's uplink.
func (r *rack) exceedsEgressShare(share float64) bool {
	return r.egress.byteCount > share*r.getPeakRate()*r.ingress.targetLatency.Seconds()
}

// getPeakRate returns the highest rate that r's uplink has been seen to carry.
func (r *rack) getPeakRate() float64 { return max(r.ingress.peakRate, r.egress.peakRate) }

// sampleWindows is called after the pass of each check, when no window that could be filled has room.
func (s *Scheduler) sampleWindows() {
	for _, r := range s.racks {
		var sample float64
		if r.ingress.hasRoom(s.now) && r.ingress.getRate(s.now) <= s.Tuning.IdleRateShare*r.ingress.peakRate {
			sample = 1
		}
		r.idleShare += idleSampleWeight * (sample - r.idleShare)
		r.ingress.decayIngress(s.now)
		r.egress.decayIfCongested(s.now)
		// An uplink can receive what it sends, even while slow sources keep it from showing that.
		r.ingress.peakRate = max(r.ingress.peakRate, r.egress.getRate(s.now))
		for _, m := range r.members {
			if m.hasTransfers() {
				m.imports.decayIfCongested(s.now)
				m.uploads.decayIfCongested(s.now)
			}
		}
	}
	for _, site := range s.remoteSites {
		site.link.decayIfCongested(s.now)
		if site.link.transferCount == 0 { // so that it is tried again
			site.latency -= tuning.ScaleDuration(site.latency, s.Tuning.CheckInterval.Seconds()/s.Tuning.FallbackPeriod.Seconds())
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
	for _, location := range s.Fleet.ListRacks(s.Self.Site) {
		r := &rack{Location: location, ingress: s.newWindow(1), egress: s.newWindow(s.Tuning.EgressGain)}
		if index := slices.IndexFunc(previousRacks, func(r *rack) bool { return r.Location == location }); index >= 0 {
			r = previousRacks[index]
		}
		for _, node := range s.Fleet.ListRackMembers(location) {
			m := previousMembers[node.Name]
			if m == nil || m.rack != r {
				m = &member{rack: r, rank: ComputeRank(node.Name), silentAt: s.now.Add(s.Tuning.ReadyTimeout)}
				m.imports.window, m.uploads.window = s.newWindow(1), s.newWindow(initialRackCount)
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
