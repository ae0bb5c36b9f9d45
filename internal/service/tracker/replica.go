package tracker

import (
	"rackswarm/internal/core/membership"
	"rackswarm/internal/format/trackerpb"
)

const (
	// maxBaseCount is the size of each of the two generations of remembered digests.
	maxBaseCount = 4096
	// maxBaseDifferenceCount limits the entries stored with one digest.
	maxBaseDifferenceCount = 64
)

// base describes a table that a node holds, relative to the tracker's: the
// node lacks at most the changes after version, and the entries in missing.
type base struct {
	version uint64
	missing []*trackerpb.Member
}

// replica is the tracker's membership table with the digests of the tables that
// it includes. A node with such a digest has nothing to upload, and needs only
// a delta. This keeps a tracker's return cheap, even with an empty disk.
type replica struct {
	membership.Table

	bases, olderBases map[uint64]base // by digest
}

// findBase returns the base for digest, if the replica includes that table.
func (r *replica) findBase(digest uint64) (base, bool) {
	switch digest {
	case r.GetDigest():
		return base{version: r.GetVersion()}, true
	case 0:
		return base{}, true
	}
	if found, isKnown := r.bases[digest]; isKnown {
		return found, true
	}
	found, isKnown := r.olderBases[digest]
	return found, isKnown
}

func (r *replica) addBase(digest uint64, added base) {
	if r.bases == nil || len(r.bases) >= maxBaseCount {
		r.bases, r.olderBases = map[uint64]base{}, r.bases
	}
	r.bases[digest] = added
}

// rememberVersion must follow every change to the table.
func (r *replica) rememberVersion() { r.addBase(r.GetDigest(), base{version: r.GetVersion()}) }

// decodeTable validates and hashes entries, which is too slow to do with Tracker.mutex held.
func decodeTable(entries *trackerpb.Membership) (*membership.Table, error) {
	table := &membership.Table{}
	return table, table.Merge(entries)
}

// mergeTable merges the whole table of a node or of the tracker's file. reportedDigests are other digests
// under which a node has reported that table.
func (r *replica) mergeTable(other *membership.Table, reportedDigests ...uint64) error {
	if err := r.MergeTable(other); err != nil {
		return err
	}
	otherBase := base{version: r.GetVersion(), missing: r.ListDifferences(other)}
	if len(otherBase.missing) > maxBaseDifferenceCount {
		otherBase = base{version: r.FindVersionBefore(otherBase.missing)}
	}
	for _, digest := range append(reportedDigests, other.GetDigest()) {
		r.addBase(digest, otherBase)
	}
	r.rememberVersion()
	return nil
}
