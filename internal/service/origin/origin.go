// Package origin is the role that accepts uploads and seeds the swarm. It holds the
// releases of every channel in a piece store, keeps those that the record lists, refills
// what it lacks from the fleet, and never activates.
//
// # Invariants
//
//   - Uploads are accepted only once the node has caught up, and not while its disk is hung.
//   - An upload is in the retention policy from before its first piece until the record that
//     its publisher has handed over is applied.
//
// # Concurrency
//
// Run's goroutine applies records through a replica.Set. Uploads run on the goroutines of their connections.
package origin

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/piecestore"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload"
	"rackswarm/internal/support/wakeup"
)

// openTimeout is how long an upload waits for the store before it fails with the reason, such as a migration.
const openTimeout = 2 * time.Second

// Config holds the dependencies of an Origin.
type Config struct {
	// Config has no Engine yet.
	replica.Config

	DataDirectory string
	// Store holds the lock of DataDirectory, and any release trees that are to be migrated.
	Store               *storage.Store
	StoreOptions        piecestore.Options
	ScrubBytesPerSecond int64
	// CheckDiskHang must not block.
	CheckDiskHang func() error
	// ListHolders asks the trackers for the servers whose last report has a release.
	ListHolders func(ctx context.Context, channel string, manifestDigest manifest.Digest) (nodeNames []string, err error)
	// HasDownloader asks the trackers whether a reachable server is downloading a release.
	HasDownloader func(ctx context.Context, channel string, manifestDigest manifest.Digest) (bool, error)
}

// Origin is safe for concurrent use.
type Origin struct {
	config     Config
	engine     *pieceEngine
	replicas   *replica.Set
	plan       atomic.Pointer[replica.Plan]
	superseded supersededTable
	// deletedDigests has the manifest digests of the retained releases that this process has deleted, until their refill.
	deletedDigests sync.Map
	backlog        atomic.Pointer[error] // the result of CheckBacklog

	opened     chan struct{}          // closed once the engine has its store
	openReason atomic.Pointer[string] // why opened is not closed
}

// New returns an Origin that does nothing until Run.
func New(config Config) *Origin {
	engine := &pieceEngine{onComplete: config.Deltas.IndexRelease, hasPolicy: make(chan struct{})}
	config.Engine, config.FindRetained = engine, engine.findRetained
	config.VerifyStored, config.ForwardReread, config.ListStoredPieces = engine.verifyStored, config.forwardReread, engine.listStoredPieces
	o := &Origin{engine: engine, opened: make(chan struct{})}
	config.IsOrigin, engine.explainShortage = true, o.explainShortage
	o.config, o.replicas = config, replica.NewSet(config.Config)
	o.plan.Store(&replica.Plan{})
	o.backlog.Store(&errBacklogUnknown)
	o.openReason.Store(new("loading the piece store"))
	return o
}

// GetPiecesDirectory returns the directory of the piece store.
func GetPiecesDirectory(dataDirectory string) string { return filepath.Join(dataDirectory, "pieces") }

// Register makes server accept uploads, and adds the list of holdings to routes.
func (o *Origin) Register(server *transport.Server, routes *http.ServeMux) {
	o.replicas.RegisterHoldings(routes, func() []manifest.Digest { return o.engine.ListCompleteReleases() })
	upload.NewServer(upload.ServerConfig{Ledger: o.config.Ledger, Backend: o, StateDirectory: o.config.StateDirectory, Logger: o.config.Logger}).Register(server)
}

// Run follows the newest record until ctx ends, and returns after every goroutine has exited.
func (o *Origin) Run(ctx context.Context) (err error) {
	options := o.config.StoreOptions
	options.CheckDeletion = o.replicas.CheckDeletion
	options.OnDeletion = func(deletion retention.Deletion) {
		o.deletedDigests.Store(deletion.ID, true)
		o.replicas.MarkDeleted(deletion.ID)
		if o.config.StoreOptions.OnDeletion != nil {
			o.config.StoreOptions.OnDeletion(deletion)
		}
	}
	if o.engine.Store, err = piecestore.Open(GetPiecesDirectory(o.config.DataDirectory), options); err != nil {
		return err
	}
	if o.migrateTrees(ctx) {
		close(o.opened)
		var maintenance sync.WaitGroup
		maintenance.Go(func() { o.engine.Run(ctx, o.config.ScrubBytesPerSecond) })
		maintenance.Go(func() { o.runRefills(ctx) })
		maintenance.Go(func() { o.runDemandQueries(ctx) })
		maintenance.Go(func() { o.waitForBacklog(ctx) })
		o.replicas.Run(ctx, o.reconcile)
		maintenance.Wait()
	}
	return o.engine.Sync()
}

func (o *Origin) reconcile(ctx context.Context, state record.State) {
	channels := listChannels(state)
	for index := range channels {
		o.addNeeds(&channels[index], state)
	}
	o.plan.Store(o.replicas.Apply(ctx, channels))
	o.engine.forgetClosedUploads(state.Position)
}

// addNeeds adds what the origin keeps of a channel besides the releases that the record asks every node for.
func (o *Origin) addNeeds(needs *replica.Channel, state record.State) {
	channel := state.GetChannel(needs.Name)
	// A copy counts for a publication only once it is reread, even if the origin held the content before.
	needs.Pending, needs.RunsElsewhere = channel.Active, true
	needs.Superseded = o.superseded.updateChannel(needs.Name, channel, time.Now())
	for _, pinned := range channel.ListPinned() {
		if pinned != channel.Active && pinned != channel.Staged {
			needs.RunningIDs = append(needs.RunningIDs, listContentIDs(pinned)...)
		}
	}
	for _, release := range channel.SelectRetained(cmp.Or(o.config.RetainedReleaseCount, math.MaxInt32)) {
		needs.RetainedIDs = append(needs.RetainedIDs, listContentIDs(&release)...)
	}
	if running := o.engine.refill.Load(); running != nil && slices.Contains(needs.RetainedIDs, running.GetID()) && o.allowsRefillOf(state, &running.Release) {
		needs.Refill = &running.Release
	}
}

func listContentIDs(release *record.Release) (ids []manifest.Digest) {
	for _, content := range record.ListContents(release) {
		ids = append(ids, content.GetID())
	}
	return ids
}

func listChannels(state record.State) (channels []replica.Channel) {
	for _, name := range state.ListChannelNames() {
		channels = append(channels, replica.Channel{Name: name, Releases: record.ListContents(state.GetChannel(name).ListReleases()...)})
	}
	return channels
}

// ListRetainedReleases implements upload.Backend.
func (o *Origin) ListRetainedReleases(channel string) (releases []record.Release) {
	for _, holding := range o.plan.Load().ListRetained() {
		if holding.Channel == channel {
			releases = append(releases, holding.Release)
		}
	}
	return releases
}

// CheckHealth returns why the origin cannot use its store, or nil. It never blocks.
func (o *Origin) CheckHealth() error { return cmp.Or(o.config.CheckDiskHang(), o.checkOpened()) }

func (o *Origin) checkOpened() error {
	if wakeup.IsClosed(o.opened) {
		return nil
	}
	return errors.New(*o.openReason.Load())
}

// WaitReady implements upload.Backend.
func (o *Origin) WaitReady(ctx context.Context) error {
	for {
		select {
		case <-o.engine.hasPolicy:
			return o.CheckHealth()
		case <-time.After(openTimeout):
			if err := o.CheckHealth(); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// FillReport sets the fields of report that depend on the role. It never waits for the disk.
func (o *Origin) FillReport(report *fleetstatus.Report) {
	report.RetainedCount = o.config.RetainedReleaseCount
	if err := o.CheckHealth(); err != nil {
		report.IsReady, report.Reason = false, err.Error()
	}
	if o.checkOpened() != nil {
		return
	}
	plan := o.plan.Load()
	report.RecordPosition, report.FreeBytes = plan.State.Position, o.engine.GetUsage().AvailableBytes
	report.HeldDigests = plan.OmitUnretained(o.engine.ListCompleteReleases())
	if running := o.engine.refill.Load(); running != nil {
		report.Reason = cmp.Or(report.Reason, running.describeProgress())
	}
	for _, channel := range listChannels(plan.State) {
		report.Channels = append(report.Channels, plan.DescribeChannel(channel))
	}
}

// GetDamagedPieceCount returns the number of stored pieces that this process has found damaged.
func (o *Origin) GetDamagedPieceCount() int64 {
	if o.checkOpened() != nil {
		return 0
	}
	return o.engine.GetUsage().DamagedPieceCount
}
