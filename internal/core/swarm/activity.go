package swarm

import (
	"slices"
	"time"

	"rackswarm/internal/core/timeuse"
)

// GetActivity returns what the node's downloads are doing, or timeuse.Idle without any.
func (n *Node) GetActivity(now time.Time) timeuse.Activity {
	switch {
	case len(n.downloads) == 0:
		return timeuse.Idle
	case slices.ContainsFunc(n.fetches, func(f *fetch) bool { return f.neighbor == nil }):
		return timeuse.Importing
	case len(n.fetches) > 0:
		return timeuse.Receiving
	}
	c := n.downloads[0]
	if piece, _ := c.GetUnneeded().NextClear(c.firstMissing); piece >= c.KnownCount {
		return timeuse.WaitingForPublisher
	}
	hasSource := n.isSchedulerResponsive(now) && slices.Contains(n.availableContents, uint64(c.id)) || n.hasWorkingNeighbor(c)
	switch {
	case now.Sub(c.progressAt) >= stallThreshold && !hasSource:
		return timeuse.WaitingForSource
	case slices.ContainsFunc(n.neighbors, func(r *neighbor) bool { return r.findHolding(c) != nil }):
		return timeuse.WaitingForPieces
	default:
		return timeuse.WaitingForLease
	}
}
