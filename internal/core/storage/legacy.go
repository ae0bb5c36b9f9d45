package storage

import (
	"context"
	"slices"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
)

// Retention is superseded by retention.Policy.
type Retention struct{ Keep, Evictable, Provisional []manifest.Digest }

// Deletion is superseded by retention.Deletion.
type Deletion struct {
	Digest     manifest.Digest
	FreedBytes int64
	IsForSpace bool
}

// SetRetention is superseded by SetPolicy.
func (s *Store) SetRetention(r Retention) {
	policy := retention.Policy{CacheDeadline: time.Now().AddDate(100, 0, 0)}
	for _, id := range r.Keep {
		policy.Entries = append(policy.Entries, retention.Entry{ID: id, Class: retention.ClassPinned, IsProvisional: slices.Contains(r.Provisional, id)})
	}
	for _, id := range r.Evictable {
		policy.Entries = append(policy.Entries, retention.Entry{ID: id, Class: retention.ClassRollback})
	}
	s.SetPolicy(policy)
}

// LearnHashes is superseded by AddHashes.
func (r *Release) LearnHashes(ctx context.Context) (reusable []int, knownCount int, err error) {
	return r.AddHashes(ctx, r.draft.GetKnownHashes())
}

// TakeLostPieces is superseded by TakeChanges.
func (r *Release) TakeLostPieces() []int {
	_, lost := r.TakeChanges()
	return lost
}
