package pull

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/replica"
)

func TestSourcesWidenWithEachStall(t *testing.T) {
	digest, location := manifest.Digest{1}, topology.Location{Site: "ams", Rack: "r1"}
	members := []topology.Member{
		{Name: "same-rack", Location: location},
		{Name: "same-site", Location: topology.Location{Site: "ams", Rack: "r2"}},
		{Name: "origin", Location: topology.Location{Site: "ams"}, IsOrigin: true},
		{Name: "other-site", Location: topology.Location{Site: "fra", Rack: "r1"}},
	}
	report := fleetstatus.Report{HeldDigests: []manifest.Digest{digest}}
	nodes := []fleetstatus.NodeStatus{
		{Member: topology.Member{Name: "unreachable", Location: location}, Report: report},
		{Member: topology.Member{Name: "empty", Location: location}, IsReachable: true},
	}
	for _, member := range members {
		nodes = append(nodes, fleetstatus.NodeStatus{Member: member, IsReachable: true, Report: report})
	}
	limits := record.Limits{RackIngressBitsPerSecond: 200, SiteLinkBitsPerSecond: 100}
	for stallCount, expectedCap := range []int64{0, 200, 100} {
		sources := selectSources(nodes, digest, location, stallCount)
		require.Equal(t, members[:[]int{1, 3, 4}[stallCount]], sources)
		require.Equal(t, expectedCap, findLowestCap(limits, sources, location))
	}
}

func TestInterruptedMovesAreCompletedWithoutReplacingAFile(t *testing.T) {
	directory, sealedPath := t.TempDir(), filepath.Join(workDirectoryName, sealedDirectoryName)
	require.NoError(t, os.CopyFS(directory, fstest.MapFS{
		"moved": {}, "pending": {Data: []byte("unrelated")}, sealedPath + "/pending": {Data: []byte("verified")},
	}))
	_, err := openOutput(directory)
	require.ErrorIs(t, err, os.ErrExist)

	require.NoError(t, os.Remove(filepath.Join(directory, "pending")))
	output, err := openOutput(directory)
	require.NoError(t, err)
	defer output.lock.Close()
	actual, err := os.ReadFile(filepath.Join(directory, "pending"))
	require.NoError(t, err)
	require.Equal(t, "verified", string(actual))
	require.NoDirExists(t, output.workPath)
}

func TestEverySourceIsAskedOnceBeforeAnyIsAskedAgain(t *testing.T) {
	sources := []topology.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}, {Name: "origin", IsOrigin: true}}
	requestCounts := map[string]int{}
	for _, isOrigin := range []bool{true, false, false, false} {
		_, isFound := selectNextSource(sources, isOrigin, requestCounts)
		require.True(t, isFound)
	}
	require.Equal(t, map[string]int{"a": 1, "b": 1, "c": 1, "origin": 1}, requestCounts)
}

func TestRepublishedContentIsRequestedUnderTheIDOfItsHolder(t *testing.T) {
	requested := &record.Release{Name: "v1", ManifestDigest: manifest.Digest{1}, DraftDigest: manifest.Digest{2}}
	republished := replica.Holding{Release: record.Release{Name: "v10", ManifestDigest: requested.ManifestDigest, DraftDigest: manifest.Digest{3}}}
	require.Same(t, requested, selectOfferedRelease(requested, nil))
	require.Same(t, requested, selectOfferedRelease(requested, []replica.Holding{republished, {Release: *requested}}))
	offered := selectOfferedRelease(requested, []replica.Holding{republished})
	require.Equal(t, republished.GetID(), offered.GetID())
	require.Equal(t, &record.Release{Name: "v1", ManifestDigest: requested.ManifestDigest, DraftDigest: republished.DraftDigest}, offered, "only the ID changes")
}

func TestSourceThatTheTrackersHaveLostStaysUntilAStallAndKeepsItsCap(t *testing.T) {
	d := &download{
		Config:  Config{Location: topology.Location{Site: "ams", Rack: "r2"}},
		release: &record.Release{ManifestDigest: manifest.Digest{1}}, sourcesByLocation: map[topology.Location]topology.Member{},
	}
	d.sources.Store(new([]topology.Member))
	holder := topology.Member{Name: "holder", Location: topology.Location{Site: "ams", Rack: "r1"}}
	snapshot := &fleetstatus.Snapshot{Nodes: []fleetstatus.NodeStatus{{Member: holder, Report: fleetstatus.Report{HeldDigests: []manifest.Digest{{1}}}}}}
	snapshot.State.Limits.RackIngressBitsPerSecond = 800
	for _, isReachable := range []bool{true, false, false} {
		snapshot.Nodes[0].IsReachable = isReachable
		require.Equal(t, []topology.Member{holder}, d.applySnapshot(snapshot))
	}
	d.isStalled.Store(true)
	require.Empty(t, d.applySnapshot(snapshot))
	require.EqualValues(t, 800, d.computeLimits(snapshot).RackIngressBitsPerSecond)

	rackPeer := topology.Member{Name: "rack-peer", Location: d.Location}
	snapshot.Nodes = append(snapshot.Nodes, fleetstatus.NodeStatus{Member: rackPeer, IsReachable: true, Report: snapshot.Nodes[0].Report})
	require.Equal(t, []topology.Member{rackPeer}, d.applySnapshot(snapshot))
	require.EqualValues(t, 800, d.computeLimits(snapshot).RackIngressBitsPerSecond, "the session with the first holder may continue")

	d.isStalled.Store(false)
	snapshot.Nodes[0].IsReachable, snapshot.Nodes[1].IsReachable = true, false
	require.Equal(t, []topology.Member{rackPeer}, d.applySnapshot(snapshot), "only a stall adds a more distant holder")
}

func TestStallThatDropsALostSourceAdmitsOneDistance(t *testing.T) {
	d := &download{
		Config:  Config{Location: topology.Location{Site: "ams", Rack: "r1"}},
		release: &record.Release{ManifestDigest: manifest.Digest{1}}, sourcesByLocation: map[topology.Location]topology.Member{},
	}
	d.sources.Store(new([]topology.Member))
	holders := []topology.Member{
		{Name: "rack-peer", Location: d.Location}, {Name: "site-peer", Location: topology.Location{Site: "ams", Rack: "r2"}}, {Name: "remote", Location: topology.Location{Site: "fra", Rack: "r1"}},
	}
	snapshot := &fleetstatus.Snapshot{}
	for _, holder := range holders {
		snapshot.Nodes = append(snapshot.Nodes, fleetstatus.NodeStatus{Member: holder, IsReachable: true, Report: fleetstatus.Report{HeldDigests: []manifest.Digest{{1}}}})
	}
	require.Equal(t, holders[:1], d.applySnapshot(snapshot))
	snapshot.Nodes[0].IsReachable = false
	require.Equal(t, holders[:1], d.applySnapshot(snapshot))
	d.recordStall()
	require.Equal(t, holders[1:2], d.applySnapshot(snapshot))
	d.recordStall()
	require.Equal(t, holders[1:], d.applySnapshot(snapshot))

	d.addedDistanceCount, snapshot.Nodes[0].IsReachable = 0, true
	d.isStalled.Store(false)
	require.Equal(t, holders[:1], d.applySnapshot(snapshot))
	d.recordStall()
	require.Equal(t, holders[:2], d.applySnapshot(snapshot))
	snapshot.Nodes[0].IsReachable = false
	require.Equal(t, holders[1:2], d.applySnapshot(snapshot), "the stall precedes the trackers' timeout")
}

func TestServersOfTheSitePrecedeItsOriginWithoutARack(t *testing.T) {
	digest, site := manifest.Digest{1}, topology.Location{Site: "ams"}
	server, origin := topology.Member{Name: "server", Location: topology.Location{Site: "ams", Rack: "r1"}}, topology.Member{Name: "origin", Location: site, IsOrigin: true}
	report := fleetstatus.Report{HeldDigests: []manifest.Digest{digest}}
	nodes := []fleetstatus.NodeStatus{{Member: server, IsReachable: true, Report: report}, {Member: origin, IsReachable: true, Report: report}}
	require.Equal(t, []topology.Member{server}, selectSources(nodes, digest, site, 0))
	require.Equal(t, []topology.Member{server, origin}, selectSources(nodes, digest, site, 1))
}

func TestPullAwaitsTheLockOfAnEndingPull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		earlier, err := openOutput(directory)
		require.NoError(t, err)
		_, err = waitForOutput(t.Context(), directory)
		require.ErrorIs(t, err, storage.ErrLocked, "a running pull keeps its directory")

		defer time.AfterFunc(closeTimeout, func() { _ = earlier.lock.Close() }).Stop()
		output, err := waitForOutput(t.Context(), directory)
		require.NoError(t, err)
		require.NoError(t, output.lock.Close())
	})
}
