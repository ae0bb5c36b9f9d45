package swarm

import (
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

// stallThreshold is how long a download must be idle before it needs an explanation.
const stallThreshold = 2 * time.Second

// A content is this node's state for one sequence of pieces.
type content struct {
	id            ContentID
	sizeBytes     int64
	held          *bitset.BitSet
	missingCount  int
	knownCount    int // length of the prefix whose hashes are known
	hasBase       bool
	earlierCount  uint // pieces held at the last check for lagging neighbours
	isDownloading bool
	progressAt    time.Time

	// unneeded is held, plus the pieces of fetches that are not late.
	unneeded *bitset.BitSet
	// firstWord is a lower bound on the first word of held with a missing piece.
	firstWord int
}

func (c *content) isIncomplete() bool { return c.isDownloading && c.missingCount > 0 }

func (c *content) containsPiece(piece int) bool { return piece >= 0 && uint(piece) < c.held.Len() }

func (n *Node) findContent(id ContentID) *content {
	for _, c := range n.contents {
		if c.id == id {
			return c
		}
	}
	return nil
}

func (n *Node) isDownloading() bool {
	return slices.ContainsFunc(n.contents, (*content).isIncomplete)
}

func (n *Node) addContent(event ContentAdded) {
	n.removeContent(event.Content)
	held := bitset.New(uint(event.PieceCount))
	if event.Held != nil {
		event.Held.Copy(held)
	}
	n.contents = append(n.contents, &content{
		id: event.Content, sizeBytes: event.SizeBytes, isDownloading: event.IsDownloading, progressAt: n.now,
		knownCount: event.PieceCount - event.UnknownPieceCount, hasBase: event.HasBase,
		held: held, unneeded: held.Clone(), missingCount: event.PieceCount - int(held.Count()),
	})
	n.announceSnapshot()
}

func (n *Node) removeContent(id ContentID) {
	if c := n.findContent(id); c != nil {
		n.cancelFetches(func(f *fetch) bool { return f.content == c })
		n.contents = slices.DeleteFunc(n.contents, func(other *content) bool { return other == c })
		n.announceSnapshot()
	}
}

func (n *Node) setDownloading(id ContentID, isDownloading bool) {
	if c := n.findContent(id); c != nil && c.isDownloading != isDownloading {
		c.isDownloading, c.progressAt = isDownloading, n.now
		n.announceSnapshot()
	}
}

func (n *Node) learnHashes(id ContentID, knownCount int) {
	if c := n.findContent(id); c != nil && knownCount > c.knownCount {
		c.knownCount = min(knownCount, int(c.held.Len()))
		n.announceSnapshot()
	}
}

func (n *Node) setBase(id ContentID, hasBase bool) {
	if c := n.findContent(id); c != nil && c.hasBase != hasBase {
		c.hasBase = hasBase
		n.announceSnapshot()
	}
}

func (n *Node) acquirePieces(id ContentID, pieces []int) {
	if c := n.findContent(id); c != nil {
		for _, piece := range pieces {
			if c.containsPiece(piece) {
				n.addPiece(c, piece)
			}
		}
		n.requestReport()
	}
}

func (n *Node) addPiece(c *content, piece int) {
	if c.held.Test(uint(piece)) {
		return
	}
	c.held.Set(uint(piece))
	c.unneeded.Set(uint(piece))
	c.missingCount--
	c.progressAt = n.now
	n.forScheduler.add(c.id, piece)
	n.queueHave(c, piece)
	if c.missingCount == 0 {
		// The scheduler must choose another importer in this node's stead.
		n.forScheduler.needsSnapshot = true
		n.requestReport()
	}
}

func (n *Node) losePieces(id ContentID, pieces []int) {
	c := n.findContent(id)
	if c == nil {
		return
	}
	for _, piece := range pieces {
		if c.containsPiece(piece) && c.held.Test(uint(piece)) {
			c.held.Clear(uint(piece))
			c.unneeded.Clear(uint(piece))
			c.missingCount++
		}
	}
	c.firstWord, c.progressAt = 0, n.now
	n.announceSnapshot()
}

// announceSnapshot publishes a change that deltas cannot express.
func (n *Node) announceSnapshot() {
	n.needsPick = true
	n.forSubscribers.needsSnapshot, n.haveAt = true, n.now
	n.forScheduler.needsSnapshot = true
	n.requestReport()
}

func (n *Node) buildSnapshot() *swarmpb.Have {
	have := &swarmpb.Have{IsSnapshot: true}
	for _, c := range n.contents {
		have.Holdings = append(have.Holdings, &swarmpb.Holdings{
			Content: uint64(c.id), Runs: pieceset.Encode(c.held.EachSet()),
			PieceCount: uint32(c.held.Len()), SizeBytes: uint64(c.sizeBytes), IsDownloading: c.isDownloading,
			UnknownPieceCount: uint32(int(c.held.Len()) - c.knownCount), HasBase: c.hasBase,
		})
	}
	return have
}

// A changeLog collects what one audience has not been told yet.
type changeLog struct {
	needsSnapshot bool
	pieces        map[ContentID][]int
	pieceCount    int
}

func (l *changeLog) isPending() bool { return l.needsSnapshot || l.pieceCount > 0 }

func (l *changeLog) add(id ContentID, piece int) {
	if l.needsSnapshot {
		return
	}
	if l.pieces == nil {
		l.pieces = map[ContentID][]int{}
	}
	l.pieces[id] = append(l.pieces[id], piece)
	l.pieceCount++
}

// drainChanges empties log into a message, or returns nil if it was empty.
func (n *Node) drainChanges(log *changeLog) *swarmpb.Have {
	var have *swarmpb.Have
	if log.needsSnapshot {
		have = n.buildSnapshot()
	} else if log.pieceCount > 0 {
		have = &swarmpb.Have{}
		for _, c := range n.contents {
			if pieces := log.pieces[c.id]; len(pieces) > 0 {
				slices.Sort(pieces)
				have.Holdings = append(have.Holdings, &swarmpb.Holdings{Content: uint64(c.id), Runs: pieceset.Encode(slices.Values(pieces))})
			}
		}
	}
	clear(log.pieces)
	log.needsSnapshot, log.pieceCount = false, 0
	return have
}

// ExplainStall returns why the download of id makes no progress, or "".
func (n *Node) ExplainStall(now time.Time, id ContentID) string {
	c := n.findContent(id)
	switch {
	case c == nil || !c.isIncomplete():
		return ""
	case n.limits.IsPaused:
		return "paused by an operator"
	case now.Sub(c.progressAt) < stallThreshold:
		return ""
	}
	if index := slices.IndexFunc(n.fetches, func(f *fetch) bool { return f.content == c }); index >= 0 {
		return fmt.Sprintf("waiting for a slow transfer from %q", n.fetches[index].Peer)
	}
	if !n.isSchedulerResponsive(now) {
		return fmt.Sprintf("no scheduler of site %q is reachable", n.Self.Site)
	}
	return fmt.Sprintf("no reachable peer holds the %d missing pieces", c.missingCount)
}
