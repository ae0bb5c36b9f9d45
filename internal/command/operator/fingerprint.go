package operator

import (
	"context"
	"sync/atomic"

	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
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
	if binding, _ := p.start.Names.FindBinding(p.operator.channel, p.request.Name); binding.Fingerprint != 0 {
		return binding.FingerprintAlgorithm
	}
	if p.baseRelease != nil {
		return p.baseRelease.FingerprintAlgorithm
	}
	return manifest.FingerprintXXH3
}

// fingerprintBaseFiles returns the terms of the release's fingerprint for the files that it keeps from its base. The origin at
// address reads those, or the other files if they are less, whose terms are then subtracted from the base's fingerprint.
func (p *publisher) fingerprintBaseFiles(ctx context.Context, address string) (sum uint64, isKnown bool) {
	if p.baseRelease == nil {
		return 0, true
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
	if p.baseRelease.Fingerprint == 0 || p.baseRelease.FingerprintAlgorithm != p.source.FingerprintAlgorithm || keptBytes < droppedBytes {
		return p.fetchBaseTerms(ctx, address, keptIndexes)
	}
	droppedSum, isKnown := p.fetchBaseTerms(ctx, address, droppedIndexes)
	return p.baseRelease.Fingerprint - chunking.FingerprintDirectories(base) - droppedSum, isKnown
}

// fetchBaseTerms returns the sum of the terms for the files of the base release at fileIndexes.
func (p *publisher) fetchBaseTerms(ctx context.Context, address string, fileIndexes []int) (_ uint64, isKnown bool) {
	var sum atomic.Uint64
	connectionCount := min(len(fileIndexes), checksumConnectionCount)
	err := parallel.RunJobs(ctx, checksumConnectionCount, connectionCount, func(_, first int) error {
		client, err := upload.Dial(ctx, p.operator.dialer, address, 0)
		if err != nil {
			return err
		}
		defer client.Close()
		for position := first; position < len(fileIndexes); position += connectionCount {
			checksum, err := client.ChecksumFile(ctx, p.baseRelease.ManifestDigest, fileIndexes[position], p.source.FingerprintAlgorithm)
			if err != nil {
				return err
			}
			sum.Add(chunking.FingerprintFile(p.getBaseManifest().Files[fileIndexes[position]], checksum))
		}
		return nil
	})
	return sum.Load(), err == nil
}
