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
)

func TestReportOmitsADisplacedReleaseBeforeItIsDeleted(t *testing.T) {
	f := newDecisionFixture("a")
	f.rollOutReleases("a", "v1", "v2", "v3")
	stored := []manifest.Digest{computeID("manifest of v1"), computeID("manifest of v2"), computeID("unknown")}
	plan := &Plan{isUnretained: selectUnretained(f.buildPolicy())}
	require.Equal(t, stored[1:], plan.OmitUnretained(slices.Clone(stored)))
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

func TestCacheDoesNotAgeBeforeTheFirstReleaseOfANewHistory(t *testing.T) {
	f := newDecisionFixture("a")
	f.withdrawUploads("a")
	require.Equal(t, time.Unix(0, 0), f.buildPolicy().CacheDeadline)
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
