package scheduler

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// queryRackCount is how many racks of a site are asked for its scheduler at a time.
const queryRackCount = 3

// A remoteGroup is another group, of this site or another, represented by its scheduler.
type remoteGroup struct {
	name        string // of the Group
	siteName    string
	racks       []topology.Location
	link        *window       // from it; the groups of another site share one
	sharesLink  bool          // link belongs to an earlier group
	baseLatency time.Duration // lowest of a transfer from it
	// firstHop is the linked site through which a shortest route reaches this one, or nil.
	firstHop                 *remoteGroup
	routeCaps                []*window // the Scheduler.linkCaps of all shortest routes from it
	importSources, importers []string  // according to its latest update
	bypassedContents         []uint64  // likewise
	hasSpareCapacity         bool      // likewise

	scheduler   string // "" if unknown
	inventory   pieceset.Inventory
	silentAt    time.Time
	connectedAt time.Time // latest check that found a session, or when the site became known
	queryAt     time.Time
	queryCount  int

	advertised map[uint64]*advertisement // by content
	update     *swarmpb.SiteUpdate       // pending, or nil
	updatedAt  time.Time
	interval   time.Duration // promised in the last update
	pacer      Pacer
}

// An advertisement is what a remote site has been told about one content.
type advertisement struct {
	pieceset.Holding

	version int
}

// A groupContent is a remote group's state for one content.
type groupContent struct {
	receiver

	site               *remoteGroup
	relayMonitor       relayMonitor
	waitingCount       int            // offers to it that it has not accepted; computed in each pass
	offers             []waitingOffer // from it
	requestedCount     int            // the offer limit that it gets
	isNearest          bool
	otherStripes       uint8 // that this group gets from other groups
	isPermitted        bool  // it is in this site, or this group is the entry group
	hasRequestedOffers bool  // either end has, recently
	offersRequestedAt  time.Time
}

// isSuspended reports whether the site neither has nor downloads the whole content.
func (state *groupContent) isSuspended() bool {
	return !state.IsDownloading && !state.HasSeed && !state.Pieces.All()
}

func (c *content) findGroup(site *remoteGroup) *groupContent { return c.statesByGroup[site] }

// linkGroupContent makes c.sites agree with site's inventory.
func (s *Scheduler) linkGroupContent(site *remoteGroup, c *content) {
	c.isChanged, s.needsPass = true, true
	switch holding, state := site.inventory.FindHolding(c.id, c.pieceCount), c.findGroup(site); {
	case holding != nil && state != nil:
		state.Holding = holding
	case holding != nil:
		state = &groupContent{receiver: newReceiver(c, holding), site: site}
		state.isSibling = s.isSibling(site)
		c.sites, c.statesByGroup[site] = append(c.sites, state), state
	case state != nil:
		s.cancelTransfers(func(t *transfer) bool { return t.receiver == &state.receiver })
		c.sites = slices.DeleteFunc(c.sites, func(other *groupContent) bool { return other == state })
		delete(c.statesByGroup, site)
	}
}

func (s *Scheduler) rebuildRemoteGroups() {
	previous := s.remoteGroups
	s.remoteGroups, s.groupsByRack = nil, map[topology.Location]*remoteGroup{}
	for _, siteName := range s.Fleet.ListSites() {
		for _, group := range ListGroups(s.Fleet, siteName, s.Tuning.MaxGroupRackCount) {
			if siteName == s.Self.Site && (group.Name == siteName || slices.Contains(group.Racks, s.Self.Location)) {
				s.groupName = group.Name
				continue
			}
			site := &remoteGroup{name: group.Name, siteName: siteName, connectedAt: s.now, link: new(s.newWindow(initialRackCount, s.Tuning.PathGain))}
			if index := slices.IndexFunc(previous, func(other *remoteGroup) bool { return other.siteName == siteName && other.name == group.Name }); index >= 0 {
				site = previous[index]
				previous = slices.Delete(previous, index, index+1)
			}
			site.racks, s.remoteGroups = group.Racks, append(s.remoteGroups, site)
			for _, location := range group.Racks {
				s.groupsByRack[location] = site
			}
		}
	}
	for _, site := range previous {
		s.resetSession(site, "")
	}
	firstHops := s.searchSites(func(string) bool { return true })
	for _, site := range s.remoteGroups {
		if other, isListed := s.Fleet.FindMember(site.scheduler); isListed && s.groupsByRack[other.Location] != site {
			s.resetSession(site, "")
		}
		first := s.findFirstGroup(site.siteName)
		if site.sharesLink = site != first && !s.isSibling(site); site.sharesLink {
			site.link = first.link
		}
		site.firstHop = nil
		if name := firstHops[site.siteName]; name != site.siteName {
			site.firstHop = s.findFirstGroup(name)
		}
	}
}

// listRouteWindows returns the windows of the route from site.
func (site *remoteGroup) listRouteWindows() []*window {
	if site.firstHop != nil {
		return append([]*window{site.link, site.firstHop.link}, site.routeCaps...)
	}
	return append([]*window{site.link}, site.routeCaps...)
}

// countFreeSlots returns how many more transfers the route from site admits.
func (site *remoteGroup) countFreeSlots(now time.Time) int {
	if isAnyAtCap(now, site.routeCaps) {
		return 0
	}
	if site.firstHop != nil {
		return min(site.link.countFreeSlots(now), site.firstHop.link.countFreeSlots(now))
	}
	return site.link.countFreeSlots(now)
}

// findRemoteGroup returns nil unless peer is a member of another site.
func (s *Scheduler) findRemoteGroup(peer string) *remoteGroup {
	node, _ := s.Fleet.FindMember(peer)
	return s.groupsByRack[node.Location]
}

// findFirstGroup returns the first remote group of the site called name, or nil.
func (s *Scheduler) findFirstGroup(name string) *remoteGroup {
	if index := slices.IndexFunc(s.remoteGroups, func(site *remoteGroup) bool { return site.siteName == name }); index >= 0 {
		return s.remoteGroups[index]
	}
	return nil
}

// resetSession voids the offers in both directions and what site has advertised.
// Leases that are already running continue.
func (s *Scheduler) resetSession(site *remoteGroup, scheduler string) {
	site.scheduler, site.inventory, site.update = scheduler, pieceset.Inventory{}, nil
	site.importSources, site.importers, site.bypassedContents = nil, nil, nil
	for _, c := range s.contents {
		s.linkGroupContent(site, c)
	}
}

// sendSnapshot starts a session with site's scheduler.
func (s *Scheduler) sendSnapshot(site *remoteGroup, needsSnapshot bool) {
	site.advertised, s.needsPass = map[uint64]*advertisement{}, true
	site.update = &swarmpb.SiteUpdate{Have: &swarmpb.Have{IsSnapshot: true}, NeedsSnapshot: needsSnapshot}
}

// HandleRedirect contacts the scheduler that peer, in another site, follows.
func (s *Scheduler) HandleRedirect(now time.Time, peer, scheduler string) {
	s.now = now
	site := s.findRemoteGroup(peer)
	if site == nil || s.findRemoteGroup(scheduler) != site || scheduler == site.scheduler || (site.inventory.HasSnapshot() && peer != site.scheduler) {
		return
	}
	s.resetSession(site, scheduler)
	site.silentAt = now.Add(s.Tuning.SessionTimeout)
	s.sendSnapshot(site, true)
}

// HandleSiteUpdate applies a message from another site's scheduler.
func (s *Scheduler) HandleSiteUpdate(now time.Time, peer string, update *swarmpb.SiteUpdate) {
	s.now = now
	site := s.findRemoteGroup(peer)
	switch {
	case site == nil:
		return
	case update.GetHave().GetIsSnapshot():
		needsSnapshot := update.GetNeedsSnapshot() || peer != site.scheduler || site.update.GetHave().GetIsSnapshot()
		if s.resetSession(site, peer); needsSnapshot {
			s.sendSnapshot(site, false)
		}
	case !site.inventory.HasSnapshot():
		s.HandleRedirect(now, peer, peer)
		return
	case peer != site.scheduler:
		return
	}
	site.silentAt = now.Add(DecodeDuration(update.GetTimeoutMs(), 3*s.Tuning.IdleInterval))
	site.importSources = update.GetImportSources()[:min(len(update.GetImportSources()), len(s.remoteGroups))]
	site.importers = update.GetImporters()[:min(len(update.GetImporters()), len(s.remoteGroups))]
	site.bypassedContents = update.GetBypassedContents()[:min(len(update.GetBypassedContents()), len(s.contents))]
	site.hasSpareCapacity = update.GetHasSpareCapacity()
	for _, entry := range site.inventory.ApplyHave(update.GetHave()) {
		if c := s.contentsByID[entry.GetContent()]; c != nil {
			s.linkGroupContent(site, c)
		}
	}
	for _, result := range update.GetResults() {
		s.handleResult(result, nil, site)
	}
	s.chargeRemotePermits(update.GetPermits())
	for _, offer := range update.GetOffers() {
		s.queueOffer(site, offer)
		s.needsPass = true
	}
}

func (s *Scheduler) checkRemoteGroups() {
	if !slices.ContainsFunc(s.remoteGroups, func(site *remoteGroup) bool { return site.inventory.HasSnapshot() }) {
		s.isolatedAt = s.now
	}
	for _, site := range s.remoteGroups {
		if site.inventory.HasSnapshot() {
			site.connectedAt = s.now
		}
		if site.scheduler != "" && s.now.After(site.silentAt) {
			s.resetSession(site, "")
		}
		if site.scheduler == "" && !s.now.Before(site.queryAt) {
			s.queryScheduler(site)
		}
	}
}

// queryScheduler asks one member in each of a few racks of site for its
// scheduler, and different members each time.
func (s *Scheduler) queryScheduler(site *remoteGroup) {
	racks := site.racks
	for offset := range min(len(racks), queryRackCount) {
		members := s.Fleet.ListRackMembers(racks[(site.queryCount+offset)%len(racks)])
		query := &swarmpb.Message{Kind: &swarmpb.Message_Query{Query: &swarmpb.Query{}}}
		s.sendMessage(members[site.queryCount%len(members)].Name, query, s.isUnreachable(site.connectedAt))
	}
	site.queryCount++
	site.queryAt = s.now.Add(s.Tuning.RetryInterval)
}

// getUpdate returns the message that site gets as soon as its pacer allows.
func (site *remoteGroup) getUpdate() *swarmpb.SiteUpdate {
	if site.update == nil {
		site.update = &swarmpb.SiteUpdate{}
	}
	return site.update
}

func (site *remoteGroup) addHoldings(entry *swarmpb.Holdings) {
	update := site.getUpdate()
	if update.Have == nil {
		update.Have = &swarmpb.Have{}
	}
	update.Have.Holdings = append(update.Have.Holdings, entry)
}

func (site *remoteGroup) addResult(result *swarmpb.Result) {
	if site.inventory.HasSnapshot() {
		update := site.getUpdate()
		update.Results = append(update.Results, result)
	}
}

// withdrawContent tells site that no member shares c any more.
func (site *remoteGroup) withdrawContent(c *content) {
	if site.advertised[c.id] != nil && site.scheduler != "" {
		delete(site.advertised, c.id)
		site.addHoldings(&swarmpb.Holdings{Content: c.id, IsRemoved: true})
	}
}

// flushSiteUpdates reports whether an update still waits for its pacer.
func (s *Scheduler) flushSiteUpdates() (isPending bool) {
	for _, site := range s.remoteGroups {
		interval := s.Tuning.IdleInterval
		if s.isActive && (s.sharesLinkCaps() || slices.ContainsFunc(s.contents, func(c *content) bool { return s.needsProgress(c, site) })) {
			interval = max(s.Tuning.HeartbeatInterval, 3*s.computeBatchInterval())
		}
		isDue := site.update != nil || s.now.Sub(site.updatedAt) >= min(interval, site.interval) || interval < site.interval
		if site.scheduler == "" || (!isDue && !slices.ContainsFunc(s.contents, site.needsAdvertisement)) {
			continue
		}
		if s.now.Before(site.pacer.GetReadyTime()) {
			isPending = true
			continue
		}
		for _, c := range s.contents {
			site.advertiseContent(c, s.needsProgress(c, site))
		}
		update := site.getUpdate()
		update.TimeoutMs = EncodeDuration(interval + s.Tuning.SessionTimeout + s.timeout)
		update.ImportSources, update.Importers = s.listImportSources(), s.listImporters()
		update.BypassedContents, update.HasSpareCapacity = s.listBypassedContents(site), s.hasSpareCapacity()
		site.update, site.updatedAt, site.interval = nil, s.now, interval
		site.pacer.AddMessage(s.now, s.computeBatchInterval())
		isProbe := update.GetNeedsSnapshot() && s.isUnreachable(site.connectedAt)
		s.sendMessage(site.scheduler, &swarmpb.Message{Kind: &swarmpb.Message_SiteUpdate{SiteUpdate: update}}, isProbe)
	}
	return isPending
}

// getRequestedCount returns the offer limit that site gets for c.
func (site *remoteGroup) getRequestedCount(c *content) int {
	if state := c.findGroup(site); state != nil && c.advertised.IsDownloading {
		return state.requestedCount
	}
	return 0
}

// needsAdvertisement reports whether a change of c should not wait for the next heartbeat.
func (site *remoteGroup) needsAdvertisement(c *content) bool {
	sent := site.advertised[c.id]
	return sent == nil || (sent.version != c.version &&
		(site.getRequestedCount(c) > 2*sent.OfferLimit || sent.KnownCount != c.advertised.KnownCount || sent.IsDownloading != c.advertised.IsDownloading ||
			sent.HasSeed != c.advertised.HasSeed || sent.EntryStallCount != c.advertised.EntryStallCount))
}

func (site *remoteGroup) advertiseContent(c *content, needsProgress bool) {
	sent := site.advertised[c.id]
	if sent != nil && sent.version == c.version {
		return
	}
	current := c.advertised
	if sent != nil && current.IsDownloading && !needsProgress {
		current.Pieces = sent.Pieces
	}
	current.OfferLimit, current.IsSeedExhausted = site.getRequestedCount(c), c.isSeedExhausted(site)
	if current.OfferLimit > 0 {
		current.DeferredStripes = c.getDeferredStripes(c.findGroup(site))
	}
	if sent == nil || sent.IsDownloading != current.IsDownloading || sent.BaseRank != current.BaseRank || sent.HasSeed != current.HasSeed ||
		!slices.Equal(sent.SourceSites, current.SourceSites) {
		site.addHoldings(pieceset.EncodeHolding(c.id, &current))
	} else if !sent.Pieces.Equal(current.Pieces) || sent.OfferLimit != current.OfferLimit || sent.KnownCount != current.KnownCount ||
		sent.IsSeedExhausted != current.IsSeedExhausted || sent.DeferredStripes != current.DeferredStripes || sent.EntryStallCount != current.EntryStallCount ||
		sent.Priority != current.Priority {
		entry := pieceset.EncodeDelta(c.id, &current, pieceset.Encode(current.Pieces.Difference(sent.Pieces).EachSet()))
		entry.RemovedRuns = pieceset.Encode(sent.Pieces.Difference(current.Pieces).EachSet())
		site.addHoldings(entry)
	}
	current.Pieces = current.Pieces.Clone()
	site.advertised[c.id] = &advertisement{Holding: current, version: c.version}
}
