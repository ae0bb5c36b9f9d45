package swarm

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
)

// stallThreshold is how long a download must be idle before it needs an explanation.
const stallThreshold = 2 * time.Second

// starvationThreshold is how long no rack peer may send anything of a download before the scheduler
// is told. Its answer arrives before stallThreshold.
const starvationThreshold = 1500 * time.Millisecond

// A content is this node's state for one sequence of pieces.
type content struct {
	pieceset.Holding

	id           ContentID
	missingCount int // of the requested pieces
	// unneeded is Pieces and Skipped, plus the pieces of fetches that are not late.
	unneeded *bitset.BitSet
	// firstMissing is a lower bound on the first piece that is not held.
	firstMissing uint

	startedAt     time.Time // of the download
	progressAt    time.Time
	suppliedAt    time.Time     // when a rack peer last sent bytes of it or could have, or else startedAt
	offeredAt     time.Time     // when a remote source last had a missing piece
	pieceInterval time.Duration // moving average of the time between two pieces
}

func (c *content) isIncomplete() bool { return c.IsDownloading && c.missingCount > 0 }

func (c *content) containsPiece(piece int) bool { return piece >= 0 && uint(piece) < c.Pieces.Len() }

func (c *content) getPieceBytes() int64 {
	return max(int64(c.SizeBytes)/int64(max(c.Pieces.Len(), 1)), 1)
}

func (n *Node) addContent(event ContentAdded) {
	n.removeContent(event.Content)
	held := bitset.New(uint(event.PieceCount))
	if event.Held != nil {
		event.Held.Copy(held)
	}
	c := &content{
		Holding: pieceset.Holding{
			Pieces: held, SizeBytes: uint64(event.SizeBytes), KnownCount: uint(max(event.PieceCount-event.UnknownPieceCount, 0)),
			IsDownloading: event.IsDownloading, BaseRank: event.BaseRank,
		},
		id: event.Content,
	}
	n.applyRequest(c, event.Request)
	n.contents, n.contentsByID[c.id] = append(n.contents, c), c
	if event.UnknownPieceCount > 0 {
		n.draftAddedAt = n.now
	}
	n.announceContent(c)
}

func (n *Node) removeContent(id ContentID) {
	if c := n.contentsByID[id]; c != nil {
		n.cancelFetches(func(f *fetch) bool { return f.content == c })
		n.contents = slices.DeleteFunc(n.contents, func(other *content) bool { return other == c })
		delete(n.contentsByID, id)
		n.announceContent(c)
	}
}

func (n *Node) setDownloading(id ContentID, isDownloading bool) {
	if c := n.contentsByID[id]; c != nil && c.IsDownloading != isDownloading {
		c.IsDownloading = isDownloading
		n.announceContent(c)
	}
}

func (n *Node) setBaseRank(id ContentID, baseRank int) {
	if c := n.contentsByID[id]; c != nil && c.BaseRank != baseRank {
		c.BaseRank = baseRank
		n.announceContent(c)
	}
}

func (n *Node) learnHashes(id ContentID, knownCount int) {
	if c := n.contentsByID[id]; c != nil && knownCount > int(c.KnownCount) {
		c.KnownCount, n.needsPick = min(uint(knownCount), c.Pieces.Len()), true
		n.forScheduler.getChange(id)
		n.requestReport()
	}
}

func (n *Node) acquirePieces(id ContentID, pieces []int) {
	if c := n.contentsByID[id]; c != nil {
		for _, piece := range pieces {
			if c.containsPiece(piece) {
				n.addPiece(c, piece)
			}
		}
		n.requestReport()
	}
}

func (n *Node) addPiece(c *content, piece int) {
	if c.Pieces.Test(uint(piece)) {
		return
	}
	c.Pieces.Set(uint(piece))
	c.unneeded.Set(uint(piece))
	isRequested := c.IsRequested(uint(piece))
	if isRequested {
		c.missingCount--
	}
	c.pieceInterval, c.progressAt = c.pieceInterval+(min(n.now.Sub(c.progressAt), n.Tuning.MaxDelay)-c.pieceInterval)/8, n.now
	if n.fetchCounts[piece] > 0 {
		n.cancelFetches(func(f *fetch) bool { return f.Piece == piece && f.content == c })
	}
	n.forScheduler.addPiece(c, piece)
	n.queueHave(c, piece)
	if isRequested && c.missingCount == 0 {
		// The scheduler must learn that this node can no longer import.
		n.forScheduler.getChange(c.id).isReplaced = true
		n.listDownloads()
	}
}

func (n *Node) losePieces(id ContentID, pieces []int) {
	c := n.contentsByID[id]
	if c == nil {
		return
	}
	for _, piece := range pieces {
		if c.containsPiece(piece) && c.Pieces.Test(uint(piece)) {
			c.Pieces.Clear(uint(piece))
			if c.IsRequested(uint(piece)) {
				c.unneeded.Clear(uint(piece))
				c.missingCount++
			}
		}
	}
	c.firstMissing = 0
	n.announceContent(c)
}

// announceContent publishes a change of c that a delta cannot express.
func (n *Node) announceContent(c *content) {
	c.startedAt, c.progressAt, c.suppliedAt = n.now, n.now, n.now
	n.needsPick, n.haveAt, n.checkAt = true, n.now, n.now
	n.forSubscribers.getChange(c.id).isReplaced = true
	n.forScheduler.getChange(c.id).isReplaced = true
	n.listDownloads()
	n.requestReport()
}

// limitBatchInterval shortens interval to a share of the newest draft's age. Its first piece
// waits for a chain of messages about its hash segments, each of which interval would delay.
func (n *Node) limitBatchInterval(interval time.Duration) time.Duration {
	const ageDivisor = 8
	return min(interval, max(n.now.Sub(n.draftAddedAt)/ageDivisor, n.Tuning.PassInterval))
}

func (n *Node) listDownloads() {
	n.downloads = slices.DeleteFunc(slices.Clone(n.contents), func(c *content) bool { return !c.isIncomplete() })
	if len(n.downloads) == 0 {
		n.direct.resetIfInactive()
	}
	slices.SortStableFunc(n.downloads, func(a, b *content) int {
		return cmp.Or(cmp.Compare(b.Priority, a.Priority), cmp.Compare(int64(a.missingCount)*a.getPieceBytes(), int64(b.missingCount)*b.getPieceBytes()))
	})
}

func (n *Node) buildSnapshot() *swarmpb.Have {
	have := &swarmpb.Have{IsSnapshot: true}
	for _, c := range n.contents {
		have.Holdings = append(have.Holdings, pieceset.EncodeHolding(uint64(c.id), &c.Holding))
	}
	return have
}

// A changeLog collects what one audience has not been told yet.
type changeLog struct {
	changes   map[ContentID]*change
	byteCount int64 // of the added pieces
}

type change struct {
	isReplaced bool
	pieces     []int
}

func (l *changeLog) isPending() bool { return len(l.changes) > 0 }

func (l *changeLog) getChange(id ContentID) *change {
	if l.changes == nil {
		l.changes = map[ContentID]*change{}
	}
	if l.changes[id] == nil {
		l.changes[id] = &change{}
	}
	return l.changes[id]
}

func (l *changeLog) addPiece(c *content, piece int) {
	l.byteCount += c.getPieceBytes()
	if change := l.getChange(c.id); !change.isReplaced {
		change.pieces = append(change.pieces, piece)
	}
}

// drainChanges empties log into a message, or returns nil if it was empty.
func (n *Node) drainChanges(log *changeLog) *swarmpb.Have {
	if !log.isPending() {
		return nil
	}
	have := &swarmpb.Have{}
	for _, id := range slices.Sorted(maps.Keys(log.changes)) {
		var entry *swarmpb.Holdings
		switch c, change := n.contentsByID[id], log.changes[id]; {
		case c == nil:
			entry = &swarmpb.Holdings{Content: uint64(id), IsRemoved: true}
		case change.isReplaced:
			entry = pieceset.EncodeHolding(uint64(id), &c.Holding)
		default:
			slices.Sort(change.pieces)
			entry = pieceset.EncodeDelta(uint64(id), &c.Holding, pieceset.Encode(slices.Values(change.pieces)))
		}
		have.Holdings = append(have.Holdings, entry)
	}
	clear(log.changes)
	log.byteCount = 0
	return have
}

// ExplainStall returns why the download of id makes no progress, or "".
func (n *Node) ExplainStall(now time.Time, id ContentID) string {
	c := n.contentsByID[id]
	switch {
	case c == nil || !c.isIncomplete():
		return ""
	case now.Sub(c.progressAt) < stallThreshold:
		return ""
	}
	if index := slices.IndexFunc(n.fetches, func(f *fetch) bool { return f.content == c }); index >= 0 {
		return fmt.Sprintf("waiting for a slow transfer from %q", n.fetches[index].Peer)
	}
	if piece, _ := c.GetUnneeded().NextClear(0); piece >= c.KnownCount {
		return fmt.Sprintf("waiting for the hashes of %d pieces", c.Pieces.Len()-c.KnownCount)
	}
	if !n.isSchedulerResponsive(now) {
		return fmt.Sprintf("no scheduler of site %q is reachable", n.Self.Site)
	}
	if now.Sub(c.progressAt) < n.computeCapDelay(c) {
		return "waiting for its turn under the bandwidth cap"
	}
	if (slices.Contains(n.availableContents, uint64(id)) && !n.isCutOffFromHolders(c)) || n.hasWorkingNeighbor(c) {
		return "waiting for its turn behind other transfers"
	}
	return fmt.Sprintf("no reachable peer holds the %d missing pieces", c.missingCount)
}

// isCutOffFromHolders reports whether a neighbor fails, and a whole direct import since the last progress of c found no holder.
// The scheduler grants no lease for the pieces of a rack peer, so it cannot see that this node reaches no other supplier.
func (n *Node) isCutOffFromHolders(c *content) bool {
	searchedAt := n.direct.previousActivatedAt
	return searchedAt.After(c.progressAt) && searchedAt.After(c.offeredAt) &&
		slices.ContainsFunc(n.neighbors, func(r *neighbor) bool { return r.failureCount > 0 || n.isUnreachableNeighbor(r) })
}

// computeCapDelay returns the longest time between two pieces of c that the operator's caps
// explain. Every rack of the site may have its turn at one capped link, and then a relay.
func (n *Node) computeCapDelay(c *content) (delay time.Duration) {
	turnBits := float64(8 * c.getPieceBytes() * int64(2+len(n.fleet.ListRacks(n.Self.Site))))
	for _, bitsPerSecond := range []int64{n.limits.RackIngressBitsPerSecond, n.limits.RackEgressBitsPerSecond, n.limits.SiteLinkBitsPerSecond} {
		if bitsPerSecond > 0 {
			delay = max(delay, tuning.ScaleDuration(time.Second, turnBits/float64(bitsPerSecond)))
		}
	}
	return delay
}
