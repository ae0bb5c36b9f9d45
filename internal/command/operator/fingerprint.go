package operator

import (
	"context"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/upload"
)

const (
	// maxFreeChecksumBytes is what the origin reads for a fingerprint without delaying even the smallest publication.
	maxFreeChecksumBytes = 32 << 20
	// roundTripBytes is the least that the checksum of a file counts as.
	roundTripBytes = 1 << 20
)

// selectFingerprintAlgorithm returns that of the fingerprint with which the release's is compared, or else of the one from which it is derived.
func (p *publisher) selectFingerprintAlgorithm() manifest.FingerprintAlgorithm {
	if recent := findRecent(p.start.GetChannel(p.operator.channel), p.request.Name); recent != nil && recent.Fingerprint != 0 {
		return recent.FingerprintAlgorithm
	}
	if binding, _ := p.start.Names.FindBinding(p.operator.channel, p.request.Name); binding.Fingerprint != 0 {
		return binding.FingerprintAlgorithm
	}
	if p.baseRelease != nil {
		return p.baseRelease.FingerprintAlgorithm
	}
	return manifest.FingerprintXXH3
}

// fingerprintBaseFiles returns the terms of the release's fingerprint for the files that it keeps from its base. They
// are the base's fingerprint less the terms of the other files, which the origin at address reads, unless that would
// take longer than the upload. If a known name has another algorithm than the base, the origin reads the kept files.
func (p *publisher) fingerprintBaseFiles(ctx context.Context, address string) (sum uint64, isKnown bool) {
	if p.baseRelease == nil {
		return 0, true
	}
	base := p.getBaseManifest()
	var keptIndexes, droppedIndexes []int
	var droppedBytes int64
	for index, file := range base.Files {
		if p.source.IsBasePath[file.Path] {
			keptIndexes = append(keptIndexes, index)
		} else {
			droppedIndexes, droppedBytes = append(droppedIndexes, index), droppedBytes+max(file.Size, roundTripBytes)
		}
	}
	switch {
	case p.baseRelease.Fingerprint == 0 || droppedBytes > p.source.ListedBytes+maxFreeChecksumBytes:
		return 0, false
	case p.baseRelease.FingerprintAlgorithm != p.source.FingerprintAlgorithm:
		return p.fetchBaseTerms(ctx, address, keptIndexes)
	}
	droppedSum, isKnown := p.fetchBaseTerms(ctx, address, droppedIndexes)
	return p.baseRelease.Fingerprint - chunking.FingerprintDirectories(base) - droppedSum, isKnown
}

// fetchBaseTerms returns the sum of the terms for the files of the base release at fileIndexes.
func (p *publisher) fetchBaseTerms(ctx context.Context, address string, fileIndexes []int) (sum uint64, isKnown bool) {
	client, err := upload.Dial(ctx, p.operator.dialer, address, 0)
	if err != nil {
		return 0, false
	}
	defer client.Close()
	for _, index := range fileIndexes {
		checksum, err := client.ChecksumFile(ctx, p.baseRelease.ManifestDigest, index, p.source.FingerprintAlgorithm)
		if err != nil {
			return 0, false
		}
		sum += chunking.FingerprintFile(p.getBaseManifest().Files[index], checksum)
	}
	return sum, true
}
