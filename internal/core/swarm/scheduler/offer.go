package scheduler

import (
	"cmp"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	// offerTimeout frees an offer whose result was lost or is very late.
	offerTimeout = 3 * time.Second
	// lookaheadFactor times a link's window is how far past its oldest missing
	// piece a site is offered pieces. A slow site falls out of that range, and
	// stops being the first to receive a piece.
	lookaheadFactor = 8
	// A site that lacks behindFactor windows of our pieces is not getting them
	// from the site that we sent them to.
	behindFactor = 3
)

// An offer is one piece that another site may fetch from one of our members.
type offer struct {
	content  *content
	piece    uint
	source   *member
	madeAt   time.Time
	isRepeat bool // the piece had been exported before

	link, egress reservation
}

// An exportTarget is a site that takes part in one pass.
type exportTarget struct {
	*remoteSite

	remote     *remoteContent
	candidates []uint // oldest first
	isBehind   bool
}

// makeOffers offers other sites the oldest pieces that they lack.
//
// Pieces that have not left this site yet go first, each to one site, which
// passes it on. A piece leaves again only on spare egress, or for a site that is behind.
// The core has no uplink to spare, so it offers everything to every site.
func (s *Scheduler) makeOffers(c *content) {
	var targets []*exportTarget
	for _, n := range s.remoteSites {
		remote := n.findContent(c)
		if remote == nil || !remote.needsOffers {
			continue
		}
		s.isActive = true
		if n.link.hasRoom(s.now) {
			size := n.link.computeSize(s.now)
			missing := pieceset.Subtract(c.scratch, c.available, remote.claimed, remote.offered)
			target := &exportTarget{remoteSite: n, remote: remote, isBehind: int(missing.Count()) > behindFactor*size}
			missing.InPlaceUnion(c.unsent)
			target.candidates = listOldest(missing, lookaheadFactor*size)
			targets = append(targets, target)
		}
	}
	if len(targets) == 0 {
		return
	}
	computeCost := func(t *exportTarget) float64 { return t.link.estimateWait(s.now) }
	sources := s.listSourceRacks(c, nil)
	for _, isRepeatAllowed := range []bool{false, true} {
		nextIndexes := map[*exportTarget]int{}
		serveInTurn(targets, computeCost, func(t *exportTarget) bool {
			if len(sources) == 0 || !t.link.hasRoom(s.now) {
				return false
			}
			for index, piece := range t.candidates[nextIndexes[t]:] {
				if source := s.chooseExporter(c, t, piece, sources, isRepeatAllowed); source != nil {
					s.offerPiece(c, t, piece, source)
					nextIndexes[t] += index + 1
					sources = s.listSourceRacks(c, nil)
					return true
				}
			}
			return false
		})
	}
}

func listOldest(set *bitset.BitSet, limit int) []uint {
	if set.None() {
		return nil
	}
	_, pieces := set.NextSetMany(0, make([]uint, limit))
	return pieces
}

// chooseExporter returns the member that should send piece to t, or nil.
func (s *Scheduler) chooseExporter(c *content, t *exportTarget, piece uint, sources []*view, isRepeatAllowed bool) *member {
	if t.remote.offered.Test(piece) {
		return nil
	}
	if c.exported.Test(piece) && !c.unsent.Test(piece) && (!isRepeatAllowed || !t.isBehind) {
		// The sources are ordered by load, so the core and those with spare egress are first.
		end := slices.IndexFunc(sources, func(v *view) bool { return !v.rack.IsCore() && (!isRepeatAllowed || !v.rack.hasSpareEgress()) })
		if end >= 0 {
			sources = sources[:end]
		}
	}
	return s.chooseSource(c, piece, sources)
}

func (s *Scheduler) offerPiece(c *content, t *exportTarget, piece uint, source *member) {
	t.offers = append(t.offers, &offer{
		content: c, piece: piece, source: source, madeAt: s.now, isRepeat: c.exported.Test(piece),
		link:   t.link.admit(s.now, c.expectedBytes, s.Limits.SiteLinkBitsPerSecond),
		egress: source.rack.admitEgress(s.now, c.expectedBytes, s.Limits),
	})
	t.remote.offered.Set(piece)
	c.exported.Set(piece)
	source.uploads.inFlight++
	s.markBusy(source)
	update := t.getUpdate()
	update.Offers = append(update.Offers, &swarmpb.Offer{
		Lease:      &swarmpb.Lease{Content: c.id, Piece: uint32(piece), Source: source.Name},
		IsFromCore: source.IsCore(),
	})
	c.unsent.Clear(piece)
}

func (s *Scheduler) endOffer(n *remoteSite, o *offer, status swarmpb.Status, wireBytes uint32) {
	if remote := n.findContent(o.content); remote != nil {
		remote.offered.Clear(o.piece)
	}
	if wireBytes > 0 {
		n.observeLatency(s.now.Sub(o.madeAt))
		o.content.observeWireBytes(wireBytes)
	}
	if wireBytes == 0 && !o.isRepeat {
		o.content.exported.Clear(o.piece)
	}
	o.link.release(s.now, status, wireBytes, n.baseLatency)
	o.egress.release(s.now, status, wireBytes, n.baseLatency)
	s.endUpload(o.source, o.madeAt, status)
	s.needsPass = true
}

// endOffers voids the offers to n that shouldEnd selects.
func (s *Scheduler) endOffers(n *remoteSite, shouldEnd func(*offer) bool) {
	n.offers = slices.DeleteFunc(n.offers, func(o *offer) bool {
		isEnded := shouldEnd(o)
		if isEnded {
			s.endOffer(n, o, swarmpb.Status_STATUS_DECLINED, 0)
		}
		return isEnded
	})
}

// expireOffers voids the offers to n that are older than offerTimeout. Their
// transfers may still be running, so they stay charged against the caps.
func (s *Scheduler) expireOffers(n *remoteSite) {
	s.endOffers(n, func(o *offer) bool {
		isExpired := s.now.Sub(o.madeAt) > offerTimeout
		if isExpired {
			o.link.byteCount, o.egress.byteCount = 0, 0
		}
		return isExpired
	})
}

func (s *Scheduler) handleOfferResult(n *remoteSite, result *swarmpb.Result) {
	index := slices.IndexFunc(n.offers, func(o *offer) bool {
		return o.content.id == result.GetContent() && o.piece == uint(result.GetPiece()) && o.source.Name == result.GetSource()
	})
	if index >= 0 {
		s.endOffer(n, n.offers[index], result.GetStatus(), result.GetWireBytes())
		n.offers = slices.Delete(n.offers, index, index+1)
	} else if source := s.members[result.GetSource()]; source != nil {
		// The offer has expired, which a source that stalls makes likely.
		s.judgeSource(source, s.now.Add(-offerTimeout), result.GetStatus())
	}
}

// queueOffers keeps n's offers until a rack has room. A repeated offer
// replaces the earlier one.
func (s *Scheduler) queueOffers(n *remoteSite, offers []*swarmpb.Offer) {
	for _, received := range offers {
		index, isRepeated := slices.BinarySearchFunc(n.received, received, compareOffers)
		c := s.findContent(received.GetLease().GetContent())
		switch {
		case isRepeated:
			n.received[index] = received
		case c != nil && uint(received.GetLease().GetPiece()) < c.pieceCount && len(n.received) < 2*maxWindow:
			n.received = slices.Insert(n.received, index, received)
		}
	}
	if n.isAdjacent && len(offers) > 0 {
		s.localOfferAt = s.now
	}
}

func compareOffers(a, b *swarmpb.Offer) int {
	return cmp.Or(
		cmp.Compare(a.GetLease().GetPiece(), b.GetLease().GetPiece()),
		cmp.Compare(a.GetLease().GetContent(), b.GetLease().GetContent()),
	)
}

// answerOffer sends the outcome of n's offer. If the source failed, its other
// offers would fail too, and are returned.
func (s *Scheduler) answerOffer(n *remoteSite, offered *swarmpb.Lease, status swarmpb.Status, wireBytes uint32) {
	n.addResult(offered, status, wireBytes)
	if status >= swarmpb.Status_STATUS_SOURCE_FAILED { // or late, or silent
		n.returnOffers(func(l *swarmpb.Lease) bool { return l.GetSource() == offered.GetSource() })
	}
}

func (n *remoteSite) addResult(offered *swarmpb.Lease, status swarmpb.Status, wireBytes uint32) {
	if n.isConnected {
		update := n.getUpdate()
		update.Results = append(update.Results, &swarmpb.Result{
			Content: offered.GetContent(), Piece: offered.GetPiece(), Source: offered.GetSource(), Status: status, WireBytes: wireBytes,
		})
	}
}

func (n *remoteSite) returnOffers(shouldReturn func(*swarmpb.Lease) bool) {
	n.received = slices.DeleteFunc(n.received, func(received *swarmpb.Offer) bool {
		isReturned := shouldReturn(received.GetLease())
		if isReturned {
			n.addResult(received.GetLease(), swarmpb.Status_STATUS_DECLINED, 0)
		}
		return isReturned
	})
}

// declineOffers returns the offers of pieces that the site no longer needs.
func (s *Scheduler) declineOffers(c *content) {
	for _, n := range s.remoteSites {
		n.returnOffers(func(l *swarmpb.Lease) bool {
			return l.GetContent() == c.id && (!c.needsOffers || c.claimed.Test(uint(l.GetPiece())))
		})
	}
}

// acceptOffer leases to v's rack the oldest offer of the best site: one that
// offers from its core, or else the least busy.
func (s *Scheduler) acceptOffer(c *content, v *view) bool {
	var best *swarmpb.Offer
	var bestRemoteSite *remoteSite
	for _, n := range s.remoteSites {
		index := slices.IndexFunc(n.received, func(received *swarmpb.Offer) bool {
			piece := uint(received.GetLease().GetPiece())
			return received.GetLease().GetContent() == c.id && !c.claimed.Test(piece) && !v.present.Test(piece)
		})
		if index >= 0 && (best == nil || computeOfferCost(n, n.received[index]) < computeOfferCost(bestRemoteSite, best)) {
			best, bestRemoteSite = n.received[index], n
		}
	}
	if best == nil {
		return false
	}
	piece, sourceName := uint(best.GetLease().GetPiece()), best.GetLease().GetSource()
	importer := s.chooseImporter(c, v, piece, sourceName)
	if importer == nil {
		return false
	}
	index := slices.Index(bestRemoteSite.received, best)
	bestRemoteSite.received = slices.Delete(bestRemoteSite.received, index, index+1)
	s.issueLease(&lease{content: c, view: v, piece: piece, importer: importer, sourceName: sourceName, remoteSite: bestRemoteSite})
	return true
}

func computeOfferCost(n *remoteSite, offered *swarmpb.Offer) int {
	if offered.GetIsFromCore() {
		return 0
	}
	return 1 + n.importCount
}
