package agent

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/upload"
)

// faultCheckInterval is how often a wait for durability checks that it can still succeed.
const faultCheckInterval = 500 * time.Millisecond

var errShuttingDown = errors.New("the origin is shutting down")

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
		started <- r.ensureReplica(ctx, digest, len(encodedManifest))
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
