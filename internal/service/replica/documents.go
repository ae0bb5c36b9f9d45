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
	case d.manifestDocument != nil && d.manifestDocument.GetBytes() == nil:
		// An upload may have stored it since, or a read error may have ended.
		d.manifestDocument.Supply(d.engine.LoadDocument(&goal.Release))
	case d.manifestDocument != nil:
	case !goal.Release.IsDraft:
		d.manifestDocument = d.shareDocument(goal.Release)
	case d.draftDocument == nil:
		d.draftDocument = d.shareDocument(goal.Release)
	}
	if err := d.updateDraft(upload, !goal.Mode.isPaused()); err != nil {
		return err
	}
	return d.updateManifest(upload, !goal.Mode.isPaused())
}

// shareDocument returns nil for a release that no record describes and whose manifest is lost.
func (d *documents) shareDocument(release record.Release) *content.Document {
	stored := d.engine.LoadDocument(&release)
	digest, size := release.ManifestDigest, int(release.ManifestSize)
	if size == 0 {
		if stored == nil {
			return nil
		}
		digest, size = manifest.ComputeDigest(stored), len(stored)
	}
	return content.ShareReleaseDocument(d.exchange, release.GetID(), digest, size, stored)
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
		if d.draft, err = manifest.ParseDraft(d.draftDocument.GetBytes()); err != nil {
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

func (d *documents) updateManifest(upload *Upload, mayDownload bool) error {
	if d.manifestDocument == nil {
		return nil
	}
	if upload != nil {
		d.manifestDocument.Supply(upload.EncodedManifest)
	}
	if d.draft != nil && d.manifestDocument.GetBytes() == nil {
		if built, err := d.draft.BuildManifest(); err == nil {
			d.manifestDocument.Supply(built.Marshal())
		}
	}
	if d.manifestDocument.GetBytes() == nil {
		d.manifestDocument.SetDownloading(mayDownload)
		return nil
	}
	parsed, err := manifest.Parse(d.manifestDocument.GetBytes())
	if err == nil && d.draft != nil {
		err = d.draft.CheckManifest(parsed)
	}
	if err == nil {
		d.manifest = parsed
		d.closeDraft()
	}
	return err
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
