package origin

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/wakeup"
)

// undecidedRetryDelay separates the attempts of a write that needs more hashes to decide on an eviction.
const undecidedRetryDelay = 100 * time.Millisecond

// A refused upload is tried again after each lapseRetryDelay, for up to maxLapseDelay, while the end of another's lease would make room.
const (
	lapseRetryDelay = time.Second
	maxLapseDelay   = record.LeaseDuration + 15*time.Second
)

// draftUpload writes the pieces of one publication to the store.
type draftUpload struct {
	upload.OpenRequest

	origin *Origin
	view   *piecestore.View
	rehash *uploadRehash
	// completed is zero until every hash is known.
	completed  atomic.Pointer[completedManifest]
	isFinished atomic.Bool
	// closedPosition is nil until Close, and then that of the newest record. pieceEngine.mutex guards it.
	closedPosition *record.Position
}

type completedManifest struct {
	digest  manifest.Digest
	release *manifest.Manifest
}

// LoadManifest implements upload.Backend.
func (o *Origin) LoadManifest(digest manifest.Digest) []byte { return o.engine.LoadManifest(digest) }

// findView returns the pieces of a stored release.
func (o *Origin) findView(digest manifest.Digest) (*piecestore.View, error) {
	if err := o.CheckHealth(); err != nil {
		return nil, err
	}
	if view := o.engine.FindRelease(digest); view != nil {
		return view, nil
	}
	return nil, fmt.Errorf("release %.12s is not retained", digest)
}

// OpenDeltaBase returns a stored release, of which pieces may be missing.
func (o *Origin) OpenDeltaBase(digest manifest.Digest) (deltacoder.Base, error) {
	view, err := o.findView(digest)
	if err != nil {
		return deltacoder.Base{}, err
	}
	reader := view.OpenReader()
	return deltacoder.Base{Manifest: reader.Manifest, HeldPieces: reader.HeldPieces, ReadPiece: reader.ReadPiece, ReadRange: view.ReadRange}, nil
}

// OpenFile implements upload.Backend.
func (o *Origin) OpenFile(digest manifest.Digest, fileIndex int) (io.ReaderAt, error) {
	view, err := o.findView(digest)
	if err != nil {
		return nil, err
	}
	if fileCount := view.GetFileCount(); fileIndex < 0 || fileIndex >= fileCount {
		return nil, fmt.Errorf("file index %d is out of range for %d files", fileIndex, fileCount)
	}
	return view.OpenFile(fileIndex), nil
}

// GetSpace implements upload.Backend.
func (o *Origin) GetSpace() upload.Space {
	return upload.Space{AvailableBytes: o.engine.GetUsage().AvailableBytes}
}

// MeasureSpace implements upload.Backend.
func (o *Origin) MeasureSpace(includesRetained bool, channelScope string) upload.Space {
	return upload.Space{AvailableBytes: o.engine.MeasureUploadSpace(includesRetained, channelScope)}
}

// OpenUpload implements upload.Backend.
func (o *Origin) OpenUpload(request upload.OpenRequest) (upload.Upload, error) {
	// Damage that a file's metadata shows is found even with SkipsRehash. The pieces of an unreadable
	// pack are withdrawn, so the upload sends those that it needs. The store's maintenance reports the error.
	_ = o.engine.CheckPacks()
	opened := &draftUpload{OpenRequest: request, origin: o, view: o.engine.OpenView(request.Draft.GetDigest(), request.Draft.Layout, nil)}
	opened.view.SetChannelScope(request.ChannelScope)
	opened.rehash = o.newUploadRehash(opened.view, request)
	opened.completed.Store(&completedManifest{})
	o.engine.updatePolicy(func() {
		o.engine.uploads = slices.Insert(o.engine.uploads, 0, opened)
		slices.SortStableFunc(o.engine.uploads, func(a, b *draftUpload) int { return b.Publication.Compare(a.Publication) })
	})
	if _, err := opened.LearnHashes(0); err != nil { // A release of empty files has no segment.
		opened.Close()
		return nil, err
	}
	return opened, nil
}

// listPolicyEntries pins the base of the upload, and that of each later variant: the publisher cannot send their pieces.
func (u *draftUpload) listPolicyEntries() []retention.Entry {
	entries := []retention.Entry{{ID: u.Draft.GetDigest(), ManifestDigest: u.completed.Load().digest, Class: retention.ClassUpload}}
	for _, digest := range append([]manifest.Digest{u.BaseDigest}, u.LaterBaseDigests...) {
		if digest != (manifest.Digest{}) {
			entries = append(entries, retention.Entry{ID: digest, ManifestDigest: digest, Class: retention.ClassPinned})
		}
	}
	return entries
}

func (u *draftUpload) LearnHashes(start int) ([]int, error) {
	knownCount := len(u.Draft.GetKnownPieces())
	u.view.LearnHashes(knownCount)
	missing := u.view.ListMissingPieces(start)
	if !u.SkipsRehash {
		u.rehash.addSegment(start, missing)
	}
	defer u.origin.replicas.NotifyUploadChanged()
	if knownCount == len(u.Draft.Layout.Pieces) {
		release, err := u.Draft.GetManifest()
		if err != nil {
			return nil, err
		}
		completed := &completedManifest{digest: release.ComputeDigest(), release: release}
		u.origin.engine.MarkUnfinished(completed.digest)
		u.origin.engine.updatePolicy(func() { u.completed.Store(completed) })
	}
	return missing, u.requestSpace(u.view.Reserve)
}

func (u *draftUpload) WritePiece(piece manifest.VerifiedPiece, payload upload.Payload) error {
	if payload.Encoded != nil { // The write offers the piece, so its frame must be cached by then.
		u.origin.config.Exchange.CacheEncodedPiece(content.GetFilesID(u.Draft.GetDigest()), piece.GetIndex(), exchange.EncodedPiece(payload))
	}
	return u.requestSpace(func() error { return u.view.WritePiece(piece) })
}

// requestSpace repeats request while its refusal is undecided, or may end with the lease of another publication.
func (u *draftUpload) requestSpace(request func() error) error {
	position := u.origin.config.Ledger.GetNewestPosition() // The publisher may have handed over a deletion.
	for startTime := time.Now(); ; {
		plan := u.origin.plan.Load() // The engine has its policy, or a later one.
		err := request()
		shortage, isRefused := errors.AsType[*retention.SpaceError](err)
		if retained, isRetained := errors.AsType[*piecestore.RetainedSpaceError](err); isRetained {
			shortage, isRefused = retained.SpaceError, true
		}
		switch {
		case wakeup.IsClosed(u.Ended):
		case errors.Is(err, retention.ErrUndecided), isRefused && plan.State.Position.Compare(position) < 0:
			time.Sleep(undecidedRetryDelay)
			continue
		case isRefused && time.Since(startTime) < maxLapseDelay && shortage.Needed.Bytes <= shortage.Available.Bytes+u.sumUncommittedBytes(plan):
			time.Sleep(lapseRetryDelay)
			continue
		}
		return u.origin.explainShortage(err)
	}
}

// sumUncommittedBytes returns the size of the complete uploads of other publications. No upload evicts those, since
// the origin cannot tell a publisher that is committing from one that was killed.
func (u *draftUpload) sumUncommittedBytes(plan *replica.Plan) (sizeBytes int64) {
	for _, name := range plan.State.ListChannelNames() {
		for _, publication := range plan.State.GetChannel(name).Publications {
			if publication.Position == u.Publication || publication.Upload == nil {
				continue
			}
			for _, content := range record.ListContents(publication.Upload) {
				if plan.GetStatus(content.GetID()).GetProgress().DurableBytes == content.SizeBytes {
					sizeBytes += content.SizeBytes
				}
			}
		}
	}
	return sizeBytes
}

func (u *draftUpload) Finish() error {
	release := u.completed.Load().release
	if release == nil {
		return errors.New("the draft lacks hash segments")
	}
	u.origin.engine.MarkFinishing(u.completed.Load().digest)
	if u.view.GetProgress().IsDurable() && u.isFinished.Load() {
		return nil
	}
	if err := u.rehash.waitForReads(); err != nil {
		return err
	}
	var syncs errgroup.Group
	syncs.Go(func() error {
		_, err := u.view.SaveManifest(release)
		return err
	})
	syncs.Go(u.origin.engine.Sync)
	if err := syncs.Wait(); err != nil {
		return err
	}
	if progress := u.view.GetProgress(); !progress.IsDurable() {
		// A later upload may have evicted this one.
		return errors.Join(u.origin.explainShortage(u.view.Reserve()), fmt.Errorf("the origin has %d of %d bytes", progress.DurableBytes, progress.TotalBytes))
	}
	u.isFinished.Store(true)
	u.origin.replicas.NotifyUploadChanged()
	return nil
}

// Close leaves the upload in the policy until the record that its publisher has handed over protects the release.
func (u *draftUpload) Close() {
	u.origin.engine.updatePolicy(func() { u.closedPosition = new(u.origin.config.Ledger.GetNewestPosition()) })
	u.rehash.stopReads()
	u.view.Close()
	u.origin.replicas.NotifyUploadChanged()
}
