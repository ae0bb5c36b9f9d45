package origin

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/upload"
)

// draftUpload writes the pieces of one publication to the store. Replicas find
// them there, since every view of a piece learns of its arrival.
type draftUpload struct {
	upload.OpenRequest

	origin *Origin
	view   *piecestore.View
	// completed is set once every hash is known.
	completed    atomic.Pointer[encodedManifest]
	saveManifest func() error
	isFinished   atomic.Bool
}

type encodedManifest struct {
	digest manifest.Digest
	bytes  []byte
}

// LoadManifest implements upload.Backend.
func (o *Origin) LoadManifest(digest manifest.Digest) []byte {
	encoded, err := o.pieces.LoadDocument(digest)
	if view := o.catalog.getViews()[digest]; err != nil && view != nil {
		return view.GetLayout().Marshal() // The stored copy is damaged, and awaits repairManifest.
	}
	return encoded
}

// findView returns the pieces of a retained release.
func (o *Origin) findView(digest manifest.Digest) (*piecestore.View, error) {
	if err := o.CheckReadiness(); err != nil {
		return nil, err
	}
	if o.catalog.getViews()[digest] == nil {
		o.catalog.openRetained()
	}
	if view := o.catalog.getViews()[digest]; view != nil {
		return view, nil
	}
	return nil, fmt.Errorf("release %.12s is not retained", digest)
}

// OpenDeltaBase returns a retained release, of which single pieces may be missing.
func (o *Origin) OpenDeltaBase(digest manifest.Digest) (deltacoder.Base, error) {
	view, err := o.findView(digest)
	if err != nil {
		return deltacoder.Base{}, err
	}
	return deltacoder.Base{Manifest: view.GetLayout(), ReadPiece: view.ReadPiece}, nil
}

// OpenFile implements upload.Backend.
func (o *Origin) OpenFile(digest manifest.Digest, fileIndex int) (io.ReaderAt, error) {
	view, err := o.findView(digest)
	if err != nil {
		return nil, err
	}
	if fileCount := len(view.GetLayout().Files); fileIndex < 0 || fileIndex >= fileCount {
		return nil, fmt.Errorf("file index %d is out of range for %d files", fileIndex, fileCount)
	}
	return view.OpenFile(fileIndex), nil
}

// MeasureSpace implements upload.Backend.
func (o *Origin) MeasureSpace() upload.Space {
	freeBytes, _ := o.pieces.GetFreeBytes() // OpenUpload reports the error.
	return upload.Space{FreeBytes: freeBytes, AvailableBytes: o.catalog.measureAvailableBytes()}
}

// OpenUpload implements upload.Backend.
func (o *Origin) OpenUpload(request upload.OpenRequest) (upload.Upload, error) {
	// The source may be deleted after this upload, so a piece that it skips must be intact.
	if err := o.pieces.CheckPacks(); err != nil {
		return nil, err
	}
	opened := &draftUpload{OpenRequest: request, origin: o, view: o.pieces.OpenDraft(request.Draft.Layout, nil)}
	opened.saveManifest = sync.OnceValue(func() error { return o.catalog.saveDocument(opened.completed.Load().bytes) })
	o.mutex.Lock()
	o.uploads = append(o.uploads, opened)
	o.mutex.Unlock()
	if _, err := opened.LearnHashes(0); err != nil { // A release of empty files has no segment.
		opened.Close()
		return nil, err
	}
	return opened, nil
}

func (o *Origin) listUploads() []*draftUpload {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return slices.Clone(o.uploads)
}

// findUpload returns the last of uploads whose draft or manifest has digest, or nil.
func findUpload(uploads []*draftUpload, digest manifest.Digest) *draftUpload {
	for _, candidate := range slices.Backward(uploads) {
		if candidate.getDocument(digest) != nil {
			return candidate
		}
	}
	return nil
}

// getDocument returns the upload's draft or manifest, whichever has digest, or nil.
func (u *draftUpload) getDocument(digest manifest.Digest) []byte {
	if completed := u.completed.Load(); completed != nil && completed.digest == digest {
		return completed.bytes
	}
	if u.Draft.GetDigest() == digest {
		return u.EncodedDraft
	}
	return nil
}

func (u *draftUpload) LearnHashes(start int) ([]int, error) {
	hashes := u.Draft.GetKnownHashes()
	u.view.LearnHashes(hashes)
	missing := u.view.ListMissingPieces(start)
	defer u.origin.wake.Notify()
	if len(hashes) == len(u.Draft.Layout.Pieces) {
		release, err := u.Draft.BuildManifest()
		if err != nil {
			return nil, err
		}
		encoded := release.Marshal()
		u.completed.Store(&encodedManifest{digest: manifest.ComputeDigest(encoded), bytes: encoded})
	}
	return missing, u.checkSpace()
}

// checkSpace fails if the pieces that are known to be missing would not fit even after
// every eviction, so that no release is evicted in vain.
func (u *draftUpload) checkSpace() error {
	roomBytes, err := u.origin.pieces.GetFreeBytes()
	progress := u.view.GetProgress()
	// The exact check visits every piece, so the last measurement spares it until the last segment.
	if progress.KnownBytes < progress.TotalBytes {
		roomBytes = max(roomBytes, u.origin.catalog.availableBytes.Load())
	}
	if err != nil || progress.KnownBytes-progress.HeldBytes <= roomBytes {
		return err
	}
	if err := u.origin.pieces.ReclaimSpace(); err != nil {
		return err
	}
	// Pieces that are written between the two measurements count as available twice, never as missing twice.
	availableBytes := u.origin.catalog.measureAvailableBytes(u.view)
	if _, missingBytes := u.origin.pieces.MeasureViews(u.view); missingBytes > availableBytes {
		return fmt.Errorf("disk is full: the release needs at least %s (%d bytes) more, and %s is available after evicting every older release: %w",
			fleetstatus.FormatSize(missingBytes), missingBytes, fleetstatus.FormatSize(availableBytes), syscall.ENOSPC)
	}
	return nil
}

func (u *draftUpload) WritePiece(piece manifest.VerifiedPiece) error {
	return u.origin.catalog.writeWithEviction(func() error { return u.view.WritePiece(piece) })
}

func (u *draftUpload) Finish() error {
	if u.completed.Load() == nil {
		return errors.New("the draft lacks hash segments")
	}
	if u.view.GetProgress().IsDurable() && u.isFinished.Load() {
		return nil
	}
	var syncs errgroup.Group
	syncs.Go(u.saveManifest)
	syncs.Go(u.origin.pieces.Sync)
	if err := syncs.Wait(); err != nil {
		return err
	}
	if progress := u.view.GetProgress(); !progress.IsDurable() {
		return fmt.Errorf("the origin has %d of %d bytes", progress.DurableBytes, progress.TotalBytes)
	}
	u.isFinished.Store(true)
	u.origin.wake.Notify()
	return nil
}

func (u *draftUpload) Close() {
	// The record that the publication has handed over protects the pieces from now on.
	u.origin.catalog.openRetained()
	u.origin.mutex.Lock()
	u.origin.uploads = slices.DeleteFunc(u.origin.uploads, func(other *draftUpload) bool { return other == u })
	u.origin.mutex.Unlock()
	u.view.Close()
	u.origin.wake.Notify()
	u.origin.catalog.wake.Notify()
}
