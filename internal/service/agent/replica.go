package agent

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/support/wakeup"
)

// minOpenRetryDelay and maxOpenRetryDelay bound the time between attempts to open a release.
const (
	minOpenRetryDelay = 250 * time.Millisecond
	maxOpenRetryDelay = 4 * time.Second
)

// replicaConfig is common to the replicas of a node.
type replicaConfig struct {
	store    *storage.Store
	exchange *exchange.Exchange
	deltas   *delta.Service
	logger   *slog.Logger
	onChange func() // called after a replicaStatus has changed; must not block
}

// replicaMode is the source of a replica's missing pieces. A higher mode does more.
type replicaMode uint8

const (
	// modeIdle is modeDeferred during a pause, and the mode of a new replica. It does nothing.
	modeIdle replicaMode = iota
	// modeDeferred fetches only the manifest, while a release of higher priority
	// is incomplete. Opening later also lets the store reuse all of that release.
	modeDeferred
	// modePaused is modeDownload during a pause. It opens and serves what is on disk.
	modePaused
	modeDownload
)

func (m replicaMode) isDeferred() bool { return m <= modeDeferred }

func (m replicaMode) isPaused() bool { return m == modeIdle || m == modePaused }

// replicaStatus is a snapshot of a replica.
type replicaStatus struct {
	mode replicaMode
	// recordRelease is the last description of the content in a record. For a running
	// release that no record has named since the start, it has only the manifest's digest and size.
	recordRelease *record.Release
	hasManifest   bool
	draft         *manifest.Draft  // nil unless the document is a valid draft
	manifestError error            // permanent: the signed manifest is invalid
	openError     error            // of the last attempt, which is repeated
	release       *storage.Release // nil until the release is open and shared
	wasSealed     bool             // at least once; damage does not reset it
	// retryCount counts the calls of requestOpenRetry, and failedRetryCount is its value when the attempt of openError began.
	retryCount, failedRetryCount int
}

// isOpening reports whether the release has yet to try to open under the current
// retention. It may then take over garbage, which must not be collected first.
func (s replicaStatus) isOpening() bool {
	hasFailed := s.manifestError != nil || s.openError != nil && s.failedRetryCount == s.retryCount
	return !s.mode.isDeferred() && s.release == nil && !hasFailed
}

func (s replicaStatus) isSealed() bool { return s.release != nil && s.release.IsSealed() }

// replica is the local copy of one release. Its goroutine obtains the manifest,
// opens the release, and shares both with the swarm until it is stopped.
type replica struct {
	replicaConfig

	digest      manifest.Digest
	document    *content.Document
	wake        wakeup.Signal
	openRetries wakeup.Signal // ends the delay after a failed attempt to open
	task        *task

	mutex  sync.Mutex
	status replicaStatus
}

func startReplica(ctx context.Context, config replicaConfig, release *record.Release) *replica {
	digest := release.ManifestDigest
	r := &replica{
		replicaConfig: config,
		digest:        digest,
		openRetries:   wakeup.NewSignal(),
		status:        replicaStatus{recordRelease: release},
		wake:          wakeup.NewSignal(),
	}
	r.logger = config.logger.With("release_digest", digest.String())
	stored, _ := r.store.LoadManifest(digest) // A manifest that cannot be loaded is fetched again.
	r.document = content.ShareDocument(r.exchange, digest, int(release.ManifestSize), stored)
	r.task = startTask(ctx, r.run)
	return r
}

// stop returns once the release is closed and no longer shared.
func (r *replica) stop() {
	r.task.stop()
	r.document.Close()
}

func (r *replica) run(ctx context.Context) {
	if !r.fetchDocument(ctx, r.document) {
		return
	}
	if r.getStatus().recordRelease.IsDraft {
		r.runDraft(ctx)
	} else {
		r.runRelease(ctx)
	}
}

// runRelease opens the release and shares it until ctx ends.
func (r *replica) runRelease(ctx context.Context) {
	parsed, err := manifest.Parse(r.document.GetBytes())
	if !r.acceptDocument(err) {
		return
	}
	release := r.openRelease(ctx, func() (*storage.Release, error) { return r.store.OpenRelease(ctx, r.digest, parsed, r.wake.Notify) })
	if release == nil {
		return
	}
	defer r.closeRelease(release)
	defer r.deltas.AttachLayout(ctx, r.digest, parsed)()
	id, held, isDownloading := content.GetFilesID(r.digest), release.GetHeldPieces(), r.canDownload(release)
	r.exchange.AddContent(id, &filesContent{layout: parsed, verifyPiece: parsed.VerifyPiece, release: release}, held, isDownloading)
	defer r.exchange.RemoveContent(id)
	r.logger.Info("release opened", "piece_count", len(parsed.Pieces), "held_piece_count", held.Count())
	r.followRelease(ctx, release, isDownloading, func() {})
}

// acceptDocument records the result of parsing the manifest or draft, and reports whether it is valid.
func (r *replica) acceptDocument(parseError error) bool {
	r.updateStatus(func(status *replicaStatus) { status.hasManifest, status.manifestError = true, parseError })
	if parseError != nil {
		r.logger.Error("signed manifest is invalid", "error", parseError)
	}
	return parseError == nil
}

func (r *replica) closeRelease(release *storage.Release) {
	if err := release.Close(); err != nil {
		r.logger.Warn("last pieces of a closed release are not durable", "error", err)
	}
}

// fetchDocument downloads document, except during a pause. It reports whether the document is held.
func (r *replica) fetchDocument(ctx context.Context, document *content.Document) bool {
	for document.GetBytes() == nil {
		document.SetDownloading(!r.getStatus().mode.isPaused())
		select {
		case <-document.WatchReceipt():
		case <-r.wake:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// openRelease retries until the release is open. It returns nil if ctx ends first.
func (r *replica) openRelease(ctx context.Context, open func() (*storage.Release, error)) *storage.Release {
	delays := backoff.ExponentialBackOff{InitialInterval: minOpenRetryDelay, Multiplier: 2, MaxInterval: maxOpenRetryDelay}
	for {
		for r.getStatus().mode.isDeferred() {
			if !r.wake.Wait(ctx) {
				return nil
			}
		}
		retryCount := r.getStatus().retryCount
		release, err := open()
		if err == nil || ctx.Err() != nil {
			return release
		}
		if r.getStatus().openError == nil {
			r.logger.Warn("cannot open release; retrying", "error", err)
		}
		r.updateStatus(func(status *replicaStatus) { status.openError, status.failedRetryCount = err, retryCount })
		select {
		case <-time.After(delays.NextBackOff()):
		case <-r.openRetries:
		case <-ctx.Done():
			return nil
		}
	}
}

func (r *replica) canDownload(release *storage.Release) bool {
	return r.getStatus().mode == modeDownload && release.GetFault() == nil
}

// followRelease keeps the swarm informed of a shared release until ctx ends, and downloads while
// the mode and the disk allow it. It calls learnHashes after each wake-up.
func (r *replica) followRelease(ctx context.Context, release *storage.Release, isDownloading bool, learnHashes func()) {
	id := content.GetFilesID(r.digest)
	for {
		learnHashes()
		if lost := release.TakeLostPieces(); len(lost) > 0 {
			r.exchange.WithdrawPieces(id, lost)
		}
		if isDownloading != r.canDownload(release) {
			isDownloading = !isDownloading
			if isDownloading && !release.IsSealed() {
				r.addReusablePieces(ctx, release)
			}
			r.exchange.SetDownloading(id, isDownloading)
		}
		isSealed := release.IsSealed()
		if isSealed && !r.getStatus().wasSealed {
			r.logger.Info("release sealed")
		}
		r.updateStatus(func(status *replicaStatus) {
			status.release, status.openError, status.wasSealed = release, nil, status.wasSealed || isSealed
		})
		if !r.wake.Wait(ctx) {
			return
		}
	}
}

// addReusablePieces offers the pieces that other local releases gained while this one was suspended.
func (r *replica) addReusablePieces(ctx context.Context, release *storage.Release) {
	pieces, err := release.FindReusablePieces(ctx)
	if err != nil {
		r.logger.Debug("search for reusable pieces failed; they are downloaded instead", "error", err)
	}
	if len(pieces) > 0 {
		r.exchange.AddPieces(content.GetFilesID(r.digest), pieces)
	}
}

func (r *replica) requestOpenRetry() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.status.retryCount++
	r.openRetries.Notify()
}

func (r *replica) setMode(mode replicaMode) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.status.mode != mode {
		r.status.mode = mode
		r.wake.Notify()
	}
}

func (r *replica) setRecordRelease(release *record.Release) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if *r.status.recordRelease != *release {
		r.status.recordRelease = release
		r.wake.Notify()
	}
}

func (r *replica) getStatus() replicaStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

// updateStatus is called only by the replica's goroutine.
func (r *replica) updateStatus(update func(*replicaStatus)) {
	r.mutex.Lock()
	update(&r.status)
	r.mutex.Unlock()
	r.onChange()
}
