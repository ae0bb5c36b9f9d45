package swarm

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// journal/cross-rack-policy.md has the measurements behind these values.
const (
	// Piece i belongs to stripe i mod stripeCount, and each stripe has its own tree.
	stripeCount = 24
	// stripeDepth bounds the imports in flight for one stripe.
	stripeDepth = 3
	// An import's index exceeds the number of pieces held by at most minLeadPieces
	// or 1/leadDivisor of the content, so the stripes finish together. The lead
	// must outlast lagInterval, or a slow rack would never appear to lag.
	minLeadPieces = 144
	leadDivisor   = 24

	// An import is late at lateImportFactor times the recent peak latency.
	lateImportFactor = 3
	// demotionPeriod is how long a peer stays demoted after a failed or late fetch.
	demotionPeriod = 4 * time.Second
	// standbyImporterCount is how many servers per rack and stripe always watch
	// the importers that rank before them. The rest do so once a download idles.
	standbyImporterCount = 2
	// fallbackTimeout is how long a download may idle before its importers try
	// sources outside the tree, and before each further standby imports too.
	fallbackTimeout = 1500 * time.Millisecond
)

// trees is the part of a Node that imports pieces under PolicyTrees.
//
// Each node demotes peers from its own observations. It skips a demoted parent,
// which thereby becomes a leaf, and imports in place of a demoted rack mate.
type trees struct {
	stripes       []stripe
	treePeers     []string             // subscribed to in addition to the usual neighbours
	demotedUntil  map[string]time.Time // nil under the other policies
	importLatency time.Duration        // recent peak
	hasIdled      bool                 // since the node last had nothing to download
}

// A stripe is this node's position in one tree.
type stripe struct {
	shape        treeShape
	predecessors []string // the rack mates that are preferred as importer, nearest in rank first
	parents      []string // in order of preference; nil until this node imports

	isImporter        bool
	parent            string // the first of parents that is not demoted
	fallback          string // a source outside the tree, or ""
	replaceFallbackAt time.Time
}

func (n *Node) buildTrees() {
	if n.Policy != PolicyTrees {
		return
	}
	if n.stripes = make([]stripe, stripeCount); n.demotedUntil == nil {
		n.demotedUntil = map[string]time.Time{}
	}
	for index := range n.stripes {
		shape := newTreeShape(n.fleet, index)
		importers := shape.listImporters(n.Self.Location)
		predecessors := importers[:max(slices.Index(importers, n.Self.Name), 0)]
		slices.Reverse(predecessors)
		n.stripes[index] = stripe{shape: shape, predecessors: predecessors}
	}
	n.checkTrees()
}

// checkTrees decides which stripes this node imports, and from whom.
func (n *Node) checkTrees() {
	if n.Policy != PolicyTrees {
		return
	}
	var idleTime time.Duration
	for _, c := range n.contents {
		if c.isIncomplete() && !n.limits.IsPaused {
			idleTime = max(idleTime, n.now.Sub(c.progressAt))
		}
	}
	n.hasIdled = idleTime > fallbackTimeout || (n.hasIdled && n.isDownloading())
	n.treePeers = n.treePeers[:0]
	for index := range n.stripes {
		s := &n.stripes[index]
		isStandby := len(s.predecessors) <= standbyImporterCount || n.hasIdled
		s.isImporter = (isStandby && !slices.ContainsFunc(s.predecessors, n.watchPeer)) || idleTime > time.Duration(1+len(s.predecessors))*fallbackTimeout
		if !s.isImporter {
			s.fallback = ""
			continue
		}
		if s.parents == nil {
			s.parents = s.shape.listParents(n.Self.Location)
		}
		s.parent = n.chooseParent(s.parents)
		n.updateFallback(index, idleTime > fallbackTimeout)
	}
	n.updateSubscriptions()
	n.cancelSlowImports()
	// Imports are leases that the node grants itself, so their results have no reader.
	n.results, n.failedPeers = nil, nil
}

// cancelSlowImports demotes the sources of late imports, and cancels the imports
// from demoted sources that have a substitute.
func (n *Node) cancelSlowImports() {
	n.cancelFetches(func(f *fetch) bool {
		if !f.isLeased {
			return false
		}
		if age := n.now.Sub(f.startedAt); n.importLatency > 0 && age > max(lagInterval, lateImportFactor*n.importLatency) {
			n.demotePeer(f.Peer)
			// This node's own uplink may be the slow one, so the next timeout is longer.
			n.observeImportLatency(age)
		}
		s := n.stripes[f.Piece%stripeCount]
		return s.parent != "" && f.Peer != s.fallback && n.isDemoted(f.Peer)
	})
}

func (n *Node) observeImportLatency(latency time.Duration) {
	n.importLatency = max(latency, n.importLatency*15/16)
}

// chooseParent returns the first of parents that is not demoted, or "". After a
// demotion it requires a snapshot, so that all the remaining parents are dialled
// at once and a cut link costs one timeout.
func (n *Node) chooseParent(parents []string) string {
	for _, name := range parents {
		_, needsSnapshot := n.demotedUntil[parents[0]]
		if watched := n.findNeighbor(name); n.watchPeer(name) && (!needsSnapshot || (watched != nil && watched.holdings != nil)) {
			return name
		}
	}
	return ""
}

// watchPeer subscribes to name, also while it is demoted, to notice its recovery.
func (n *Node) watchPeer(name string) (isUsable bool) {
	n.treePeers = append(n.treePeers, name)
	// One late fetch is weak evidence, but near the end a slow peer no longer lags.
	isNearEnd := !slices.ContainsFunc(n.contents, func(c *content) bool { return c.isIncomplete() && c.missingCount > minLeadPieces })
	if p := n.getPeer(name); (isNearEnd && n.now.Before(p.slowUntil)) || p.avoidedUntil.Sub(n.now) > busyBackoff {
		n.demotePeer(name)
	} else if until, isExcluded := n.excluded[name]; isExcluded && until.After(n.demotedUntil[name]) {
		// The margin lets a redial fail before the peer counts as recovered.
		n.demotedUntil[name] = until.Add(2 * checkInterval)
	}
	return !n.isDemoted(name)
}

func (n *Node) demotePeer(name string) {
	if n.demotedUntil != nil {
		n.demotedUntil[name] = n.now.Add(demotionPeriod)
	}
}

func (n *Node) isDemoted(name string) bool {
	watched := n.findNeighbor(name)
	return n.now.Before(n.demotedUntil[name]) || (watched != nil && watched.isLagging)
}

// updateFallback keeps a source outside the tree for as long as only it offers
// the stripe's pieces, and tries a random one while the download idles.
func (n *Node) updateFallback(stripeIndex int, isIdle bool) {
	s := &n.stripes[stripeIndex]
	isOffering := func(name string) bool {
		return slices.ContainsFunc(n.contents, func(c *content) bool {
			_, isFound := n.findImport(c, stripeIndex, name, int(c.held.Len()), c.held)
			return isFound
		})
	}
	if !isIdle && s.fallback != "" && (isOffering(s.parent) || !isOffering(s.fallback)) {
		s.fallback = ""
	}
	if isIdle && len(s.parents) > 0 && n.now.After(s.replaceFallbackAt) && !isOffering(s.fallback) {
		s.fallback, s.replaceFallbackAt = "", n.now.Add(starvationTimeout)
		if member := n.fleet.Members()[n.Random.IntN(len(n.fleet.Members()))]; member.Location != n.Self.Location && !isOffering(s.parent) {
			s.fallback = member.Name
		}
	}
	if s.fallback != "" {
		n.treePeers = append(n.treePeers, s.fallback)
	}
}

// importPieces requests the oldest pieces of c that this node must import.
func (n *Node) importPieces(c *content) {
	for index, s := range n.stripes {
		if !s.isImporter {
			continue
		}
		source, end := s.parent, int(c.held.Len())-c.missingCount+max(minLeadPieces, int(c.held.Len())/leadDivisor)
		if s.fallback != "" {
			source, end = s.fallback, int(c.held.Len())
		}
		importCount := 0
		for _, f := range n.fetches {
			if f.isLeased && f.content == c && f.Piece%stripeCount == index {
				importCount++
			}
		}
		for ; importCount < stripeDepth; importCount++ {
			piece, isFound := n.findImport(c, index, source, end, c.unneeded)
			if !isFound {
				break
			}
			n.startFetch(c, piece, source, true)
		}
	}
}

// findImport returns the stripe's first piece below end that source offers, and
// that neither unneeded nor a healthy neighbour in the rack has.
func (n *Node) findImport(c *content, stripeIndex int, source string, end int, unneeded *bitset.BitSet) (piece int, isFound bool) {
	from := n.findNeighbor(source)
	if from == nil || from.holdings[c.id] == nil || n.now.Before(from.avoidedUntil) {
		return 0, false
	}
	offered := from.holdings[c.id]
	for piece := c.firstWord*64/stripeCount*stripeCount + stripeIndex; piece < min(end, int(c.held.Len())); piece += stripeCount {
		if unneeded.Test(uint(piece)) || !offered.Test(uint(piece)) {
			continue
		}
		isInRack := slices.ContainsFunc(n.neighbors, func(mate *neighbor) bool {
			pieces := mate.holdings[c.id]
			return !mate.isRemote && pieces != nil && pieces.Test(uint(piece)) &&
				!n.now.Before(mate.slowUntil) && !n.now.Before(mate.avoidedUntil) && !n.isDemoted(mate.name)
		})
		if !isInRack && n.findFetch(Transfer{Peer: source, Content: c.id, Piece: piece}) < 0 {
			return piece, true
		}
	}
	return 0, false
}
