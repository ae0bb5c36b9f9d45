package operator

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
)

// A publication ranks by its reservation. One that repeats a listed attempt, whether or not its lease
// has lapsed, inherits that attempt's rank, and keeps it whatever becomes of the attempt.

// findAttemptRank returns the rank of the first of attempts, or zero if there is none.
func findAttemptRank(attempts []record.Publication) record.Position {
	if len(attempts) == 0 {
		return record.Position{}
	}
	return attempts[0].GetRank()
}

// listEarlierAttempts returns the publications of releaseName that precede position.
func (c *channelEdit) listEarlierAttempts(releaseName string, position record.Position) []record.Publication {
	return slices.DeleteFunc(slices.Clone(c.Publications), func(other record.Publication) bool {
		return other.ReleaseName != releaseName || other.Position.Compare(position) >= 0
	})
}

// compareFiles reports whether upload, which may be nil, is known to have the files of release, or known to have others.
func compareFiles(upload *record.Release, release record.Release) (isEqual, isDifferent bool) {
	switch {
	case upload == nil:
		return false, false
	case upload.IsUnresolved(), release.IsUnresolved():
		isDifferent = hasDifferentVariants(upload, &release)
		return !isDifferent && upload.VersionHash != 0 && upload.VersionHash == release.VersionHash, isDifferent
	case upload.SizeBytes != release.SizeBytes, upload.SampleHash != 0 && release.SampleHash != 0 && upload.SampleHash != release.SampleHash:
		return false, true
	case upload.Fingerprint != 0 && release.Fingerprint != 0 && upload.FingerprintAlgorithm == release.FingerprintAlgorithm:
		return upload.Fingerprint == release.Fingerprint, upload.Fingerprint != release.Fingerprint
	default:
		return !upload.IsDraft && upload.ManifestDigest == release.ManifestDigest || upload.VersionHash != 0 && upload.VersionHash == release.VersionHash, false
	}
}

// correctRank gives publication the rank of the first attempt that may have the files of release, and sets IsRankVerified.
func (c *channelEdit) correctRank(publication *record.Publication, release record.Release) {
	attempts := c.listEarlierAttempts(publication.ReleaseName, publication.Position)
	for _, ended := range c.reserved.Publications {
		if ended.ReleaseName == publication.ReleaseName && c.findPublication(ended.Position) == nil {
			attempts = append(attempts, ended)
		}
	}
	if len(attempts) == 0 {
		return
	}
	slices.SortFunc(attempts, func(a, b record.Publication) int { return a.Position.Compare(b.Position) })
	attempts = slices.DeleteFunc(attempts, func(attempt record.Publication) bool {
		_, isDifferent := compareFiles(attempt.Upload, release)
		return isDifferent
	})
	rank := findAttemptRank(attempts)
	publication.IsRankVerified = publication.IsRankVerified && rank == publication.InheritedRank || slices.ContainsFunc(attempts, func(attempt record.Publication) bool {
		isEqual, _ := compareFiles(attempt.Upload, release)
		return isEqual && attempt.GetRank() == rank && (attempt.Position == rank || attempt.IsRankVerified)
	})
	publication.InheritedRank = rank
}

// checkRankUnambiguous refuses a commit whose order depends on whether it repeats an attempt that has lapsed, or whose
// files are unknown. As a repetition it must not end a publication that has started since, and as a new command it must.
func (c *channelEdit) checkRankUnambiguous(publication record.Publication) error {
	attempts := c.listEarlierAttempts(publication.ReleaseName, publication.Position)
	for _, other := range c.Publications {
		isBetween := other.GetRank().Compare(publication.GetRank()) > 0 && other.Position.Compare(publication.Position) < 0
		switch {
		case !isBetween || other.ReleaseName == publication.ReleaseName:
		case !publication.IsRankVerified:
			return newAmbiguousRankError(publication, other, "may have had other files")
		case len(attempts) > 0 && c.isLive(other) && !slices.ContainsFunc(attempts, c.isLive):
			return newAmbiguousRankError(publication, other, "has lapsed")
		}
	}
	return nil
}

func (c *channelEdit) isLive(publication record.Publication) bool {
	return !publication.IsInterrupted && (c.isLapsed == nil || !c.isLapsed(publication))
}

func newAmbiguousRankError(publication, other record.Publication, cause string) error {
	return fmt.Errorf("release %q is not published: its first attempt %s, and the unfinished publication of %q started after that attempt; "+
		"use another --name to supersede it", publication.ReleaseName, cause, other.ReleaseName)
}

// addSourceHashes returns release with the hashes by which compareFiles relates it to other attempts. Only
// a draft and a repetition need the samples: otherwise both attempts have fingerprints.
func (p *publisher) addSourceHashes(ctx context.Context, release record.Release) record.Release {
	if release.VersionHash = p.source.HashFileVersions(); p.baseRelease != nil {
		release.VersionHash += binary.BigEndian.Uint64(p.baseRelease.ManifestDigest[:])
	}
	if release.IsDraft || len(p.operator.readChannel(p.start).listEarlierAttempts(release.Name, p.start.Position)) > 0 {
		p.sampleOnce.Do(func() { p.sampleHash = p.source.HashSamples(ctx) })
		release.SampleHash = p.sampleHash
	}
	return release
}

// hashVariantVersions returns the VersionHash of the whole release. It covers the variants that are yet to be read, since an attempt may end before those.
func (p *publisher) hashVariantVersions() uint64 {
	versions := fmt.Appendf(nil, "deleted %q\n", p.request.DeletedPaths)
	if p.baseRelease != nil {
		versions = fmt.Appendf(versions, "base %s\n", p.baseRelease.ManifestDigest)
	}
	for _, variant := range p.variants {
		versions = fmt.Appendf(versions, "variant %q %d\n", variant.variantName, variant.listing.HashVersions())
	}
	digest := manifest.ComputeDigest(versions)
	return binary.BigEndian.Uint64(digest[:])
}

// supersedePublications ends the publications below rank, and marks their names, so that they stay superseded
// when their commands are repeated. That includes lapsed ones, whose commands may only be cut off.
func (c *channelEdit) supersedePublications(rank record.Position) {
	isSuperseded := func(publication record.Publication) bool { return publication.GetRank().Compare(rank) < 0 }
	for _, publication := range c.Publications {
		if isSuperseded(publication) {
			c.next.Names = c.next.Names.MarkSuperseded(c.next.ActionChannel, publication.ReleaseName)
		}
	}
	c.removePublications(isSuperseded)
}

// supersedeEarlier ends committed, its earlier attempts, and the publications that rank before it.
// The activation of a staged release is a command of its own, and inherits no rank.
func (c *channelEdit) supersedeEarlier(committed record.Publication, release record.Release, isPromoted bool) error {
	if c.correctRank(&committed, release); isPromoted {
		committed.InheritedRank = record.Position{}
	}
	if err := c.checkRankUnambiguous(committed); err != nil {
		return err
	}
	c.supersedePublications(committed.GetRank())
	c.removePublications(func(publication record.Publication) bool {
		return publication.ReleaseName == release.Name && publication.Position.Compare(committed.Position) <= 0
	})
	return nil
}
