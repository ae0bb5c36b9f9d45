package operator

import (
	"cmp"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta"
)

// baseSelector decides which releases become the bases of a publication.
type baseSelector struct {
	state record.State
	// servers are those of the publication's channel that have reported. An unreachable one counts with its last report.
	servers []*fleetstatus.NodeStatus
	// expected lists the releases that servers are taken to hold whatever they last reported:
	// the channel's active and staged ones, and the bases of the release that a fix extends.
	expected []manifest.Digest
	// replaced lists the staged release, and the active one if its rollout is unfinished. Servers turn
	// their files into the new release's without a copy, unless they must keep them as a base.
	replaced []manifest.Digest
}

// newBaseSelector accepts a nil parent, which is the release of `publish --base`.
func newBaseSelector(state record.State, channelName string, parent *record.Release, servers []*fleetstatus.NodeStatus) baseSelector {
	servers = slices.DeleteFunc(slices.Clone(servers), func(server *fleetstatus.NodeStatus) bool { return !server.HasReport })
	s, channel := baseSelector{state: state, servers: servers}, state.GetChannel(channelName)
	for _, release := range []*record.Release{channel.Active, channel.Staged} {
		if release == nil || release.IsUnresolved() {
			continue
		}
		s.expected = append(s.expected, release.ManifestDigest)
		if release == channel.Staged || len(servers) > 0 && !s.isHeldByMost(release.ManifestDigest) {
			s.replaced = append(s.replaced, release.ManifestDigest)
		}
	}
	if parent != nil && s.isExpected(parent.ManifestDigest) {
		for _, base := range state.ListDeltaBases(parent) {
			s.expected = append(s.expected, base.BaseDigest)
		}
	}
	return s
}

func (s baseSelector) isExpected(digest manifest.Digest) bool {
	return slices.Contains(s.expected, digest)
}

func (s baseSelector) countHolders(digest manifest.Digest) (count int) {
	for _, server := range s.servers {
		if server.Report.HoldsRelease(digest) {
			count++
		}
	}
	return count
}

func (s baseSelector) isHeldByMost(digest manifest.Digest) bool {
	return 2*s.countHolders(digest) > len(s.servers)
}

// listRecordedReleases returns the committed releases that the record mentions, newest first.
func (s baseSelector) listRecordedReleases() (releases []record.Release) {
	for _, channel := range s.state.Channels {
		recorded := channel.Recent
		if channel.Active != nil {
			recorded = append(slices.Clip(recorded), *channel.Active) // A long chain of staged releases displaces it from Recent.
		}
		for index := range recorded {
			for _, content := range record.ListContents(&recorded[index]) {
				releases = append(releases, *content)
			}
		}
	}
	slices.SortFunc(releases, func(a, b record.Release) int { return b.Position.Compare(a.Position) })
	return releases
}

// formatName returns the name of a release, or the start of its digest if the record no longer has it.
func (s baseSelector) formatName(digest manifest.Digest) string {
	for _, release := range s.listRecordedReleases() {
		if release.ManifestDigest == digest {
			return release.Name
		}
	}
	return digest.String()[:12]
}

// listCandidates returns the expected releases, and then those of any channel that most servers hold.
func (s baseSelector) listCandidates() (candidates []manifest.Digest) {
	var held []manifest.Digest
	holderCounts := map[manifest.Digest]int{}
	for _, release := range s.listRecordedReleases() {
		if count := s.countHolders(release.ManifestDigest); count > 0 {
			held, holderCounts[release.ManifestDigest] = append(held, release.ManifestDigest), count
		}
	}
	slices.SortStableFunc(held, func(a, b manifest.Digest) int { return cmp.Compare(holderCounts[b], holderCounts[a]) })
	for _, digest := range slices.Concat(s.expected, held) {
		if !slices.Contains(candidates, digest) && len(candidates) < delta.MaxCandidateCount {
			candidates = append(candidates, digest)
		}
	}
	return candidates
}

// selectBases returns those of compared, which is ordered closest first, that are expected
// or are some server's closest. An expected one is the fallback if a closer one is lost.
func (s baseSelector) selectBases(compared []*delta.Candidate) (bases []*delta.Candidate) {
	unserved := slices.Clone(s.servers)
	userCounts := map[*delta.Candidate]int{}
	for _, candidate := range compared {
		digest := candidate.BaseDigest
		// Racks with the first base are served first, so a few servers must not set it.
		isRare := len(bases) == 0 && 10*s.countHolders(digest) < len(s.servers)
		if !candidate.HasGain || isRare && !s.isExpected(digest) || !candidate.HasGainBeyondReuse && slices.Contains(s.replaced, digest) {
			continue
		}
		previousCount := len(unserved)
		unserved = slices.DeleteFunc(unserved, func(server *fleetstatus.NodeStatus) bool { return server.Report.HoldsRelease(digest) })
		if userCounts[candidate] = previousCount - len(unserved); userCounts[candidate] > 0 || s.isExpected(digest) {
			bases = append(bases, candidate)
		}
	}
	for len(bases) > record.MaxDeltaBaseCount {
		leastUsed := len(bases) - 1
		for index, base := range slices.Backward(bases) {
			if userCounts[base] < userCounts[bases[leastUsed]] {
				leastUsed = index
			}
		}
		bases = slices.Delete(bases, leastUsed, leastUsed+1)
	}
	return bases
}
