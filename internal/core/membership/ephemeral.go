package membership

import (
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/trackerpb"
)

// Ephemeral names are removed too often for a bounded list of tombstones to outlast a stale replica. So they are
// divided into shards, and each entry has the epoch of its shard. An entry of a higher epoch supersedes all entries of
// lower ones. A compaction copies the members of one shard to the next epoch, and so drops its older tombstones.
// A member that was added concurrently is dropped too, and its tracker adds it again.

const (
	// shardCount keeps a compaction at 40 entries in a fleet of 10,000.
	shardCount             = 256
	maxShardTombstoneCount = 16
	// retainedTombstoneCount of the newest outlast a compaction, so that the trackers' leader can still read their causes.
	retainedTombstoneCount = maxShardTombstoneCount / 2
)

// shard indexes the ephemeral entries whose names hash to it.
type shard struct {
	epoch uint64
	names map[string]bool
}

func (t *Table) findShard(name string) *shard { return &t.shards[xxhash.Sum64String(name)%shardCount] }

// mergeEpoch drops the entries whose epoch member supersedes, and reports whether member itself is superseded.
func (t *Table) mergeEpoch(member *trackerpb.Member) (isSuperseded bool) {
	if !member.IsEphemeral() {
		return false
	}
	found := t.findShard(member.GetName())
	if member.GetShardEpoch() > found.epoch {
		for name := range found.names {
			t.deleteEntry(name)
			t.version++
		}
		*found = shard{epoch: member.GetShardEpoch()}
	}
	return t.PrecedesCompaction(member)
}

// PrecedesCompaction reports whether member is an ephemeral entry of an earlier epoch, whose tombstone the table may have dropped.
func (t *Table) PrecedesCompaction(member *trackerpb.Member) bool {
	return member.IsEphemeral() && member.GetShardEpoch() < t.findShard(member.GetName()).epoch
}

// updateShard follows the storing of member.
func (t *Table) updateShard(member *trackerpb.Member) {
	found := t.findShard(member.GetName())
	if !member.IsEphemeral() {
		delete(found.names, member.GetName())
		return
	}
	if found.names == nil {
		found.names = map[string]bool{}
	}
	found.names[member.GetName()] = true
}

// compactShard starts the next epoch of the shard of removedName if it has too many tombstones.
// The newest tombstones stay, so even a shard without members has an entry with that epoch.
func (t *Table) compactShard(removedName string) error {
	found, retained := t.findShard(removedName), &trackerpb.Membership{}
	var tombstones []entry
	for name := range found.names {
		if stored := t.entries[name]; stored.member.GetIsRemoved() {
			tombstones = append(tombstones, stored)
		} else {
			retained.Members = append(retained.Members, stored.member)
		}
	}
	if len(tombstones) <= maxShardTombstoneCount {
		return nil
	}
	slices.SortFunc(tombstones, compareVersions)
	for _, stored := range tombstones[len(tombstones)-retainedTombstoneCount:] {
		retained.Members = append(retained.Members, stored.member)
	}
	for index, member := range retained.GetMembers() {
		copied := proto.CloneOf(member)
		copied.Generation, copied.ShardEpoch, retained.Members[index] = member.GetGeneration()+1, found.epoch+1, copied
	}
	return t.Merge(retained)
}
