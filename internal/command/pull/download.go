package pull

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/content"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/trackerclient"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/wakeup"
)

const (
	pollInterval     = 20 * time.Millisecond
	retryInterval    = time.Second
	progressInterval = 5 * time.Second
	// stallTimeout is how long no piece arrives before more distant holders become sources.
	stallTimeout           = 5 * time.Second
	manifestRequestTimeout = 5 * time.Second
)

var errOfferChanged = errors.New("a holder offers the pieces under another ID")

// A download is the swarm's side of one pull.
type download struct {
	Config

	release           *record.Release
	dialer            *transport.Dialer
	exchange          *exchange.Exchange
	document          *content.Document
	self              topology.Member // in its own fleet
	stop, stopSharing func()
	// sourcesByLocation also has former sources, whose sessions may continue. Only applySnapshot uses it.
	sourcesByLocation map[topology.Location]topology.Member

	snapshot           atomic.Pointer[fleetstatus.Snapshot] // nil until the first
	offered            atomic.Pointer[record.Release]       // release, with the ID under which its pieces are requested
	peers              atomic.Pointer[[]topology.Member]    // the other pulls of the site; nil until they are known
	inputsChanged      wakeup.Signal                        // snapshot or peers
	stallCount         atomic.Int64
	sources            atomic.Pointer[[]topology.Member]
	usedSources        atomic.Pointer[[]topology.Member] // those of sources that are in fleet
	fleet              *topology.Fleet                   // Only updateSources uses it.
	isPaused           atomic.Bool
	isStalled          atomic.Bool
	addedDistanceCount int                   // by stalls. Only updateSources uses it.
	isHashing          atomic.Bool           // the files of an earlier pull, which is no stall
	lastError          atomic.Pointer[error] // of a call to a tracker or a holder
	receivedBytes      atomic.Int64
}

// startDownload follows the holders of release until the caller calls stop. listener may be nil.
func startDownload(ctx context.Context, config Config, dialer *transport.Dialer, trackers *trackerclient.Client, release *record.Release, listener net.Listener) *download {
	self := buildSelf(config.Credentials.GetIdentity().NewPullName(), config.Location)
	d := &download{
		Config: config, release: release, dialer: dialer, self: self, inputsChanged: wakeup.NewSignal(),
		sourcesByLocation: map[topology.Location]topology.Member{},
		exchange:          exchange.New(exchange.Config{Self: self, Dialer: dialer.WithPullPeers(), Logger: config.Logger, IsGuest: true}),
	}
	d.offered.Store(release)
	d.sources.Store(new([]topology.Member))
	d.usedSources.Store(new([]topology.Member))
	d.document = content.ShareReleaseDocument(d.exchange, release.GetID(), release.ManifestDigest, int(release.ManifestSize), nil)
	d.document.SetDownloading(true)

	var goroutines sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	d.stop = func() {
		cancel()
		goroutines.Wait()
	}
	goroutines.Go(func() { _ = d.exchange.Run(ctx) }) // It always returns nil.
	sharingCtx, stopSharing := context.WithCancel(ctx)
	d.stopSharing = stopSharing
	goroutines.Go(func() { d.sharePieces(sharingCtx, listener) })
	goroutines.Go(func() { d.watchHolders(ctx, trackers) })
	goroutines.Go(func() { d.updateSources(ctx) })
	for _, asksOrigins := range []bool{false, true} { // A firewall may admit this machine only to the origins.
		goroutines.Go(func() { d.requestRelease(ctx, asksOrigins) })
	}
	return d
}

// watchHolders stores the trackers' snapshots. The last one stays in force while no tracker answers.
func (d *download) watchHolders(ctx context.Context, trackers *trackerclient.Client) {
	storeSnapshot := func(snapshot *fleetstatus.Snapshot) (isDone bool, err error) {
		d.snapshot.Store(snapshot)
		d.inputsChanged.Notify()
		return false, nil
	}
	for isRunning := true; isRunning; isRunning = wakeup.Sleep(ctx, retryInterval) {
		d.recordError(ctx, trackers.WatchSnapshots(ctx, trackerclient.WatchOptions{}, storeSnapshot))
	}
}

// updateSources selects the sources after each snapshot and each retryInterval, until ctx ends.
func (d *download) updateSources(ctx context.Context) {
	progressAt, progressBytes := time.Now(), int64(0)
	for {
		select {
		case <-d.inputsChanged:
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return
		}
		snapshot, peers := d.snapshot.Load(), d.peers.Load()
		if snapshot == nil || peers == nil {
			continue
		}
		d.isPaused.Store(snapshot.State.Limits.IsPaused) // Only the servers' rollback is exempt.
		if receivedBytes := d.receivedBytes.Load(); receivedBytes > progressBytes || d.isPaused.Load() || d.isHashing.Load() {
			progressAt, progressBytes = time.Now(), receivedBytes
			d.isStalled.Store(false)
			d.lastError.Store(nil)
		} else if len(*d.sources.Load()) == 0 {
			progressAt = time.Now()
		} else if time.Since(progressAt) > stallTimeout {
			progressAt = time.Now()
			d.recordStall()
		}
		d.updateFleet(snapshot, *peers)
	}
}

// updateFleet passes the sources, the other pulls and the caps to the swarm.
func (d *download) updateFleet(snapshot *fleetstatus.Snapshot, peers []topology.Member) {
	sources, stallCount, seed := d.applySnapshot(snapshot), int(d.stallCount.Load()), d.Location.Site
	if stallCount >= maxSharedStallCount {
		d.stopSharing()
	}
	if d.Location.IsCore() { // It has no peers to agree with.
		seed = d.self.Name
	}
	sources = limitSources(sources, d.Location, seed, stallCount)
	d.usedSources.Store(&sources)
	d.exchange.SetLimits(d.computeLimits(snapshot), record.Position{})
	fleet := buildFleet(d.self, d.Location.Site, selectPeers(d.Location, peers, selectSources(snapshot.Nodes, d.release.ManifestDigest, d.Location, math.MaxInt)), sources)
	if d.fleet == nil || !slices.Equal(fleet.ListMembers(), d.fleet.ListMembers()) {
		d.fleet = fleet
		d.exchange.SetFleet(fleet)
	}
}

// computeLimits caps the pull's rack at the lowest cap on the path from any source, since its fleet has no site links.
func (d *download) computeLimits(snapshot *fleetstatus.Snapshot) record.Limits {
	return record.Limits{
		RackIngressBitsPerSecond: findLowestCap(snapshot.State.Limits, slices.Collect(maps.Values(d.sourcesByLocation)), d.Location),
		RackEgressBitsPerSecond:  snapshot.State.Limits.RackEgressBitsPerSecond,
	}
}

// recordStall admits the holders at one more distance.
func (d *download) recordStall() {
	d.addedDistanceCount++
	d.stallCount.Add(1)
	d.isStalled.Store(true)
}

// applySnapshot stores and returns the sources. A source that the trackers have lost stays until a stall.
func (d *download) applySnapshot(snapshot *fleetstatus.Snapshot) []topology.Member {
	previous := *d.sources.Load()
	keptSources := listUnreachableSources(previous, snapshot.Nodes)
	if d.isStalled.Load() { // The distances of the dropped sources admit no others in their stead.
		remaining := slices.DeleteFunc(slices.Clone(previous), func(source topology.Member) bool { return slices.Contains(keptSources, source) })
		d.addedDistanceCount = max(0, d.addedDistanceCount-countDistances(d.Location, previous)+countDistances(d.Location, remaining))
		keptSources = nil
	}
	sources := selectSources(snapshot.Nodes, d.release.ManifestDigest, d.Location, d.addedDistanceCount, keptSources...)
	for _, source := range sources {
		d.sourcesByLocation[source.Location] = source
	}
	d.sources.Store(&sources)
	return sources
}

func (d *download) recordError(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		d.lastError.Store(&err)
	}
}

// requestRelease asks the origins or the servers among the sources for the manifest in turn, while it is missing or the download has stalled.
// The swarm does not carry the manifest of a release that nodes only retain, and the request also makes the node offer its pieces.
func (d *download) requestRelease(ctx context.Context, asksOrigins bool) {
	requestCounts := map[string]int{} // by node name
	for answeredStallCount := int64(0); wakeup.Sleep(ctx, retryInterval); {
		stallCount := d.stallCount.Load()
		if d.document.GetBytes() != nil && (!d.isStalled.Load() || stallCount == answeredStallCount) {
			continue
		}
		source, isFound := selectNextSource(*d.usedSources.Load(), asksOrigins, requestCounts)
		if !isFound {
			continue
		}
		// The timeout allows for 1 Mbit/s.
		requestCtx, cancel := context.WithTimeout(ctx, manifestRequestTimeout+time.Duration(8*d.release.ManifestSize)*time.Microsecond)
		encoded, holdings, err := replica.FetchManifestWithHoldings(requestCtx, d.dialer, source.Address, d.release.ManifestDigest)
		cancel()
		if d.recordError(ctx, err); err == nil {
			answeredStallCount = stallCount
			d.offered.Store(selectOfferedRelease(d.offered.Load(), holdings))
			d.document.Supply(encoded)
		}
	}
}

func (d *download) describeSources() string {
	description := fmt.Sprintf("sources: %d", len(*d.sources.Load()))
	if d.isPaused.Load() {
		return "the fleet is paused"
	} else if len(*d.sources.Load()) == 0 {
		description = "no reachable node holds the release"
	}
	if err := d.lastError.Load(); err != nil {
		description += fmt.Sprintf("; last error: %v", *err)
	}
	return description
}

// pollUntilDone calls check until it reports completion or an error, and prints the progress that it returns.
func (d *download) pollUntilDone(ctx context.Context, check func() (isDone bool, verifiedBytes int64, err error)) error {
	for printedAt := time.Now(); ; {
		isDone, verifiedBytes, err := check()
		if isDone || err != nil {
			return err
		}
		progress := fmt.Sprintf("%s of %s verified; %s", fleetstatus.FormatSize(verifiedBytes), fleetstatus.FormatSize(d.release.SizeBytes), d.describeSources())
		if time.Since(printedAt) > progressInterval {
			printedAt = time.Now()
			fmt.Fprintln(d.Progress, fleetstatus.EscapeText(progress))
		}
		if !wakeup.Sleep(ctx, pollInterval) {
			return errors.New(progress)
		}
	}
}

func (d *download) fetchManifest(ctx context.Context) (*manifest.Manifest, error) {
	if err := d.pollUntilDone(ctx, func() (bool, int64, error) { return d.document.GetBytes() != nil, 0, nil }); err != nil {
		return nil, err
	}
	d.isHashing.Store(true)
	return manifest.Parse(d.document.GetBytes())
}

// fetchPieces returns nil once stored is sealed, and no file has changed since.
func (d *download) fetchPieces(ctx context.Context, stored *storage.Release, described *manifest.Manifest) error {
	for {
		if err := d.fetchOfferedPieces(ctx, stored, described, d.offered.Load()); !errors.Is(err, errOfferChanged) {
			return err
		}
	}
}

// fetchOfferedPieces is fetchPieces while d.offered is offered.
func (d *download) fetchOfferedPieces(ctx context.Context, stored *storage.Release, described *manifest.Manifest, offered *record.Release) error {
	id, pieces := content.GetFilesID(offered.GetID()), newStoredContent(offered, described, stored, func(byteCount int) { d.receivedBytes.Add(int64(byteCount)) })
	d.isHashing.Store(false)
	isDownloading := d.snapshot.Load() != nil && !d.isPaused.Load()
	d.exchange.AddContent(id, pieces, pieces.getUnneededPieces(), isDownloading)
	defer d.exchange.RemoveContent(id)
	hasSeeded := false
	return d.pollUntilDone(ctx, func() (bool, int64, error) {
		if !hasSeeded && stored.IsSealed() {
			hasSeeded = true
			d.seedPeers(ctx)
		}
		if d.offered.Load() != offered {
			return false, 0, errOfferChanged
		}
		acquired, lost := stored.TakeChanges()
		if d.exchange.AddPieces(id, pieces.translateIndexes(acquired)); len(lost) > 0 {
			d.exchange.WithdrawPieces(id, pieces.translateIndexes(lost))
		}
		if d.isPaused.Load() == isDownloading {
			isDownloading = !isDownloading
			d.exchange.SetDownloading(id, isDownloading)
		}
		fault := stored.GetFault()
		if errors.Is(fault, storage.ErrDiskSlow) {
			fault = nil
		}
		return stored.VerifySeals(), stored.GetDurableBytes(), fault
	})
}
