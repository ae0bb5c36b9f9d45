package agent

import (
	"context"
	"slices"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
)

// treeEngine is the replica.Engine that stores each release as a tree of files.
type treeEngine struct{ *storage.Store }

func (e treeEngine) LoadDocument(release *record.Release) []byte {
	encoded, _ := e.LoadManifest(release.GetID()) // A document that cannot be loaded is fetched again.
	// The server may hold the content under another ID, and only a draft under this one.
	if slices.Contains(e.GetInventory().CompleteReleases, release.ManifestDigest) && manifest.ComputeDigest(encoded) != release.ManifestDigest {
		if reader, err := e.OpenReader(release.ManifestDigest); err == nil {
			return reader.GetManifest().Marshal()
		}
	}
	return encoded
}

func (e treeEngine) OpenDraft(ctx context.Context, draft *manifest.Draft, onChange func()) (replica.Pieces, error) {
	opened, err := e.Store.OpenDraft(ctx, draft, onChange)
	if err != nil {
		return nil, err
	}
	return &treePieces{Release: opened, isDraft: true}, nil
}

func (e treeEngine) OpenRelease(ctx context.Context, id manifest.Digest, release *manifest.Manifest, onChange func()) (replica.Pieces, error) {
	opened, err := e.Store.OpenRelease(ctx, id, release, onChange)
	if err != nil {
		return nil, err
	}
	pieces := &treePieces{Release: opened}
	for index := range opened.GetHeldPieces().EachSet() {
		pieces.acquired = append(pieces.acquired, int(index))
	}
	return pieces, nil
}

func (treeEngine) FindUpload(*record.Release) *replica.Upload { return nil }

// treePieces implements replica.Pieces.
type treePieces struct {
	*storage.Release

	isDraft  bool
	acquired []int // for TakeChanges
}

func (p *treePieces) ReadPiece(index int, buffer []byte) ([]byte, error) {
	piece, err := p.Release.ReadPiece(index, buffer)
	return piece.GetBytes(), err
}

func (p *treePieces) GetProgress() replica.Progress {
	return replica.Progress{
		IsComplete: p.IsSealed(), DurableBytes: p.GetDurableBytes(), DamagedPieceCount: p.GetDamagedPieceCount(),
		Fault: p.GetFault(), Warning: p.CheckWriteLatency(), HasUnreadPieces: p.HasUnreadPieces(),
	}
}

func (p *treePieces) LearnHashes(ctx context.Context, knownCount int) {
	reusable, _, _ := p.AddHashes(ctx, knownCount) // It fails only once the release is closed.
	p.acquired = append(p.acquired, reusable...)
}

func (p *treePieces) TakeChanges() (acquired, lost []int) {
	acquired, lost = p.Release.TakeChanges()
	acquired, p.acquired = append(p.acquired, acquired...), nil
	return acquired, lost
}

func (p *treePieces) Persist(release *manifest.Manifest) (err error) {
	if p.isDraft && release != nil {
		err = p.SetManifest(release)
		p.isDraft = err != nil
	}
	return err
}

func (r *reconciler) openBase(digest manifest.Digest) (deltacoder.Base, error) {
	base, err := r.store.OpenReader(digest)
	if err != nil {
		return deltacoder.Base{}, err
	}
	return deltacoder.Base{
		Manifest: base.GetManifest(), HeldPieces: base.GetHeldPieces(), ReadRange: base.ReadRange,
		ReadPiece: func(index int, buffer []byte) ([]byte, error) {
			piece, err := base.ReadPiece(index, buffer)
			return piece.GetBytes(), err
		},
	}, nil
}

func (r *reconciler) hasRelease(digest manifest.Digest) bool {
	return slices.Contains(r.store.GetInventory().CompleteReleases, digest)
}
