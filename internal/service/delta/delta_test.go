package delta

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/chunking/layout"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/service/transport"
	"rackswarm/test/synthetic"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const modelSize = 256 << 10

var testBaseDigest = manifest.ComputeDigest([]byte("base"))

// testOrigin answers match requests for a base of one file, which is one piece.
type testOrigin struct {
	*Service

	fleet   *credentialstest.Fleet
	address string
}

func startTestOrigin(t *testing.T) *testOrigin {
	t.Helper()
	model, logger := synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1), slog.New(slog.DiscardHandler)
	origin := &testOrigin{fleet: credentialstest.NewFleet(t)}
	origin.Service = New(Config{StateDirectory: t.TempDir(), Logger: logger, OpenBase: func(digest manifest.Digest) (deltacoder.Base, error) {
		if digest != testBaseDigest {
			return deltacoder.Base{}, errors.New("release is not retained")
		}
		return deltacoder.Base{
			Manifest: &manifest.Manifest{
				Files:  []manifest.File{{Path: "model.safetensors", Size: modelSize, Pieces: []int32{0}}},
				Pieces: []manifest.Piece{{Size: modelSize}},
			},
			ReadPiece: func(_ int, buffer []byte) ([]byte, error) { return append(buffer[:0], model...), nil },
		}, nil
	}})
	server, routes := transport.NewServer(origin.fleet.Node, logger), http.NewServeMux()
	server.HandleHTTP(routes)
	origin.RegisterMatching(routes, func(manifest.Digest, int) (io.ReaderAt, error) { return bytes.NewReader(model), nil })
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := transport.Listen(ctx, "127.0.0.1:0", transport.Options{})
	require.NoError(t, err)
	origin.address = listener.Addr().String()
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(t, server.Serve(ctx, listener))
	}()
	t.Cleanup(func() {
		cancel()
		<-done
	})
	return origin
}

func (o *testOrigin) requestMatch(t *testing.T, request MatchRequest) (Match, error) {
	t.Helper()
	dialer := transport.NewDialer(o.fleet.Operator, transport.Options{})
	defer dialer.Close()
	return RequestMatch(t.Context(), dialer, o.address, request)
}

// buildMatchRequest samples a light fine-tune, and then a retrained model.
func buildMatchRequest(t *testing.T) MatchRequest {
	t.Helper()
	const offset = modelSize/2 + 1
	request := MatchRequest{BaseDigest: testBaseDigest}
	for _, change := range []synthetic.Change{synthetic.ChangeLight, synthetic.ChangeRetrained} {
		model := synthetic.GenerateWeights(synthetic.KindBF16, modelSize, 1, change)
		table, err := layout.ReadTable(t.Context(), layout.File{Path: "renamed.safetensors", Size: modelSize, Reader: bytes.NewReader(model)})
		require.NoError(t, err)
		request.Tables = []layout.Table{table}
		request.Samples = append(request.Samples, Sample{deltacoder.Extent{Offset: offset}, model[offset:][:MaxSampleSize]})
	}
	return request
}

func TestMatchSizesSamplesAndStoresMapOnRequest(t *testing.T) {
	origin, request := startTestOrigin(t), buildMatchRequest(t)
	match, err := origin.requestMatch(t, request)
	require.NoError(t, err)
	require.InDelta(t, 0.3, float64(match.DeltaSizes[0])/MaxSampleSize, 0.08)
	require.Zero(t, match.DeltaSizes[1])
	require.Nil(t, origin.store.loadMap(match.Delta.MapDigest))

	request.IsMapStored = true
	_, err = origin.requestMatch(t, request)
	require.NoError(t, err)
	require.Len(t, origin.store.loadMap(match.Delta.MapDigest), int(match.Delta.MapSize))
}

func TestMatchRefusesInvalidRequests(t *testing.T) {
	origin := startTestOrigin(t)
	for name, test := range map[string]struct {
		modifyRequest func(*MatchRequest)
		expectedCode  int
	}{
		"unknown base":     {func(r *MatchRequest) { r.BaseDigest[0]++ }, http.StatusNotFound},
		"unknown file":     {func(r *MatchRequest) { r.Samples[0].FileIndex = 1 }, http.StatusBadRequest},
		"negative offset":  {func(r *MatchRequest) { r.Samples[0].Offset = -1 }, http.StatusBadRequest},
		"large sample":     {func(r *MatchRequest) { r.Samples[0].Data = make([]byte, MaxSampleSize+1) }, http.StatusBadRequest},
		"too many samples": {func(r *MatchRequest) { r.Samples = make([]Sample, MaxSampleCount+1) }, http.StatusBadRequest},
	} {
		request := buildMatchRequest(t)
		test.modifyRequest(&request)
		_, err := origin.requestMatch(t, request)
		require.True(t, transport.HasStatus(err, test.expectedCode), "%s: %v", name, err)
	}
}

func TestMatchNeedsOperatorCredentials(t *testing.T) {
	origin := startTestOrigin(t)
	dialer := transport.NewDialer(origin.fleet.Node, transport.Options{})
	defer dialer.Close()
	_, err := RequestMatch(t.Context(), dialer, origin.address, buildMatchRequest(t))
	require.True(t, transport.HasStatus(err, http.StatusForbidden), err)
}

func TestMapStoreKeepsRecentlyUsedMapsAndReplacesDamagedOnes(t *testing.T) {
	store := newMapStore(t.TempDir())
	buildMap := func(index int) []byte { return []byte("map " + strconv.Itoa(index)) }
	getPath := func(index int) string {
		return filepath.Join(store.directory, manifest.ComputeDigest(buildMap(index)).String())
	}
	loadMap := func(index int) []byte { return store.loadMap(manifest.ComputeDigest(buildMap(index))) }
	for index := range maxStoredMapCount {
		require.NoError(t, store.saveMap(buildMap(index)))
		require.NoError(t, os.Chtimes(getPath(index), time.Time{}, time.Unix(int64(index), 0)))
	}
	require.NoError(t, store.saveMap(buildMap(0)))
	require.NoError(t, store.saveMap(buildMap(maxStoredMapCount)))
	require.Nil(t, loadMap(1))
	require.Equal(t, buildMap(0), loadMap(0))

	require.NoError(t, os.WriteFile(getPath(2), []byte("longer damaged bytes"), 0o600))
	require.Nil(t, loadMap(2))
	require.NoError(t, store.saveMap(buildMap(2)))
	require.Equal(t, buildMap(2), loadMap(2))
}
