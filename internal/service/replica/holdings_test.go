package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/retention"
	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/replica/replicapb"
)

func listNames(releases []record.Release) (names []string) {
	for _, release := range releases {
		names = append(names, release.Name)
	}
	return names
}

func TestMissedCheckpointsDisplaceNoActivatedRelease(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	channel := f.state.Channels["a"]
	for index := range 4 {
		name := fmt.Sprint("checkpoint ", index)
		f.state.Position.Sequence++
		channel.Staged = &record.Release{Name: name, ManifestDigest: computeID(name), Position: f.state.Position}
		channel.Recent = slices.Insert(channel.Recent, 0, *channel.Staged)
		channel.Recent[0].IsOnlyStaged = true
	}
	require.Equal(t, []string{"v2", "v1", "checkpoint 3", "checkpoint 2"}, listNames(f.list.addChannel("a", channel, 2, f.now).listNewest("a", 2)))
}

func TestRollbackReleaseOfAServerDoesNotOutlastTheNextSwitch(t *testing.T) {
	f := newDecisionFixture("a")
	listLasting := func() (names []string) {
		plan := &Plan{State: f.state, config: &Config{RetainedReleaseCount: 2}, channels: f.channels, list: f.list}
		for _, holding := range plan.ListRetained() {
			if holding.IsLasting {
				names = append(names, holding.Name)
			}
		}
		return names
	}
	f.rollOutReleases("a", "v1", "v2", "v3")
	require.Equal(t, []string{"v3", "v2"}, listLasting())
	f.publishRelease("a", "v4")
	require.Equal(t, []string{"v3"}, listLasting())
}

func TestReportOmitsADisplacedReleaseBeforeItIsDeleted(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2", "v3")
	stored := []manifest.Digest{computeID("manifest of v1"), computeID("manifest of v2"), computeID("unknown")}
	plan := &Plan{isUnretained: selectUnretained(f.buildPolicy())}
	require.Equal(t, stored[1:], plan.OmitUnretained(slices.Clone(stored)))
}

func TestListAdoptsOnlyOlderReleasesThatTheRecordBinds(t *testing.T) {
	newHolding := func(name string, sequence uint64) Holding {
		return Holding{Channel: "a", Release: record.Release{Name: name, ManifestDigest: computeID(name), Position: record.Position{Sequence: sequence}}}
	}
	older, unbound, later := newHolding("older", 1), newHolding("unbound", 2), newHolding("later", 9)
	state := record.State{Channels: map[string]record.Channel{"a": {Recent: []record.Release{newHolding("recent", 5).Release}}}}
	state.Names = state.Names.Bind("a", older.Release).Bind("a", later.Release)
	require.Equal(t, []string{"older"}, listNames(releaseList{}.addHoldings([]Holding{older, unbound, later, older}, state).listNewest("a", 8)))
}

func TestUploadEvictsNoCacheThatACommittedReleaseHasYetToReuse(t *testing.T) {
	f := newDecisionFixture("a", "b")
	f.announceUpload("b", "upload")
	f.stageRelease("a", "checkpoint")
	f.stageRelease("a", "successor")
	planEviction := func() error {
		_, err := retention.PlanEviction(retention.State{
			Releases:    []retention.Release{{Priority: f.getPriority("upload"), IsOpen: true}, {Priority: f.getPriority("checkpoint")}},
			Allocations: []retention.Allocation{{Owners: []int{0}, Reserved: retention.Space{Bytes: 1}}, {Owners: []int{1}, Stored: retention.Space{Bytes: 1}}},
		}, 0)
		return err
	}
	require.ErrorIs(t, planEviction(), retention.ErrDiskFull)
	f.completeRelease("successor")
	require.NoError(t, planEviction())
}

func TestStagingAnOldReleaseAgainDisplacesNoActivatedRelease(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2", "v3")
	f.stageRelease("a", "v1")
	require.Equal(t, []string{"v3", "v2", "v1"}, listNames(f.list.listNewest("a", 2)))
	f.stageRelease("a", "v2")
	f.stageRelease("a", "first")
	f.stageRelease("a", "second")
	require.Equal(t, []string{"v3", "v2", "second", "first"}, listNames(f.list.listNewest("a", 2)))
}

func TestActivationOfAnEarlierPublicationExpiresNoUpload(t *testing.T) {
	f := newDecisionFixture("a")
	f.announceUpload("a", "checkpoint")
	reservation := f.state.Position
	f.announceUpload("a", "final")
	f.applyRecord("a", "checkpoint", func(channel *record.Channel, release *record.Release) {
		*channel, release.SelectedPosition = record.Channel{Staged: release}, reservation
	})
	f.completeRelease("checkpoint")
	f.applyRecord("a", "", func(channel *record.Channel, _ *record.Release) { channel.Staged.SelectedPosition = f.state.Position })
	f.requireClasses(t, map[string]retention.Class{"final": retention.ClassCache})
	require.Equal(t, startTime.Add(-cacheLifetime), f.buildPolicy().CacheDeadline)
}

func TestLeaseKeepsADisplacedReleaseUntilItEnds(t *testing.T) {
	f, leases, digest := newDecisionFixture("a"), &leaseTable{}, computeID("manifest of v1")
	f.rollOutReleases("a", "v1", "v2")
	plan := &Plan{State: f.state, config: &Config{}, channels: slices.Clone(f.channels), list: f.list}
	request := &replicapb.RetentionLease{ManifestDigests: [][]byte{digest[:]}}
	f.rollOutReleases("a", "v3")
	isRetained := func(delay time.Duration) bool {
		return slices.Contains(leases.addLeasedReleases(f.channels, f.now.Add(delay))[0].RetainedIDs, computeID("v1"))
	}
	require.True(t, leases.grantLease(request, plan.ListRetained(), f.now))
	require.True(t, isRetained(LeaseDuration))
	require.False(t, isRetained(LeaseDuration+time.Second))

	require.True(t, leases.grantLease(request, plan.ListRetained(), f.now))
	require.False(t, leases.grantLease(&replicapb.RetentionLease{}, plan.ListRetained(), f.now))
	require.False(t, isRetained(0))
}

func TestOnlyTheLeaseOfARollbackPinsItsRelease(t *testing.T) {
	for pins, expected := range map[bool]retention.Class{true: retention.ClassPinned, false: retention.ClassRollback} {
		f, leases := newDecisionFixture("a"), &leaseTable{}
		f.rollOutReleases("a", "v1", "v2")
		plan := &Plan{State: f.state, config: &Config{}, channels: f.channels, list: f.list}
		require.True(t, leases.grantLease(newLeaseRequest(1, pins, computeID("manifest of v1")), plan.ListRetained(), f.now))
		f.channels = leases.addLeasedReleases(f.channels, f.now)
		policy := f.buildPolicy()
		require.Equal(t, expected, policy.GetPriority(computeID("v1")).Class)
	}
}

func TestReleaseThatAnOriginRefillsIsServedBeyondTheLimit(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	channel, set, digest := f.getChannel("a"), NewSet(Config{}), computeID("manifest of v1")
	for index := range maxServedRetainedCount {
		channel.RetainedIDs = slices.Insert(channel.RetainedIDs, 0, computeID(fmt.Sprint("newer", index)))
	}
	f.servesRetained = true
	require.NotContains(t, f.selectGoals(), computeID("v1"))
	set.serveRequestedRelease(&Plan{config: &Config{}, channels: f.channels, list: f.list}, digest[:])
	f.requestedReleases = set.requestedReleases
	require.Contains(t, f.selectGoals(), computeID("v1"))
}

func TestListAdoptsTheActivationOfAReleaseThatWasStagedAgain(t *testing.T) {
	activated := Holding{Channel: "a", Release: record.Release{Name: "v1", ManifestDigest: computeID("v1"), Position: record.Position{Sequence: 1}}}
	staged := activated
	staged.isOnlyStaged, staged.Position.Sequence = true, 2
	state := record.State{Channels: map[string]record.Channel{"a": {Recent: []record.Release{{Position: record.Position{Sequence: 3}}}}}}
	state.Names = state.Names.Bind("a", activated.Release)
	require.Len(t, releaseList{}.addHoldings([]Holding{staged, activated}, state), 2)
}

func TestCacheDoesNotAgeBeforeTheFirstReleaseOfANewHistory(t *testing.T) {
	f := newDecisionFixture("a")
	f.withdrawUploads("a")
	require.Equal(t, time.Unix(0, 0), f.buildPolicy().CacheDeadline)
}

func TestListRanksTheCheckpointsOfAVersion3RecordAsStaged(t *testing.T) {
	active := record.Release{Name: "v1", ManifestDigest: computeID("v1"), Position: record.Position{Sequence: 1}}
	checkpoint := record.Release{Name: "c1", ManifestDigest: computeID("c1"), Position: record.Position{Sequence: 2}}
	list := releaseList{}.addChannel("a", record.Channel{Active: &active, Recent: []record.Release{checkpoint, active}}, 1, startTime)
	require.Equal(t, []record.Release{active, checkpoint}, list.listNewest("a", 1))
}

func TestListCorrectsACheckpointThatItTookForActivated(t *testing.T) {
	checkpoint := record.Release{Name: "c1", ManifestDigest: computeID("c1"), Position: record.Position{Sequence: 1}}
	active := record.Release{Name: "v2", ManifestDigest: computeID("v2"), Position: record.Position{Sequence: 2}}
	state := record.State{Channels: map[string]record.Channel{"a": {Active: &active, Recent: []record.Release{active, checkpoint}}}}
	list := releaseList{}.addChannel("a", state.GetChannel("a"), 2, startTime)
	state = markOnlyStaged(state, []Holding{{Channel: "a", Release: checkpoint, isOnlyStaged: true}, {Channel: "a", Release: active, isOnlyStaged: true}})
	list = list.addChannel("a", state.GetChannel("a"), 2, startTime)
	require.Len(t, list, 2)
	require.False(t, list[0].isOnlyStaged)
	require.True(t, list[1].isOnlyStaged)
}

func TestDiscardedReleasesRankBelowAllOthers(t *testing.T) {
	f := newDecisionFixture("a")
	var selected, all record.NameTable
	for _, name := range []string{"v1", "v2", "x1", "x2", "x3", "x4"} {
		if all = all.Bind("a", *f.publishRelease("a", name)); name[0] == 'v' {
			selected = all
		}
	}
	markers := all.MarkDiscarded(selected, nil, record.Position{Epoch: 1, Sequence: 1}).IndexDiscardMarkers()
	listRetained := func() []string { return listNames(f.list.markDiscarded(markers).listNewest("a", 3)) }
	require.Equal(t, []string{"v2", "v1", "x4", "x3", "x2"}, listRetained())

	f.state.Position = record.Position{Epoch: 1, Sequence: 1}
	f.publishRelease("a", "x1")
	require.Equal(t, []string{"x1", "v2", "v1", "x4", "x3", "x2"}, listRetained(), "a rollback selects a discarded release")
	f.publishRelease("a", "v3")
	f.publishRelease("a", "v4")
	require.Equal(t, []string{"v4", "v3", "x1"}, listRetained())
}

func TestDiscardedReleaseExpiresOnlyByCommitsAfterTheRecovery(t *testing.T) {
	f := newDecisionFixture("a")
	discarded := *f.publishRelease("a", "x")
	f.state.Position = record.Position{Epoch: 1}
	var selected record.NameTable
	for _, name := range []string{"v1", "v2", "v3"} {
		selected = selected.Bind("a", *f.publishRelease("a", name))
	}
	f.state.Position = record.Position{Epoch: 2, Sequence: 1}
	markers := selected.Bind("a", discarded).MarkDiscarded(selected, nil, f.state.Position).IndexDiscardMarkers()
	listRetained := func() []string { return listNames(f.list.markDiscarded(markers).listNewest("a", 2)) }
	moved := *f.state.Channels["a"].Active
	moved.Position, moved.ContinuedPosition = f.state.Position, moved.Position
	f.list = f.list.addChannel("a", record.Channel{Active: &moved}, 2, f.now)
	require.Equal(t, []string{"v3", "v2", "x"}, listRetained())
	f.publishRelease("a", "v4")
	require.Equal(t, []string{"v4", "v3", "x"}, listRetained())
	f.publishRelease("a", "v5")
	require.Equal(t, []string{"v5", "v4"}, listRetained())
}

func TestDiscardedRollbackLeavesTheRanksOfTheSelectedHistory(t *testing.T) {
	for target, expected := range map[string][]string{"v1": {"v4", "v3", "v2", "v1"}, "v2": {"v4", "v3", "v2"}} {
		f := newDecisionFixture("a")
		var recent []record.Release
		for _, name := range []string{"v1", "v2", "v3", "v4"} {
			recent = slices.Insert(recent, 0, *f.publishRelease("a", name))
			f.state.Names = f.state.Names.Bind("a", recent[0])
		}
		selected := &record.Record{State: f.state.Clone()}
		f.state.Position = record.Position{Epoch: 1}
		f.publishRelease("a", target)
		markers := f.state.Names.MarkDiscardedSelections(selected, &record.Record{State: f.state}, record.Position{Epoch: 2, Sequence: 1}).IndexDiscardMarkers()
		list := f.list.markDiscarded(markers).addChannel("a", record.Channel{Active: &recent[0], Recent: recent[:3]}, 3, f.now).markDiscarded(markers)
		require.Equal(t, expected, listNames(list.listNewest("a", 3)), "rollback to %s", target)
	}
}

func TestDeletedReleaseNoLongerCountsAsOnceComplete(t *testing.T) {
	list := releaseList{{wasComplete: true}, {wasComplete: true}}
	list[0].ManifestDigest, list[1].ManifestDigest = computeID("deleted"), computeID("stored")
	list = list.markDeleted(computeID("deleted"))
	require.False(t, list[0].wasComplete)
	require.True(t, list[1].wasComplete)
}

func TestRequestForAServedReleaseDisplacesNoOther(t *testing.T) {
	f, set := newDecisionFixture("a"), NewSet(Config{})
	served := map[manifest.Digest]*replica{}
	for index := range maxRequestedPieceCount/pieceset.MaxPieceCount + 1 {
		name := fmt.Sprint("v", index)
		if f.rollOutReleases("a", name); index > 0 {
			served[computeID(name)] = &replica{}
		}
	}
	for index := range maxRequestedPieceCount/pieceset.MaxPieceCount + 1 {
		digest := computeID(fmt.Sprint("manifest of v", index))
		set.serveRequestedRelease(&Plan{config: &Config{}, channels: f.channels, list: f.list, replicas: served}, digest[:])
	}
	require.Equal(t, []requestedRelease{{computeID("v0"), pieceset.MaxPieceCount}}, set.requestedReleases)
}

// sizedPieces is a RetainedPieces that only knows its number of pieces.
type sizedPieces struct {
	RetainedPieces

	pieceCount int
}

func (p sizedPieces) ListEncodedCuts() (pieceSizes, extentPieces []int32) {
	return make([]int32, p.pieceCount), nil
}

func TestRequestedReleasesAreLimitedByTheirPieces(t *testing.T) {
	const releaseCount = 20
	for pieceCount, expectedCount := range map[int]int{60_000: releaseCount, pieceset.MaxPieceCount: 8} {
		f, set := newDecisionFixture("a"), NewSet(Config{FindRetained: func(manifest.Digest) RetainedPieces { return sizedPieces{pieceCount: pieceCount} }})
		for index := range releaseCount {
			f.rollOutReleases("a", fmt.Sprint("v", index))
			digest := computeID(fmt.Sprint("manifest of v", index))
			set.serveRequestedRelease(&Plan{config: &Config{}, channels: f.channels, list: f.list}, digest[:])
		}
		require.Len(t, set.requestedReleases, expectedCount)
		require.Equal(t, computeID(fmt.Sprint("v", releaseCount-1)), set.requestedReleases[0].id)
	}
}

func TestPendingSwitchDisplacesTheOldestReleaseUnlessThatIsActive(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2")
	f.stageRelease("a", "fix")
	listDisplaced := func(retainedIDs ...manifest.Digest) (names []string) {
		channel := Channel{Name: "a", Pending: f.state.GetChannel("a").Staged, RetainedIDs: retainedIDs}
		for _, holding := range (&Plan{State: f.state, config: &Config{RetainedReleaseCount: 2}, channels: []Channel{channel}, list: f.list}).ListRetained() {
			if !holding.isNeeded {
				names = append(names, holding.Name)
			}
		}
		return names
	}
	require.Equal(t, []string{"v1"}, listDisplaced(computeID("v2"), computeID("v1")))
	require.Empty(t, listDisplaced(computeID("v1"), computeID("v2")), "a failed canary ranks the active release last")
}

func TestRestoredSelectionTimeHasAMonotonicReading(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1")
	f.list[0].selectedAt = time.Unix(1000, 0)
	encoded, err := f.list.marshal(inheritedReleases{})
	require.NoError(t, err)
	list, _, err := parseList(encoded, time.Now())
	require.NoError(t, err)
	require.True(t, f.list[0].selectedAt.Equal(list[0].selectedAt))
	require.Contains(t, list[0].selectedAt.String(), " m=", "a comparison with a later time would follow the wall clock")
}
