package record

import (
	"fmt"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record/recordpb"
)

// MaxDeltaBaseCount limits the bases of one release.
const MaxDeltaBaseCount = 4

// DeltaBase names the map from the ranges of a release to those of a base release.
type DeltaBase struct {
	BaseDigest manifest.Digest // of the base's manifest
	MapDigest  manifest.Digest
	MapSize    int64
}

// Delta holds the bases against which a release can be encoded. It is zero if there are none.
type Delta struct {
	// bases is an array so that a Release is comparable. Unused elements are zero.
	bases [MaxDeltaBaseCount]DeltaBase
}

// NewDelta returns the Delta of the first MaxDeltaBaseCount bases, which are ordered closest first.
func NewDelta(bases ...DeltaBase) (delta Delta) {
	copy(delta.bases[:], bases)
	return delta
}

// ListBases returns the bases, closest first.
func (d Delta) ListBases() []DeltaBase {
	return slices.DeleteFunc(d.bases[:], func(base DeltaBase) bool { return base == DeltaBase{} })
}

// ListDeltaBases returns the bases that release has in any channel: those of the newest
// Position first, and of each the closest first. All nodes thus rank the bases alike.
func (s State) ListDeltaBases(release *Release) []DeltaBase {
	return s.IndexContents().ListDeltaBases(release)
}

// ContentIndex has the contents of the active, staged and uploading releases of every channel, by ID.
type ContentIndex map[manifest.Digest][]*Release

// IndexContents returns the ContentIndex of s.
func (s State) IndexContents() ContentIndex {
	index := make(ContentIndex, len(s.Channels))
	for _, name := range s.ListChannelNames() {
		for _, content := range ListContents(s.GetChannel(name).ListReleases()...) {
			index[content.GetID()] = append(index[content.GetID()], content)
		}
	}
	return index
}

// ListDeltaBases is State.ListDeltaBases for a caller with many releases.
func (x ContentIndex) ListDeltaBases(release *Release) (bases []DeltaBase) {
	releases := append([]*Release{release}, x[release.GetID()]...)
	slices.SortStableFunc(releases, func(a, b *Release) int { return b.Position.Compare(a.Position) })
	for _, other := range releases {
		for _, base := range other.Delta.ListBases() {
			// Content that is published again may name itself, since bases are selected before it is hashed.
			if base.BaseDigest != other.ManifestDigest && !slices.Contains(bases, base) {
				bases = append(bases, base)
			}
		}
	}
	return bases
}

func encodeDelta(delta Delta) *recordpb.Delta {
	var messages []*recordpb.Delta
	for _, base := range delta.ListBases() {
		messages = append(messages, &recordpb.Delta{BaseDigest: base.BaseDigest[:], MapDigest: base.MapDigest[:], MapSize: base.MapSize})
	}
	if len(messages) == 0 {
		return nil
	}
	messages[0].Fallbacks = messages[1:]
	return messages[0]
}

func decodeDelta(closest *recordpb.Delta) (Delta, error) {
	if closest == nil {
		return Delta{}, nil
	}
	if count := 1 + len(closest.GetFallbacks()); count > MaxDeltaBaseCount {
		return Delta{}, fmt.Errorf("%d delta bases exceed the limit of %d", count, MaxDeltaBaseCount)
	}
	var bases []DeltaBase
	for _, message := range append([]*recordpb.Delta{closest}, closest.GetFallbacks()...) {
		baseDigest, mapDigest, mapSize := message.GetBaseDigest(), message.GetMapDigest(), message.GetMapSize()
		if len(baseDigest) != len(manifest.Digest{}) || len(mapDigest) != len(manifest.Digest{}) {
			return Delta{}, fmt.Errorf("delta has digests of %d and %d bytes, expected %d", len(baseDigest), len(mapDigest), len(manifest.Digest{}))
		}
		if mapSize <= 0 || mapSize > MaxDeltaMapSize {
			return Delta{}, fmt.Errorf("delta map of %d bytes, expected 1 to %d", mapSize, MaxDeltaMapSize)
		}
		bases = append(bases, DeltaBase{BaseDigest: manifest.Digest(baseDigest), MapDigest: manifest.Digest(mapDigest), MapSize: mapSize})
	}
	return NewDelta(bases...), nil
}
