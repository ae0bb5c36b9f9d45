package agent

import (
	"context"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/content"
)

// runDraft is runRelease for a draft. It downloads the hash segments beside the pieces,
// and tells the swarm of each piece once the store has looked for a local copy.
func (r *replica) runDraft(ctx context.Context) {
	draft, err := manifest.ParseDraft(r.document.GetBytes())
	if !r.acceptDocument(err) {
		return
	}
	r.updateStatus(func(status *replicaStatus) { status.draft = draft })
	hashes := content.ShareHashes(r.exchange, draft, r.wake.Notify)
	defer hashes.Close()
	release := r.openRelease(ctx, func() (*storage.Release, error) { return r.store.OpenDraft(ctx, draft, r.wake.Notify) })
	if release == nil {
		return
	}
	defer r.closeRelease(release)
	defer r.deltas.AttachLayout(ctx, r.digest, draft.Layout)()
	id := content.GetFilesID(r.digest)
	isDownloading := r.canDownload(release)
	r.exchange.AddDraft(id, &filesContent{layout: draft.Layout, verifyPiece: draft.VerifyPiece, release: release}, isDownloading)
	defer r.exchange.RemoveContent(id)
	r.logger.Info("draft opened", "piece_count", len(draft.Layout.Pieces))

	offeredCount := 0
	r.followRelease(ctx, release, isDownloading, func() {
		hashes.SetDownloading(!r.getStatus().mode.isPaused())
		// The call fails only once the release is closed.
		if held, knownCount, err := release.LearnHashes(ctx); err == nil && knownCount > offeredCount {
			offeredCount = knownCount
			r.exchange.AddPieces(id, held)
			r.exchange.LearnHashes(id, knownCount)
		}
	})
}

// buildManifest returns the encoded manifest that the replica's draft has become, or nil.
// The committed release then opens without a download.
func (r *replica) buildManifest() []byte {
	if draft := r.getStatus().draft; draft != nil {
		if built, err := draft.BuildManifest(); err == nil {
			return built.Marshal()
		}
	}
	return nil
}
