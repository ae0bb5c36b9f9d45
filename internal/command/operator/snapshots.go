package operator

import (
	"context"

	"rackswarm/internal/core/fleetstatus"
)

// The tracker that answers first may lack records, or may not hear some nodes. Any one tracker can show that a node is present, but not that it is absent.

// snapshotMerger is trackerclient.Client.GetSufficientSnapshot.
type snapshotMerger func(ctx context.Context, isSufficient func(*fleetstatus.Snapshot) bool) (*fleetstatus.Snapshot, error)

// fetchCurrentSnapshot is fetchOptionalSnapshot with replaceStaleSnapshot. It returns nil after an error.
func (o *Operator) fetchCurrentSnapshot(ctx context.Context, isConclusive func(*fleetstatus.Snapshot) bool) *fleetstatus.Snapshot {
	first, err := o.fetchOptionalSnapshot(ctx)
	if err != nil {
		return nil
	}
	return replaceStaleSnapshot(ctx, first, isConclusive, o.trackers.GetSufficientSnapshot)
}

// replaceStaleSnapshot returns first if its tracker can commit a record, and isConclusive finds that its unreachable
// nodes do not matter. Otherwise it returns the result of getMerged, unless that fails.
func replaceStaleSnapshot(ctx context.Context, first *fleetstatus.Snapshot, isConclusive func(*fleetstatus.Snapshot) bool, getMerged snapshotMerger) *fleetstatus.Snapshot {
	isSufficient := func(snapshot *fleetstatus.Snapshot) bool {
		return snapshot.Group.Problem == "" && isConclusive(snapshot)
	}
	if !isSufficient(first) {
		if merged, err := getMerged(ctx, isSufficient); err == nil {
			return merged
		}
	}
	return first
}
