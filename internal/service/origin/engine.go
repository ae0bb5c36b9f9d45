package origin

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/support/wakeup"
)

// pieceEngine is the replica.Engine that stores pieces by hash. Replicas find the pieces
// of an upload there, since every view of a piece learns of its arrival.
type pieceEngine struct {
	*piecestore.Store

	onComplete func(manifest.Digest)
	// explainShortage is that of the Origin.
	explainShortage func(error) error
	hasPolicy       chan struct{}          // closed by the first SetPolicy
	refill          atomic.Pointer[refill] // nil unless one is running

	mutex   sync.Mutex
	policy  *retention.Policy // without the entries of uploads
	uploads []*draftUpload    // the latest publication first
}

func (e *pieceEngine) LoadDocument(release *record.Release) []byte {
	if running := e.refill.Load(); running != nil && running.ManifestDigest == release.ManifestDigest {
		return running.encodedManifest
	}
	return e.LoadManifest(release.ManifestDigest)
}

func (e *pieceEngine) OpenDraft(_ context.Context, draft *manifest.Draft, onChange func()) (replica.Pieces, error) {
	return e.newViewPieces(e.OpenView(draft.GetDigest(), draft.Layout, onChange), 0, onChange), nil
}

func (e *pieceEngine) OpenRelease(_ context.Context, id manifest.Digest, release *manifest.Manifest, onChange func()) (replica.Pieces, error) {
	return e.newViewPieces(e.OpenManifestView(id, release, onChange), len(release.Pieces), onChange), nil
}

func (e *pieceEngine) newViewPieces(view *piecestore.View, knownCount int, onChange func()) *viewPieces {
	return &viewPieces{View: view, engine: e, onChange: onChange, rehash: startReplicaRehash(view, knownCount, onChange)}
}

func (e *pieceEngine) findRetained(manifestDigest manifest.Digest) replica.RetainedPieces {
	if view := e.FindRelease(manifestDigest); view != nil {
		return view
	}
	return nil
}

func (e *pieceEngine) FindUpload(release *record.Release) *replica.Upload {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, open := range e.uploads {
		completed := open.completed.Load()
		if open.closedPosition == nil && (open.Draft.GetDigest() == release.GetID() || completed.digest == release.ManifestDigest) {
			return &replica.Upload{Draft: open.Draft, EncodedDraft: open.EncodedDraft, Manifest: completed.release, IsFinished: open.isFinished.Load()}
		}
	}
	return nil
}

func (e *pieceEngine) SetPolicy(policy retention.Policy) {
	e.updatePolicy(func() { e.policy = &policy })
	if !wakeup.IsClosed(e.hasPolicy) {
		close(e.hasPolicy)
	}
}

// updatePolicy calls update with the mutex held, and gives the store the policy with the resulting uploads.
func (e *pieceEngine) updatePolicy(update func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if update(); e.policy == nil {
		return
	}
	var entries []retention.Entry
	for _, listed := range e.uploads {
		entries = append(entries, listed.listPolicyEntries()...)
	}
	e.Store.SetPolicy(retention.Policy{Entries: append(entries, e.policy.Entries...), CacheDeadline: e.policy.CacheDeadline})
}

// forgetClosedUploads is called once the policy follows the record at position.
func (e *pieceEngine) forgetClosedUploads(position record.Position) {
	e.updatePolicy(func() {
		e.uploads = slices.DeleteFunc(e.uploads, func(listed *draftUpload) bool {
			return listed.closedPosition != nil && listed.closedPosition.Compare(position) <= 0
		})
	})
}

// viewPieces implements replica.Pieces.
type viewPieces struct {
	*piecestore.View

	engine   *pieceEngine
	onChange func()
	rehash   *replicaRehash
	// savedDigest is set once the manifest is durable.
	savedDigest atomic.Pointer[manifest.Digest]
	// writeError is that of the last WritePiece. Persist returns each once, and stores it in returnedError.
	writeError    atomic.Pointer[error]
	returnedError *error
	wasComplete   bool
}

func (p *viewPieces) WritePiece(piece manifest.VerifiedPiece) error {
	if err := p.View.WritePiece(piece); err != nil {
		err = p.engine.explainShortage(err)
		p.writeError.Store(&err)
		p.onChange()
		return err
	}
	p.writeError.Store(nil)
	return nil
}

func (p *viewPieces) GetProgress() replica.Progress {
	isRehashed, rehashErr := p.rehash.getResult() // It withdraws a damaged piece before it ends.
	stored := p.View.GetProgress()
	progress := replica.Progress{DurableBytes: stored.DurableBytes, IsComplete: isRehashed && stored.IsDurable() && p.savedDigest.Load() != nil, Warning: rehashErr}
	if err := p.writeError.Load(); err != nil {
		progress.Warning = *err
	}
	return progress
}

func (p *viewPieces) RequireRehash(since time.Time) { p.rehash.requireSince(since) }

// FindReusablePieces does nothing: TakeChanges reports the pieces that any view stores.
func (*viewPieces) FindReusablePieces(context.Context) {}

func (p *viewPieces) LearnHashes(_ context.Context, knownCount int) {
	p.View.LearnHashes(knownCount)
	p.rehash.setKnownCount(knownCount)
}

func (p *viewPieces) Close() error {
	p.rehash.stopReads()
	p.View.Close()
	return nil
}

// Persist also syncs a download after its last piece.
func (p *viewPieces) Persist(release *manifest.Manifest) error {
	if err := p.writeError.Load(); err != nil && err != p.returnedError {
		p.returnedError = err
		return *err
	}
	if release == nil {
		return nil
	}
	if p.savedDigest.Load() == nil {
		digest, err := p.SaveManifest(release)
		if err != nil {
			return err
		}
		p.savedDigest.Store(&digest)
	}
	switch progress := p.View.GetProgress(); {
	case progress.HeldBytes < progress.TotalBytes:
	case !progress.IsDurable():
		return p.engine.Sync()
	case !p.wasComplete && !p.engine.IsUnfinished(*p.savedDigest.Load()): // Evicting an upload does not free its index.
		p.wasComplete = true
		p.engine.onComplete(*p.savedDigest.Load())
	}
	return nil
}
