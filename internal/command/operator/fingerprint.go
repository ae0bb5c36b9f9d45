package operator

import (
	"context"
	"fmt"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/parallel"
)

const (
	// roundTripBytes is the least that the checksum of a file counts as.
	roundTripBytes = 1 << 20
	// checksumConnectionCount files are requested at once.
	checksumConnectionCount = 8
)

// selectFingerprintAlgorithm returns that of the fingerprint with which the release's is compared, or else of the one from which it is derived.
func (p *publisher) selectFingerprintAlgorithm() manifest.FingerprintAlgorithm {
	if recent := findRecent(p.start.GetChannel(p.operator.channel), p.request.Name); recent != nil && recent.Fingerprint != 0 {
		return recent.FingerprintAlgorithm
	}
	if binding, _ := p.start.Names.FindBinding(p.operator.channel, p.request.Name); binding.HasFingerprint() {
		return binding.FingerprintAlgorithm
	}
	if p.baseRelease != nil {
		return p.baseRelease.FingerprintAlgorithm
	}
	return manifest.FingerprintXXH3
}

// baseFingerprint describes the files that a release keeps from its base.
type baseFingerprint struct {
	// sum is that of their terms of the release's fingerprint.
	sum uint64
	// digests are by path, and nil unless the origin has read those files.
	digests map[string]manifest.Digest
}

// fingerprintBaseFiles has the origin at address read the kept files. Unless the name needs a tree digest, it
// reads the other files if they are less, whose terms are then subtracted from the base's fingerprint.
func (p *publisher) fingerprintBaseFiles(ctx context.Context, address string) (_ baseFingerprint, isKnown bool) {
	if p.baseRelease == nil {
		return baseFingerprint{}, true
	}
	base := p.getBaseManifest()
	var keptIndexes, droppedIndexes []int
	var keptBytes, droppedBytes int64
	for index, file := range base.Files {
		if p.source.IsBasePath[file.Path] {
			keptIndexes, keptBytes = append(keptIndexes, index), keptBytes+max(file.Size, roundTripBytes)
		} else {
			droppedIndexes, droppedBytes = append(droppedIndexes, index), droppedBytes+max(file.Size, roundTripBytes)
		}
	}
	binding, _ := p.start.Names.FindBinding(p.operator.channel, p.request.Name)
	if binding.HasTreeHash() || p.baseRelease.Fingerprint == 0 || p.baseRelease.FingerprintAlgorithm != p.source.FingerprintAlgorithm || keptBytes < droppedBytes {
		return p.fetchBaseTerms(ctx, address, keptIndexes)
	}
	dropped, isKnown := p.fetchBaseTerms(ctx, address, droppedIndexes)
	return baseFingerprint{sum: p.baseRelease.Fingerprint - chunking.FingerprintDirectories(base) - dropped.sum}, isKnown
}

// fetchBaseTerms describes the files of the base release at fileIndexes.
func (p *publisher) fetchBaseTerms(ctx context.Context, address string, fileIndexes []int) (_ baseFingerprint, isKnown bool) {
	contentHashes := make([]chunking.ContentHash, len(fileIndexes))
	connectionCount := min(len(fileIndexes), checksumConnectionCount)
	err := parallel.RunJobs(ctx, checksumConnectionCount, connectionCount, func(_, first int) error {
		client, err := upload.Dial(ctx, p.operator.dialer, address)
		if err != nil {
			return err
		}
		defer client.Close()
		for position := first; position < len(fileIndexes); position += connectionCount {
			contentHashes[position], err = client.ChecksumFile(ctx, p.baseRelease.ManifestDigest, fileIndexes[position], p.source.FingerprintAlgorithm)
			if err != nil {
				return err
			}
		}
		return nil
	})
	fetched := baseFingerprint{digests: make(map[string]manifest.Digest, len(fileIndexes))}
	for position, contentHash := range contentHashes {
		file := p.getBaseManifest().Files[fileIndexes[position]]
		fetched.sum, fetched.digests[file.Path] = fetched.sum+chunking.FingerprintFile(file, contentHash.Sum), contentHash.Digest
	}
	return fetched, err == nil
}

// computeTreeDigest returns that of the whole release, or zero if that of a variant is unknown.
func (p *publisher) computeTreeDigest() manifest.Digest {
	if len(p.variants) == 0 {
		return p.treeDigest
	}
	lines := []byte("rackswarm variants\n")
	for _, variant := range p.variants {
		if variant.treeDigest == (manifest.Digest{}) {
			return manifest.Digest{}
		}
		lines = fmt.Appendf(lines, "%s %x\n", variant.variantName, variant.treeDigest[:])
	}
	return manifest.ComputeDigest(lines)
}

// checkFiles is checkName for a whole release with treeDigest, which may be zero. It also refuses files that were constructed to have the name's fingerprint.
func (c *channelEdit) checkFiles(release record.Release, treeDigest manifest.Digest, isStaged bool) error {
	binding, _ := c.next.Names.FindBinding(c.next.ActionChannel, release.Name)
	recent, isKnown := findRecent(c.Channel, release.Name), treeDigest != manifest.Digest{}
	if binding.HasTreeHash() && isKnown && !binding.HasTreeDigest(treeDigest) {
		return newNameConflictError(release.Name)
	}
	err := c.checkName(release, isStaged)
	isSameManifest := binding.HasDigest(release.ManifestDigest) || recent != nil && recent.ManifestDigest == release.ManifestDigest
	if err == nil && binding.HasTreeHash() && !isKnown && !isSameManifest {
		return fmt.Errorf("release name %q already exists with other cuts, and the origin has not supplied the digests of the files of --base to compare; "+
			"repeat the command without --base, or choose another --name", release.Name)
	}
	return err
}
