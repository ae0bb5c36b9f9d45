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
			absentShare := s.computeAbsentShare(r)
			r.ingress.setCap(s.now, s.caps.RackIngressBitsPerSecond, absentShare)
			r.egress.setCap(s.now, s.caps.RackEgressBitsPerSecond, absentShare)
		}
	}
	absentShare := s.computeAbsentShare(s.racks...)
	for _, site := range s.remoteGroups {
		if site.siteName != s.Self.Site {
			site.link.setCap(s.now, s.caps.SiteLinkBitsPerSecond, absentShare)
		}
	}
	for _, w := range s.linkCaps {
		w.setCap(s.now, s.caps.SiteLinkBitsPerSecond, absentShare)
	}
	s.unknownLink.setCap(s.now, s.caps.SiteLinkBitsPerSecond, absentShare)
	s.remoteEgress.setCap(s.now, s.caps.RackEgressBitsPerSecond, 0)
	s.remoteEgress.otherImporterCount = len(s.remoteGroups)
}

// computeAbsentShare returns the share of the members of racks that have become silent, which is below 1.
// They may follow another scheduler behind a partition, which uses that share of the same caps.
func (s *Scheduler) computeAbsentShare(racks ...*rack) float64 {
	presentCount, absentCount := 0, 0
	for _, r := range racks {
		for _, m := range r.members {
			if m.isResponsive || s.now.Before(m.silentAt) {
				presentCount++
			} else if !m.hasExited {
				absentCount++
			}
		}
	}
	return float64(absentCount) / float64(absentCount+max(presentCount, 1))
}
