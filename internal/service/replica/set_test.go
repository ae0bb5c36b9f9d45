package replica

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/retention"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/exchange"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeEngine holds every piece. A copy is complete once it has its manifest.
type fakeEngine struct {
	documents sync.Map // []byte by digest
	upload    atomic.Pointer[Upload]
	policy    atomic.Pointer[retention.Policy]
	openError atomic.Pointer[error]
	// closeGate blocks Close while a test holds it.
	closeGate                  sync.Mutex
	openCount, collectionCount atomic.Int64
}

func (e *fakeEngine) LoadDocument(release *record.Release) []byte {
	stored, _ := e.documents.Load(release.ManifestDigest)
	encoded, _ := stored.([]byte)
	return encoded
}

func (e *fakeEngine) OpenDraft(_ context.Context, draft *manifest.Draft, _ func()) (Pieces, error) {
	if err := e.openError.Load(); err != nil {
		return nil, *err
	}
	e.openCount.Add(1)
	return &fakePieces{draft: draft, engine: e}, nil
}

func (e *fakeEngine) OpenRelease(ctx context.Context, _ manifest.Digest, _ *manifest.Manifest, onChange func()) (Pieces, error) {
	return e.OpenDraft(ctx, nil, onChange)
}

func (e *fakeEngine) FindUpload(*record.Release) *Upload { return e.upload.Load() }
func (e *fakeEngine) SetPolicy(policy retention.Policy)  { e.policy.Store(&policy) }

func (e *fakeEngine) ListReleases() (digests []manifest.Digest, _ error) {
	for digest := range e.documents.Range {
		digests = append(digests, digest.(manifest.Digest))
	}
	return digests, nil
}

func (e *fakeEngine) Collect(context.Context) error {
	e.collectionCount.Add(1)
	return nil
}

type fakePieces struct {
	Pieces

	engine     *fakeEngine
	draft      *manifest.Draft
	hashes     atomic.Pointer[[]manifest.Digest]
	since      atomic.Pointer[time.Time]
	isComplete atomic.Bool
}

func (p *fakePieces) RequireRehash(since time.Time) { p.since.Store(&since) }
func (p *fakePieces) GetProgress() Progress         { return Progress{IsComplete: p.isComplete.Load()} }
func (p *fakePieces) LearnHashes(_ context.Context, knownCount int) {
	p.hashes.Store(new(p.draft.Layout.ListExtentHashes()[:knownCount]))
}
func (*fakePieces) FindReusablePieces(context.Context)  {}
func (*fakePieces) TakeChanges() (acquired, lost []int) { return nil, nil }

func (p *fakePieces) Persist(release *manifest.Manifest) error {
	p.isComplete.Store(release != nil)
	return nil
}

func (p *fakePieces) Close() error {
	p.engine.closeGate.Lock()
	defer p.engine.closeGate.Unlock()
	return nil
}

// setFixture is a Set without peers, which follows the default channel as an origin does.
type setFixture struct {
	t           *testing.T
	engine      fakeEngine
	config      Config
	credentials *credentialstest.Fleet
	caughtUp    chan struct{}
	position    record.Position // of the next record

	set  *Set
	plan atomic.Pointer[Plan]
	stop func()
}

func startSetFixture(t *testing.T) *setFixture {
	t.Helper()
	f := &setFixture{t: t, credentials: credentialstest.NewFleet(t), caughtUp: make(chan struct{}), position: record.Position{Generation: 1, Sequence: 1}}
	f.config = Config{
		Engine: &f.engine, StateDirectory: t.TempDir(), CaughtUp: f.caughtUp, OnChange: func() {}, Logger: slog.New(slog.DiscardHandler), RetainedReleaseCount: 12,
	}
	f.startWithEmptyLedger()
	t.Cleanup(func() { f.stop() })
	return f
}

func (f *setFixture) startWithEmptyLedger() {
	var err error
	f.config.Ledger, err = record.OpenLedger(f.t.TempDir(), f.credentials.Node)
	require.NoError(f.t, err)
	f.config.Exchange = exchange.New(exchange.Config{Self: topology.Member{Name: "self"}, Logger: f.config.Logger})
	f.config.Deltas = delta.New(delta.Config{StateDirectory: f.config.StateDirectory, Exchange: f.config.Exchange, Logger: f.config.Logger})
	f.set = NewSet(f.config)
	f.plan.Store(&Plan{})
	ctx, cancel := context.WithCancel(context.Background())
	var workers sync.WaitGroup
	workers.Go(func() { assert.NoError(f.t, f.config.Exchange.Run(ctx)) })
	workers.Go(func() { f.config.Deltas.Run(ctx) })
	workers.Go(func() {
		f.set.Run(ctx, func(ctx context.Context, state record.State) {
			f.plan.Store(f.set.Apply(ctx, []Channel{newTestChannel(state)}))
		})
	})
	f.stop = func() {
		cancel()
		workers.Wait()
	}
}

func newTestChannel(state record.State) Channel {
	channel := state.GetChannel(record.DefaultChannel)
	return Channel{Name: record.DefaultChannel, Releases: channel.ListReleases(), Pending: channel.Active}
}

func (f *setFixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	require.Eventually(f.t, condition, time.Minute, time.Millisecond, description)
}

// describeDocument returns the release that the next record names by its manifest or draft.
func (f *setFixture) describeDocument(name string, encoded []byte) *record.Release {
	return &record.Release{Name: name, ManifestDigest: manifest.ComputeDigest(encoded), ManifestSize: int64(len(encoded)), Position: f.position, SelectedPosition: f.position}
}

// storeRelease gives the engine the manifest of a new release.
func (f *setFixture) storeRelease(name string) *record.Release {
	encoded := (&manifest.Manifest{Files: []manifest.File{{Path: name}}}).Marshal()
	f.engine.documents.Store(manifest.ComputeDigest(encoded), encoded)
	return f.describeDocument(name, encoded)
}

// applyRecord returns once the Set has planned a record with channel.
func (f *setFixture) applyRecord(channel record.Channel) {
	state := record.State{Position: f.position, Action: record.ActionPublish, Operator: "test", Channels: map[string]record.Channel{record.DefaultChannel: channel}}
	signed, err := record.Sign(f.credentials.Operator, state)
	require.NoError(f.t, err)
	_, err = f.config.Ledger.Accept(signed.Envelope)
	require.NoError(f.t, err)
	f.waitUntil("the record is applied", func() bool { return f.plan.Load().State.Position == state.Position })
	f.position.Sequence++
}

func (f *setFixture) getReport() fleetstatus.ReleaseReport {
	plan := f.plan.Load()
	return plan.DescribeChannel(newTestChannel(plan.State)).Releases[0]
}

func (f *setFixture) waitForState(expected fleetstatus.State) {
	f.t.Helper()
	f.waitUntil("the first release is "+string(expected), func() bool { return f.getReport().State == expected })
}

func (f *setFixture) waitForPieces(release *record.Release) *fakePieces {
	f.waitUntil("the release is open", func() bool { return f.plan.Load().GetStatus(release.GetID()).Pieces != nil })
	return f.plan.Load().GetStatus(release.GetID()).Pieces.(*fakePieces)
}

// announceDraft returns once the engine has learned knownCount of hashes, each of which is a segment.
func (f *setFixture) announceDraft(hashes []manifest.Digest, knownCount int) (announced *record.Release, encodedManifest []byte) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(f.t, err)
	layout := &manifest.Manifest{Files: []manifest.File{{Path: "file", Size: 2, Pieces: []int32{0, 1}}}, Pieces: []manifest.Piece{{Size: 1}, {Size: 1}}}
	upload := &Upload{EncodedDraft: manifest.MarshalDraft(layout, []int{1, 1}, publicKey)}
	upload.Draft, err = manifest.ParseDraft(upload.EncodedDraft)
	require.NoError(f.t, err)
	for index := range knownCount {
		require.NoError(f.t, upload.Draft.AddSegment(index, upload.Draft.SignSegment(privateKey, index, hashes[index:index+1])))
	}
	f.engine.upload.Store(upload)
	announced = f.describeDocument("v1", upload.EncodedDraft)
	announced.IsDraft = true
	f.applyRecord(record.Channel{Publications: []record.Publication{{ReleaseName: "v1", Position: f.position, RenewedPosition: f.position, Upload: announced}}})
	pieces := f.waitForPieces(announced)
	f.waitUntil("the hashes are learned", func() bool { return pieces.hashes.Load() != nil && len(*pieces.hashes.Load()) == knownCount })
	built, err := manifest.Build(layout, hashes)
	require.NoError(f.t, err)
	return announced, built.Marshal()
}

func (f *setFixture) commitDraft(announced *record.Release, encodedManifest []byte) {
	committed := f.describeDocument(announced.Name, encodedManifest)
	committed.DraftDigest = announced.GetID()
	f.applyRecord(record.Channel{Active: committed})
}

func TestCommitBuildsTheManifestAndKeepsTheDraftOpen(t *testing.T) {
	f := startSetFixture(t)
	f.commitDraft(f.announceDraft([]manifest.Digest{{1}, {2}}, 2))
	f.waitForState(fleetstatus.StateStaged)
	require.EqualValues(t, 1, f.engine.openCount.Load())
}

func TestManifestSuppliesTheHashesOfMissingSegments(t *testing.T) {
	f, hashes := startSetFixture(t), []manifest.Digest{{1}, {2}}
	announced, encoded := f.announceDraft(hashes, 1)
	f.engine.documents.Store(manifest.ComputeDigest(encoded), encoded)
	f.commitDraft(announced, encoded)
	f.waitForState(fleetstatus.StateStaged)
	require.Equal(t, hashes, *f.waitForPieces(announced).hashes.Load())
	require.EqualValues(t, 1, f.engine.openCount.Load())
}

func TestManifestThatContradictsItsDraftIsRefused(t *testing.T) {
	f := startSetFixture(t)
	announced, _ := f.announceDraft([]manifest.Digest{{1}, {2}}, 2)
	f.commitDraft(announced, f.engine.LoadDocument(f.storeRelease("other")))
	f.waitForState(fleetstatus.StateFailed)
}

func TestNothingIsDeletedBeforeTheNodeHasCaughtUp(t *testing.T) {
	f := startSetFixture(t)
	for _, name := range []string{"v1", "v2"} {
		f.applyRecord(record.Channel{Active: f.storeRelease(name)})
		f.waitForState(fleetstatus.StateStaged)
	}
	require.Nil(t, f.engine.policy.Load())
	require.Zero(t, f.engine.collectionCount.Load())

	close(f.caughtUp)
	f.waitUntil("v1 is collected", func() bool {
		return f.engine.policy.Load().GetPriority(f.storeRelease("v1").GetID()).Class == retention.ClassExpired && f.engine.collectionCount.Load() > 0
	})
}

func TestRollbackDoesNotWaitForTheLastSyncOfAnotherRelease(t *testing.T) {
	f := startSetFixture(t)
	f.applyRecord(record.Channel{Active: f.storeRelease("v2")})
	f.waitForState(fleetstatus.StateStaged)
	f.engine.closeGate.Lock()
	defer f.engine.closeGate.Unlock()

	commandTime, rollback := time.Now(), f.storeRelease("v1")
	rollback.IsRollback = true
	f.applyRecord(record.Channel{Active: rollback})
	f.waitForState(fleetstatus.StateStaged)
	require.WithinRange(t, *f.waitForPieces(rollback).since.Load(), commandTime, time.Now())
}

func TestFailedOpenIsReportedAndRepeated(t *testing.T) {
	f := startSetFixture(t)
	f.engine.openError.Store(new(error(syscall.EIO)))
	f.applyRecord(record.Channel{Active: f.storeRelease("v1")})
	f.waitUntil("the error is reported", func() bool { return f.getReport().Reason == syscall.EIO.Error() })
	f.engine.openError.Store(nil)
	f.waitForState(fleetstatus.StateStaged)
}

func TestListOfReleasesOutlastsTheLedgerAndAReadError(t *testing.T) {
	f := startSetFixture(t)
	var active *record.Release
	for index := range 14 {
		active = f.storeRelease(fmt.Sprint("v", index))
		f.applyRecord(record.Channel{Active: active})
	}
	f.stop()
	// A directory in place of the file makes each read fail.
	path := filepath.Join(f.config.StateDirectory, listFileName)
	require.NoError(t, os.Rename(path, path+".saved"))
	require.NoError(t, os.Mkdir(path, 0o700))
	close(f.caughtUp)
	f.startWithEmptyLedger()
	f.applyRecord(record.Channel{Active: active})
	f.waitForState(fleetstatus.StateStaged)
	require.Nil(t, f.engine.policy.Load())

	require.NoError(t, unix.Renameat2(unix.AT_FDCWD, path+".saved", unix.AT_FDCWD, path, unix.RENAME_EXCHANGE))
	f.set.Wake()
	f.waitUntil("the list is loaded", func() bool { return f.engine.policy.Load() != nil })
	committed := slices.Collect(f.set.IterateCommitted(record.DefaultChannel))
	require.Len(t, committed, 14)
	require.Equal(t, []string{"v13", "v0"}, []string{committed[0].Name, committed[13].Name})
}

func TestProgressOfAnUploadStartsNoCollection(t *testing.T) {
	f, startedAt := startSetFixture(t), time.Now()
	f.announceDraft([]manifest.Digest{{1}, {2}}, 1)
	close(f.caughtUp)
	for range 100 {
		previous := f.plan.Load()
		f.set.NotifyUploadChanged()
		f.waitUntil("a pass has run", func() bool { return f.plan.Load() != previous })
	}
	require.LessOrEqual(t, f.engine.collectionCount.Load(), 1+int64(time.Since(startedAt)/passInterval))
}

func TestPassGapGrowsWithTheDownloadCount(t *testing.T) {
	downloading := Status{Goal: Goal{Mode: ModeDownload}}
	for _, test := range []struct {
		name         string
		replicaCount int
		status       Status
		expectedGap  time.Duration
	}{
		{"100 downloads", 100, downloading, 0},
		{"400 downloads", 400, downloading, 820 * time.Millisecond},
		{"400 stalled downloads", 400, Status{Goal: downloading.Goal, isStalled: true}, 820 * time.Millisecond},
		{"1,000 downloads", 1000, downloading, time.Second},
		{"400 complete releases", 400, Status{Goal: downloading.Goal, completedAt: time.Unix(1, 0)}, 20 * time.Millisecond},
		{"400 paused downloads", 400, Status{Goal: Goal{Mode: ModePaused}}, 20 * time.Millisecond},
		{"400 retained releases", 400, Status{Goal: Goal{isRetained: true}}, 20 * time.Millisecond},
	} {
		set := &Set{replicas: map[manifest.Digest]*replica{}}
		for index := range test.replicaCount {
			set.replicas[manifest.ComputeDigest(fmt.Append(nil, index))] = &replica{status: test.status}
		}
		assert.Equal(t, test.expectedGap, set.computePassGap(), test.name)
	}
}
