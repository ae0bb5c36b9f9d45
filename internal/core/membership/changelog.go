package membership

import (
	"cmp"
	"slices"

	"rackswarm/internal/format/trackerpb"
)

// ChangeLog is an immutable copy of a Table, in the order of its changes. The zero value is that of an empty table.
type ChangeLog struct {
	Version  uint64
	members  []*trackerpb.Member
	versions []uint64 // of members, ascending
}

// NewChangeLog returns the entries that the table has now.
func (t *Table) NewChangeLog() ChangeLog { return t.newChangeLogAfter(0) }

func (t *Table) newChangeLogAfter(version uint64) ChangeLog {
	changes := make([]entry, 0, min(uint64(len(t.entries)), t.version-version))
	for _, stored := range t.entries {
		if stored.version > version {
			changes = append(changes, stored)
		}
	}
	slices.SortFunc(changes, compareVersions)
	log := ChangeLog{Version: t.version, members: make([]*trackerpb.Member, len(changes)), versions: make([]uint64, len(changes))}
	for index, stored := range changes {
		log.members[index], log.versions[index] = stored.member, stored.version
	}
	return log
}

func compareVersions(a, b entry) int { return cmp.Compare(a.version, b.version) }

// ListChanges returns the entries stored after version, oldest first. The caller must not modify the result.
func (l ChangeLog) ListChanges(version uint64) []*trackerpb.Member {
	firstIndex, _ := slices.BinarySearch(l.versions, version+1)
	return l.members[firstIndex:]
}

// CountEntries counts members and tombstones.
func (t *Table) CountEntries() int { return len(t.entries) }

// MergeTable is Merge for all entries of other. It neither validates nor hashes those that the table has.
func (t *Table) MergeTable(other *Table) error {
	var differing []entry
	for name, candidate := range other.entries {
		if own := t.entries[name]; own.hash != candidate.hash || own.member.GetShardEpoch() != candidate.member.GetShardEpoch() {
			differing = append(differing, candidate)
		}
	}
	slices.SortFunc(differing, compareVersions)
	for _, candidate := range differing {
		if err := t.mergeEntry(candidate.member); err != nil {
			return err
		}
	}
	return nil
}

// FindVersionBefore returns the highest version after which the table has stored all of entries, which must be its own.
func (t *Table) FindVersionBefore(entries []*trackerpb.Member) uint64 {
	version := t.version
	for _, member := range entries {
		version = min(version, t.entries[member.GetName()].version-1)
	}
	return version
}
