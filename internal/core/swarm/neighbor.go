package swarm

import (
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/topology"
)

// maxSubscriberCount bounds the Have messages that one change causes, and a node's neighbors.
const maxSubscriberCount = 256

// reservedSubscriberCount is the part of maxSubscriberCount that only rack peers get.
const reservedSubscriberCount = 64

// maxUnannouncedBytes is how much a node acquires before it sends a Have without waiting for HaveInterval.
const maxUnannouncedBytes = 2 << 20

// maxStrideCount is how many replacements of a neighbor keep its distance. Later ones are consecutive, so that all members are tried.
const maxStrideCount = 3

// neighborhood is the part of a Node that exchanges holdings with its rack peers.
type neighborhood struct {
	neighbors      []*neighbor
	subscribers    []string
	forSubscribers changeLog
	haveAt         time.Time
	// extraNeighborCount is added to Tuning.NeighborCount until the downloads end.
	extraNeighborCount int
}

// A neighbor is a rack peer whose holdings this node subscribes to.
type neighbor struct {
	name            string
	inventory       pieceset.Inventory
	recent          recentHoldings
	heardAt         time.Time // of its latest Have, or of the subscription
	resubscribeAt   time.Time // zero unless it is disconnected
	unansweredSince time.Time // since when inventory has had no snapshot

	fetchCount   int
	failureCount int // consecutive fetches that failed or were late
	retryAt      time.Time
	latency      time.Duration // moving average; zero until a fetch completes
	pieceTime    time.Duration // that each queued fetch adds to the latency; likewise
	completedAt  time.Time     // of the latest fetch
}

func (r *neighbor) findHolding(c *content) *pieceset.Holding {
	return r.inventory.FindHolding(uint64(c.id), c.Pieces.Len())
}

func (n *Node) findNeighbor(name string) *neighbor {
	for _, candidate := range n.neighbors {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

// chooseNeighbors takes the members at fixed distances after this node, which grow
// geometrically from 1. So the graph is connected, its paths are short, and every node has
// as many subscribers as neighbors. For one that cannot supply a download, it adds that one's
// own neighbor at the same distance, which has lost a subscriber. So no port gets further load.
func (n *Node) chooseNeighbors() []string {
	members := n.fleet.ListRackMembers(n.Self.Location)
	if len(members) == 0 {
		return nil
	}
	ownIndex := max(slices.IndexFunc(members, func(m topology.Member) bool { return m.Name == n.Self.Name }), 0)
	downloads := n.downloads
	if len(downloads) == 0 {
		downloads = []*content{nil}
	}
	var chosen []string
	for _, c := range downloads {
		var visited []string
		for slot := range n.Tuning.NeighborCount {
			distance := int(math.Round(math.Pow(float64(len(members)), float64(slot)/float64(n.Tuning.NeighborCount))))
			skipCount := 0
			for offset := 0; offset < maxStrideCount+len(members) && len(visited) < maxSubscriberCount; offset++ {
				strideCount := min(offset, maxStrideCount)
				name := members[(ownIndex+(1+strideCount)*distance+offset-strideCount)%len(members)].Name
				if name == n.Self.Name || slices.Contains(visited, name) {
					continue
				}
				if visited = append(visited, name); c == nil || n.canSupply(n.findNeighbor(name), c, skipCount) {
					break
				}
				skipCount++
			}
		}
		// Multiples of the golden ratio spread any number of distances evenly over the rack.
		for slot := range n.extraNeighborCount {
			_, share := math.Modf(float64(slot+1) * math.Phi)
			for offset := range members {
				name := members[(ownIndex+int(share*float64(len(members)))+offset)%len(members)].Name
				if name != n.Self.Name && !slices.Contains(visited, name) {
					visited = append(visited, name)
					break
				}
			}
		}
		chosen = append(chosen, visited...)
	}
	return chosen
}

// updateNeighborCount adds neighbors while fetches wait for ports, and the node and its neighbors drift apart. Among ports of
// different rates, a few fixed neighbors supply less than a fast port receives, and leave other ports idle.
func (n *Node) updateNeighborCount() {
	if len(n.downloads) == 0 {
		n.extraNeighborCount = 0
	}
	for _, c := range n.downloads {
		// Each neighbor adds requests, so large pieces allow fewer.
		maxExtraCount := max(min(n.Tuning.MaxNeighborCount, int(n.Tuning.MaxRequestedBytes/c.getPieceBytes()))-n.Tuning.NeighborCount, 1)
		switch {
		case !n.direct.trialAt.IsZero(): // the supply is slow, and other rack peers cost no uplink
			n.extraNeighborCount = max(n.extraNeighborCount, maxExtraCount)
		case n.typicalLatency >= c.pieceInterval: // a fetch is in flight most of the time
			lag := n.computeSpread(c) - 2*n.Tuning.HaveInterval
			n.extraNeighborCount = max(n.extraNeighborCount, min(int(lag/n.Tuning.CheckInterval), maxExtraCount))
		}
	}
}

// computeSpread returns the download time of c between the first and the last of the node and its neighbors.
func (n *Node) computeSpread(c *content) time.Duration {
	counts := []uint{c.Pieces.Count()}
	for _, r := range n.listSuppliers(c) {
		counts = append(counts, r.findHolding(c).Pieces.Count())
	}
	return time.Duration(slices.Max(counts)-slices.Min(counts)) * c.pieceInterval
}

// canSupply is false once r is known to fail or to lack c, or is silent with
// nothing to give. Each skipped member lengthens that timeout, since the whole rack may be waiting.
func (n *Node) canSupply(r *neighbor, c *content, skipCount int) bool {
	if r == nil {
		return true
	}
	holding := r.findHolding(c)
	switch {
	case r.failureCount > 0 || !r.resubscribeAt.IsZero():
		return false
	case holding != nil && !holding.Covers(&c.Request): // The search passes, and subscribes to, every member that may import a piece for this node.
		return false
	case holding == nil && r.inventory.HasSnapshot():
		return n.now.Sub(c.startedAt) < n.Tuning.ReadyTimeout/2
	}
	timeout := time.Duration(1+skipCount) * max(n.computeTimeout(), tuning.ScaleDuration(c.pieceInterval, n.Tuning.LateFactor))
	return min(n.now.Sub(r.heardAt), n.now.Sub(c.startedAt)) < timeout || (holding != nil && c.needsAnyOf(holding.Pieces))
}

// isUnreachableNeighbor reports whether r has long left a subscription unanswered. It then has no fetch that could fail.
func (n *Node) isUnreachableNeighbor(r *neighbor) bool {
	return !r.inventory.HasSnapshot() && n.now.Sub(r.unansweredSince) > n.Tuning.SessionTimeout+n.computeTimeout()
}

// hasWorkingNeighbor reports whether a neighbor that has not failed holds a missing piece of c.
func (n *Node) hasWorkingNeighbor(c *content) bool {
	return slices.ContainsFunc(n.neighbors, func(r *neighbor) bool {
		holding := r.findHolding(c)
		return r.failureCount == 0 && holding != nil && c.needsAnyOf(holding.Pieces)
	})
}

func (n *Node) updateSubscriptions() {
	chosen := n.chooseNeighbors()
	n.neighbors = slices.DeleteFunc(n.neighbors, func(current *neighbor) bool {
		isDropped := !slices.Contains(chosen, current.name)
		if isDropped && current.resubscribeAt.IsZero() {
			n.sendSubscribe(current.name, true)
		}
		return isDropped
	})
	for _, name := range chosen {
		if current := n.findNeighbor(name); current == nil {
			n.neighbors = append(n.neighbors, &neighbor{name: name, heardAt: n.now, unansweredSince: n.now})
			n.sendSubscribe(name, false)
		} else if !current.resubscribeAt.IsZero() && !n.now.Before(current.resubscribeAt) {
			current.resubscribeAt = n.now.Add(n.Tuning.MaxBackoff)
			n.sendSubscribe(name, false)
		} else if n.direct.isActive && current.resubscribeAt.IsZero() && n.now.Sub(current.heardAt) > n.Tuning.SessionTimeout {
			// A neighbor whose own dial to this node has failed has ended the subscription, without any notice.
			current.heardAt = n.now
			n.sendSubscribe(name, false)
		}
	}
}

func (n *Node) sendSubscribe(name string, isCancelled bool) {
	n.sendMessage(name, &swarmpb.Message{Kind: &swarmpb.Message_Subscribe{Subscribe: &swarmpb.Subscribe{IsCancelled: isCancelled}}})
}

// handleNeighborDisconnect ends the subscriptions in both directions.
func (n *Node) handleNeighborDisconnect(name string) {
	n.removeSubscriber(name)
	if source := n.findRemoteSource(name); source != nil {
		source.hasFailed = true
	}
	if r := n.findNeighbor(name); r != nil {
		if r.inventory.HasSnapshot() {
			r.unansweredSince = n.now
		}
		r.inventory, r.resubscribeAt, n.checkAt = pieceset.Inventory{}, n.now.Add(n.Tuning.RetryInterval), n.now
	}
}

func (n *Node) removeSubscriber(name string) {
	n.subscribers = slices.DeleteFunc(n.subscribers, func(subscriber string) bool { return subscriber == name })
}

func (n *Node) handleSubscribe(sender string, subscribe *swarmpb.Subscribe) {
	n.removeSubscriber(sender)
	limit := maxSubscriberCount
	if member, _ := n.fleet.FindMember(sender); member.Location != n.Self.Location {
		limit -= reservedSubscriberCount
	}
	if !subscribe.GetIsCancelled() && len(n.subscribers) < limit {
		n.subscribers = append(n.subscribers, sender)
		n.sendMessage(sender, &swarmpb.Message{Kind: &swarmpb.Message_Have{Have: n.buildSnapshot()}})
	}
}

func (n *Node) handleHave(sender string, have *swarmpb.Have) {
	if source := n.findRemoteSource(sender); source != nil {
		source.inventory.ApplyHave(have)
		n.needsPick = true
	}
	if r := n.findNeighbor(sender); r != nil {
		r.inventory.ApplyHave(have)
		r.heardAt, n.needsPick = n.now, true
		if have.GetIsSnapshot() {
			r.resubscribeAt, n.checkAt = time.Time{}, n.now
		}
	}
}

// queueHave announces the last pieces of a download at once, since they decide when the rack finishes.
func (n *Node) queueHave(c *content, piece int) {
	n.forSubscribers.addPiece(c, piece)
	if c.missingCount < n.Tuning.EndgamePieceCount || n.forSubscribers.byteCount >= maxUnannouncedBytes {
		n.haveAt = n.now
	}
}

func (n *Node) flushHaves() {
	if !n.forSubscribers.isPending() || n.now.Before(n.haveAt) {
		return
	}
	n.haveAt = n.now.Add(n.limitBatchInterval(n.Tuning.HaveInterval))
	message := &swarmpb.Message{Kind: &swarmpb.Message_Have{Have: n.drainChanges(&n.forSubscribers)}}
	for _, subscriber := range n.subscribers {
		n.sendMessage(subscriber, message)
	}
}
