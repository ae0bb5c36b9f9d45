package origin

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/core/swarm"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
	"rackswarm/internal/support/wakeup"
)

// faultRetryDelay is how long a download pauses after a failed write.
const faultRetryDelay = 2 * time.Second

// replica shares one release or draft with the swarm. It takes what it lacks from an
// open upload if there is one, and otherwise downloads it.
type replica struct {
	origin   *Origin
	release  record.Release
	id       swarm.ContentID
	document *content.Document
	logger   *slog.Logger
	wake     wakeup.Signal
	cancel   context.CancelFunc
	done     chan struct{}
	// mayDownload is false during a pause.
	mayDownload atomic.Bool
	// removalCount is the catalog's at the last check of isSaved. Only run's goroutine uses it.
	removalCount int64

	mutex  sync.Mutex
	status replicaStatus
}

type replicaStatus struct {
	view          *piecestore.View // nil until the manifest is parsed
	manifestError error            // permanent: the signed manifest is invalid
	isSaved       bool             // the manifest is durable, or is a draft
	wasComplete   bool             // at least once; damage does not reset it
	fault         error            // of a write, until faultTime has aged by faultRetryDelay
	faultTime     time.Time
}

func (s replicaStatus) isComplete() bool {
	return s.view != nil && s.isSaved && s.view.GetProgress().IsDurable()
}

func (o *Origin) startReplica(ctx context.Context, release record.Release) *replica {
	digest := release.ManifestDigest
	stored := o.LoadManifest(digest)
	r := &replica{
		origin: o, release: release, id: content.GetFilesID(digest), wake: wakeup.NewSignal(), done: make(chan struct{}),
		document: content.ShareDocument(o.config.Exchange, digest, int(release.ManifestSize), stored),
		logger:   o.config.Logger.With("release_digest", digest.String()),
		status:   replicaStatus{isSaved: stored != nil || release.IsDraft},
	}
	ctx, r.cancel = context.WithCancel(ctx)
	go func() {
		defer close(r.done)
		if err := r.run(ctx); err != nil {
			r.logger.Error("signed manifest is invalid", "error", err)
			r.updateStatus(func(status *replicaStatus) { status.manifestError = err })
		}
	}()
	return r
}

// stop returns once nothing of the release is shared.
func (r *replica) stop() {
	r.cancel()
	<-r.done
	r.document.Close()
}

// run fails only if the document cannot be parsed.
func (r *replica) run(ctx context.Context) error {
	for r.document.GetBytes() == nil {
		if source := r.findUpload(); source != nil {
			r.document.Supply(source.getDocument(r.release.ManifestDigest))
		}
		r.document.SetDownloading(r.mayDownload.Load())
		select {
		case <-r.document.WatchReceipt():
		case <-r.wake:
		case <-ctx.Done():
			return nil
		}
	}
	if r.release.IsDraft {
		return r.shareDraft(ctx)
	}
	return r.shareRelease(ctx)
}

func (r *replica) findUpload() *draftUpload {
	return findUpload(r.origin.listUploads(), r.release.ManifestDigest)
}

func (r *replica) shareRelease(ctx context.Context) error {
	release, err := manifest.Parse(r.document.GetBytes())
	if err != nil {
		return err
	}
	view := r.origin.pieces.OpenRelease(release, r.wake.Notify)
	defer view.Close()
	defer r.origin.config.Deltas.AttachLayout(ctx, r.release.ManifestDigest, release)()
	held := bitset.New(uint(len(release.Pieces)))
	acquired, _ := view.TakeChanges()
	for _, index := range acquired {
		held.Set(uint(index))
	}
	r.origin.config.Exchange.AddContent(r.id, &filesContent{replica: r, view: view, verifyPiece: release.VerifyPiece}, held, false)
	defer r.origin.config.Exchange.RemoveContent(r.id)
	r.logger.Info("release opened", "piece_count", len(release.Pieces), "held_piece_count", held.Count())
	r.followChanges(ctx, view, func() {})
	return nil
}

func (r *replica) shareDraft(ctx context.Context) error {
	draft, err := manifest.ParseDraft(r.document.GetBytes())
	if err != nil {
		return err
	}
	peers := r.origin.config.Exchange
	hashes := content.ShareHashes(peers, draft, r.wake.Notify)
	defer hashes.Close()
	view := r.origin.pieces.OpenDraft(draft.Layout, r.wake.Notify)
	defer view.Close()
	defer r.origin.config.Deltas.AttachLayout(ctx, r.release.ManifestDigest, draft.Layout)()
	peers.AddDraft(r.id, &filesContent{replica: r, view: view, verifyPiece: draft.VerifyPiece}, false)
	defer peers.RemoveContent(r.id)
	r.logger.Info("draft opened", "piece_count", len(draft.Layout.Pieces))
	knownCount := 0
	r.followChanges(ctx, view, func() {
		source := r.findUpload()
		if source != nil {
			hashes.Supply(source.Draft)
		}
		hashes.SetDownloading(source == nil && r.mayDownload.Load())
		if known := draft.GetKnownHashes(); len(known) > knownCount {
			knownCount = len(known)
			view.LearnHashes(known)
			r.offerChanges(view)
			peers.LearnHashes(r.id, knownCount)
		}
	})
	return nil
}

// followChanges keeps the swarm informed of view until ctx ends. It calls learnHashes after each wake-up.
func (r *replica) followChanges(ctx context.Context, view *piecestore.View, learnHashes func()) {
	r.updateStatus(func(status *replicaStatus) { status.view = view })
	var isDownloading bool
	var reported piecestore.Progress
	for ctx.Err() == nil {
		learnHashes()
		r.detectManifestRemoval()
		r.offerChanges(view)
		source := r.findUpload()
		isUploading := source != nil && !source.isFinished.Load()
		if !isUploading && !r.hasFault() {
			r.makeDurable(view)
		}
		if canDownload := r.mayDownload.Load() && !isUploading && !r.hasFault(); canDownload != isDownloading {
			isDownloading = canDownload
			r.origin.config.Exchange.SetDownloading(r.id, isDownloading)
		}
		if status := r.getStatus(); status.isComplete() && !status.wasComplete {
			r.logger.Info("release sealed")
			r.updateStatus(func(status *replicaStatus) { status.wasComplete = true })
		}
		if progress := view.GetProgress(); progress.DurableBytes != reported.DurableBytes {
			reported = progress
			r.origin.config.OnChange()
		}
		r.wake.Wait(ctx)
	}
}

func (r *replica) offerChanges(view *piecestore.View) {
	acquired, lost := view.TakeChanges()
	if len(lost) > 0 {
		r.origin.config.Exchange.WithdrawPieces(r.id, lost)
	}
	if len(acquired) > 0 {
		r.origin.config.Exchange.AddPieces(r.id, acquired)
	}
}

// detectManifestRemoval resets isSaved if the catalog has removed the manifest.
func (r *replica) detectManifestRemoval() {
	removalCount := r.origin.catalog.removalCount.Load()
	if r.release.IsDraft || removalCount == r.removalCount {
		return
	}
	r.removalCount = removalCount
	if r.origin.LoadManifest(r.release.ManifestDigest) == nil {
		r.updateStatus(func(status *replicaStatus) { status.isSaved = false })
	}
}

// makeDurable saves the manifest, and syncs a download after its last piece.
func (r *replica) makeDurable(view *piecestore.View) {
	if !r.getStatus().isSaved {
		err := r.origin.catalog.saveDocument(r.document.GetBytes())
		r.reportFault(err)
		r.updateStatus(func(status *replicaStatus) { status.isSaved = err == nil })
	}
	if progress := view.GetProgress(); progress.HeldBytes == progress.TotalBytes && !progress.IsDurable() {
		r.reportFault(r.origin.pieces.Sync())
	}
}

// reportFault pauses the download for faultRetryDelay, unless err is nil.
func (r *replica) reportFault(err error) {
	if err == nil {
		return
	}
	if r.getStatus().fault == nil {
		r.logger.Warn("cannot store the release; retrying", "error", err)
	}
	r.updateStatus(func(status *replicaStatus) { status.fault, status.faultTime = err, time.Now() })
	r.wake.Notify()
	time.AfterFunc(faultRetryDelay, r.wake.Notify)
}

func (r *replica) hasFault() bool { return time.Since(r.getStatus().faultTime) < faultRetryDelay }

func (r *replica) getStatus() replicaStatus {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status
}

func (r *replica) updateStatus(update func(*replicaStatus)) {
	r.mutex.Lock()
	update(&r.status)
	r.mutex.Unlock()
	r.origin.config.OnChange()
}

// filesContent is the pieces of a replica.
type filesContent struct {
	replica     *replica
	view        *piecestore.View
	verifyPiece func(index int, data []byte) (manifest.VerifiedPiece, error)
}

func (c *filesContent) GetPieceCount() int { return len(c.view.GetLayout().Pieces) }

func (c *filesContent) GetPieceSize(index int) int { return c.view.GetLayout().Pieces[index].Size }

func (c *filesContent) ReadPiece(index int, buffer []byte) ([]byte, error) {
	return c.view.ReadPiece(index, buffer)
}

func (c *filesContent) WritePiece(index int, data []byte) error {
	piece, err := c.verifyPiece(index, data)
	if err != nil {
		return err
	}
	err = c.replica.origin.catalog.writeWithEviction(func() error { return c.view.WritePiece(piece) })
	c.replica.reportFault(err)
	if err == nil && c.replica.getStatus().fault != nil {
		c.replica.updateStatus(func(status *replicaStatus) { status.fault = nil })
	}
	return err
}
