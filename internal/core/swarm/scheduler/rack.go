package scheduler

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/format/topology"
)

// journal/site-scheduler.md has the measurements behind these values.
const (
	ingressGain    = 1.75
	ingressReserve = 4
	// An egress window is larger than the ingress windows that it feeds, so it
	// fills only when egress is the bottleneck.
	egressGain    = 2.25
	egressReserve = 6
	// Below spareGain and spareReserve, an uplink may send a piece more than once.
	spareGain    = 1.2
	spareReserve = 2
	// coreUplinkCount is how many uplinks a node at the core is assumed to fill,
	// with a port of ten times their rate.
	coreUplinkCount = 9
	// capacityDecay applies in each check, so a peak is forgotten in about 5 s.
	capacityDecay = 0.99
)

// A rack is the members behind one uplink, or those at the core.
type rack struct {
	topology.Location

	members      []*member // most preferred for cross-rack transfers first
	ingress      window
	egress       window
	importCounts map[*rack]int // leases from each other rack of the site
	// uploadSlowness is the smoothed latency of the leases from this rack, as a
	// multiple of the latency that is typical at their destinations.
	uploadSlowness float64
	capacity       float64 // recent peak of either window's completions
}

func (r *rack) updateCapacity(now time.Time) {
	r.capacity = max(r.capacity*capacityDecay, r.ingress.countCompletions(now), r.egress.countCompletions(now))
	r.ingress.minCompletions = r.capacity
}

// computeLoad returns the uploads in flight relative to the uplink's capacity.
func (r *rack) computeLoad() float64 {
	if r.IsCore() {
		return 0
	}
	return float64(r.egress.inFlight+1) / (r.capacity + 1)
}

// isCoreOversubscribed reports whether the core cannot send every piece to each
// rack of the site and to each adjacent site.
func (s *Scheduler) isCoreOversubscribed() bool {
	receiverCount := len(s.racks) - 1
	for _, n := range s.remoteSites {
		if n.isAdjacent {
			receiverCount++
		}
	}
	return receiverCount > coreUplinkCount
}

func (s *Scheduler) hasEgressRoom(r *rack) bool {
	return r.egress.hasRoom(s.now) || (r.IsCore() && !s.isCoreOversubscribed())
}

func (r *rack) hasSpareEgress() bool {
	return r.IsCore() || float64(r.egress.inFlight) < spareGain*r.capacity+spareReserve
}

// admitIngress and admitEgress apply no cap at the core, which has no uplink.
func (r *rack) admitIngress(now time.Time, expectedBytes float64, limits Limits) reservation {
	if r.IsCore() {
		limits = Limits{}
	}
	return r.ingress.admit(now, expectedBytes, limits.RackIngressBitsPerSecond)
}

func (r *rack) admitEgress(now time.Time, expectedBytes float64, limits Limits) reservation {
	if r.IsCore() {
		limits = Limits{}
	}
	return r.egress.admit(now, expectedBytes, limits.RackEgressBitsPerSecond)
}

func (s *Scheduler) rebuildRacks() {
	previousMembers, previousRacks := s.members, s.racks
	s.members, s.racks = map[string]*member{}, nil
	for _, location := range s.Fleet.ListRacks(s.Self.Site) {
		r := &rack{
			Location: location, importCounts: map[*rack]int{},
			ingress: window{reserve: ingressReserve, gain: ingressGain},
			egress:  window{reserve: egressReserve, gain: egressGain},
		}
		if index := slices.IndexFunc(previousRacks, func(r *rack) bool { return r.Location == location }); index >= 0 {
			r = previousRacks[index]
		}
		s.racks = append(s.racks, r)
		previous := r.members
		r.members = nil
		for _, node := range s.Fleet.ListRackMembers(location) {
			m := previousMembers[node.Name]
			if m == nil || m.rack != r {
				m = &member{rack: r, rank: ComputeRank(node.Name), silentAt: s.now.Add(silenceMargin)}
			}
			m.Member = node
			s.members[node.Name] = m
			r.members = append(r.members, m)
		}
		s.sortMembers(r)
		for _, m := range previous {
			if s.members[m.Name] != m {
				s.disconnectMember(m)
			}
		}
	}
	for _, r := range previousRacks {
		if !slices.Contains(s.racks, r) {
			for _, m := range r.members {
				s.disconnectMember(m)
			}
		}
	}
}

// sortMembers puts reliable members first. The order is the same for every
// content and every scheduler, so few pairs of servers ever need a connection.
func (s *Scheduler) sortMembers(r *rack) {
	computeCost := func(m *member) int {
		if m.Name == s.Self.Name || m.IsOrigin {
			return 2*m.failureCount + 1
		}
		return 2 * m.failureCount
	}
	slices.SortFunc(r.members, func(a, b *member) int {
		return cmp.Or(cmp.Compare(computeCost(a), computeCost(b)), cmp.Compare(a.rank, b.rank))
	})
}
