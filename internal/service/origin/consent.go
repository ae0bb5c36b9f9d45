package origin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

const (
	// consentFileName is the state file with the concatenated consentKeys. Damage can only drop a consent, so it has no checksum.
	consentFileName     = "eviction-consents"
	consentSaveInterval = time.Second
)

// computeConsentKey identifies one commit in one channel, so that no later publication of that content inherits a consent.
func computeConsentKey(holding replica.Holding) manifest.Digest {
	return manifest.ComputeDigest(fmt.Appendf(nil, "%s %s %x", holding.Channel, holding.Position, holding.ManifestDigest[:]))
}

// isEvictedWithConsent implements replica.Config.IsEvictedWithConsent.
func (o *Origin) isEvictedWithConsent(holding replica.Holding) bool {
	_, isPresent := o.consentKeys.Load(computeConsentKey(holding))
	return isPresent
}

func (o *Origin) getConsentPath() string {
	return filepath.Join(o.config.StateDirectory, consentFileName)
}

// consentFile is the state of the file at getConsentPath.
type consentFile struct {
	// mutex serializes the saves, and keeps forgetDeletions from ending a consent before its eviction.
	mutex     sync.Mutex
	content   []byte
	hasFailed bool
}

// loadConsents adds the stored consents to consentKeys.
func (o *Origin) loadConsents() {
	stored, err := os.ReadFile(o.getConsentPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		o.config.Logger.Warn("consents to evictions are not loaded", "error", err)
	}
	for digest := range slices.Chunk(stored, len(manifest.Digest{})) {
		if len(digest) == len(manifest.Digest{}) {
			o.consentKeys.Store(manifest.Digest(digest), true)
		}
	}
	o.consentFile.content = stored
}

// beginConsentedEviction implements piecestore.Options.BeginConsentedEviction. A failed save does not
// prevent the eviction, since the file may need the space that it frees.
func (o *Origin) beginConsentedEviction(manifestDigest manifest.Digest) (endEviction func()) {
	o.consentFile.mutex.Lock()
	for _, holding := range o.listRetainedCopies(manifestDigest) {
		o.consentKeys.Store(computeConsentKey(holding), true)
	}
	o.saveConsentsLocked()
	return func() {
		defer o.consentFile.mutex.Unlock()
		o.saveConsentsLocked()
	}
}

// runConsentSaves stores the ends of consents and repeats failed saves, a last time when ctx ends.
func (o *Origin) runConsentSaves(ctx context.Context) {
	for isRunning := true; isRunning; {
		isRunning = wakeup.Sleep(ctx, consentSaveInterval)
		o.consentFile.mutex.Lock()
		o.saveConsentsLocked()
		o.consentFile.mutex.Unlock()
	}
}

// saveConsentsLocked replaces the file if it differs from consentKeys.
func (o *Origin) saveConsentsLocked() {
	var digests [][]byte
	for key := range o.consentKeys.Range {
		digest := key.(manifest.Digest)
		digests = append(digests, digest[:])
	}
	slices.SortFunc(digests, bytes.Compare)
	file, encoded := &o.consentFile, slices.Concat(digests...)
	if bytes.Equal(encoded, file.content) && !file.hasFailed {
		return
	}
	err := durable.WriteFile(o.getConsentPath(), encoded, 0o600)
	if err != nil && !file.hasFailed {
		o.config.Logger.Warn("consents to evictions are not saved; retrying", "error", err)
	}
	file.content, file.hasFailed = encoded, err != nil
}
