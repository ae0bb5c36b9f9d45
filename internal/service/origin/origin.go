// Package origin is the role that accepts uploads and seeds the swarm. It holds the
// releases of every channel in a piece store, retains older ones for rollbacks, refills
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
	"math/rand/v2"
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
	config   Config
	engine   *pieceEngine
	replicas *replica.Set
	plan     atomic.Pointer[replica.Plan]
	// deletions is notified after each deletion from the store.
	deletions  wakeup.Signal
	shortages  shortageTable
	superseded supersededTable
	// consentKeys has the computeConsentKey of the holdings that were evicted with an operator's consent, until their refill.
	consentKeys sync.Map
	consentFile consentFile
	// deletedDigests has the manifest digests of the retained releases that this process has deleted, until their refill.
	deletedDigests sync.Map
	requesterID    uint64                // of the origin's leases
	backlog        atomic.Pointer[error] // the result of CheckBacklog

	opened     chan struct{}          // closed once the engine has its store
	openReason atomic.Pointer[string] // why opened is not closed
}

// New returns an Origin that does nothing until Run.
func New(config Config) *Origin {
	engine := &pieceEngine{onComplete: config.Deltas.IndexRelease, hasPolicy: make(chan struct{})}
	config.Engine, config.FindRetained = engine, engine.findRetained
	config.VerifyStored, config.ForwardReread, config.ListStoredPieces = engine.verifyStored, config.forwardReread, engine.listStoredPieces
	o := &Origin{engine: engine, opened: make(chan struct{}), deletions: wakeup.NewSignal(), requesterID: rand.Uint64()}
	config.IsEvictedWithConsent, config.ExpectsRefill = o.isEvictedWithConsent, o.expectsRefill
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
	o.loadConsents()
	options := o.config.StoreOptions
	options.BeginConsentedEviction = o.beginConsentedEviction
	options.ListReplicated = func() []manifest.Digest { return o.listReplicated(ctx) }
	options.ConfirmReplicated = func(digest manifest.Digest) func() { return o.confirmReplicated(ctx, digest) }
	options.OnDeletion = func(deletion retention.Deletion) {
		o.deletedDigests.Store(deletion.ID, true)
		o.replicas.MarkDeleted(deletion.ID)
		if o.deletions.Notify(); o.config.StoreOptions.OnDeletion != nil {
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
		maintenance.Go(func() { o.runLeases(ctx) })
		maintenance.Go(func() { o.runDemandQueries(ctx) })
		maintenance.Go(func() { o.runConsentSaves(ctx) })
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
	for index := range channel.EarlierCanaries {
		needs.RunningIDs = append(needs.RunningIDs, listContentIDs(&channel.EarlierCanaries[index].Release)...)
	}
	if plan := channel.GetPlan(); plan != nil && plan.Fallback != nil {
		needs.RunningIDs = append(needs.RunningIDs, listContentIDs(plan.Fallback)...)
	}
	needs.RetainedIDs, needs.RetainedRanks = listRetainedIDs(state, needs.Name, o.replicas.ListNewest(needs.Name), o.config.RetainedReleaseCount)
	if running := o.engine.refill.Load(); running != nil && slices.Contains(needs.RetainedIDs, running.GetID()) && o.allowsRefillOf(state, &running.Release) {
		needs.Refill = &running.Release
	}
}

// listRetainedIDs returns the IDs of addLastGood, and their replica.Channel.RetainedRanks. Releases with the same content have one rank.
func listRetainedIDs(state record.State, channelName string, newest []record.Release, retainedCount int) (ids []manifest.Digest, ranks []int) {
	ranksByDigest := map[manifest.Digest]int{}
	for _, content := range addLastGood(state, channelName, newest, retainedCount) {
		digest := content.JoinVariants().ManifestDigest
		if _, isRanked := ranksByDigest[digest]; !isRanked {
			ranksByDigest[digest] = len(ranksByDigest)
		}
		ids, ranks = append(ids, content.GetID()), append(ranks, ranksByDigest[digest])
	}
	return ids, ranks
}

// addLastGood returns newest, which is the result of replica.Set.ListNewest, with the last good release. Failed and
// discarded releases do not displace that, unless retainedCount keeps none for a rollback.
func addLastGood(state record.State, channelName string, newest []record.Release, retainedCount int) []record.Release {
	pastRollouts := state.GetChannel(channelName).PastRollouts
	goodIndex := slices.IndexFunc(pastRollouts, func(past record.PastRollout) bool { return past.IsGood })
	if goodIndex < 0 || retainedCount <= 1 {
		return newest
	}
	var missing []record.Release
	for _, content := range record.ListContents(&pastRollouts[goodIndex].Release) {
		if !slices.ContainsFunc(newest, func(release record.Release) bool { return release.GetID() == content.GetID() }) {
			missing = append(missing, *content)
		}
	}
	if len(missing) == 0 {
		return newest
	}
	markers := state.Names.IndexDiscardMarkers()
	selected := slices.DeleteFunc(slices.Clone(newest), func(release record.Release) bool { return markers.IsDiscarded(channelName, &release) })
	return slices.Concat(newest[:len(selected)], missing, newest[len(selected):])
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

// ListRetainedReleases returns the releases of channel that the origin keeps while they fit.
func (o *Origin) ListRetainedReleases(channel string) []record.Release {
	return o.replicas.ListNewest(channel)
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
