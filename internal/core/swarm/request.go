package swarm

import (
	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
)

// A Request is what a node downloads of a content. The zero value is every piece, at the lowest priority.
type Request struct {
	// Pieces is nil for all. The node serves whatever it holds, requested or not.
	Pieces *bitset.BitSet
	// Priority puts the download before those with a lower one, at this node and on the links that supply it.
	Priority uint32
}

// RequestChanged replaces ContentAdded.Request, and cancels the fetches of the pieces that it drops.
type RequestChanged struct {
	Content ContentID
	Request Request
}

func (RequestChanged) isEvent() {}

func (n *Node) changeRequest(event RequestChanged) {
	if c := n.contentsByID[event.Content]; c != nil {
		n.applyRequest(c, event.Request)
		n.announceContent(c)
	}
}

// applyRequest sets the request of c, and derives what it still needs.
func (n *Node) applyRequest(c *content, request Request) {
	c.Request = pieceset.Request{Priority: request.Priority}
	if request.Pieces != nil {
		requested := bitset.New(c.Pieces.Len())
		if request.Pieces.Copy(requested); !requested.All() {
			c.Skipped = requested.Complement()
		}
	}
	n.cancelFetches(func(f *fetch) bool { return f.content == c && !c.IsRequested(uint(f.Piece)) })
	c.unneeded, c.missingCount = c.GetUnneeded().Clone(), int(c.CountNeeded())
	for _, f := range n.fetches {
		if f.content == c && !f.isLate {
			c.unneeded.Set(uint(f.Piece))
		}
	}
}

// needsAnyOf reports whether pieces has one that is requested and not held.
func (c *content) needsAnyOf(pieces *bitset.BitSet) bool { return !c.GetUnneeded().IsSuperSet(pieces) }
