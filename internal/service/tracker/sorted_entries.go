package tracker

import (
	"cmp"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"rackswarm/internal/format/trackerpb"
)

// listEntries returns the membership table, with its tombstones, in the order of fleetstatus.Snapshot.Nodes.
// It sorts only the entries that have changed since the last call. It requires t.mutex.
func (t *Tracker) listEntries() []*trackerpb.Member {
	cache := &t.observation
	if cache.entriesVersion == t.replica.GetVersion() {
		return cache.entries
	}
	changed, merged := t.replica.ListChanges(cache.entriesVersion).GetMembers(), make([]*trackerpb.Member, 0, t.replica.CountEntries())
	kept := cache.entries
	if len(kept)+len(changed) != t.replica.CountEntries() { // otherwise every change has added a name
		kept = slices.DeleteFunc(slices.Clone(kept), func(entry *trackerpb.Member) bool { return t.replica.FindEntry(entry.GetName()) != entry })
	}
	slices.SortFunc(changed, compareLocations)
	for _, entry := range changed {
		index, isKept := slices.BinarySearchFunc(kept, entry, compareLocations)
		if merged, kept = append(merged, kept[:index]...), kept[index:]; !isKept {
			merged = append(merged, entry)
		}
	}
	merged = append(merged, kept...)
	cache.entries, cache.entriesVersion = merged, t.replica.GetVersion()
	return cache.entries
}

func compareLocations(a, b *trackerpb.Member) int {
	return cmp.Or(strings.Compare(a.GetSite(), b.GetSite()), strings.Compare(a.GetRack(), b.GetRack()), strings.Compare(a.GetName(), b.GetName()))
}

// computeNameDigests returns trackerpb.RelayRequest.NameDigests. bucketCount must be positive. It requires t.mutex.
func (t *Tracker) computeNameDigests(bucketCount int) []uint64 {
	digests := make([]uint64, bucketCount)
	for _, entry := range t.listEntries() {
		if hash := xxhash.Sum64String(entry.GetName()); !entry.GetIsRemoved() {
			digests[hash%uint64(bucketCount)] ^= hash
		}
	}
	return digests
}
