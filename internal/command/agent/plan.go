package agent

import (
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// plan is what one record asks of one node, with the replicas that fulfil it.
// It is immutable once the reconciler has published it.
type plan struct {
	state record.State // zero until the node has a record
	// target is the release to activate. It is nil on an origin.
	target *record.Release
	// items are the releases to hold, in download order. Items with equal content share a replica.
	items []planItem
}

type planItem struct {
	release *record.Release
	replica *replica
}

// newPlan returns the plan of state for self, without replicas. The provisional
// release comes last, so that an abandoned upload delays no other release.
func newPlan(state record.State, self topology.Member) *plan {
	result := &plan{state: state}
	if !self.IsOrigin {
		result.target = state.GetChannel(record.DefaultChannel).SelectRelease(self)
	}
	for _, release := range []*record.Release{result.target, state.GetChannel(record.DefaultChannel).Active, state.GetChannel(record.DefaultChannel).Staged, state.GetChannel(record.DefaultChannel).Uploading} {
		if release != nil && !slices.ContainsFunc(result.items, func(item planItem) bool { return item.release == release }) {
			result.items = append(result.items, planItem{release: release})
		}
	}
	return result
}

// getReplica returns the replica of release, which is one of the plan's releases.
func (p *plan) getReplica(release *record.Release) *replica {
	return p.items[slices.IndexFunc(p.items, func(item planItem) bool { return item.release == release })].replica
}

// findFirstIncomplete returns the index of the first item that has never been
// sealed, or len(p.items). The items after it are deferred.
func (p *plan) findFirstIncomplete() int {
	if index := slices.IndexFunc(p.items, func(item planItem) bool { return !item.replica.getStatus().wasSealed }); index >= 0 {
		return index
	}
	return len(p.items)
}
