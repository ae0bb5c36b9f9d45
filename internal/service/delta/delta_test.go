package delta

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/deltamap"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/delta/deltapb"
	"rackswarm/internal/service/transport"
	"rackswarm/test/synthetic"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const modelSize = 256 << 10

var testBaseDigest, secondBaseDigest = manifest.ComputeDigest([]byte("base")), manifest.ComputeDigest([]byte("second base"))

// testOrigin answers a Planner for a base of one file, which is one piece.
type testOrigin struct {
	*Service

	fleet   *credentialstest.Fleet
	address string
	// rangeBytes counts what ReadRange has read.
	rangeBytes atomic.Int64
}

func startTestOrigin(t *testing.T) *testOrigin {
	t.Helper()
	model, logger := synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1), slog.New(slog.DiscardHandler)
	origin := &testOrigin{fleet: credentialstest.NewFleet(t)}
	hasRelease := func(digest manifest.Digest) bool {
		_, err := origin.config.OpenBase(digest)
		return err == nil
	}
	origin.Service = New(Config{StateDirectory: t.TempDir(), Logger: logger, HasRelease: hasRelease, OpenBase: func(digest manifest.Digest) (deltacoder.Base, error) {
		if digest != testBaseDigest && digest != secondBaseDigest {
			return deltacoder.Base{}, errors.New("release is not retained")
		}
		return deltacoder.Base{
			Manifest: &manifest.Manifest{
				Files:  []manifest.File{{Path: "model.safetensors", Size: modelSize, Pieces: []int32{0}}},
				Pieces: []manifest.Piece{{Size: modelSize}},
			},
			ReadPiece: func(_ int, buffer []byte) ([]byte, error) { return append(buffer[:0], model...), nil },
			ReadRange: func(_ int, offset int64, data []byte) error {
				origin.rangeBytes.Add(int64(copy(data, model[offset:])))
				return nil
			},
		}, nil
	}})
	server, routes := transport.NewServer(origin.fleet.Node, logger), http.NewServeMux()
	server.HandleHTTP(routes)
	origin.RegisterPlanning(routes)
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := transport.Listen(ctx, "127.0.0.1:0", transport.Options{})
	require.NoError(t, err)
	origin.address = listener.Addr().String()
	var workers sync.WaitGroup
	workers.Go(func() { assert.NoError(t, server.Serve(ctx, listener)) })
	workers.Go(func() { origin.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		workers.Wait()
	})
	return origin
}

// newPlanner returns a Planner for a successor of the base, in one piece.
func (o *testOrigin) newPlanner(t *testing.T, changes ...synthetic.Change) *Planner {
	t.Helper()
	dialer := transport.NewDialer(o.fleet.Operator, transport.Options{})
	t.Cleanup(dialer.Close)
	model := synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1, changes...)
	table, err := layout.ReadTable(t.Context(), layout.File{Path: "renamed.safetensors", Size: modelSize, Reader: bytes.NewReader(model)})
	require.NoError(t, err)
	return NewPlanner(Origin{Dialer: dialer, Address: o.address}, Source{
		Layout: &manifest.Manifest{Files: []manifest.File{{Path: table.Path, Size: modelSize, Pieces: []int32{0}}}, Pieces: []manifest.Piece{{Size: modelSize}}},
		Tables: []layout.Table{table},
		ReadPiecePart: func(_ context.Context, _, offset int, data []byte) error {
			copy(data, model[offset:])
			return nil
		},
	})
}

func TestPlannerEstimatesDeltaAndStoresMapOnRequest(t *testing.T) {
	origin := startTestOrigin(t)
	planner := origin.newPlanner(t, synthetic.ChangeLight)
	compared := planner.CompareCandidates(t.Context(), []manifest.Digest{{1}, testBaseDigest})
	require.True(t, compared[0].HasGain)
	require.True(t, transport.HasStatus(compared[1].Err, http.StatusNotFound), compared[1].Err)
	estimate, err := planner.EstimateSize(t.Context(), []int{0}, compared[0])
	require.NoError(t, err)
	require.InDelta(t, 0.3, estimate.WireShare, 0.08)
	require.Nil(t, origin.loadMap(compared[0].MapDigest))

	require.NoError(t, planner.StoreMaps(t.Context(), compared[:1]))
	require.Len(t, origin.loadMap(compared[0].MapDigest), int(compared[0].MapSize))
}

// Servers request deltas once they have the map, so the origin must not be offering it already.
func TestEqualRangesGetOneMapDigestPerBaseAndRelease(t *testing.T) {
	origin, mapDigests := startTestOrigin(t), map[manifest.Digest]bool{}
	for _, name := range []string{"v2", "v3"} {
		planner := origin.newPlanner(t, synthetic.ChangeLight)
		planner.target.Name = name
		for _, candidate := range planner.CompareCandidates(t.Context(), []manifest.Digest{testBaseDigest, secondBaseDigest}) {
			require.NoError(t, candidate.Err)
			mapDigests[candidate.MapDigest] = true
		}
	}
	require.Len(t, mapDigests, 4)
}

func TestPlannerFindsNoGainInRetrainedModel(t *testing.T) {
	compared := startTestOrigin(t).newPlanner(t, synthetic.ChangeRetrained).CompareCandidates(t.Context(), []manifest.Digest{testBaseDigest})
	require.NoError(t, compared[0].Err)
	require.False(t, compared[0].HasGain)
}

func TestPlannerTellsReuseFromGain(t *testing.T) {
	origin := startTestOrigin(t)
	for expected, changes := range map[bool][]synthetic.Change{false: nil, true: {synthetic.ChangeCheckpoint}} {
		compared := origin.newPlanner(t, changes...).CompareCandidates(t.Context(), []manifest.Digest{testBaseDigest})
		require.True(t, compared[0].HasGain, changes)
		require.Equal(t, expected, compared[0].HasGainBeyondReuse, changes)
	}
}

func TestIndexIsBuiltOnceAndAgainAfterDamage(t *testing.T) {
	origin := startTestOrigin(t)
	unusedDigest := manifest.Digest{1}
	require.NoError(t, origin.indexer.store.saveFile(unusedDigest, []byte("index of an evicted release")))
	expected, err := origin.indexer.getIndex(t.Context(), testBaseDigest)
	require.NoError(t, err)
	require.NoFileExists(t, origin.indexer.store.getPath(unusedDigest))
	requireIndex := func() (readBytes int64) {
		origin.rangeBytes.Store(0)
		actual, err := origin.indexer.getIndex(t.Context(), testBaseDigest)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		return origin.rangeBytes.Load()
	}
	require.Zero(t, requireIndex())
	stored := origin.indexer.store.loadFile(testBaseDigest)
	stored[len(stored)-1]++
	require.NoError(t, origin.indexer.store.saveFile(testBaseDigest, stored))
	require.Positive(t, requireIndex())
	require.Zero(t, requireIndex())
}

func TestOriginRefusesInvalidRequests(t *testing.T) {
	origin := startTestOrigin(t)
	dialer := origin.newPlanner(t, synthetic.ChangeLight).Origin.Dialer
	larger := []layout.Table{{Path: "model.safetensors", Size: 2 * modelSize}}
	for name, test := range map[string]struct {
		path    string
		request proto.Message
	}{
		"short digest":     {indexPath, &deltapb.IndexRequest{ManifestDigest: testBaseDigest[1:]}},
		"unknown file":     {readPath, &deltapb.StoredRange{ManifestDigest: testBaseDigest[:], FileIndex: 1}},
		"negative offset":  {readPath, &deltapb.StoredRange{ManifestDigest: testBaseDigest[:], Offset: 1<<64 - 1, Size: 2}},
		"beyond the file":  {readPath, &deltapb.StoredRange{ManifestDigest: testBaseDigest[:], Offset: modelSize, Size: 1}},
		"large sample":     {measurePath, &deltapb.MeasureRequest{Samples: []*deltapb.Sample{{Data: make([]byte, manifest.MaxPieceSize+1)}}}},
		"too many samples": {measurePath, &deltapb.MeasureRequest{Samples: make([]*deltapb.Sample, maxSampleCount+1)}},
		"too many maps":    {storePath, &deltapb.StoreRequest{Maps: make([][]byte, 5)}},
		"map beyond the base": {measurePath, &deltapb.MeasureRequest{Bases: []*deltapb.Base{{
			ManifestDigest: testBaseDigest[:], Map: deltamap.BuildMap(t.Context(), &deltamap.Index{Tables: larger}, larger, nil).Marshal(),
		}}}},
	} {
		err := dialer.Call(t.Context(), origin.address, test.path, test.request, new(deltapb.StoreResponse), maxSmallMessageSize)
		require.True(t, transport.HasStatus(err, http.StatusBadRequest), "%s: %v", name, err)
	}
}

func TestPlanningNeedsOperatorCredentials(t *testing.T) {
	origin := startTestOrigin(t)
	dialer := transport.NewDialer(origin.fleet.Node, transport.Options{})
	defer dialer.Close()
	for _, path := range []string{indexPath, readPath, measurePath, storePath} {
		err := dialer.Call(t.Context(), origin.address, path, new(deltapb.StoreRequest), new(deltapb.StoreResponse), maxSmallMessageSize)
		require.True(t, transport.HasStatus(err, http.StatusForbidden), err)
	}
}

func TestMapStoreKeepsRecentlyUsedMapsAndReplacesDamagedOnes(t *testing.T) {
	service := New(Config{StateDirectory: t.TempDir()})
	saveMap := func(encoded []byte) error { return service.mapStore.saveFile(manifest.ComputeDigest(encoded), encoded) }
	buildMap := func(index int) []byte { return []byte("map " + strconv.Itoa(index)) }
	getPath := func(index int) string {
		return service.mapStore.getPath(manifest.ComputeDigest(buildMap(index)))
	}
	loadMap := func(index int) []byte { return service.loadMap(manifest.ComputeDigest(buildMap(index))) }
	for index := range maxStoredMapCount {
		require.NoError(t, saveMap(buildMap(index)))
		require.NoError(t, os.Chtimes(getPath(index), time.Time{}, time.Unix(int64(index), 0)))
	}
	require.NoError(t, saveMap(buildMap(0)))
	require.NoError(t, saveMap(buildMap(maxStoredMapCount)))
	require.Nil(t, loadMap(1))
	require.Equal(t, buildMap(0), loadMap(0))

	require.NoError(t, os.WriteFile(getPath(2), []byte("longer damaged bytes"), 0o600))
	require.Nil(t, loadMap(2))
	require.NoError(t, saveMap(buildMap(2)))
	require.Equal(t, buildMap(2), loadMap(2))
}
