package operator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"rackswarm/internal/core/fleetstatus"
)

// copySearch looks for an intact copy of the release of wait, starting with the holders in its snapshot.
type copySearch struct {
	wait               *holderWait
	getMerged          snapshotMerger
	findPartialHolders func() []*fleetstatus.NodeStatus
	reread             func(context.Context, *fleetstatus.NodeStatus) (isIntact bool, err error)

	askedNames   []string
	damagedCount int
}

// findCopy refuses the rollback only after it has tried the nodes that any tracker hears.
func (s *copySearch) findCopy(ctx context.Context) error {
	hearsEveryNode := func(snapshot *fleetstatus.Snapshot) bool {
		return !slices.ContainsFunc(snapshot.Nodes, func(node fleetstatus.NodeStatus) bool { return !node.IsReachable && node.ServesChannel(s.wait.channel) })
	}
	isFound := s.rereadHolders(ctx)
	if first := s.wait.snapshot; !isFound {
		s.wait.snapshot = replaceStaleSnapshot(ctx, first, hearsEveryNode, s.getMerged)
		isFound = s.wait.snapshot != first && s.rereadHolders(ctx)
	}
	joinedNames := fleetstatus.EscapeText(fleetstatus.JoinNames(slices.Sorted(slices.Values(s.askedNames)), statusNameCount))
	switch name := s.wait.release.Name; {
	case isFound || ctx.Err() != nil:
		return ctx.Err()
	case len(s.askedNames) == 0:
		return s.wait.explainMissingHolder()
	case s.damagedCount == len(s.askedNames):
		return fmt.Errorf("cannot roll back to release %q: every copy is damaged (%s); roll back to another release, or publish this one again", name, joinedNames)
	default:
		return fmt.Errorf("cannot roll back to release %q: no holder (%s) has confirmed an intact copy, directly or through an origin or a tracker; "+
			"repeat the command once one answers, or add --skip-rehash to roll back without the reread", name, joinedNames)
	}
}

// rereadHolders asks the holders that it has yet to ask. It also accepts the result of findPartialHolders once each of those
// nodes has been asked, since such a node may have a whole copy that the trackers have yet to list.
func (s *copySearch) rereadHolders(ctx context.Context) (isFound bool) {
	isAsked := func(node *fleetstatus.NodeStatus) bool { return slices.Contains(s.askedNames, node.Name) }
	for holders := slices.DeleteFunc(s.listReachableHolders(), isAsked); ; {
		hasIntactCopy, damagedCount := rereadUntilIntact(ctx, holders, s.reread)
		for _, holder := range holders {
			s.askedNames = append(s.askedNames, holder.Name)
		}
		if s.damagedCount += damagedCount; hasIntactCopy || s.damagedCount < len(s.askedNames) {
			return hasIntactCopy
		}
		partialHolders := s.findPartialHolders()
		if holders = slices.DeleteFunc(slices.Clone(partialHolders), isAsked); len(holders) == 0 {
			return partialHolders != nil
		}
	}
}

// listReachableHolders returns the origins first.
func (s *copySearch) listReachableHolders() []*fleetstatus.NodeStatus {
	var origins, servers []*fleetstatus.NodeStatus
	for _, holder := range s.wait.snapshot.ListChannelHolders(s.wait.channel, s.wait.release.ManifestDigest) {
		if holder.IsReachable && holder.IsOrigin {
			origins = append(origins, holder)
		} else if holder.IsReachable {
			servers = append(servers, holder)
		}
	}
	// Otherwise one rack that has just failed would use up the attempts.
	rand.Shuffle(len(servers), func(a, b int) { servers[a], servers[b] = servers[b], servers[a] })
	return slices.Concat(origins, servers)
}
