package scheduler

import (
	"errors"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	activeUpdateInterval = 200 * time.Millisecond
	idleUpdateInterval   = 3 * time.Second
	// queryInterval spaces the attempts to find another site's scheduler.
	queryInterval = 400 * time.Millisecond
	// distantSiteDelay is how long adjacent sites must have offered nothing
	// before pieces are routed through a site without being stored there.
	distantSiteDelay = 3 * time.Second

	linkReserve = 8 // offers to a site before any has completed
	// linkGain lets offers wait at the importing site, so that it always has one.
	linkGain = 1.5
)

// A remoteSite is another site, represented by its scheduler.
type remoteSite struct {
	site       string
	isAdjacent bool

	scheduler   string // "" if unknown
	isConnected bool   // its snapshot has arrived
	silentAt    time.Time
	queryAt     time.Time
	queryCount  int

	contents map[uint64]*remoteContent // what it told us
	told     map[uint64]bool           // by content: the needs_offers that we last sent
	update   *swarmpb.SiteUpdate       // pending, or nil
	updateAt time.Time
	interval time.Duration // promised in the last update

	link        window // toward it
	baseLatency time.Duration
	importCount int              // leases from it
	offers      []*offer         // made to it
	received    []*swarmpb.Offer // from it, not yet leased, in piece order
}

// A remoteContent is another site's state for one content.
type remoteContent struct {
	claimed     *bitset.BitSet // held or being imported there
	offered     *bitset.BitSet // by us, and outstanding
	needsOffers bool
}

func (n *remoteSite) findContent(c *content) *remoteContent {
	if remote := n.contents[c.id]; remote != nil && remote.claimed.Len() == c.pieceCount {
		return remote
	}
	return nil
}

func (n *remoteSite) getUpdate() *swarmpb.SiteUpdate {
	if n.update == nil {
		n.update = &swarmpb.SiteUpdate{}
	}
	return n.update
}

// observeLatency keeps the lowest latency of a transfer between the two sites.
func (n *remoteSite) observeLatency(latency time.Duration) {
	if n.baseLatency == 0 || latency < n.baseLatency {
		n.baseLatency = latency
	}
}

func (s *Scheduler) rebuildRemoteSites() {
	previous := s.remoteSites
	s.remoteSites = nil
	for _, site := range s.Fleet.Sites() {
		if site == s.Self.Site {
			continue
		}
		n := &remoteSite{site: site, link: window{reserve: linkReserve, gain: linkGain}}
		if index := slices.IndexFunc(previous, func(n *remoteSite) bool { return n.site == site }); index >= 0 {
			n = previous[index]
			previous = slices.Delete(previous, index, index+1)
		}
		n.isAdjacent = s.isAdjacent(site)
		s.remoteSites = append(s.remoteSites, n)
	}
	for _, n := range previous {
		s.resetRemoteSite(n)
	}
}

// isAdjacent reports whether site is linked to this one directly, or through
// sites that have no members and so cannot relay.
func (s *Scheduler) isAdjacent(site string) bool {
	reached := []string{s.Self.Site}
	for index := 0; index < len(reached); index++ {
		if s.Fleet.AreLinked(reached[index], site) {
			return true
		}
		for _, link := range s.Fleet.SiteLinks() {
			for _, end := range []string{link.A, link.B} {
				if s.Fleet.AreLinked(reached[index], end) && len(s.Fleet.ListRacks(end)) == 0 && !slices.Contains(reached, end) {
					reached = append(reached, end)
				}
			}
		}
	}
	return false
}

func (s *Scheduler) findRemoteSite(peer string) *remoteSite {
	node, _ := s.Fleet.FindMember(peer)
	if index := slices.IndexFunc(s.remoteSites, func(n *remoteSite) bool { return n.site == node.Site }); index >= 0 {
		return s.remoteSites[index]
	}
	return nil
}

// resetRemoteSite voids the offers in both directions and what n has told us.
// Leases that are already running continue.
func (s *Scheduler) resetRemoteSite(n *remoteSite) {
	s.endOffers(n, func(*offer) bool { return true })
	n.isConnected, n.contents, n.received, n.update = false, nil, nil, nil
	s.needsPass = true
}

func (s *Scheduler) disconnectRemoteSite(n *remoteSite) {
	s.resetRemoteSite(n)
	n.scheduler = ""
}

// sendSnapshot starts a session with n's scheduler.
func (s *Scheduler) sendSnapshot(n *remoteSite, needsSnapshot bool) {
	n.told = map[uint64]bool{}
	n.update = &swarmpb.SiteUpdate{IsSnapshot: true, NeedsSnapshot: needsSnapshot}
	s.needsPass = true
}

// HandleRedirect contacts the scheduler that peer, in another site, follows.
func (s *Scheduler) HandleRedirect(now time.Time, peer, scheduler string) {
	s.now = now
	n := s.findRemoteSite(peer)
	if n == nil || s.findRemoteSite(scheduler) != n || scheduler == n.scheduler || (n.isConnected && peer != n.scheduler) {
		return
	}
	s.resetRemoteSite(n)
	n.scheduler, n.silentAt = scheduler, now.Add(2*silenceMargin)
	s.sendSnapshot(n, true)
}

// HandleSiteUpdate applies a message from another site's scheduler.
func (s *Scheduler) HandleSiteUpdate(now time.Time, peer string, update *swarmpb.SiteUpdate) {
	s.now = now
	n := s.findRemoteSite(peer)
	switch {
	case n == nil:
		return
	case update.GetIsSnapshot():
		pending := n.update
		s.resetRemoteSite(n)
		n.isConnected, n.contents = true, map[uint64]*remoteContent{}
		if update.GetNeedsSnapshot() || peer != n.scheduler || pending.GetIsSnapshot() {
			s.sendSnapshot(n, false)
		}
		n.scheduler = peer
	case !n.isConnected:
		s.HandleRedirect(now, peer, peer)
		return
	case peer != n.scheduler:
		return
	}
	n.silentAt = now.Add(parseInterval(update.GetIntervalMs()) + silenceMargin)
	// Each content can be removed and added in one update.
	for _, holdings := range update.GetHoldings()[:min(len(update.GetHoldings()), 2*maxRemoteContentCount)] {
		s.applySiteHoldings(n, holdings)
	}
	for _, result := range update.GetResults() {
		s.handleOfferResult(n, result)
	}
	s.queueOffers(n, update.GetOffers())
	s.needsPass = s.needsPass || len(update.GetHoldings())+len(update.GetResults())+len(update.GetOffers()) > 0
}

func (s *Scheduler) applySiteHoldings(n *remoteSite, holdings *swarmpb.SiteHoldings) {
	id := holdings.GetContent()
	if holdings.GetIsRemoved() || holdings.GetPieceCount() > 0 {
		s.endOffers(n, func(o *offer) bool { return o.content.id == id })
		delete(n.contents, id)
	}
	if count := uint(holdings.GetPieceCount()); count > 0 && count <= pieceset.MaxPieceCount && len(n.contents) < maxRemoteContentCount {
		n.contents[id] = &remoteContent{claimed: bitset.New(count), offered: bitset.New(count)}
	}
	if remote := n.contents[id]; remote != nil {
		err := errors.Join(
			pieceset.Apply(remote.claimed, holdings.GetAddedRuns(), true),
			pieceset.Apply(remote.claimed, holdings.GetRemovedRuns(), false),
		)
		remote.needsOffers = holdings.GetNeedsOffers() && err == nil
	}
}

func (s *Scheduler) checkRemoteSites() {
	if !slices.ContainsFunc(s.contents, func(c *content) bool { return c.needsOffers && !c.claimed.All() }) {
		s.localOfferAt = s.now
	}
	if !slices.ContainsFunc(s.remoteSites, func(n *remoteSite) bool { return n.isConnected }) {
		s.isolatedAt = s.now
	}
	for _, n := range s.remoteSites {
		if n.scheduler != "" && s.now.After(n.silentAt) {
			s.disconnectRemoteSite(n)
		}
		if n.scheduler == "" && !s.now.Before(n.queryAt) && s.shouldImportFrom(n) {
			s.queryScheduler(n)
		}
		if n.isAdjacent && len(n.received) > 0 {
			s.localOfferAt = s.now
		}
		s.expireOffers(n)
	}
}

func (s *Scheduler) shouldImportFrom(n *remoteSite) bool {
	return n.isAdjacent || s.now.Sub(s.localOfferAt) > distantSiteDelay
}

// queryScheduler asks one member in each of a few racks of n for its
// scheduler, and different members each time.
func (s *Scheduler) queryScheduler(n *remoteSite) {
	racks := s.Fleet.ListRacks(n.site)
	for offset := range min(len(racks), 3) {
		members := s.Fleet.ListRackMembers(racks[(n.queryCount+offset)%len(racks)])
		s.Send(members[n.queryCount%len(members)].Name, &swarmpb.Message{Kind: &swarmpb.Message_Query{Query: &swarmpb.Query{}}})
	}
	n.queryCount++
	n.queryAt = s.now.Add(queryInterval)
}

// withdrawContent tells the other sites that no member shares c any more.
func (s *Scheduler) withdrawContent(c *content) {
	for _, n := range s.remoteSites {
		s.endOffers(n, func(o *offer) bool { return o.content == c })
		if _, wasTold := n.told[c.id]; wasTold {
			delete(n.told, c.id)
			update := n.getUpdate()
			update.Holdings = append(update.Holdings, &swarmpb.SiteHoldings{Content: c.id, IsRemoved: true})
		}
	}
}

func (s *Scheduler) flushSiteUpdates() {
	for _, c := range s.contents {
		added := pieceset.Encode(pieceset.Subtract(c.scratch, c.claimed, c.advertised).EachSet())
		removed := pieceset.Encode(pieceset.Subtract(c.scratch, c.advertised, c.claimed).EachSet())
		c.claimed.Copy(c.advertised)
		for _, n := range s.remoteSites {
			if n.scheduler != "" {
				s.advertiseContent(n, c, added, removed)
			}
		}
	}
	interval := idleUpdateInterval
	if s.isActive {
		interval = activeUpdateInterval
	}
	for _, n := range s.remoteSites {
		if n.scheduler == "" || (n.update == nil && s.now.Before(n.updateAt) && interval >= n.interval) {
			continue
		}
		update := n.getUpdate()
		// The promise allows for the wait until the check that sends the heartbeat.
		update.IntervalMs = toMilliseconds(interval + interval/2)
		n.update, n.updateAt, n.interval = nil, s.now.Add(interval), interval
		s.Send(n.scheduler, &swarmpb.Message{Kind: &swarmpb.Message_SiteUpdate{SiteUpdate: update}})
	}
}

func (s *Scheduler) advertiseContent(n *remoteSite, c *content, added, removed []uint32) {
	holdings := &swarmpb.SiteHoldings{
		Content: c.id, AddedRuns: added, RemovedRuns: removed,
		NeedsOffers: c.needsOffers && s.shouldImportFrom(n),
	}
	neededOffers, wasTold := n.told[c.id]
	if !wasTold {
		holdings.PieceCount = uint32(c.pieceCount)
		holdings.AddedRuns, holdings.RemovedRuns = pieceset.Encode(c.claimed.EachSet()), nil
	} else if len(added)+len(removed) == 0 && neededOffers == holdings.GetNeedsOffers() {
		return
	}
	n.told[c.id] = holdings.GetNeedsOffers()
	update := n.getUpdate()
	update.Holdings = append(update.Holdings, holdings)
}
