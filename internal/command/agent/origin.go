package agent

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/upload"
)

// faultCheckInterval is how often a wait for durability checks that it can still succeed.
const faultCheckInterval = 500 * time.Millisecond

var errShuttingDown = errors.New("the origin is shutting down")

// originRole accepts uploads, and holds the releases of every channel.
type originRole struct {
	*reconciler

	uploads  *upload.Server
	stopping chan struct{}
}

func newOriginRole(n *node) (*originRole, error) {
	o := &originRole{reconciler: newReconciler(n), stopping: make(chan struct{})}
	o.commands, o.uploadCounts, o.retainedCount = make(chan func(context.Context)), map[manifest.Digest]int{}, n.config.RetainedReleaseCount
	var err error
	if o.uploads, err = upload.NewServer(upload.ServerConfig{
		Credentials: n.config.Credentials, Ledger: n.ledger, Backend: &uploadBackend{reconciler: o.reconciler, stopping: o.stopping},
		StateDirectory: n.store.GetStateDirectory(), Logger: n.config.Logger,
	}); err != nil {
		return nil, err
	}
	o.uploads.Register(n.server)
	return o, nil
}

func (o *originRole) run(ctx context.Context) error {
	defer startTask(ctx, o.reconciler.run).stop()
	context.AfterFunc(ctx, func() { close(o.stopping) })
	return o.uploads.Run(ctx)
}

// listNewestDigests returns the content of the last count releases of each
// channel that were active or staged in history, which is ordered oldest first.
func listNewestDigests(history []*record.Record, count int) []manifest.Digest {
	channels := map[string][]record.Release{}
	for _, stored := range history {
		for name, channel := range stored.State.Channels {
			channels[name] = append(channels[name], channel.Recent...)
		}
	}
	var result []manifest.Digest
	for _, name := range slices.Sorted(maps.Keys(channels)) {
		slices.SortFunc(channels[name], func(a, b record.Release) int { return b.Position.Compare(a.Position) })
		var digests []manifest.Digest
		for _, release := range channels[name] {
			if len(digests) < count && !slices.Contains(digests, release.ManifestDigest) {
				digests = append(digests, release.ManifestDigest)
			}
		}
		result = append(result, digests...)
	}
	return result
}

// uploadBackend lets the publication protocol write to the replicas of an origin.
type uploadBackend struct {
	reconciler *reconciler
	stopping   <-chan struct{} // closed when the reconciler takes no more commands
}

func (b *uploadBackend) WaitCaughtUp(ctx context.Context) error {
	select {
	case <-b.reconciler.caughtUp:
		return nil
	case <-ctx.Done():
		return fmt.Errorf("%s: %w", reasonCatchingUp, ctx.Err())
	}
}

func (b *uploadBackend) OpenUpload(ctx context.Context, encodedManifest []byte, _ *manifest.Manifest) (upload.Upload, error) {
	r, digest := b.reconciler, manifest.ComputeDigest(encodedManifest)
	started := make(chan *replica, 1)
	if !b.sendCommand(func(ctx context.Context) {
		r.uploadCounts[digest]++
		started <- r.ensureReplica(ctx, &record.Release{ManifestDigest: digest, ManifestSize: int64(len(encodedManifest))})
	}) {
		return nil, errShuttingDown
	}
	opened := &replicaUpload{replica: <-started, closeOnce: sync.OnceFunc(func() {
		b.sendCommand(func(context.Context) {
			if r.uploadCounts[digest]--; r.uploadCounts[digest] == 0 {
				delete(r.uploadCounts, digest)
			}
		})
	})}
	err := opened.replica.supplyManifest(encodedManifest)
	if err == nil {
		opened.release, err = opened.replica.waitOpen(ctx)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

// sendCommand reports whether the reconciler has taken command.
func (b *uploadBackend) sendCommand(command func(context.Context)) bool {
	select {
	case b.reconciler.commands <- command:
		return true
	case <-b.stopping:
		return false
	}
}

// replicaUpload keeps a replica in modeUpload until Close.
type replicaUpload struct {
	replica   *replica
	release   *storage.Release
	closeOnce func()
}

func (u *replicaUpload) ListMissingPieces() []int {
	var missing []int
	for index := range u.release.GetHeldPieces().Complement().EachSet() {
		missing = append(missing, int(index))
	}
	return missing
}

func (u *replicaUpload) WritePiece(piece manifest.VerifiedPiece) error {
	err := u.release.WritePiece(piece)
	if err == nil {
		u.replica.exchange.AddPieces(GetFilesID(u.replica.digest), []int{piece.GetIndex()})
	}
	return err
}

func (u *replicaUpload) WaitDurable(ctx context.Context) error {
	for {
		if err := u.release.GetFault(); err != nil && !errors.Is(err, storage.ErrDiskSlow) {
			return err
		}
		if missing := u.ListMissingPieces(); len(missing) > 0 {
			return fmt.Errorf("the origin lacks %d pieces, starting with piece %d", len(missing), missing[0])
		}
		waitContext, cancel := context.WithTimeout(ctx, faultCheckInterval)
		err := u.release.WaitSealed(waitContext)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return err
		}
	}
}

func (u *replicaUpload) Close() { u.closeOnce() }
