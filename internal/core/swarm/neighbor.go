package swarm

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

const (
	// neighborCount is how many peers a node subscribes to. With 4, a piece
	// reaches each of 64 servers in 3 hops.
	neighborCount = 4
	// maxSubscriberCount bounds the Have messages that one change causes.
	maxSubscriberCount = 256

	// A Have is sent haveInterval after the previous one, or sooner if it
	// announces maxHavePieces or maxHaveBytes. The last endgamePieces of a
	// download are announced at once, since they decide when the rack finishes.
	// A Have usually leaves during another event, which saves a timer's wake-up;
	// haveSlack is how long it waits for one.
	haveInterval  = 150 * time.Millisecond
	haveSlack     = 100 * time.Millisecond
	maxHavePieces = 32
	maxHaveBytes  = 4 << 20
	endgamePieces = 48

	// starvationTimeout is how long a download may idle before the node tries
	// other neighbours and tells the scheduler.
	starvationTimeout = 500 * time.Millisecond
	// extraNeighborCount bounds the neighbours that it then adds.
	extraNeighborCount = 3
	// lagInterval is how far a neighbour may be behind before it has a substitute.
	lagInterval = 1500 * time.Millisecond
	// reconnectDelay is how long a disconnected neighbour has a substitute.
	reconnectDelay = time.Second
)

// neighborhood is the part of a Node that trades pieces without a scheduler.
type neighborhood struct {
	group      []string // the nodes to choose neighbours from, in an agreed order
	neighbors  []*neighbor
	extras     []string
	excluded   map[string]time.Time // disconnected, and until when
	starvedAt  time.Time
	lagCheckAt time.Time

	subscribers    []string
	forSubscribers changeLog
	haveAt         time.Time

	needsPick         bool
	suspendedUntil    time.Time // after a local write error
	pickCount         int       // rotates the order of the suppliers
	extraRequestCount int       // allowed beyond minRequestCount
	typicalLatency    time.Duration
	silenceCount      int // consecutive checks that found a silent peer
}

// A neighbor is a peer whose pieces this node subscribes to.
type neighbor struct {
	*peer

	name     string
	holdings map[ContentID]*bitset.BitSet
	// isLagging is set while it is far behind, so that it has a substitute.
	isLagging bool
}

func (n *Node) regroup() {
	members := n.fleet.ListRackMembers(n.Self.Location)
	n.group = n.group[:0]
	for _, member := range members {
		n.group = append(n.group, member.Name)
	}
	n.updateSubscriptions()
}

// chooseNeighbors follows a generalized de Bruijn graph, which is connected,
// has the least diameter for its degree, and gives every node as many
// subscribers as neighbours. The next node in order replaces an unusable one.
func (n *Node) chooseNeighbors() []string {
	var chosen []string
	isUsable := func(name string) bool {
		_, isExcluded := n.excluded[name]
		return name != n.Self.Name && !isExcluded && !slices.Contains(chosen, name)
	}
	start := max(slices.Index(n.group, n.Self.Name), 0) * neighborCount
	expectedCount := neighborCount
	for offset := 0; offset < len(n.group) && len(chosen) < expectedCount; offset++ {
		if name := n.group[(start+offset)%len(n.group)]; isUsable(name) {
			chosen = append(chosen, name)
			if current := n.findNeighbor(name); current != nil && (current.isLagging || n.now.Before(current.slowUntil)) {
				expectedCount = min(expectedCount+1, 2*neighborCount)
			}
		}
	}
	for _, name := range n.extras {
		if isUsable(name) && slices.Contains(n.group, name) {
			chosen = append(chosen, name)
		}
	}
	return chosen
}

func (n *Node) updateSubscriptions() {
	chosen := n.chooseNeighbors()
	n.neighbors = slices.DeleteFunc(n.neighbors, func(current *neighbor) bool {
		isDropped := !slices.Contains(chosen, current.name)
		if isDropped {
			n.sendSubscribe(current.name, true)
		}
		return isDropped
	})
	for _, name := range chosen {
		if n.findNeighbor(name) == nil {
			n.neighbors = append(n.neighbors, &neighbor{name: name, peer: n.getPeer(name)})
			n.sendSubscribe(name, false)
		}
	}
}

func (n *Node) sendSubscribe(name string, isCancelled bool) {
	n.send(name, &swarmpb.Message{Kind: &swarmpb.Message_Subscribe{Subscribe: &swarmpb.Subscribe{IsCancelled: isCancelled}}})
}

func (n *Node) findNeighbor(name string) *neighbor {
	for _, candidate := range n.neighbors {
		if candidate.name == name {
			return candidate
		}
	}
	return nil
}

// dropNeighbor ends the subscriptions in both directions after a disconnect.
func (n *Node) dropNeighbor(name string) {
	n.removeSubscriber(name)
	if dropped := n.findNeighbor(name); dropped != nil {
		n.neighbors = slices.DeleteFunc(n.neighbors, func(other *neighbor) bool { return other == dropped })
		if n.excluded == nil {
			n.excluded = map[string]time.Time{}
		}
		n.excluded[name] = n.now.Add(reconnectDelay)
		n.updateSubscriptions()
	}
}

// needsNeighborCheck is true while a disconnected neighbour has no substitute.
func (n *Node) needsNeighborCheck() bool {
	return len(n.excluded) > 0 && len(n.neighbors) < neighborCount
}

// checkNeighbors retries disconnected neighbours. When a download starves, it
// also renews every subscription, in case one was lost, and tries other peers,
// in case the usual ones are stopped.
func (n *Node) checkNeighbors() {
	hasChanged := n.markLaggingNeighbors()
	for name, until := range n.excluded {
		if n.now.After(until) {
			delete(n.excluded, name)
			hasChanged = true
		}
	}
	if len(n.listStarvedContents()) > 0 && n.now.Sub(n.starvedAt) >= starvationTimeout && len(n.group) > 0 {
		n.starvedAt, hasChanged = n.now, true
		n.addExtraNeighbor(n.group[n.Random.IntN(len(n.group))])
		n.requestReport()
		for _, current := range n.neighbors {
			n.sendSubscribe(current.name, false)
		}
	}
	if hasChanged {
		n.updateSubscriptions()
	}
}

// addExtraNeighbor replaces the oldest extra neighbour with name.
func (n *Node) addExtraNeighbor(name string) {
	if n.findNeighbor(name) == nil {
		n.extras = append(n.extras[max(len(n.extras)+1-extraNeighborCount, 0):], name)
		n.updateSubscriptions()
	}
}

// markLaggingNeighbors finds the neighbours that hold fewer pieces
// than this node did lagInterval ago. It reports whether any mark changed.
func (n *Node) markLaggingNeighbors() (hasChanged bool) {
	if n.now.Before(n.lagCheckAt) {
		return false
	}
	n.lagCheckAt = n.now.Add(lagInterval)
	for _, current := range n.neighbors {
		isLagging := slices.ContainsFunc(n.contents, func(c *content) bool {
			pieces := current.holdings[c.id]
			return c.isIncomplete() && c.earlierCount > 0 && (pieces == nil || pieces.Count() < c.earlierCount)
		})
		hasChanged, current.isLagging = hasChanged || isLagging != current.isLagging, isLagging
	}
	for _, c := range n.contents {
		c.earlierCount = c.held.Len() - uint(c.missingCount)
	}
	return hasChanged
}

func (n *Node) listStarvedContents() []uint64 {
	var ids []uint64
	for _, c := range n.contents {
		isIdle := c.isIncomplete() && !n.limits.IsPaused && n.now.Sub(c.progressAt) >= starvationTimeout
		// A fetch that has only just started may be about to be refused, like those before it.
		isReceiving := func(f *fetch) bool { return f.content == c && !f.isLate && n.now.Sub(f.startedAt) > busyBackoff }
		if isIdle && !slices.ContainsFunc(n.fetches, isReceiving) {
			ids = append(ids, uint64(c.id))
		}
	}
	return ids
}

func (n *Node) removeSubscriber(name string) {
	n.subscribers = slices.DeleteFunc(n.subscribers, func(subscriber string) bool { return subscriber == name })
}

func (n *Node) handleSubscribe(sender string, subscribe *swarmpb.Subscribe) {
	n.removeSubscriber(sender)
	if !subscribe.GetIsCancelled() && len(n.subscribers) < maxSubscriberCount {
		n.subscribers = append(n.subscribers, sender)
		n.send(sender, &swarmpb.Message{Kind: &swarmpb.Message_Have{Have: n.buildSnapshot()}})
	}
}

func (n *Node) handleHave(sender string, have *swarmpb.Have) {
	from := n.findNeighbor(sender)
	if from == nil {
		return
	}
	n.needsPick = true
	if have.GetIsSnapshot() {
		from.holdings = map[ContentID]*bitset.BitSet{}
	}
	for _, holdings := range pieceset.LimitContents(have.GetHoldings()) {
		id := ContentID(holdings.GetContent())
		if have.GetIsSnapshot() {
			if pieces, err := pieceset.Decode(holdings.GetRuns(), holdings.GetPieceCount()); err == nil {
				from.holdings[id] = pieces
			}
		} else if pieces := from.holdings[id]; pieces != nil && pieceset.Apply(pieces, holdings.GetRuns(), true) != nil {
			delete(from.holdings, id)
		}
	}
}

func (n *Node) forgetNeighborPiece(transfer Transfer) {
	if from := n.findNeighbor(transfer.Peer); from != nil && from.holdings[transfer.Content] != nil {
		from.holdings[transfer.Content].Clear(uint(transfer.Piece))
	}
}

func (n *Node) queueHave(c *content, piece int) {
	n.forSubscribers.add(c.id, piece)
	pieceCount := n.forSubscribers.pieceCount
	if c.missingCount < endgamePieces || pieceCount >= maxHavePieces || int64(pieceCount)*c.sizeBytes/int64(c.held.Len()) >= maxHaveBytes {
		n.haveAt = n.now
	}
}

func (n *Node) flushHaves() {
	if !n.forSubscribers.isPending() || n.now.Before(n.haveAt) {
		return
	}
	n.haveAt = n.now.Add(haveInterval)
	message := &swarmpb.Message{Kind: &swarmpb.Message_Have{Have: n.drainChanges(&n.forSubscribers)}}
	for _, subscriber := range n.subscribers {
		n.send(subscriber, message)
	}
}
