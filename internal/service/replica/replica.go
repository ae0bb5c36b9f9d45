package replica

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cenkalti/backoff/v5"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/support/wakeup"
)

// minRetryDelay and maxRetryDelay bound the time between attempts after a disk error.
const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 4 * time.Second
)

// stallTimeout is how long a download without progress defers the later releases of its channel.
const stallTimeout = 10 * time.Second

// drainTimeout is how long a replica that is no longer needed waits for the pieces in flight. They
// would cross the link anyway, and again for a successor that shares them.
const drainTimeout = 500 * time.Millisecond

// Mode is the source of a replica's missing pieces. A higher mode does more.
type Mode uint8

const (
	// ModeIdle is ModeDeferred during a pause. It fetches nothing.
	ModeIdle Mode = iota
	// ModeDeferred fetches only documents, while a release of higher priority is
	// incomplete. Opening later also lets the engine reuse all of that release.
	ModeDeferred
	// ModePaused is ModeDownload during a pause. It opens and serves what is on disk.
	ModePaused
	// ModeDownload fetches every missing piece.
	ModeDownload
)

func (m Mode) isDeferred() bool { return m <= ModeDeferred }

func (m Mode) isPaused() bool { return m == ModeIdle || m == ModePaused }

// Goal is what the channels of a node ask of one replica.
type Goal struct {
	// Release has only its ID if no known record describes it.
	Release record.Release
	Mode    Mode
	// RehashSince is the argument of Pieces.RequireRehash.
	RehashSince time.Time

	// isRepair is set if the mode is ModePaused, and the release was complete, also in an earlier process.
	isRepair bool
	// isRetained selects serveRetained instead of run. It is constant for the life of a replica.
	isRetained bool
	// offersManifest is set for such a replica of an active release, which no other is about to replace.
	offersManifest bool
	// offersDeltas is set with offersManifest for one of Channel.Superseded.
	offersDeltas bool
}

// isHeldByPause reports whether a pause keeps the replica from fetching anything.
func (g Goal) isHeldByPause() bool { return g.Mode.isPaused() && !g.isRepair }

// Status is a snapshot of a replica.
type Status struct {
	Goal

	// Pieces is nil unless the copy is open and shared.
	Pieces Pieces
	// writeCount is that of filesContent, and is set with Pieces.
	writeCount *atomic.Int32

	hasLayout     bool      // from the manifest or the draft
	hasManifest   bool      // the copy is open, and its manifest is known
	documentError error     // permanent: a signed document is invalid
	diskError     error     // of the last attempt to open or persist, which is repeated
	isStalled     bool      // ModeDownload has stored no piece within stallTimeout
	completedAt   time.Time // of the first completion; damage does not reset it
	rehashedSince time.Time // the last earlier RehashSince under which the copy was complete
}

// GetProgress returns the present state of the copy, which is zero unless it is open.
func (s Status) GetProgress() Progress {
	if s.Pieces == nil {
		return Progress{}
	}
	return s.Pieces.GetProgress()
}

// IsStalled reports whether the download has stored no piece within stallTimeout.
func (s Status) IsStalled() bool { return s.isStalled }

// isUnopened reports whether the copy has yet to request its space.
func (s Status) isUnopened() bool {
	return !s.hasManifest && s.diskError == nil && s.documentError == nil
}

// isReadSince reports whether every piece of a complete copy was received or read after since.
func (s Status) isReadSince(since time.Time) bool {
	return !s.RehashSince.Before(since) || !s.rehashedSince.Before(since)
}

func (s Status) wasComplete() bool { return !s.completedAt.IsZero() }

// replica is the local copy of one release.
type replica struct {
	config   *Config
	id       manifest.Digest
	logger   *slog.Logger
	onChange func()
	wake     wakeup.Signal
	retry    wakeup.Signal // ends the delay after a disk error
	cancel   context.CancelFunc
	done     chan struct{} // closed once nothing of the release is open or shared

	// Only run's goroutine uses these.
	documents documents
	content   *filesContent // nil unless the copy is open
	// These are the values at the last reset of the stall timer.
	lastDurableBytes int64
	lastMode         Mode

	mutex  sync.Mutex
	status Status
}

// run follows the goal until ctx ends, or until a signed document proves invalid.
func (r *replica) run(ctx context.Context) {
	r.documents = documents{engine: r.config.Engine, exchange: r.config.Exchange, onHashes: r.wake.Notify}
	defer r.documents.close()
	defer r.closeContent()
	delays := backoff.ExponentialBackOff{InitialInterval: minRetryDelay, Multiplier: 2, MaxInterval: maxRetryDelay}
	var retryTimer <-chan time.Time // nil unless the next attempt is delayed
	stallTimer := time.NewTimer(stallTimeout)
	for ctx.Err() == nil {
		goal := r.getStatus().Goal
		r.resetStallOnProgress(stallTimer)
		if err := r.documents.update(goal, r.config.Engine.FindUpload(&goal.Release)); err != nil {
			r.logger.Error("signed manifest is invalid", "error", err)
			r.updateStatus(func(status *Status) { status.documentError = err })
			<-ctx.Done() // Peers need the document to reach the same verdict.
			return
		}
		if r.documents.hasLayout() && !r.getStatus().hasLayout {
			r.updateStatus(func(status *Status) { status.hasLayout = true })
		}
		if retryTimer != nil {
			if r.content != nil {
				r.content.offerChanges(ctx)
			}
		} else if err := r.advanceContent(ctx); err != nil {
			retryTimer = time.After(delays.NextBackOff())
		}
		select {
		case <-r.wake:
		case <-r.documents.watchReceipt():
		case <-stallTimer.C:
			r.updateStatus(func(status *Status) { status.isStalled = status.Mode == ModeDownload })
		case <-retryTimer:
			retryTimer = nil
		case <-r.retry:
			retryTimer = nil
		case <-ctx.Done():
		}
	}
}

func (r *replica) resetStallOnProgress(stallTimer *time.Timer) {
	current := r.getStatus()
	durableBytes := current.GetProgress().DurableBytes
	if durableBytes == r.lastDurableBytes && current.Mode == r.lastMode {
		return
	}
	r.lastDurableBytes, r.lastMode = durableBytes, current.Mode
	if stallTimer.Reset(stallTimeout); current.isStalled {
		r.updateStatus(func(status *Status) { status.isStalled = false })
	}
}

// advanceContent opens the copy if the goal allows it, and updates the engine, the swarm and the status.
func (r *replica) advanceContent(ctx context.Context) (err error) {
	if r.content == nil && r.documents.hasLayout() && !r.getStatus().Mode.isDeferred() {
		if r.content, err = openContent(ctx, r.config, r.id, &r.documents, r.mayDownload, r.wake.Notify); err == nil {
			r.updateStatus(func(status *Status) {
				status.Pieces, status.writeCount = r.content.pieces, &r.content.writeCount
				status.Pieces.RequireRehash(status.RehashSince)
			})
		}
	}
	if c := r.content; c != nil {
		if !c.isDownloading && r.mayDownload(c.pieces) && !c.pieces.GetProgress().IsComplete {
			c.pieces.FindReusablePieces(ctx)
		}
		c.offerChanges(ctx)
		err = c.pieces.Persist(r.documents.manifest)
		c.setDownloading(err == nil && r.mayDownload(c.pieces))
	}
	if ctx.Err() == nil {
		r.recordAttempt(err)
	}
	return err
}

func (r *replica) mayDownload(pieces Pieces) bool {
	status := r.getStatus()
	upload := r.config.Engine.FindUpload(&status.Release)
	isRequested := status.Mode == ModeDownload || status.Mode == ModePaused && (status.wasComplete() || status.isRepair) // A pause delays no repair.
	return isRequested && pieces.GetProgress().Fault == nil && (upload == nil || upload.IsFinished)
}

func (r *replica) recordAttempt(diskError error) {
	previous := r.getStatus()
	isComplete, hasManifest := previous.GetProgress().IsComplete, r.content != nil && r.documents.manifest != nil
	switch {
	case diskError != nil && previous.diskError == nil:
		r.logger.Warn("cannot store the release; retrying", "error", diskError)
	case diskError == nil && previous.diskError == nil && !isComplete && hasManifest == previous.hasManifest:
		r.config.OnChange() // Progress alone changes no plan.
		return
	}
	if isComplete && !previous.wasComplete() {
		r.logger.Info("release sealed")
		previous.completedAt = time.Now()
	}
	r.updateStatus(func(status *Status) {
		status.diskError, status.hasManifest, status.completedAt = diskError, hasManifest, previous.completedAt
	})
}

func (r *replica) closeContent() {
	if r.content == nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	r.config.Exchange.DrainContent(ctx, r.content.id)
	if err := r.content.close(); err != nil {
		r.logger.Warn("last pieces of a closed release are not durable", "error", err)
	}
}

// setGoal applies RehashSince before it returns, so the caller never finds the copy complete without it.
func (r *replica) setGoal(goal Goal) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.status.Pieces != nil && !goal.RehashSince.Equal(r.status.RehashSince) {
		if r.status.RehashSince.After(r.status.rehashedSince) && r.status.GetProgress().IsComplete {
			r.status.rehashedSince = r.status.RehashSince
		}
		r.status.Pieces.RequireRehash(goal.RehashSince)
	}
	if goal != r.status.Goal {
		r.status.Goal = goal
		r.wake.Notify()
	}
}

func (r *replica) getStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

// updateStatus is called only by run's goroutine.
func (r *replica) updateStatus(update func(*Status)) {
	r.mutex.Lock()
	update(&r.status)
	r.mutex.Unlock()
	r.onChange()
}
