// Package origin is the role that accepts uploads and seeds the swarm. It holds the
// releases of every channel in a piece store, retains older ones for rollbacks, refills
// what it lacks from the fleet, and never activates.
//
// # Invariants
//
//   - Uploads are accepted, and pieces removed, only once the node has caught up.
//   - Pieces of an open upload, or of a release that the newest record names, are never removed.
//   - Pieces that belong to no release are removed only for space, or after a later
//     publication has ended. A finished upload thus outlasts the delay of its record.
//
// # Concurrency
//
// Run's goroutine starts and stops the replicas, each of which has a goroutine. The catalog
// has its own, so that deleting a release delays no rollback.
package origin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/wakeup"
)

const (
	piecesDirectoryName = "pieces"
	// openTimeout is how long an upload waits for the store before it fails with the reason, such as a migration.
	openTimeout = 2 * time.Second
)

// Config holds the dependencies of an Origin.
type Config struct {
	DataDirectory string
	// Store holds the lock of DataDirectory, and any release trees that are to be migrated.
	Store    *storage.Store
	Ledger   *record.Ledger
	Exchange *exchange.Exchange
	Deltas   *delta.Service
	// CaughtUp is closed once the node has learned the fleet's newest record.
	CaughtUp <-chan struct{}
	// OnChange is called when FillReport may have a new result. It must not block.
	OnChange func()
	Logger   *slog.Logger

	// RetainedReleaseCount is the number of newest releases of each channel that are kept while they fit.
	RetainedReleaseCount int
	ScrubBytesPerSecond  int64
}

// Origin is safe for concurrent use.
type Origin struct {
	config Config
	wake   wakeup.Signal

	opened  chan struct{} // closed once pieces and catalog are set
	pieces  *piecestore.Store
	catalog *catalog

	mutex      sync.Mutex
	openReason string       // why opened is not closed
	state      record.State // from which replicas was derived
	replicas   map[manifest.Digest]*replica
	uploads    []*draftUpload
}

// New returns an Origin that does nothing until Run.
func New(config Config) *Origin {
	return &Origin{config: config, wake: wakeup.NewSignal(), opened: make(chan struct{}), openReason: "loading the piece store"}
}

// Register makes server accept uploads.
func (o *Origin) Register(server *transport.Server) {
	upload.NewServer(upload.ServerConfig{
		Ledger: o.config.Ledger, Backend: o, StateDirectory: o.config.Store.GetStateDirectory(), Logger: o.config.Logger,
	}).Register(server)
}

// Run follows the newest record until ctx ends, and returns after every goroutine has exited.
func (o *Origin) Run(ctx context.Context) error {
	pieces, err := piecestore.Open(filepath.Join(o.config.DataDirectory, piecesDirectoryName), piecestore.Options{Logger: o.config.Logger})
	if err != nil {
		return err
	}
	o.pieces, o.catalog = pieces, newCatalog(o.config, pieces, o.listUploads, o.wake.Notify)
	if !o.migrateTrees(ctx) {
		return pieces.Sync()
	}
	o.catalog.openRetained()
	close(o.opened)

	var workers sync.WaitGroup
	workers.Go(func() { pieces.Run(ctx, o.config.ScrubBytesPerSecond) })
	workers.Go(func() { o.catalog.run(ctx) })
	for ctx.Err() == nil {
		changed := o.config.Ledger.WatchChanges()
		o.reconcile(ctx, o.config.Ledger.GetNewest().GetState())
		select {
		case <-changed:
		case <-o.wake:
		case <-ctx.Done():
		}
	}
	for _, running := range o.replicas {
		running.stop()
	}
	workers.Wait()
	return pieces.Sync()
}

// reconcile leaves one replica for each release that state names.
func (o *Origin) reconcile(ctx context.Context, state record.State) {
	if state.Position != o.state.Position {
		o.config.Logger.Info("applying record", "position", state.Position.String(), "action", state.Action)
		o.config.Exchange.SetLimits(state.Limits)
	}
	previous, next, mayDownload := o.replicas, map[manifest.Digest]*replica{}, map[manifest.Digest]bool{}
	deltas := map[manifest.Digest]delta.Release{}
	for _, name := range state.ListChannelNames() {
		for _, release := range o.listSharedReleases(state.GetChannel(name)) {
			digest := release.ManifestDigest
			if next[digest] = cmp.Or(next[digest], previous[digest]); next[digest] == nil {
				next[digest] = o.startReplica(ctx, *release)
			}
			mayDownload[digest] = mayDownload[digest] || !state.Limits.IsReleasePaused(release)
			deltas[digest] = delta.Release{Delta: release.Delta, IsDownloading: mayDownload[digest] && !next[digest].getStatus().wasComplete}
		}
	}
	o.config.Deltas.SetReleases(deltas)
	o.mutex.Lock()
	o.state, o.replicas = state, next
	o.mutex.Unlock()
	for digest, running := range previous {
		if next[digest] == nil {
			running.stop()
		}
	}
	for digest, running := range next {
		running.mayDownload.Store(mayDownload[digest])
		running.wake.Notify() // The uploads may have changed too.
	}
	o.config.OnChange()
}

// listSharedReleases omits an upload that has ended and that a later publication is about
// to replace, since that may need its space.
func (o *Origin) listSharedReleases(channel record.Channel) []*record.Release {
	if uploading := channel.Uploading; uploading != nil && channel.Reservation != nil &&
		channel.Reservation.Position != uploading.Position && findUpload(o.listUploads(), uploading.ManifestDigest) == nil {
		channel.Uploading = nil
	}
	return channel.ListReleases()
}

// CheckReadiness returns why the origin cannot use its store yet, or nil.
func (o *Origin) CheckReadiness() error {
	if wakeup.IsClosed(o.opened) {
		return nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return errors.New(o.openReason)
}

// WaitReady implements upload.Backend.
func (o *Origin) WaitReady(ctx context.Context) error {
	select {
	case <-o.opened:
	case <-time.After(openTimeout):
		if err := o.CheckReadiness(); err != nil {
			return err
		}
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case <-o.config.CaughtUp:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// GetPiecesDirectory returns the directory of the piece store.
func GetPiecesDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, piecesDirectoryName)
}
