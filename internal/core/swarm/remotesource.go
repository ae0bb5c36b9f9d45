package swarm

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/topology"
)

const (
	// maxRemoteDepth bounds the requests in flight to one remote source.
	maxRemoteDepth = 16
	// directBudgetBytes is the queue budget of all direct fetches of a node. It is below that of a rack's leases, which so prevail.
	directBudgetBytes = 32 << 10
)

// A sourceClass is a group of members from which remote sources are drawn.
type sourceClass uint8

const (
	classOwnSite sourceClass = iota
	classOrigin
	classOtherSite
)

// sourceCountsByClass is how many remote sources of each class a direct import subscribes to.
var sourceCountsByClass = [...]int{classOwnSite: 3, classOrigin: 1, classOtherSite: 2}

// A remoteSource is a member of another rack whose holdings this node subscribes to during a direct import.
type remoteSource struct {
	neighbor

	class     sourceClass
	isInSite  bool
	depth     int       // requests that may be in flight
	usedAt    time.Time // when it last had a fetch or a missing piece, or else of the subscription
	hasFailed bool
	// samples are its pieces of each content that it downloads, at two times. The older is first.
	samples   [2]map[*content]*bitset.BitSet
	sampledAt time.Time
}

// findEligiblePieces returns the pieces of holding that the node may fetch from source, or nil. The regular
// supply gets the time to deliver a new piece. Otherwise a direct import would win every piece of a source
// that is itself waiting for them, count as a gain, and bring one copy per server.
func (n *Node) findEligiblePieces(source *remoteSource, c *content, holding *pieceset.Holding) *bitset.BitSet {
	if !holding.IsIncomplete() {
		return holding.Pieces
	}
	return source.samples[0][c]
}

// sampleRemotePieces keeps a source while it has missing pieces that will become eligible.
func (n *Node) sampleRemotePieces(source *remoteSource) {
	if !source.inventory.HasSnapshot() || n.now.Sub(source.sampledAt) < n.Tuning.OverdueTime {
		return
	}
	sample := map[*content]*bitset.BitSet{}
	for _, c := range n.downloads {
		if holding := source.findHolding(c); holding != nil && c.needsAnyOf(holding.Pieces) {
			if c.offeredAt = n.now; holding.IsIncomplete() {
				sample[c], source.usedAt = holding.Pieces.Clone(), n.now.Add(n.Tuning.OverdueTime)
			}
		}
	}
	source.samples, source.sampledAt = [2]map[*content]*bitset.BitSet{source.samples[1], sample}, n.now
}

func (n *Node) findRemoteSource(name string) *remoteSource {
	if index := slices.IndexFunc(n.direct.sources, func(source *remoteSource) bool { return source.name == name }); index >= 0 {
		return n.direct.sources[index]
	}
	return nil
}

func (n *Node) classifySource(member topology.Member) sourceClass {
	switch {
	case member.IsOrigin:
		return classOrigin
	case member.Site == n.Self.Site:
		return classOwnSite
	default:
		return classOtherSite
	}
}

// updateRemoteSources replaces the sources that fail, are far slower than another, or have no missing piece, with random members.
func (n *Node) updateRemoteSources() {
	d := &n.direct
	// A source may be silent or without a missing piece for a timeout that grows with the backoff, for very long paths.
	timeout := min(max(d.backoff/8, n.Tuning.OverdueTime), n.Tuning.MaxBackoff)
	for _, f := range n.fetches {
		if f.remote != nil {
			isLate := slices.ContainsFunc(d.sources, func(other *remoteSource) bool {
				return other != f.remote && other.latency > 0 &&
					n.now.Sub(f.waitingSince) > tuning.ScaleDuration(max(other.latency, n.Tuning.MinQueueTime), n.Tuning.LateFactor)
			})
			// A silent source must not keep the last pieces from the others for a whole trial.
			if isLate || (d.directBytes == 0 && f.content.missingCount <= len(d.sources) && n.now.Sub(f.progressAt) > n.computeTimeout()) {
				n.releasePiece(f)
			}
			f.remote.usedAt = n.now
			f.remote.hasFailed = f.remote.hasFailed || n.now.Sub(f.progressAt) > timeout || (isLate && f.remote.depth == 1)
		}
	}
	previous := slices.Clone(d.sources)
	d.sources = slices.DeleteFunc(d.sources, func(source *remoteSource) bool {
		n.sampleRemotePieces(source)
		isDropped := !d.isActive || source.hasFailed || n.now.Sub(source.usedAt) > timeout
		if isDropped {
			n.dropRemoteSource(source)
		}
		return isDropped
	})
	for class := range sourceCountsByClass {
		if d.isActive && len(n.downloads) > 0 {
			n.addRemoteSources(sourceClass(class), previous)
		}
	}
}

// isSlowSource reports whether source needs long for a single piece.
func (n *Node) isSlowSource(source *remoteSource) bool {
	return source.depth == 1 && (source.latency > n.Tuning.OverdueTime ||
		slices.ContainsFunc(n.fetches, func(f *fetch) bool { return f.remote == source && n.now.Sub(f.waitingSince) > n.Tuning.OverdueTime }))
}

// addRemoteSources fills the vacancies of class with members that are not in excluded. Slow sources
// occupy none, so the search continues. The oldest of them are kept, since there may be no faster one.
func (n *Node) addRemoteSources(class sourceClass, excluded []*remoteSource) {
	vacancyCount, slowCount := n.computeSourceCount(class), 0
	for _, source := range n.direct.sources {
		switch {
		case source.class != class:
		case !n.isSlowSource(source):
			vacancyCount--
		default:
			slowCount++
			source.hasFailed = source.hasFailed || slowCount > sourceCountsByClass[class]
		}
	}
	isEligible := func(member topology.Member) bool {
		return member.Location != n.Self.Location && member.Name != n.Self.Name && n.classifySource(member) == class && n.canImportFromSite(member.Site) &&
			n.findRemoteSource(member.Name) == nil && !slices.ContainsFunc(excluded, func(source *remoteSource) bool { return source.name == member.Name })
	}
	for range vacancyCount {
		if member, isFound := n.chooseMember(isEligible, n.listClassMembers(class)...); isFound {
			n.direct.sources = append(n.direct.sources, &remoteSource{
				neighbor: neighbor{name: member.Name}, class: class, isInSite: member.Site == n.Self.Site, depth: 1, usedAt: n.now,
			})
			n.sendSubscribe(member.Name, false)
		}
	}
}

// computeSourceCount returns how many sources of class the node subscribes to.
// Most servers may be degraded, so a repeated trial searches more widely until a source is fast.
func (n *Node) computeSourceCount(class sourceClass) int {
	isRepeated := n.direct.backoff > n.Tuning.ProgressTimeout
	if isRepeated && class != classOrigin && !slices.ContainsFunc(n.direct.sources, func(source *remoteSource) bool { return source.depth > 1 }) {
		return int(n.Tuning.TrialBackoffFactor) * sourceCountsByClass[class]
	}
	return sourceCountsByClass[class]
}

func (n *Node) canImportFromSite(site string) bool {
	return site == n.Self.Site || n.direct.trial.allowsTransit || n.fleet.AreLinked(site, n.Self.Site)
}

// listClassMembers returns lists that include the possible sources of class.
func (n *Node) listClassMembers(class sourceClass) (lists [][]topology.Member) {
	if class == classOrigin {
		return append(lists, n.fleet.ListOrigins())
	}
	for _, site := range n.fleet.ListSites() {
		if (site == n.Self.Site) == (class == classOwnSite) && n.canImportFromSite(site) {
			lists = append(lists, n.fleet.ListSiteMembers(site))
		}
	}
	return lists
}

// dropRemoteSource closes the connections to source unless they have another use, since an origin accepts only so many.
func (n *Node) dropRemoteSource(source *remoteSource) {
	n.cancelFetches(func(f *fetch) bool { return f.remote == source })
	_, hasRoute := n.routes[source.name]
	isInUse := hasRoute || n.scheduler != nil || source.name == n.schedulerName || slices.Contains(n.subscribers, source.name) ||
		slices.ContainsFunc(slices.Collect(maps.Values(n.routes)), func(r route) bool { return r.relay == source.name }) ||
		slices.ContainsFunc(n.fetches, func(f *fetch) bool { return f.Peer == source.name && !f.isCancelled })
	if isInUse {
		n.sendSubscribe(source.name, true)
	} else {
		n.actions = append(n.actions, DisconnectPeer{Peer: source.name})
	}
}

// finishDirectFetch adapts the depth of f's source, so that its fetches take about Tuning.MaxQueueTime.
func (n *Node) finishDirectFetch(f *fetch, outcome Outcome) {
	source, latency := f.remote, n.now.Sub(f.startedAt)
	source.fetchCount--
	switch outcome {
	case OutcomeStored:
		if source.latency = latency; latency < n.Tuning.MaxQueueTime {
			source.depth = min(source.depth+1, maxRemoteDepth)
		} else {
			source.depth = max(source.depth-1, 1)
		}
		n.requestReport() // so that the rack does not import the piece again
	case OutcomeBusy:
		source.retryAt = n.now.Add(n.Tuning.MinBackoff)
	case OutcomeMissing, OutcomeCorrupt, OutcomeUnreachable:
		source.hasFailed = true
	case OutcomeCancelled, OutcomeLocalError:
	}
}

// pickDirectPieces fills the pipelines of the remote sources. Under a cap, it requests permits for that.
func (n *Node) pickDirectPieces() {
	previousCount := len(n.permitRequests)
	n.permitRequests = nil
	for _, source := range n.direct.sources {
		for range source.depth - source.fetchCount {
			c, piece := n.chooseDirectPiece(source, n.downloads...)
			if c == nil {
				break
			}
			if source.usedAt = n.now; scheduler.HasCap(n.limits) {
				n.permitRequests = append(n.permitRequests, &swarmpb.Permit{Content: uint64(c.id), Source: source.name})
			} else {
				n.startDirectFetch(c, piece, source)
			}
		}
	}
	if len(n.permitRequests) != previousCount {
		n.requestReport()
	}
}

// executePermit starts the direct fetch that the scheduler has charged to the caps.
func (n *Node) executePermit(permit *swarmpb.Permit) {
	source, permitted := n.findRemoteSource(permit.GetSource()), n.contentsByID[ContentID(permit.GetContent())]
	if source != nil && source.fetchCount < 2*source.depth && permitted != nil && permitted.isIncomplete() {
		if c, piece := n.chooseDirectPiece(source, permitted); c != nil {
			n.startDirectFetch(c, piece, source)
		}
	}
	n.needsPick = true
	n.requestReport()
}

func (n *Node) startDirectFetch(c *content, piece int, source *remoteSource) {
	totalDepth := 0
	source.fetchCount++
	for _, other := range n.direct.sources {
		if other.fetchCount > 0 {
			totalDepth += other.depth
		}
	}
	f := n.startFetch(c, piece, source.name, nil, directBudgetBytes/totalDepth, 0)
	f.remote, f.needsResult = source, false
}

// chooseDirectPiece returns a piece of source from the first of downloads for which it has one, or a nil content.
// It prefers the pieces that nearer peers lack, and once all are requested, repeats a regular fetch that is slower than source.
func (n *Node) chooseDirectPiece(source *remoteSource, downloads ...*content) (_ *content, piece int) {
	for _, c := range downloads {
		holding := source.findHolding(c)
		if holding == nil || source.hasFailed || n.now.Before(source.retryAt) {
			continue
		}
		eligible := n.findEligiblePieces(source, c, holding)
		if eligible != nil && n.candidates.CollectPieces(eligible, c.firstMissing, min(c.KnownCount, holding.EndPiece), n.Tuning.LookaheadWordCount, n.listExcludedSets(source, c)...) {
			n.excludeNearerPieces(c, source.class)
			if piece = int(n.candidates.ChooseRandom(n.Random)); n.findFetch(Transfer{Peer: source.name, Content: c.id, Piece: piece}) < 0 {
				return c, piece
			}
		}
		for _, f := range n.fetches {
			if f.content == c && !f.isCancelled && c.unneeded.Rank(c.KnownCount-1) == c.KnownCount && holding.Pieces.Test(uint(f.Piece)) &&
				n.now.Sub(f.waitingSince) > cmp.Or(source.latency, n.Tuning.MinTimeout) &&
				!slices.ContainsFunc(n.fetches, func(other *fetch) bool {
					return other.Content == c.id && other.Piece == f.Piece && (other.remote != nil || other.Peer == source.name)
				}) {
				return c, f.Piece
			}
		}
	}
	return nil, 0
}

// listExcludedSets returns the pieces that the node does not request from source: those that it does not need and,
// if source is in another site, those of each fast source in its own site.
func (n *Node) listExcludedSets(source *remoteSource, c *content) []*bitset.BitSet {
	excluded := []*bitset.BitSet{c.unneeded}
	for _, other := range n.direct.sources {
		isPreferred := other.isInSite && !source.isInSite && !other.hasFailed && other.depth > 1
		if holding := other.findHolding(c); holding != nil && isPreferred {
			excluded = append(excluded, holding.Pieces)
		}
	}
	return excluded
}

func (n *Node) excludeNearerPieces(c *content, class sourceClass) {
	nearer := slices.Clone(n.neighbors)
	for _, other := range n.direct.sources {
		if other.class < class {
			nearer = append(nearer, &other.neighbor)
		}
	}
	for _, r := range nearer {
		if holding := r.findHolding(c); holding != nil {
			n.candidates.ExcludeHeld(holding.Pieces)
		}
	}
}
