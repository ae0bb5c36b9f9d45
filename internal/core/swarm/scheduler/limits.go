package scheduler

import (
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/record"
)

// Limits are the operator's fleet-wide limits, of which a scheduler applies the caps.
// A pause reaches it as members that do not download.
type Limits = record.Limits

// capQuorum is how many members must report the same caps from a record that the scheduler lacks.
const capQuorum = 2

// EncodeCaps returns the caps of limits, which the record at position has, for a member's report.
func EncodeCaps(limits Limits, position record.Position) *swarmpb.Caps {
	if position == (record.Position{}) {
		return nil
	}
	return &swarmpb.Caps{
		Generation: position.Generation, Epoch: position.Epoch, Sequence: position.Sequence,
		RackIngressBitsPerSecond: limits.RackIngressBitsPerSecond, RackEgressBitsPerSecond: limits.RackEgressBitsPerSecond,
		SiteLinkBitsPerSecond: limits.SiteLinkBitsPerSecond,
	}
}

func decodeCaps(caps *swarmpb.Caps) (Limits, record.Position) {
	limits := Limits{
		RackIngressBitsPerSecond: caps.GetRackIngressBitsPerSecond(), RackEgressBitsPerSecond: caps.GetRackEgressBitsPerSecond(),
		SiteLinkBitsPerSecond: caps.GetSiteLinkBitsPerSecond(),
	}
	return limits, record.Position{Generation: caps.GetGeneration(), Epoch: caps.GetEpoch(), Sequence: caps.GetSequence()}
}

// SetLimits replaces the operator's limits with those of this node's record at position.
func (s *Scheduler) SetLimits(limits Limits, position record.Position) {
	s.Limits, s.LimitsPosition, s.needsPass = limits, position, true
	s.applyCaps()
}

// HasCap reports whether limits caps any link.
func HasCap(limits Limits) bool {
	return limits.RackIngressBitsPerSecond > 0 || limits.RackEgressBitsPerSecond > 0 || limits.SiteLinkBitsPerSecond > 0
}

// selectCaps returns the newest limits that this node or enough members have.
// A node whose disk hangs stores no further record, but remains the scheduler.
func (s *Scheduler) selectCaps() Limits {
	selected, newest, quorum := s.Limits, s.LimitsPosition, min(capQuorum, s.CountFollowers()-1)
	reportCounts := map[Limits]int{}
	for _, r := range s.racks {
		for _, m := range r.members {
			if limits, position := decodeCaps(m.caps); m.isResponsive && position.Compare(s.LimitsPosition) > 0 {
				if reportCounts[limits]++; reportCounts[limits] >= quorum && position.Compare(newest) > 0 {
					selected, newest = limits, position
				}
			}
		}
	}
	return selected
}

func (s *Scheduler) applyCaps() {
	s.caps = s.selectCaps()
	s.divideLinkCaps()
	for _, r := range s.racks {
		if !r.IsCore() {
			r.ingress.setCap(s.caps.RackIngressBitsPerSecond)
			r.egress.setCap(s.caps.RackEgressBitsPerSecond)
		}
	}
	for _, site := range s.remoteGroups {
		if site.siteName != s.Self.Site {
			site.link.setCap(s.caps.SiteLinkBitsPerSecond)
		}
	}
	for _, w := range s.linkCaps {
		w.setCap(s.caps.SiteLinkBitsPerSecond)
	}
	s.unknownLink.setCap(s.caps.SiteLinkBitsPerSecond)
	s.remoteEgress.setCap(s.caps.RackEgressBitsPerSecond)
	s.remoteEgress.otherImporterCount = len(s.remoteGroups)
}
