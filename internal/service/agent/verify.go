package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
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

// VerifyActiveRelease rehashes the active release of channel in dataDirectory, and
// checks that a record signed for this fleet names its manifest in that channel.
// It changes nothing, so an agent may be running.
func VerifyActiveRelease(ctx context.Context, dataDirectory, channel string, trusted *credentials.Credentials) (*Verification, error) {
	verification, err := storage.VerifyActive(ctx, dataDirectory, channel)
	if others := storage.ListActive(dataDirectory); errors.Is(err, storage.ErrNoActiveRelease) && len(others) > 0 {
		return nil, fmt.Errorf("channel %q: %w; --channel selects one of %q", channel, err, slices.Sorted(maps.Keys(others)))
	}
	if err != nil {
		return nil, err
	}
	isActive := func(release *record.Release) bool { return release.ManifestDigest == verification.Digest }
	release, err := findSignedRelease(storage.GetStateDirectory(dataDirectory), channel, trusted, isActive)
	if err != nil {
		return nil, err
	}
	if release != nil {
		return &Verification{Verification: verification, ReleaseName: release.Name}, nil
	}
	return nil, fmt.Errorf("no signed record in %q names the active manifest %s in channel %q", dataDirectory, verification.Digest, channel)
}
