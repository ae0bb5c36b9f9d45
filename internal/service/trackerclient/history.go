package trackerclient

import (
	"context"
	"slices"
	"sync"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
)

// historySelection keeps the reads of one client on one history of a forked fleet, where
// a higher position does not make a descendant. It is safe for concurrent use.
type historySelection struct {
	mutex sync.Mutex
	// selected is a record of the history that the client has changed or chosen, or nil.
	selected *record.Record
	// newest has the last record that each address has returned.
	newest map[string]*record.Record
}

func (h *historySelection) selectRecord(selected *record.Record) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.selected = selected
}

// addNewest reports whether newest shows a fork, and no history is selected. If a fork follows the selected record,
// it selects the side that has kept that record's group, or else the one that it knew first.
func (h *historySelection) addNewest(address string, newest *record.Record) (needsSelection bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.newest == nil {
		h.newest = map[string]*record.Record{}
	}
	h.newest[address] = newest
	for _, other := range h.newest {
		if !other.ConflictsWith(newest) {
			continue
		}
		needsSelection = needsSelection || h.selected == nil
		if h.selected != nil && other.Includes(h.selected) && newest.Includes(h.selected) {
			groupID := h.selected.State.Trackers.ID
			if h.selected = other; other.State.Trackers.ID != groupID && newest.State.Trackers.ID == groupID {
				h.selected = newest
			}
		}
	}
	return needsSelection
}

// checkTracker returns an error if the tracker at address has another history than the selected one.
func (h *historySelection) checkTracker(address string) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	newest := h.newest[address]
	if record.ComparePositions(newest, h.selected) > 0 && h.selected.Includes(newest) { // It has yet to drop an abandoned publication.
		return record.NewForkError(h.selected, newest)
	}
	return record.CheckConflict(h.selected, newest)
}

// observeNewest is addNewest, and selects a history if that is needed.
func (c *Client) observeNewest(ctx context.Context, address string, newest *record.Record) {
	if c.history.addNewest(address, newest) {
		_, _ = c.GetHead(ctx) // After a failure, the next record that shows the fork tries again.
	}
}

// filterHeads returns those of heads that belong to the selected history. If they conflict and none
// is selected, it prefers one that most servers follow, and then one that accepts commands.
func (c *Client) filterHeads(heads []*Head) ([]*Head, error) {
	rankHead := func(head *Head) (rank int) {
		if !head.IsMinority {
			rank += 2
		}
		if head.GroupProblem == "" {
			rank++
		}
		return rank
	}
	var best *Head
	needsSelection := false
	for _, head := range heads {
		needsSelection = c.history.addNewest(head.address, head.Newest) || needsSelection
		if head.Newest != nil && (best == nil || rankHead(head) > rankHead(best)) {
			best = head
		}
	}
	if needsSelection {
		c.history.selectRecord(best.Newest)
	}
	selected := slices.DeleteFunc(slices.Clone(heads), func(head *Head) bool { return c.history.checkTracker(head.address) != nil })
	if len(selected) == 0 {
		return heads, c.history.checkTracker(heads[0].address)
	}
	return selected, nil
}

// mergeSnapshots is fleetstatus.MergeSnapshots for the selected history. A tracker
// with another contributes only its nodes, as unreachable, and a warning.
func (h *historySelection) mergeSnapshots(current []fleetstatus.AgedSnapshot, previous fleetstatus.AgedSnapshot) (*fleetstatus.Snapshot, error) {
	var selected, others []fleetstatus.AgedSnapshot
	var conflict error
	for _, source := range current {
		if err := h.checkSnapshot(source.Snapshot); err != nil {
			others, conflict = append(others, source), err
		} else {
			selected = append(selected, source)
		}
	}
	if len(selected) == 0 {
		return nil, conflict
	}
	for _, other := range others {
		reduced := &fleetstatus.Snapshot{Nodes: slices.Clone(other.Nodes), Trackers: slices.Clone(other.Trackers), Group: selected[0].Group}
		for index := range reduced.Nodes {
			reduced.Nodes[index].IsReachable, reduced.Nodes[index].UnreachableReason = false, "known only to a tracker with another history"
		}
		reduced.Trackers[0].Warnings = []fleetstatus.Warning{{Kind: fleetstatus.WarningFork, Text: conflict.Error()}}
		selected = append(selected, fleetstatus.AgedSnapshot{Snapshot: reduced, Age: other.Age})
	}
	return fleetstatus.MergeSnapshots(selected, previous), nil
}

// checkSnapshot is checkTracker for the snapshot of one tracker.
func (h *historySelection) checkSnapshot(snapshot *fleetstatus.Snapshot) error {
	if len(snapshot.Trackers) == 0 {
		return nil
	}
	return h.checkTracker(snapshot.Trackers[0].Address)
}
