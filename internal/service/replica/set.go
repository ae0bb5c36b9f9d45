package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/exchange"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/support/durable"
	"rackswarm/internal/support/wakeup"
)

// passInterval is how often an idle node applies the deadlines of its policy, and repeats failed maintenance.
const passInterval = 10 * time.Second

// A pass and the report after it take time for every replica. A node with many therefore
// pauses after each pass, so that the next handles several changes. See journal/channel-scale.md.
const (
	maxUnpacedReplicaCount = 100
	passGapPerReplica      = 50 * time.Microsecond
	// Each download causes several passes, which would otherwise take the CPU time that the transfers need.
	passGapPerDownload = 2 * time.Millisecond
	// maxPassGap bounds the delay of a new record.
	maxPassGap = time.Second
)

// listReadTimeout is how long an EIO of the list of releases counts as temporary, and not as a bad sector.
const listReadTimeout = 2 * passInterval

// Config holds the dependencies of a Set.
type Config struct {
	Engine         Engine
	StateDirectory string
	Ledger         *record.Ledger
	Exchange       *exchange.Exchange
	Deltas         *delta.Service
	// CaughtUp is closed once the node has learned the fleet's newest record.
	CaughtUp <-chan struct{}
	// OnChange is called when the node's report may have changed. It must not block.
	OnChange func()
	Logger   *slog.Logger
	// ListPeers returns a new slice of the other nodes, which Dialer reaches.
	ListPeers func() []topology.Member
	Dialer    *transport.Dialer
	// HasUnusableDisk, which may be nil, reports whether the disk is hung or rejects writes. It must not block.
	HasUnusableDisk func() bool

	// FollowsChannel reports whether the node follows a channel. If nil, it follows all.
	FollowsChannel func(name string) bool
	// Labels select the one variant of each release that the node stores. If nil, the node stores all.
	Labels   *topology.Labels
	IsOrigin bool
	// RetainedReleaseCount is --retain-releases. If it is zero, no listed release is retention.Entry.IsSurplus.
	RetainedReleaseCount int
	// ListOriginHolders, which an origin does not need, is that of trackerclient.Client.
	ListOriginHolders func(ctx context.Context, manifestDigest manifest.Digest) (intactNames, rereadingNames []string, err error)
	// BasePinDuration is how long a delta base outlasts the download that needed it. Zero
	// keeps it while the record names that release.
	BasePinDuration time.Duration
	// FindRetained, unless it is nil, makes the node serve Channel.RetainedIDs. It returns
	// the stored release with manifestDigest, or nil. Its results are equal while that is unchanged.
	FindRetained func(manifestDigest manifest.Digest) RetainedPieces
	// VerifyStored rereads a stored release, and reports whether it is intact.
	VerifyStored func(context.Context, Reread) bool
	// ForwardReread, which may be nil, is RequestReread for the node called nodeName.
	ForwardReread func(ctx context.Context, nodeName string, reread Reread) (isIntact bool, err error)
	// ListUnchecked, which may be nil, returns the manifest digests of the stored releases that the node has yet to open or hash.
	ListUnchecked func() []manifest.Digest
	// ListStoredPieces returns, by piece index, what the node has of the release with manifestDigest; nil without its manifest.
	ListStoredPieces func(manifestDigest manifest.Digest) []bool
}

// Set is the replicas of one node.
type Set struct {
	config       Config
	listPath     string
	list         atomic.Pointer[listIndex]
	inherited    atomic.Pointer[inheritedReleases]
	isListLoaded atomic.Bool
	plan         atomic.Pointer[Plan] // the last result of Apply
	// deletedDigests has the arguments of MarkDeleted, until Run has taken them.
	deletedDigests sync.Map
	rereads        *rereadTable
	// originSilenceTime is when CheckDeletion last got no answer, or nil.
	originSilenceTime atomic.Pointer[time.Time]
	// applyMutex guards the next two fields.
	applyMutex        sync.Mutex
	requestedReleases []requestedRelease // see decisionInputs
	applied           chan struct{}      // closed by the next Apply; nil while nobody waits

	wake, listChanged, collection wakeup.Signal
	hasUploadChanged              atomic.Bool
	workers                       sync.WaitGroup

	// Only Run's goroutine uses the remaining fields.
	state             record.State
	retained          retainedIndex             // of state
	listedChannels    map[string]record.Channel // the last that addToList has seen
	isCaughtUp        bool
	listErrorTime     time.Time // of the first EIO in loadList
	replicas, closing map[manifest.Digest]*replica
	deltas            map[manifest.Digest]delta.Release // of the last Apply
	policy            *retention.Policy                 // nil until the node has caught up
	isUnretained      map[manifest.Digest]bool          // see Plan
	collectedAt       time.Time                         // of the last request; zero if another is due
}

// NewSet returns a Set that does nothing until Run.
func NewSet(config Config) *Set {
	s := &Set{
		config: config, listPath: filepath.Join(config.StateDirectory, listFileName), rereads: newRereadTable(),
		wake: wakeup.NewSignal(), listChanged: wakeup.NewSignal(), collection: wakeup.NewSignal(), closing: map[manifest.Digest]*replica{},
	}
	s.list.Store(newListIndex(nil))
	s.inherited.Store(&inheritedReleases{})
	return s
}

// Wake makes Run call its function again. It never blocks.
func (s *Set) Wake() { s.wake.Notify() }

// NotifyUploadChanged makes every replica call Engine.FindUpload again. It never blocks.
func (s *Set) NotifyUploadChanged() {
	s.hasUploadChanged.Store(true)
	s.Wake()
}

// Run calls reconcile, which calls Apply, whenever the record or a replica has changed. Each call
// derives everything again, so a repeated one is harmless. Run returns once ctx has ended and
// every replica is closed.
func (s *Set) Run(ctx context.Context, reconcile func(context.Context, record.State)) {
	s.workers.Go(func() { s.runMaintenance(ctx, s.listChanged, "save the list of releases", s.saveList) })
	s.workers.Go(func() { s.runMaintenance(ctx, s.collection, "delete expired releases", s.config.Engine.Collect) })
	s.workers.Go(func() { s.runRereads(ctx) })
	caughtUp := s.config.CaughtUp
	for ctx.Err() == nil {
		// Read before the state, which then includes every record from the catch-up.
		s.isCaughtUp = wakeup.IsClosed(s.config.CaughtUp)
		changed := s.config.Ledger.WatchChanges()
		s.loadState()
		s.inherited.Store(new(s.inherited.Load().omitDecided(s.list.Load().list, time.Now())))
		reconcile(ctx, s.state)
		s.config.OnChange()
		if gap := s.computePassGap(); gap > 0 {
			wakeup.Sleep(ctx, gap)
		}
		select {
		case <-changed:
		case <-s.wake:
		case <-caughtUp:
			caughtUp = nil
		case <-time.After(passInterval):
		case <-ctx.Done():
		}
	}
	if s.workers.Wait(); len(s.listChanged) > 0 {
		_ = s.saveList(ctx) // The next process takes the missing entries from its ledger.
	}
}

// computePassGap returns the least time between the last pass and the next.
func (s *Set) computePassGap() time.Duration {
	if len(s.replicas) <= maxUnpacedReplicaCount {
		return 0
	}
	downloadCount := 0
	for _, running := range s.replicas {
		if status := running.getStatus(); status.Mode == ModeDownload && !status.wasComplete() {
			downloadCount++
		}
	}
	return min(time.Duration(len(s.replicas))*passGapPerReplica+time.Duration(downloadCount)*passGapPerDownload, maxPassGap)
}

func (s *Set) loadState() {
	if !s.isListLoaded.Load() {
		err := s.loadList()
		if s.isListLoaded.Store(err == nil); err != nil && s.replicas == nil {
			s.config.Logger.Warn("no release is deleted until their list can be read", "error", err)
		}
		s.listChanged.Notify()
	}
	for digest := range s.deletedDigests.Range {
		s.deletedDigests.Delete(digest)
		s.storeList(s.list.Load().list.markDeleted(digest.(manifest.Digest)))
	}
	previous := s.state.Position
	if s.state = s.resolveVariants(s.config.Ledger.GetLiveState()); s.state.Position == previous {
		return
	}
	if s.state.Action != record.ActionRenew {
		s.config.Logger.Info("applying record", "position", s.state.Position.String(), "action", s.state.Action)
	}
	s.config.Exchange.SetLimits(s.state.Limits, s.state.Position)
	s.addToList(s.state)
	s.retained = newRetainedIndex(s.state)
}

func (s *Set) resolveVariants(state record.State) record.State {
	if s.config.Labels == nil {
		return state
	}
	return state.ResolveVariants(*s.config.Labels)
}

// loadList is repeated until the stored list is read, or is found absent or damaged. Until
// then the node works from its newest record, and neither deletes a release nor replaces the file.
func (s *Set) loadList() error {
	var list releaseList
	var inherited inheritedReleases
	encoded, err := os.ReadFile(s.listPath)
	if err == nil {
		list, inherited, err = parseList(encoded, time.Now())
	} else if errors.Is(err, syscall.EIO) {
		if s.listErrorTime = cmp.Or(s.listErrorTime, time.Now()); time.Since(s.listErrorTime) >= listReadTimeout {
			err = errors.Join(errDamagedList, err)
		}
	}
	if errors.Is(err, errDamagedList) {
		s.config.Logger.Warn("list of releases is rebuilt from the stored records", "path", s.listPath, "error", err)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %s: %w", s.listPath, err)
	}
	if err != nil {
		inherited.foundTime = time.Now()
		if inherited.ids, err = s.config.Engine.ListReleases(); err != nil {
			return fmt.Errorf("list the stored releases: %w", err)
		}
	}
	s.list.Store(newListIndex(list))
	s.listedChannels = nil
	s.inherited.Store(&inherited)
	// The last process may have stored records after the list.
	for _, entry := range s.config.Ledger.ListEntries() {
		if len(list) == 0 || entry.Position.Compare(list[0].Position) >= 0 {
			s.addToList(s.resolveVariants(entry.Load().State))
		}
	}
	s.addToList(s.state)
	return nil
}

func (s *Set) addToList(state record.State) {
	changed := map[string]record.Channel{}
	for name := range state.Channels {
		if (s.config.FollowsChannel == nil || s.config.FollowsChannel(name)) && !reflect.DeepEqual(state.Channels[name], s.listedChannels[name]) {
			changed[name] = state.Channels[name]
		}
	}
	if s.listedChannels = state.Channels; len(changed) > 0 {
		s.storeList(s.list.Load().addChannels(changed, max(s.config.RetainedReleaseCount, record.LegacyRetainedCount), time.Now()))
	}
}

func (s *Set) storeList(list releaseList) {
	if !slices.Equal(s.list.Load().list, list) {
		s.list.Store(newListIndex(list))
		s.listChanged.Notify()
	}
}

func (s *Set) saveList(context.Context) error {
	if !s.isListLoaded.Load() {
		return nil
	}
	encoded, err := s.list.Load().list.marshal(*s.inherited.Load())
	if err != nil {
		return err
	}
	return durable.WriteFile(s.listPath, encoded, 0o600)
}

// runMaintenance calls task after each notification of signal, and repeats it after a failure.
func (s *Set) runMaintenance(ctx context.Context, signal wakeup.Signal, description string, task func(context.Context) error) {
	hasFailed := false
	retry := time.AfterFunc(passInterval, signal.Notify)
	defer retry.Stop()
	for retry.Stop(); signal.Wait(ctx); {
		err := task(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			s.config.Logger.Warn("maintenance failed; retrying", "task", description, "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			retry.Reset(passInterval)
		}
		s.config.OnChange() // The report has the held releases and the free space.
	}
}

// Apply leaves exactly the replicas that channels need, and tells the engine what else to keep.
// The releases of channels are from the state that Run has passed to the caller.
func (s *Set) Apply(ctx context.Context, channels []Channel) *Plan {
	s.applyMutex.Lock()
	defer s.applyMutex.Unlock()
	s.requestedReleases = slices.DeleteFunc(s.requestedReleases, func(requested requestedRelease) bool {
		entry := s.list.Load().committedByID[requested.id]
		return entry == nil || s.isUnretained[entry.ManifestDigest]
	})
	inputs := decisionInputs{
		state: s.state, channels: channels, list: s.list.Load().list, index: s.list.Load(), inherited: *s.inherited.Load(), statuses: map[manifest.Digest]Status{},
		now: time.Now(), basePinDuration: s.config.BasePinDuration, servesRetained: s.config.FindRetained != nil, requestedReleases: s.requestedReleases,
		retained: s.retained, isOrigin: s.config.IsOrigin, hasRetentionLimit: s.config.RetainedReleaseCount > 0, followsChannel: s.config.FollowsChannel,
	}
	for id, closing := range s.closing {
		if wakeup.IsClosed(closing.done) {
			delete(s.closing, id)
			s.collectedAt = time.Time{}
		}
	}
	needed, replicas := inputs.selectGoals(), map[manifest.Digest]*replica{}
	for id, running := range s.replicas {
		status := running.getStatus()
		if goal, isNeeded := needed[id]; isNeeded && goal.isRetained == status.isRetained {
			replicas[id], inputs.statuses[id] = running, status
		} else {
			s.closing[id] = running
			running.cancel()
		}
	}
	if completed := inputs.listNewlyComplete(); len(completed) > 0 {
		s.storeList(inputs.list.markComplete(completed))
	}
	inputs.isAnyClosing = len(s.closing) > 0
	if s.isCaughtUp && s.isListLoaded.Load() {
		s.setPolicy(inputs.buildPolicy())
		s.requestCollection(&inputs)
	}

	goals, deltas, contents := inputs.selectGoals(), map[manifest.Digest]delta.Release{}, s.state.IndexContents()
	for id := range s.closing {
		if previous, isShared := s.deltas[id]; isShared {
			deltas[id] = delta.Release{Bases: previous.Bases} // Its last transfers would otherwise be plain pieces.
		}
	}
	for id, goal := range goals {
		if goal.isRetained && !goal.offersDeltas {
			continue
		}
		mayTransfer, wasComplete := !goal.Mode.isPaused(), inputs.statuses[id].wasComplete()
		deltas[id] = delta.Release{Bases: contents.ListDeltaBases(&goal.Release), IsDownloading: mayTransfer && !wasComplete, IsSeeding: mayTransfer && wasComplete}
	}
	s.deltas = deltas
	s.config.Deltas.SetReleases(deltas)
	hasUploadChanged := s.hasUploadChanged.Swap(false)
	for id, goal := range goals {
		if replicas[id] == nil {
			replicas[id] = s.startReplica(ctx, id, goal)
		}
		// A replica without its manifest reads the disk again, since an error may have ended.
		// A retained one never has a layout, and checks for lost pieces.
		if replicas[id].setGoal(goal); hasUploadChanged || !inputs.statuses[id].hasLayout {
			replicas[id].wake.Notify()
		}
	}
	s.replicas = replicas
	plan := &Plan{State: s.state, IsCaughtUp: s.isCaughtUp, replicas: replicas, config: &s.config, channels: channels, list: inputs.list, index: inputs.index, isUnretained: s.isUnretained, retained: s.retained}
	if s.plan.Store(plan); s.applied != nil {
		close(s.applied)
		s.applied = nil
	}
	return plan
}

// WaitForApply returns true once a call of Apply that starts after this one has ended, and false if ctx ends first.
func (s *Set) WaitForApply(ctx context.Context) bool {
	s.applyMutex.Lock()
	if s.applied == nil {
		s.applied = make(chan struct{})
	}
	applied := s.applied
	s.applyMutex.Unlock()
	s.Wake()
	select {
	case <-applied:
		return true
	case <-ctx.Done():
		return false
	}
}

// setPolicy lets the releases that did not fit try again if the policy has changed.
func (s *Set) setPolicy(policy retention.Policy) {
	if s.policy != nil && slices.Equal(policy.Entries, s.policy.Entries) && policy.CacheDeadline.Equal(s.policy.CacheDeadline) && policy.NextReleaseBytes == s.policy.NextReleaseBytes {
		return
	}
	s.policy, s.isUnretained, s.collectedAt = &policy, selectUnretained(policy), time.Time{}
	s.config.Engine.SetPolicy(policy)
	for _, running := range s.replicas {
		if status := running.getStatus(); !status.wasComplete() || status.diskError != nil {
			running.retry.Notify()
		}
	}
}

// requestCollection does so only if it may delete more than the last one, since a collection visits every stored piece.
func (s *Set) requestCollection(inputs *decisionInputs) {
	isDue := inputs.now.Sub(s.collectedAt) >= passInterval
	for _, status := range inputs.statuses {
		isDue = isDue || status.completedAt.After(s.collectedAt) // It no longer copies from another release.
	}
	if isDue {
		s.collectedAt = inputs.now
		s.collection.Notify()
	}
}

func (s *Set) startReplica(ctx context.Context, id manifest.Digest, goal Goal) *replica {
	r := &replica{
		config: &s.config, id: id, logger: s.config.Logger.With("release_id", id.String()), onChange: s.Wake,
		wake: wakeup.NewSignal(), retry: wakeup.NewSignal(), done: make(chan struct{}), status: Status{Goal: goal},
	}
	ctx, r.cancel = context.WithCancel(ctx)
	predecessor := s.closing[id]
	s.workers.Go(func() {
		defer s.Wake()
		defer close(r.done)
		if predecessor != nil {
			<-predecessor.done
		}
		if goal.isRetained {
			r.serveRetained(ctx)
		} else {
			r.run(ctx)
		}
	})
	return r
}
