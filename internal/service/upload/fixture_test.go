package upload

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// memoryBackend remembers the hashes of the pieces that it has received.
type memoryBackend struct {
	hashes     sync.Map
	openCount  atomic.Int32
	writeError atomic.Pointer[error]
}

type memoryUpload struct {
	*memoryBackend

	manifest *manifest.Manifest
}

func (*memoryBackend) WaitCaughtUp(context.Context) error { return nil }

func (b *memoryBackend) OpenUpload(_ context.Context, _ []byte, parsed *manifest.Manifest) (Upload, error) {
	b.openCount.Add(1)
	return memoryUpload{b, parsed}, nil
}

func (u memoryUpload) ListMissingPieces() (missing []int) {
	for index, piece := range u.manifest.Pieces {
		if _, isHeld := u.hashes.Load(piece.Hash); !isHeld {
			missing = append(missing, index)
		}
	}
	return missing
}

func (u memoryUpload) WritePiece(piece manifest.VerifiedPiece) error {
	if err := u.writeError.Load(); err != nil {
		return *err
	}
	u.hashes.Store(u.manifest.Pieces[piece.GetIndex()].Hash, true)
	return nil
}

func (u memoryUpload) WaitDurable(context.Context) error {
	if len(u.ListMissingPieces()) > 0 {
		return errors.New("pieces are missing")
	}
	return nil
}

func (u memoryUpload) Close() { u.openCount.Add(-1) }

// testOrigin is a Server on a loopback port.
type testOrigin struct {
	*Server

	fleet   *credentialstest.Fleet
	backend *memoryBackend
	address string
}

func startOrigin(tb testing.TB) *testOrigin {
	tb.Helper()
	origin := &testOrigin{fleet: credentialstest.NewFleet(tb), backend: &memoryBackend{}}
	logger := slog.New(slog.DiscardHandler)
	ledger, err := record.OpenLedger(tb.TempDir(), origin.fleet.Node)
	require.NoError(tb, err)
	origin.Server, err = NewServer(ServerConfig{
		Credentials: origin.fleet.Node, Ledger: ledger, Backend: origin.backend, StateDirectory: tb.TempDir(), Logger: logger,
	})
	require.NoError(tb, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	origin.address = listener.Addr().String()
	dispatcher := transport.NewServer(origin.fleet.Node, logger)
	origin.Register(dispatcher)

	var group errgroup.Group
	ctx := tb.Context()
	group.Go(func() error { return dispatcher.Serve(ctx, listener) })
	group.Go(func() error { return origin.Run(ctx) })
	tb.Cleanup(func() {
		require.NoError(tb, group.Wait())
		require.Zero(tb, origin.backend.openCount.Load(), "every upload is closed")
	})
	return origin
}

func (o *testOrigin) dialClient(tb testing.TB) *Client {
	tb.Helper()
	client, err := Dial(tb.Context(), transport.NewDialer(o.fleet.Operator, transport.Options{}), o.address, DataConnectionCount)
	require.NoError(tb, err)
	tb.Cleanup(client.Close)
	return client
}

// signRecord returns the successor of parent that makes release active.
func (o *testOrigin) signRecord(tb testing.TB, parent *record.Record, action record.Action, name string, release *testRelease) *record.Record {
	tb.Helper()
	var previous record.Position
	if parent != nil {
		previous = parent.State.Position
	}
	position, err := record.ComputeNextPosition(o.fleet.Operator, previous)
	require.NoError(tb, err)
	active := record.Release{
		Name: name, ManifestDigest: manifest.ComputeDigest(release.encoded), ManifestSize: int64(len(release.encoded)), Position: position,
	}
	signed, err := record.Sign(o.fleet.Operator, record.State{Position: position, Action: action, Channels: map[string]record.Channel{record.DefaultChannel: {Active: &active, Recent: []record.Release{active}}}})
	require.NoError(tb, err)
	return signed
}

// testRelease is one file in memory. Releases of equal pieceSize share their leading pieces.
type testRelease struct {
	manifest *manifest.Manifest
	encoded  []byte
	pieces   [][]byte
}

func generateRelease(pieceCount, pieceSize int) *testRelease {
	release := &testRelease{manifest: &manifest.Manifest{}}
	file := manifest.File{Path: "model.bin", Size: int64(pieceCount) * int64(pieceSize)}
	random := rand.NewChaCha8([32]byte{})
	for index := range pieceCount {
		piece := make([]byte, pieceSize)
		_, _ = random.Read(piece[:pieceSize/2]) // the other half is compressible
		file.Pieces, release.pieces = append(file.Pieces, int32(index)), append(release.pieces, piece)
		release.manifest.Pieces = append(release.manifest.Pieces, manifest.Piece{Hash: manifest.ComputeDigest(piece), Size: pieceSize})
	}
	release.manifest.Files = []manifest.File{file}
	release.encoded = release.manifest.Marshal()
	return release
}

func (r *testRelease) readPiece(index int, buffer []byte) ([]byte, error) {
	return append(buffer[:0], r.pieces[index]...), nil
}

// uploadRelease sends the missing pieces and waits until they are durable.
func uploadRelease(ctx context.Context, client *Client, release *testRelease) (sentBytes int64, err error) {
	missing, err := client.OpenUpload(ctx, release.encoded, release.manifest)
	if err != nil {
		return 0, err
	}
	var counter atomic.Int64
	if err := client.SendPieces(ctx, Transfer{Indexes: missing, ReadPiece: release.readPiece, SentBytes: &counter}); err != nil {
		return 0, err
	}
	return counter.Load(), client.WaitDurable(ctx)
}
