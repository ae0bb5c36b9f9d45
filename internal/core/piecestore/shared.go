package piecestore

import (
	"slices"
	"time"

	"rackswarm/internal/core/retention"
)

// OmitSharedPieces removes from indexes the pieces that a large release need not rehash: those of another
// committed release that were verified within retention.MaxVerificationAge. See journal/shared-files.md.
func (v *View) OmitSharedPieces(indexes []int) []int {
	s, minVerifiedTime := v.store, time.Now().Add(-retention.MaxVerificationAge)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.policy == nil || !s.options.SharingThreshold.AllowsSharing(v.progress.TotalBytes) {
		return indexes
	}
	isCommitted := map[*View]bool{}
	for _, listed := range s.policy.Entries {
		if listed.Class >= retention.ClassRollback && listed.ID != v.id {
			isCommitted[s.releases[listed.ManifestDigest]] = true
		}
	}
	delete(isCommitted, s.releases[v.manifestDigest])
	return slices.DeleteFunc(indexes, func(index int) bool {
		return index < len(v.entries) && v.entries[index].verifiedTime.After(minVerifiedTime) &&
			slices.ContainsFunc(v.entries[index].references, func(user reference) bool { return isCommitted[user.view] })
	})
}

// markPackVerified records that the pieces of verified were hashed from startTime on.
func (s *Store) markPackVerified(verified *pack, startTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range verified.entries {
		if startTime.After(stored.verifiedTime) {
			stored.verifiedTime = startTime
		}
	}
}
