// Package retention decides which stored releases a node deletes. It is the only place that
// does, for both storage engines, and it performs no I/O: an engine describes its State, and
// executes the result of PlanCollection, PlanEviction, PlanReserveRecovery or PlanHeadroomRecovery.
//
// # Invariants
//
//   - A deletion has a Reason. A release that the Policy does not list is cache, not garbage.
//   - A request deletes the lowest Priority first, nothing pinned, and nothing that it can spare.
//   - A request that is refused, or that may still be refused, deletes no retained release.
//   - No plan deletes a release with IsLastCopy. An engine sets that for each release with IsListed that fails its DeletionCheck.
//   - A granted request leaves the reserve free, and the space that higher priorities need.
package retention

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
)

// Class is the use of a stored release. A higher class is kept longer.
type Class uint8

const (
	// ClassExpired has left the retention, and is deleted without a need for space.
	ClassExpired Class = iota + 1
	// ClassCache may save a transfer, such as the pieces of an interrupted upload.
	ClassCache
	// ClassHistory is listed by the record, and kept while nothing needs its space.
	ClassHistory
	// ClassUpload is being published, and is not committed.
	ClassUpload
	// ClassRollback is retained for a rollback.
	ClassRollback
	// ClassBase supplies pieces or deltas to an unfinished transfer.
	ClassBase
	// ClassPinned is never deleted.
	ClassPinned
)

// Entry assigns a class to a release.
type Entry struct {
	ID             manifest.Digest
	ManifestDigest manifest.Digest // zero for a draft
	Class          Class
	// Channel is one to which the release was published, or empty.
	Channel string
	// IsProvisional restricts the release's own requests to deleting expired releases and cache.
	IsProvisional bool
	// IsAwaited keeps cache from provisional requests, since a committed release has yet to look for pieces in it.
	IsAwaited bool
	// IgnoresDeadline exempts cache from Policy.CacheDeadline.
	IgnoresDeadline bool
	// IsListed is set if the record lists the release as retained in Channel.
	IsListed bool
	// IsSurplus lets a release of ClassHistory be deleted without a need for space.
	IsSurplus bool
	// HeadroomBytes must remain obtainable after the release's own request, for an earlier release that cannot reserve them yet.
	HeadroomBytes int64
	// AllowsHardLinks lets the release share inodes with others below an enabled SharingThreshold.
	AllowsHardLinks bool
}

// Policy is what a node's record and its list of retained releases ask it to keep.
type Policy struct {
	// Entries of one class are ordered by falling value. Of several for one release, the highest counts.
	Entries []Entry
	// CacheDeadline expires the cache that was last written before it. It is zero while a release
	// has yet to find the cached pieces that it reuses.
	CacheDeadline time.Time
	// NextReleaseBytes is the space that releases of ClassHistory leave free, so that the next download needs no DeletionCheck.
	NextReleaseBytes int64

	// ranks has the indexes of the Entries with each ID or manifest digest, in ascending order. It may be nil.
	ranks map[manifest.Digest][]int
}

// WithIndex returns a copy of p that finds a priority without a scan of its Entries, which must not change afterwards.
func (p *Policy) WithIndex() *Policy {
	indexed := *p
	indexed.ranks = make(map[manifest.Digest][]int, len(p.Entries))
	for rank, entry := range p.Entries {
		if indexed.ranks[entry.ID] = append(indexed.ranks[entry.ID], rank); entry.ManifestDigest != entry.ID {
			indexed.ranks[entry.ManifestDigest] = append(indexed.ranks[entry.ManifestDigest], rank)
		}
	}
	return &indexed
}

// iterateCandidates yields at least the entries whose ID or manifest digest is digest, with their ranks.
func (p *Policy) iterateCandidates(digest manifest.Digest) iter.Seq2[int, Entry] {
	if p.ranks == nil {
		return slices.All(p.Entries)
	}
	return func(yield func(int, Entry) bool) {
		for _, rank := range p.ranks[digest] {
			if !yield(rank, p.Entries[rank]) {
				return
			}
		}
	}
}

// Priority orders releases by how long they are kept.
type Priority struct {
	Class Class
	// Rank orders the releases of one class. The lowest is kept longest.
	Rank                                                 int
	IsProvisional, IsAwaited, IgnoresDeadline, IsSurplus bool
	// IsListed is set if any entry of the release has it.
	IsListed bool
}

// Compare returns a negative number if p is deleted before other.
func (p Priority) Compare(other Priority) int {
	return cmp.Or(cmp.Compare(p.Class, other.Class), cmp.Compare(other.Rank, p.Rank))
}

// GetPriority returns the priority of the release with the given ID. A nil Policy, as a node
// has until it has caught up, pins every release.
func (p *Policy) GetPriority(id manifest.Digest) Priority {
	return p.findPriority(id, func(entry Entry) bool { return entry.ID == id })
}

// GetManifestPriority is GetPriority for an engine that stores equal content once, whatever its ID.
func (p *Policy) GetManifestPriority(digest manifest.Digest) Priority {
	return p.findPriority(digest, func(entry Entry) bool { return entry.ID == digest || entry.ManifestDigest == digest })
}

func (p *Policy) findPriority(digest manifest.Digest, isMatch func(Entry) bool) Priority {
	if p == nil {
		return Priority{Class: ClassPinned}
	}
	best := Priority{Rank: len(p.Entries), IsProvisional: true}
	for rank, entry := range p.iterateCandidates(digest) {
		if !isMatch(entry) {
			continue
		}
		if best.IsListed = best.IsListed || entry.IsListed; entry.Class > best.Class {
			best = Priority{entry.Class, rank, entry.IsProvisional, entry.IsAwaited, entry.IgnoresDeadline, entry.IsSurplus, best.IsListed}
		} else if entry.Class == best.Class {
			best.IsProvisional, best.IgnoresDeadline = best.IsProvisional && entry.IsProvisional, best.IgnoresDeadline || entry.IgnoresDeadline
			best.IsSurplus = best.IsSurplus && entry.IsSurplus
		}
	}
	if best.Class = cmp.Or(best.Class, ClassCache); best.Class == ClassPinned {
		best.Rank = 0 // Pinned releases respect each other's reservations.
	}
	return best
}

// IsRetained reports whether the release with manifestDigest is kept for a rollback, whatever its highest class.
func (p *Policy) IsRetained(manifestDigest manifest.Digest) bool {
	return p != nil && slices.ContainsFunc(p.Entries, func(entry Entry) bool {
		return (entry.Class == ClassRollback || entry.IsListed) && (entry.ID == manifestDigest || entry.ManifestDigest == manifestDigest)
	})
}

// IsListedOutside reports whether a channel other than channel lists the release with manifestDigest.
func (p *Policy) IsListedOutside(manifestDigest manifest.Digest, channel string) bool {
	for _, entry := range p.iterateCandidates(manifestDigest) {
		if entry.IsListed && entry.ManifestDigest == manifestDigest && entry.Channel != channel {
			return true
		}
	}
	return false
}

// ErrCheckPending is wrapped by the error of a DeletionCheck that is likely to succeed later, so that no other release is deleted instead.
var ErrCheckPending = errors.New("an origin is rereading its copy")

// DeletionCheck returns nil if an origin keeps the listed release with manifestDigest, and otherwise says why the local copy must stay.
type DeletionCheck func(ctx context.Context, manifestDigest manifest.Digest) error

// AllowsHardLinks reports whether any entry of the release with the given ID does.
func (p *Policy) AllowsHardLinks(id manifest.Digest) bool {
	return p != nil && slices.ContainsFunc(p.Entries, func(entry Entry) bool { return entry.ID == id && entry.AllowsHardLinks })
}

// GetHeadroom returns the least HeadroomBytes of the pinned entries with the given ID.
func (p *Policy) GetHeadroom(id manifest.Digest) Space {
	var sizes []int64
	for _, entry := range cmp.Or(p, &Policy{}).Entries {
		if entry.ID == id && entry.Class == ClassPinned {
			sizes = append(sizes, entry.HeadroomBytes)
		}
	}
	if sizes == nil {
		return Space{}
	}
	return Space{Bytes: slices.Min(sizes)}
}

// AllowsTakeover reports whether the release id may overwrite the files of sourceID without a need
// for space. Cache of another channel is not superseded by id: its publication may be repeated.
func (p *Policy) AllowsTakeover(id, sourceID manifest.Digest) bool {
	if class := p.GetPriority(sourceID).Class; class != ClassCache {
		return class == ClassExpired
	}
	channels := p.listChannels(id)
	return !slices.ContainsFunc(p.listChannels(sourceID), func(channel string) bool { return !slices.Contains(channels, channel) })
}

func (p *Policy) listChannels(id manifest.Digest) (channels []string) {
	for _, entry := range p.Entries {
		if entry.ID == id && entry.Channel != "" {
			channels = append(channels, entry.Channel)
		}
	}
	return channels
}

// GetCacheDeadline returns the zero time for a nil Policy.
func (p *Policy) GetCacheDeadline() time.Time {
	if p == nil {
		return time.Time{}
	}
	return p.CacheDeadline
}

// GetNextReleaseSpace returns zero for a nil Policy.
func (p *Policy) GetNextReleaseSpace() Space {
	return Space{Bytes: cmp.Or(p, &Policy{}).NextReleaseBytes}
}

// Reason says why a release is deleted.
type Reason string

// The reasons for a deletion.
const (
	ReasonExpired  Reason = "it is no longer retained"
	ReasonSpace    Reason = "another release needs its space"
	ReasonReserve  Reason = "less than the reserve is free"
	ReasonHeadroom Reason = "the next release may need its space"
)

// Deletion describes a release that an engine has deleted.
type Deletion struct {
	ID         manifest.Digest // zero for pieces that belong to no release
	Reason     Reason
	FreedBytes int64
}
