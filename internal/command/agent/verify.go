package agent

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/format/record"
)

// Verification is the result of VerifyActiveRelease.
type Verification struct {
	*storage.Verification

	ReleaseName string
}

// VerifyActiveRelease rehashes the active release of dataDirectory, and checks
// that a record signed for this fleet names its manifest. It changes nothing,
// so an agent may be running.
func VerifyActiveRelease(ctx context.Context, dataDirectory string, trusted *credentials.Credentials) (*Verification, error) {
	verification, err := storage.VerifyActive(ctx, dataDirectory, storage.DefaultChannel)
	if err != nil {
		return nil, err
	}
	ledger, err := openLedger(storage.GetStateDirectory(dataDirectory), trusted)
	if err != nil {
		return nil, err
	}
	for _, stored := range slices.Backward(ledger.ListHistory()) {
		for _, release := range []*record.Release{stored.State.GetChannel(record.DefaultChannel).Active, stored.State.GetChannel(record.DefaultChannel).Staged} {
			if release != nil && release.ManifestDigest == verification.Digest {
				return &Verification{Verification: verification, ReleaseName: release.Name}, nil
			}
		}
	}
	return nil, fmt.Errorf("no signed record in %q names the active manifest %s", dataDirectory, verification.Digest)
}
