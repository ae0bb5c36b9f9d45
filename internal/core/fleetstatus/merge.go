package fleetstatus

import (
	"cmp"
	"slices"
	"time"

	"rackswarm/internal/core/activation/rollout"
)

// AgedSnapshot is a snapshot with the time since it was received.
type AgedSnapshot struct {
	*Snapshot

	Age time.Duration
}

// MergeSnapshots combines the latest snapshots of one or more trackers. A node
// is listed if any tracker lists it, and is reachable if any tracker reaches it.
// A tracker without a leader adds no absent node that one with a leader has removed.
//
// previous is the earlier result of the same watch, or has a nil Snapshot. It
// keeps the result from losing what a restarted or emptied tracker has lost:
// the record never goes back, and a node disappears only by its removal.
func MergeSnapshots(current []AgedSnapshot, previous AgedSnapshot) *Snapshot {
	// A tracker whose history has a gap knows fewer changes.
	merged := *slices.MaxFunc(current, func(a, b AgedSnapshot) int {
		return cmp.Or(a.State.Position.Compare(b.State.Position), len(a.Changes)-len(b.Changes))
	}).Snapshot
	merged.Nodes, merged.Trackers, merged.RemovedNames, merged.ExpiredNames = nil, nil, nil, nil
	merged.Group = selectGroup(current, merged.Group)
	selection := nodeSelection{}
	for _, source := range current {
		merged.Trackers = append(merged.Trackers, source.Trackers...)
		if source.HasLeader() || !merged.HasLeader() { // A partitioned tracker misses the return of a node.
			merged.RemovedNames = append(merged.RemovedNames, source.RemovedNames...)
			merged.ExpiredNames = append(merged.ExpiredNames, source.ExpiredNames...)
		}
		if source.State.Position == merged.State.Position {
			merged.State = merged.State.OmitPublications(source.lapsedPositions)
		}
		merged.selectController(source.Controller)
		merged.Uptime = max(merged.Uptime, source.Uptime)
		merged.RackBytesPerSecond = cmp.Or(merged.RackBytesPerSecond, source.RackBytesPerSecond)
	}
	for _, source := range current {
		if source.HasLeader() || !merged.HasLeader() {
			selection.addNodes(source.Nodes, source.Age)
		} else { // A partitioned tracker misses the removal of a node.
			selection.addNodes(source.omitAbsentNodes(merged.RemovedNames), source.Age)
		}
	}
	if previous.Snapshot != nil {
		merged.selectController(previous.Controller)
		if previous.State.Position.Compare(merged.State.Position) > 0 {
			merged.State, merged.Changes = previous.State, previous.Changes
		}
		selection.addNodes(listRememberedNodes(previous.Nodes, merged.RemovedNames, selection), previous.Age)
	}
	merged.Nodes = slices.Grow(merged.Nodes, len(selection))
	for _, entries := range selection {
		merged.Nodes = append(merged.Nodes, entries...)
	}
	merged.sortNodes()
	return merged.WithState(merged.State)
}

// omitAbsentNodes returns Nodes without those of names that are absent.
func (s *Snapshot) omitAbsentNodes(names []string) []NodeStatus {
	sortedNames := slices.Sorted(slices.Values(names))
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(node NodeStatus) bool {
		_, isNamed := slices.BinarySearch(sortedNames, node.Name)
		return isNamed && s.IsAbsent(&node)
	})
}

// selectController replaces Controller by state, if that is newer.
func (s *Snapshot) selectController(state rollout.State) {
	if state.IsNewerThan(s.Controller) {
		s.Controller = state
	}
}

// listRememberedNodes returns, as unreachable, the nodes that no tracker reaches and no operator has removed.
func listRememberedNodes(nodes []NodeStatus, removedNames []string, selection nodeSelection) []NodeStatus {
	var remembered []NodeStatus
	isRemoved := make(map[string]bool, len(removedNames))
	for _, name := range removedNames {
		isRemoved[name] = true
	}
	for _, node := range nodes {
		entries := selection[node.Name]
		switch {
		case node.IsDuplicate, len(entries) > 0 && entries[0].IsReachable:
			continue
		case len(entries) > 0:
			node.UnreachableReason = entries[0].UnreachableReason
		case isRemoved[node.Name], node.IsEphemeral && node.SilentTime >= AbsenceTimeout: // its tombstone may be compacted
			continue
		default:
			node.UnreachableReason = "not known to the trackers that answer"
		}
		node.IsReachable, node.ConflictingAddress = false, ""
		remembered = append(remembered, node)
	}
	return remembered
}

// nodeSelection holds the entries of each name: its owner, then any duplicates.
// All entries of a name come from one source, the one that knows the owner best.
type nodeSelection map[string][]NodeStatus

func (s nodeSelection) addNodes(nodes []NodeStatus, age time.Duration) {
	isSelected := map[string]bool{}
	for _, owner := range nodes {
		if owner.IsDuplicate {
			continue
		}
		owner.SilentTime += age
		entries := s[owner.Name]
		isBetter := len(entries) == 0 || compareKnowledge(&owner, &entries[0]) > 0
		if len(entries) > 0 {
			owner.SilentTime, owner.HasNeverReported = mergeSilence(&owner, &entries[0]), owner.HasNeverReported && entries[0].HasNeverReported
			entries[0].SilentTime, entries[0].HasNeverReported = owner.SilentTime, owner.HasNeverReported
		}
		if isBetter {
			s[owner.Name], isSelected[owner.Name] = []NodeStatus{owner}, true
		}
	}
	for _, duplicate := range nodes {
		if duplicate.IsDuplicate && isSelected[duplicate.Name] {
			s[duplicate.Name] = append(s[duplicate.Name], duplicate)
		}
	}
}

// mergeSilence returns the time since the last report that either source has had, or else the longer time for which one has listened.
func mergeSilence(a, b *NodeStatus) time.Duration {
	switch {
	case a.HasNeverReported && b.HasNeverReported:
		return max(a.SilentTime, b.SilentTime)
	case a.HasNeverReported:
		return b.SilentTime
	case b.HasNeverReported:
		return a.SilentTime
	default:
		return min(a.SilentTime, b.SilentTime)
	}
}

// compareKnowledge is positive if a is the better evidence about a node.
func compareKnowledge(a, b *NodeStatus) int {
	compareFlags := func(a, b bool) int {
		switch {
		case a == b:
			return 0
		case a:
			return 1
		default:
			return -1
		}
	}
	return cmp.Or(
		compareFlags(a.IsReachable, b.IsReachable), compareFlags(a.HasReport, b.HasReport),
		a.Report.RecordPosition.Compare(b.Report.RecordPosition), compareFlags(a.IsConfirmed, b.IsConfirmed),
		cmp.Compare(b.SilentTime, a.SilentTime),
	)
}
