// Package scheduler assigns the transfers that cross the rack uplinks of one
// site, so that each piece enters the site and each of its racks once.
//
// Members report what they hold, and receive leases: permissions to fetch one
// piece from one source. Between sites the exporting scheduler makes offers,
// which the importing scheduler turns into leases. Every uplink and site link
// has a window that bounds its transfers in flight and sizes itself from their
// completion rate, so no link rate is configured.
//
// All state is soft: a new scheduler rebuilds it from one report per member,
// and two schedulers in one site cost duplicate transfers only. A Scheduler
// does no I/O, reads no clock and iterates in a defined order. It is not safe
// for concurrent use.
package scheduler

import (
	"hash/fnv"
	"time"

	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

const (
	// passInterval batches the reports that arrive close together into one
	// scheduling pass, and so their leases into one message.
	passInterval = 4 * time.Millisecond
	// activeCheckInterval and idleCheckInterval space the checks for timeouts.
	activeCheckInterval = 50 * time.Millisecond
	idleCheckInterval   = time.Second
)

// Limits are the operator's fleet-wide limits. A rate of zero is unlimited.
type Limits struct {
	IsPaused                 bool
	RackIngressBitsPerSecond int64
	RackEgressBitsPerSecond  int64
	SiteLinkBitsPerSecond    int64
}

func (l Limits) hasCap() bool {
	return l.RackIngressBitsPerSecond > 0 || l.RackEgressBitsPerSecond > 0 || l.SiteLinkBitsPerSecond > 0
}

// Config configures a Scheduler.
type Config struct {
	Self        topology.Member
	Fleet       *topology.Fleet
	Limits      Limits
	Predecessor string // the scheduler that this one succeeds, or ""
	Send        func(peer string, message *swarmpb.Message)
}

// Scheduler is the state of one site's scheduler duty.
type Scheduler struct {
	Config

	now       time.Time
	startedAt time.Time
	passAt    time.Time // earliest time of the next pass
	checkAt   time.Time
	needsPass bool
	isActive  bool // some member or remote site is downloading

	members     map[string]*member
	racks       []*rack
	remoteSites []*remoteSite
	contents    []*content // in order of arrival, which is their priority
	leases      []*lease   // in order of issue

	standbys     []*member
	handoverAt   time.Time // earliest time of the next handover
	localOfferAt time.Time // when an adjacent site last had something to offer
	isolatedAt   time.Time // last check that found no other site connected
}

// New returns a scheduler that announces itself in its first Advance.
func New(now time.Time, config Config) *Scheduler {
	s := &Scheduler{
		Config: config, now: now, startedAt: now, checkAt: now,
		handoverAt: now.Add(minTenure), localOfferAt: now,
	}
	s.SetFleet(now, config.Fleet)
	if predecessor := s.members[config.Predecessor]; predecessor != nil {
		predecessor.silentAt = now
	}
	return s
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

// SetFleet replaces the membership, keeping the state of unchanged members.
func (s *Scheduler) SetFleet(now time.Time, fleet *topology.Fleet) {
	s.now, s.Fleet = now, fleet
	s.rebuildRacks()
	s.rebuildRemoteSites()
	s.checkAt = now
}

// SetLimits replaces the operator's limits. Time that is owed at the previous
// rates is forgiven.
func (s *Scheduler) SetLimits(limits Limits) {
	if limits == s.Limits {
		return
	}
	for _, r := range s.racks {
		r.ingress.pacedUntil, r.egress.pacedUntil = s.now, s.now
	}
	for _, n := range s.remoteSites {
		n.link.pacedUntil = s.now
	}
	s.Limits, s.needsPass = limits, true
}

// HandleDisconnect discards what peer has reported, since deltas may be lost.
func (s *Scheduler) HandleDisconnect(now time.Time, peer string) {
	s.now = now
	if m := s.members[peer]; m != nil {
		s.disconnectMember(m)
	}
	for _, n := range s.remoteSites {
		if n.scheduler == peer {
			s.disconnectRemoteSite(n)
		}
	}
}

// ExtendDeadlines discounts a period in which this process did not run, so
// that its own pause is not blamed on other nodes.
func (s *Scheduler) ExtendDeadlines(pause time.Duration) {
	for _, m := range s.members {
		m.silentAt = m.silentAt.Add(pause)
	}
	for _, n := range s.remoteSites {
		n.silentAt = n.silentAt.Add(pause)
	}
	for _, l := range s.leases {
		l.issuedAt = l.issuedAt.Add(pause)
	}
}

// NextDeadline returns when Advance has work to do.
func (s *Scheduler) NextDeadline() time.Time {
	if s.needsPass && s.passAt.Before(s.checkAt) {
		return s.passAt
	}
	return s.checkAt
}

// Advance checks the timeouts that are due, issues leases and offers, and
// sends the resulting messages.
func (s *Scheduler) Advance(now time.Time) {
	if now.Before(s.NextDeadline()) {
		return
	}
	s.now = now
	if !now.Before(s.checkAt) {
		s.checkMembers()
		s.checkRemoteSites()
		s.expireLeases()
		s.checkContents()
		s.checkDuty()
		s.checkAt = now.Add(idleCheckInterval)
	}
	s.isActive = false
	for _, c := range s.contents {
		s.scheduleContent(c)
	}
	s.flushDirectives()
	s.flushSiteUpdates()

	if activeCheckAt := now.Add(activeCheckInterval); s.isActive && activeCheckAt.Before(s.checkAt) {
		s.checkAt = activeCheckAt
	}
	// Under a cap, the passage of time alone makes room for further leases.
	s.needsPass = s.isActive && s.Limits.hasCap()
	s.passAt = now.Add(passInterval)
}

func toMilliseconds(duration time.Duration) uint32 { return uint32(duration.Milliseconds()) }

// parseInterval bounds an interval that a peer promised.
func parseInterval(milliseconds uint32) time.Duration {
	return min(time.Duration(milliseconds)*time.Millisecond, IdleReportInterval)
}
