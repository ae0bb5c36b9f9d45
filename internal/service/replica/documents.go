package replica

import (
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/exchange"
)

// documents obtains and shares what describes a release: its draft and hash segments until
// the manifest is known, and then only the manifest. Only the replica's goroutine uses it.
type documents struct {
	engine   Engine
	exchange *exchange.Exchange
	onHashes func()

	draftDocument, manifestDocument *content.Document
	hashes                          *content.Hashes

	draft    *manifest.Draft
	manifest *manifest.Manifest
}

// update takes each missing document from the disk, upload (which may be nil) or the swarm.
// An error is permanent: a signed document is invalid.
func (d *documents) update(goal Goal, upload *Upload) error {
	if d.manifest != nil {
		return nil
	}
	switch {
	case d.manifestDocument != nil && !d.manifestDocument.IsHeld():
		// An upload may have stored it since, or a read error may have ended.
		d.manifestDocument.Supply(d.engine.LoadDocument(&goal.Release))
	case d.manifestDocument != nil:
	case !goal.Release.IsDraft:
		d.manifestDocument = d.shareDocument(goal.Release)
	case d.draftDocument == nil:
		d.draftDocument = d.shareDocument(goal.Release)
	}
	if err := d.updateDraft(upload, !goal.isHeldByPause()); err != nil {
		return err
	}
	return d.updateManifest(upload, !goal.isHeldByPause())
}

// shareDocument returns nil for a release that no record describes and whose manifest is lost.
func (d *documents) shareDocument(release record.Release) *content.Document {
	var stored []byte
	if built := d.buildManifest(); built == nil || built.ComputeDigest() != release.ManifestDigest {
		stored = d.engine.LoadDocument(&release)
	}
	digest, size := release.ManifestDigest, int(release.ManifestSize)
	if size == 0 {
		if stored == nil {
			return nil
		}
		digest, size = manifest.ComputeDigest(stored), len(stored)
	}
	return content.ShareReleaseDocument(d.exchange, release.GetID(), digest, size, stored)
}

// offerStoredManifest starts or ends the sharing of a manifest that is neither downloaded nor parsed.
func (d *documents) offerStoredManifest(release record.Release, isOffered bool) {
	switch {
	case !isOffered:
		d.close()
		d.manifestDocument = nil
	case d.manifestDocument == nil:
		d.manifestDocument = d.shareDocument(release)
	case !d.manifestDocument.IsHeld():
		d.manifestDocument.Supply(d.engine.LoadDocument(&release))
	}
}

func (d *documents) updateDraft(upload *Upload, mayDownload bool) (err error) {
	if d.draftDocument == nil {
		return nil
	}
	if upload != nil {
		d.draftDocument.Supply(upload.EncodedDraft)
	}
	d.draftDocument.SetDownloading(mayDownload)
	if d.draftDocument.GetBytes() == nil {
		return nil
	}
	if d.draft == nil {
		if upload != nil && upload.Draft.GetDigest() == d.draftDocument.GetDigest() {
			d.draft = upload.Draft
		} else if d.draft, err = manifest.ParseDraft(d.draftDocument.GetBytes()); err != nil {
			return err
		}
		d.hashes = content.ShareHashes(d.exchange, d.draft, d.onHashes)
	}
	if upload != nil && upload.Draft.GetDigest() == d.draft.GetDigest() {
		d.hashes.Supply(upload.Draft)
	}
	d.hashes.SetDownloading(mayDownload && upload == nil)
	return nil
}

// buildManifest returns nil unless the draft has all its hashes.
func (d *documents) buildManifest() *manifest.Manifest {
	if d.draft != nil {
		if built, err := d.draft.GetManifest(); err == nil {
			return built
		}
	}
	return nil
}

// offerManifest reports whether candidate, which may be nil, is the signed manifest. It then replaces the draft.
func (d *documents) offerManifest(candidate *manifest.Manifest) bool {
	if candidate == nil || !d.manifestDocument.SupplyManifest(candidate) {
		return false
	}
	d.manifest = candidate
	d.closeDraft()
	return true
}

func (d *documents) updateManifest(upload *Upload, mayDownload bool) error {
	if d.manifestDocument == nil || d.offerManifest(d.buildManifest()) {
		return nil
	}
	if upload != nil && upload.Manifest != nil && !d.manifestDocument.IsHeld() {
		d.manifestDocument.Supply(upload.Manifest.Marshal())
	}
	if !d.manifestDocument.IsHeld() {
		d.manifestDocument.SetDownloading(mayDownload)
		return nil
	}
	parsed, err := manifest.Parse(d.manifestDocument.GetBytes())
	if err == nil && d.draft != nil {
		err = d.draft.AdoptManifest(parsed) // The commit has overtaken the last hash segments.
	}
	// The draft's manifest needs no further memory. Neither is accepted if the signed encoding is not the canonical one.
	if err == nil && !d.offerManifest(d.buildManifest()) && !d.offerManifest(parsed) {
		d.manifest = parsed
		d.closeDraft()
	}
	return err
}

// deduplicateManifest gives the manifest the piece indexes of its encoding, as Engine.OpenRelease requires.
func (d *documents) deduplicateManifest() *manifest.Manifest {
	if distinct := d.manifest.DeduplicatePieces(); distinct != d.manifest {
		d.offerManifest(distinct)
	}
	return d.manifest
}

// watchReceipt returns a channel that is closed when the awaited document arrives, or nil.
func (d *documents) watchReceipt() <-chan struct{} {
	switch {
	case d.manifest == nil && d.manifestDocument != nil:
		return d.manifestDocument.WatchReceipt()
	case d.draft == nil && d.draftDocument != nil:
		return d.draftDocument.WatchReceipt()
	}
	return nil
}

func (d *documents) hasLayout() bool { return d.draft != nil || d.manifest != nil }

func (d *documents) closeDraft() {
	if d.hashes != nil {
		d.hashes.Close()
	}
	if d.draftDocument != nil {
		d.draftDocument.Close()
	}
	d.draftDocument, d.hashes, d.draft = nil, nil, nil
}

func (d *documents) close() {
	d.closeDraft()
	if d.manifestDocument != nil {
		d.manifestDocument.Close()
	}
}
