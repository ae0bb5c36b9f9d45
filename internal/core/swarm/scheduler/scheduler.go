// Package scheduler assigns the transfers that cross the rack uplinks of one
// site, so that each piece enters the site and each of its racks once.
//
// Members report what they hold, and receive leases: permissions to fetch one
// piece from one source. Between sites the exporting scheduler makes offers,
// which the importing scheduler turns into leases. Each question has one answer, in one file:
//
//   - What does the site need? Each piece once (demand.go), from a nearest site (route.go, slowrelay.go),
//     and again only if its holders cannot pass it on (blocked.go).
//   - Who is served next? The list at assignTransfers (assign.go).
//   - From where, and which piece? From the least loaded rack, its rarest (source.go).
//   - Between which servers? Few, and more while the uplink's queue is empty (gateway.go).
//   - How many transfers at once? What each link carries in about half a second (window.go).
//   - How much may they queue? What the uplink carries in a few milliseconds (budget.go).
//   - When is one repeated? As late as the remaining time allows (transfer.go).
//   - Who is too slow? Whoever will complete far later than another would (completion.go).
//     A source that is not in use has no estimate, and gets a trial (bypass.go, slowrelay.go).
//   - What may a member fetch without a lease? What the leases leave of the caps (permit.go).
//
// A large site is split into groups of racks, each with its own scheduler (group.go), linked by trees (stripe.go). A group treats
// every other group as a site, so "site" means a group except where it concerns site links.
//
// All state is soft: a new scheduler rebuilds it from one report per member,
// and two schedulers in one site cost duplicate transfers only. A Scheduler
// does no I/O, reads no clock and iterates in a defined order. It is not safe
// for concurrent use.
package scheduler

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// Config configures a Scheduler.
type Config struct {
	Self           topology.Member
	Fleet          *topology.Fleet
	Limits         Limits
	LimitsPosition record.Position // of the record that has Limits
	Predecessor    string          // the scheduler that this one succeeds, or ""
	Tuning         *tuning.Parameters
}

// An Envelope is a message that the caller must send to Peer.
type Envelope struct {
	Peer    string
	Message *swarmpb.Message
	// IsProbe is set if Peer has long been silent, so that the caller should try another route too.
	IsProbe bool
}

// Scheduler is the state of one site's leader.
type Scheduler struct {
	Config

	now       time.Time
	startedAt time.Time
	passAt    time.Time // earliest time of the next pass
	checkAt   time.Time
	needsPass bool
	timeout   time.Duration // of this node, which grows with its stalls
	isActive  bool          // some rack or remote site needs pieces, or did until recently
	// activeUntil lets the last importers be watched while their racks fetch from them.
	activeUntil time.Time

	groupName    string
	members      map[string]*member
	racks        []*rack
	remoteGroups []*remoteGroup
	groupsByRack map[topology.Location]*remoteGroup
	contents     []*content // in order of arrival
	contentsByID map[uint64]*content
	transfers    transferList
	tolerance    jitterTolerance

	// minRoundTripsUs has the least round trip from each site. An importer that starts under load cannot measure it.
	minRoundTripsUs map[string]uint32

	permitQueue []*member // with permit requests, the least recently served first
	// remoteEgress paces this site's share of the egress cap of the racks in other sites, for permits.
	remoteEgress window
	// unknownLink paces the permits for sources that Fleet lacks, whose site may be unknown too.
	unknownLink window
	// linkCaps pace the sum of this group's imports over each capped site link. They limit nothing else.
	linkCaps map[directedLink]*window

	caps            Limits // in force
	entryStallCount uint32 // orders the groups of a site by their latest stall as its entry group
	standbys        []*member
	uplinkCheckAt   time.Time
	isolatedAt      time.Time // last check that found no other site connected

	fastLocalImportAt, queuedImportAt time.Time // for hasSpareCapacity
	// queuedImportExcess is the number of transfers between this site's racks that had to wait, less the number that did not.
	queuedImportExcess int

	candidates pieceset.Candidates
	directed   []*member // with a pending directive
	outbox     []Envelope
	// workingPaths caches isSupplierWorking during one flushDirectives.
	workingPaths map[supplyPath]bool
}

// New returns a scheduler that announces itself in its first Advance.
func New(now time.Time, config Config) *Scheduler {
	s := &Scheduler{Config: config, startedAt: now, contentsByID: map[uint64]*content{}, linkCaps: map[directedLink]*window{}, workingPaths: map[supplyPath]bool{}}
	s.minRoundTripsUs = map[string]uint32{}
	s.SetFleet(now, config.Fleet)
	if predecessor := s.members[config.Predecessor]; predecessor != nil {
		predecessor.silentAt = now
	}
	return s
}

// SetFleet replaces the membership, keeping the state of unchanged members.
func (s *Scheduler) SetFleet(now time.Time, fleet *topology.Fleet) {
	s.now, s.checkAt, s.Fleet = now, now, fleet
	if self, isListed := fleet.FindMember(s.Self.Name); isListed {
		s.Self.Location = self.Location
	}
	s.rebuildRacks()
	s.rebuildRemoteGroups()
	s.applyCaps()
}

// HandleDisconnect discards what peer has reported, since deltas may be lost.
func (s *Scheduler) HandleDisconnect(now time.Time, peer string) {
	s.now = now
	if m := s.members[peer]; m != nil {
		s.disconnectMember(m)
	} else if site := s.findRemoteGroup(peer); site != nil && site.scheduler == peer {
		s.resetSession(site, "")
	}
}

// ExtendDeadlines discounts a period in which this process did not run, so
// that its own stall is not blamed on other nodes.
func (s *Scheduler) ExtendDeadlines(stall time.Duration) {
	for _, m := range s.members {
		m.silentAt = m.silentAt.Add(stall)
	}
	for _, site := range s.remoteGroups {
		site.silentAt = site.silentAt.Add(stall)
	}
	for t := range s.transfers.iterateAll() {
		t.startedAt = t.startedAt.Add(stall)
	}
}

// GetDeadline returns when Advance has work to do.
func (s *Scheduler) GetDeadline() time.Time {
	if s.needsPass && s.passAt.Before(s.checkAt) {
		return s.passAt
	}
	return s.checkAt
}

// Advance checks the timeouts that are due, and issues leases and offers. The
// returned messages are valid until the next call. timeout is how late a message
// of this node may be.
func (s *Scheduler) Advance(now time.Time, timeout time.Duration) []Envelope {
	if now.Before(s.GetDeadline()) {
		return nil
	}
	s.now, s.outbox, s.timeout = now, s.outbox[:0], timeout
	isCheckDue := !now.Before(s.checkAt)
	if isCheckDue {
		s.checkMembers()
		s.applyCaps()
		s.checkRemoteGroups()
		s.checkTransfers()
		s.checkContents()
		s.appointStandbys()
		s.checkOwnLinks()
		s.checkAt = now.Add(s.Tuning.RetryInterval)
	}
	s.runPass()
	s.grantPermits()
	if isCheckDue {
		s.sampleWindows()
	}
	s.flushDirectives()
	isUpdatePending := s.flushSiteUpdates()

	if activeCheckAt := now.Add(s.Tuning.CheckInterval); s.isActive && activeCheckAt.Before(s.checkAt) {
		s.checkAt = activeCheckAt
	}
	// Under a cap, the passage of time alone makes room for further leases.
	s.needsPass = isUpdatePending || (s.isActive && HasCap(s.caps))
	s.passAt = now.Add(s.Tuning.PassInterval)
	return s.outbox
}

// runPass fills the windows. Smaller contents go first, so that a fix or a
// manifest does not wait for a large release.
func (s *Scheduler) runPass() {
	var active []*content
	for _, c := range s.contents {
		if c.isActive || c.isChanged {
			if s.refreshContent(c); c.isActive {
				active = append(active, c)
			} else {
				s.declineOffers(c)
			}
		}
	}
	s.isActive = len(active) > 0 || s.transfers.count > 0 || len(s.permitQueue) > 0 || s.now.Before(s.activeUntil)
	slices.SortStableFunc(active, compareUrgency)
	for _, c := range active {
		if !s.isAwaitingLeader() {
			s.newPass(c, active).assignTransfers()
		}
		s.requestOffers(c)
		s.declineOffers(c)
	}
}

func (s *Scheduler) sendMessage(peer string, message *swarmpb.Message, isProbe bool) {
	s.outbox = append(s.outbox, Envelope{Peer: peer, Message: message, IsProbe: isProbe})
}

// isUnreachable reports whether a peer that has been silent since silentAt needs another route.
func (s *Scheduler) isUnreachable(silentAt time.Time) bool {
	return s.now.Sub(silentAt) > s.Tuning.SessionTimeout
}

// computeBatchInterval returns the least time between two messages of one peer to this scheduler.
func (s *Scheduler) computeBatchInterval() time.Duration {
	var fastest *window
	for _, r := range s.racks {
		if fastest == nil || r.ingress.capacity > fastest.capacity {
			fastest = &r.ingress
		}
	}
	if fastest == nil || fastest.latency < s.Tuning.MinQueueTime { // only transfers that wait show a capacity
		return s.Tuning.BatchInterval
	}
	seconds := float64(len(s.racks)+len(s.Fleet.ListSites())-1) * s.Tuning.BytesPerMessage / max(fastest.capacity, 1)
	return max(s.Tuning.BatchInterval, min(tuning.ScaleDuration(time.Second, seconds), s.Tuning.HeartbeatInterval))
}

// EncodeDuration converts duration to the milliseconds of a message.
func EncodeDuration(duration time.Duration) uint32 { return uint32(duration.Milliseconds()) }

// DecodeDuration converts the milliseconds of a peer's message, up to limit.
func DecodeDuration(milliseconds uint32, limit time.Duration) time.Duration {
	return min(time.Duration(milliseconds)*time.Millisecond, limit)
}
