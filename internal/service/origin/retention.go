package origin

import (
	"maps"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// retention is what a history of records asks an origin to keep.
type retention struct {
	// named has the manifests of the newest record's releases, which are never evicted.
	named []manifest.Digest
	// evictable has the other retained releases, newest first.
	evictable []manifest.Digest
	// isPublishing is set while a publication may have stored pieces that no manifest lists.
	isPublishing bool
	// isUncertain is set if the manifest of a retained release could not be read.
	isUncertain bool
}

// computeRetention keeps the last releaseCount releases of each channel. history is ordered oldest first.
func computeRetention(history []*record.Record, releaseCount int) retention {
	if len(history) == 0 {
		return retention{isPublishing: true}
	}
	newest := history[len(history)-1].State
	result := retention{named: listNamedDigests(newest)}
	var retained []record.Release
	for name, channel := range newest.Channels {
		result.isPublishing = result.isPublishing || channel.Reservation != nil || channel.Uploading != nil
		retained = append(retained, listNewestReleases(history, name, releaseCount)...)
	}
	slices.SortFunc(retained, compareNewestFirst)
	for _, release := range retained {
		if !slices.Contains(result.listReleases(), release.ManifestDigest) {
			result.evictable = append(result.evictable, release.ManifestDigest)
		}
	}
	return result
}

// listNewestReleases returns the last releaseCount releases of distinct content that were active or staged.
func listNewestReleases(history []*record.Record, channelName string, releaseCount int) []record.Release {
	byDigest := map[manifest.Digest]record.Release{}
	for _, stored := range history {
		for _, release := range stored.State.GetChannel(channelName).Recent {
			if compareNewestFirst(release, byDigest[release.ManifestDigest]) < 0 {
				byDigest[release.ManifestDigest] = release
			}
		}
	}
	releases := slices.SortedFunc(maps.Values(byDigest), compareNewestFirst)
	return releases[:min(len(releases), releaseCount)]
}

func compareNewestFirst(a, b record.Release) int { return b.Position.Compare(a.Position) }

// listNamedDigests returns the manifests of the committed releases in state. The replica
// of an uploading release protects that one.
func listNamedDigests(state record.State) (digests []manifest.Digest) {
	for _, name := range state.ListChannelNames() {
		channel := state.GetChannel(name)
		channel.Uploading = nil
		for _, release := range channel.ListReleases() {
			digests = append(digests, release.ManifestDigest)
		}
	}
	return digests
}

func (r retention) listReleases() []manifest.Digest { return slices.Concat(r.named, r.evictable) }

// selectEviction returns the least valuable of stored that may be evicted.
func (r retention) selectEviction(stored []manifest.Digest) (digest manifest.Digest, isFound bool) {
	retained := r.listReleases()
	if index := slices.IndexFunc(stored, func(digest manifest.Digest) bool { return !slices.Contains(retained, digest) }); index >= 0 {
		return stored[index], true
	}
	for _, digest := range slices.Backward(r.evictable) {
		if slices.Contains(stored, digest) {
			return digest, true
		}
	}
	return manifest.Digest{}, false
}
