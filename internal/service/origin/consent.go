package origin

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

const (
	// consentFileName is the state file with the concatenated consentedDigests. Damage can only drop a consent, so it has no checksum.
	consentFileName     = "eviction-consents"
	consentSaveInterval = time.Second
)

func (o *Origin) getConsentPath() string {
	return filepath.Join(o.config.StateDirectory, consentFileName)
}

// loadConsents adds the stored consents to consentedDigests, and returns the content of their file.
func (o *Origin) loadConsents() (stored []byte) {
	stored, err := os.ReadFile(o.getConsentPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.config.Logger.Warn("consents to evictions are not loaded", "error", err)
	}
	for digest := range slices.Chunk(stored, len(manifest.Digest{})) {
		if len(digest) == len(manifest.Digest{}) {
			o.consentedDigests.Store(manifest.Digest(digest), true)
		}
	}
	return stored
}

// runConsentSaves replaces the file, whose content is stored, after each change of consentedDigests, and a last time when ctx ends.
func (o *Origin) runConsentSaves(ctx context.Context, stored []byte) {
	for isRunning, hasFailed := true, false; isRunning; {
		isRunning = wakeup.Sleep(ctx, consentSaveInterval)
		var digests [][]byte
		for key := range o.consentedDigests.Range {
			digest := key.(manifest.Digest)
			digests = append(digests, digest[:])
		}
		slices.SortFunc(digests, bytes.Compare)
		encoded := slices.Concat(digests...)
		if bytes.Equal(encoded, stored) {
			continue
		}
		err := durable.WriteFile(o.getConsentPath(), encoded, 0o600)
		if err == nil {
			stored = encoded
		} else if !hasFailed {
			o.config.Logger.Warn("consents to evictions are not saved; retrying", "error", err)
		}
		hasFailed = err != nil
	}
}
