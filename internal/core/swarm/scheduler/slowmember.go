package scheduler

import (
	"slices"
	"time"
)

const (
	// A member is slow if it gains under slowMemberShare of its rack's imports, while another gains twice that.
	slowMemberShare = 0.25
	// A sample covers at least minSampleImportCount imports, and two report intervals more than the timeout.
	minSampleImportCount = 128
	// slowMemberPeriod is how long a member stays suspected without a further slow sample.
	slowMemberPeriod = 5 * time.Second
)

// A memberSample is what the reporting members of a rack held of one content at one time.
type memberSample struct {
	takenAt     time.Time
	pieceCounts map[*member]uint
	importCount int // completed by the rack since
}

// checkSlowMembers suspects the members that cannot follow their rack. Their imports are too few
// to be late, but the rack peers and the other racks wait for each of them.
func (s *Scheduler) checkSlowMembers(c *content, state *rackContent) {
	previous := state.memberSample
	if previous.importCount < minSampleImportCount || s.now.Sub(previous.takenAt) < s.timeout+2*s.Tuning.HeartbeatInterval {
		return
	}
	state.memberSample = memberSample{takenAt: s.now, pieceCounts: map[*member]uint{}}
	minGain, hasFastMember := slowMemberShare*float64(previous.importCount), false
	var slowMembers []*member
	for _, m := range state.rack.members {
		h := m.findHolding(c)
		if h == nil || !h.IsIncomplete() || !m.isResponsive || m.reportInterval >= s.Tuning.IdleInterval {
			continue
		}
		pieceCount := h.Pieces.Count()
		state.memberSample.pieceCounts[m] = pieceCount
		if previousCount, isSampled := previous.pieceCounts[m]; isSampled {
			gain := float64(pieceCount) - float64(previousCount)
			if hasFastMember = hasFastMember || gain > 2*minGain; gain < minGain && h.BaseRank >= state.BaseRank {
				slowMembers = append(slowMembers, m)
			}
		}
	}
	// A member that already held the imports is not slow.
	slowMembers = slices.DeleteFunc(slowMembers, func(m *member) bool {
		return !hasFastMember || float64(state.Pieces.DifferenceCardinality(m.findHolding(c).GetUnneeded())) < 2*minGain
	})
	for _, m := range slowMembers {
		m.slowUntil = s.now.Add(slowMemberPeriod)
		s.markActive(m)
	}
	if len(slowMembers) > 0 {
		s.updateSuspects(state.rack)
	}
}

func (s *Scheduler) expireSlowMember(m *member) {
	if !m.slowUntil.IsZero() && s.now.After(m.slowUntil) {
		m.slowUntil = time.Time{}
		s.updateSuspects(m.rack)
	}
}
