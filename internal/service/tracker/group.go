package tracker

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/consensus"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/support/machine"
	"rackswarm/internal/support/wakeup"
)

const (
	// groupSyncInterval separates the passes of runGroupSync, and so batches the changes of the membership.
	groupSyncInterval = 250 * time.Millisecond
	// groupSyncGapPerNode extends it in a large fleet.
	groupSyncGapPerNode = 100 * time.Microsecond
)

// committedMembers holds the entries that the log has committed, until the tracker merges them into its table.
type committedMembers struct {
	mutex   sync.Mutex
	entries []*trackerpb.Member
}

func (c *committedMembers) addEntries(committed *trackerpb.Membership) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.entries = append(c.entries, committed.GetMembers()...)
}

// mergeCommittedMembers requires t.mutex.
func (t *Tracker) mergeCommittedMembers() {
	t.committedMembers.mutex.Lock()
	entries, version := t.committedMembers.entries, t.replica.GetVersion()
	t.committedMembers.entries = nil
	t.committedMembers.mutex.Unlock()
	if err := t.replica.Merge(&trackerpb.Membership{Members: entries}); err != nil {
		t.logger.Warn("committed membership not merged", "error", err)
	}
	if t.replica.GetVersion() != version {
		t.replica.rememberVersion()
		t.observation.notifyChange()
		t.reconcileRequests.Notify()
	}
}

// notifyGroupChange follows each change of the group's views.
func (t *Tracker) notifyGroupChange() {
	t.controller.notifyChange()
	t.events.NotifyChange()
	if view := t.group.GetView(); t.groupView.Swap(view) != view {
		t.reconcileRequests.Notify()
		t.groupSyncRequests.Notify()
	}
}

// runGroupSync tells the group which nodes are connected, until ctx is cancelled.
func (t *Tracker) runGroupSync(ctx context.Context) {
	for ctx.Err() == nil {
		t.learnOwnAddress()
		t.group.SetNodes(t.describeNodes())
		waitContext, cancel := context.WithTimeout(ctx, groupSyncInterval)
		t.groupSyncRequests.Wait(waitContext)
		cancel()
		wakeup.Sleep(ctx, t.scaleByNodeCount(groupSyncGapPerNode))
	}
}

// describeNodes also merges the committed membership.
func (t *Tracker) describeNodes() consensus.Nodes {
	nodes, now := consensus.Nodes{MachineID: machine.GetID(), AreCollected: t.isCaughtUp()}, time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.mergeCommittedMembers()
	for _, known := range t.nodes {
		owner := known.owner
		if !known.isConnected(now) || t.classifyRecord(owner).isConflict() {
			continue
		}
		nodes.Candidates = append(nodes.Candidates, consensus.Candidate{
			Name: owner.member.Name, Address: owner.member.Address, Location: owner.member.Location, IsOrigin: owner.member.IsOrigin,
			IsEphemeral: owner.hello.GetMember().IsEphemeral(), MachineID: owner.report.details.GetMachineId(), InstanceID: owner.hello.GetInstanceId(), HasLog: owner.hasLog,
		})
	}
	return nodes
}

// runMembershipCommits commits the changes of the table while this tracker leads, until ctx is cancelled.
// The nodes carry the entries of the other trackers to it.
func (t *Tracker) runMembershipCommits(ctx context.Context) {
	var committedVersion uint64
	var leaderSince time.Time
	for wakeup.Sleep(ctx, max(groupSyncInterval, t.scaleByNodeCount(groupSyncGapPerNode))) {
		if since := t.group.GetControllerView().LeaderSince; !since.Equal(leaderSince) {
			leaderSince, committedVersion = since, 0
		}
		var changes []*trackerpb.Member
		t.mutex.Lock()
		version := t.replica.GetVersion()
		if !leaderSince.IsZero() && version != committedVersion {
			changes = t.replica.ListChanges(committedVersion).GetMembers()
		}
		t.mutex.Unlock()
		if len(changes) > 0 && t.commitMembers(ctx, changes) == nil {
			committedVersion = version
		}
	}
}

func (t *Tracker) commitMembers(ctx context.Context, entries []*trackerpb.Member) error {
	ctx, cancel := context.WithTimeout(ctx, groupWaitTimeout)
	defer cancel()
	return t.group.CommitMembers(ctx, entries)
}

// learnOwnAddress tells the group at which addresses the nodes reach a tracker that cannot dial itself. It must not be called with t.mutex held.
func (t *Tracker) learnOwnAddress() {
	if !t.ledger.GetNewest().HasGroup() || slices.ContainsFunc(t.group.GetView().Members, func(member consensus.Member) bool { return member.IsSelf }) {
		return
	}
	t.mutex.Lock()
	addresses, _ := t.listTrackerAddresses()
	t.mutex.Unlock()
	for _, address := range addresses {
		t.group.AddOwnAddress(address)
	}
}

// iterateMembers yields the entry and the node of each name that is not removed. It requires t.mutex.
func (t *Tracker) iterateMembers() iter.Seq2[*trackerpb.Member, *node] {
	return func(yield func(*trackerpb.Member, *node) bool) {
		for _, entry := range t.listEntries() {
			if !entry.GetIsRemoved() && !yield(entry, t.getOrCreateNode(entry.GetName())) {
				return
			}
		}
	}
}
