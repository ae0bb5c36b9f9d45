package upload

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/core/deltacoder"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// memoryBackend remembers the hashes of the pieces that it has received.
type memoryBackend struct {
	hashes    sync.Map
	openCount atomic.Int32
	isHung    atomic.Bool
	// hasAllHashes, if set, is closed by the last segment.
	hasAllHashes chan struct{}
	// onWrite, if set, is called before each piece is stored, and may refuse it.
	onWrite func(index int) error
	// manifest and file are returned for any digest.
	manifest, file []byte
}

type memoryUpload struct {
	*memoryBackend

	draft *manifest.Draft
}

func (*memoryBackend) WaitReady(context.Context) error              { return nil }
func (*memoryBackend) ListRetainedReleases(string) []record.Release { return nil }
func (*memoryBackend) GetSpace() Space                              { return Space{} }
func (*memoryBackend) MeasureSpace(bool, string) Space {
	return Space{}
}
func (b *memoryBackend) LoadManifest(manifest.Digest) []byte { return b.manifest }

func (*memoryBackend) OpenDeltaBase(manifest.Digest) (deltacoder.Base, error) {
	return deltacoder.Base{Manifest: &manifest.Manifest{}}, nil
}

func (b *memoryBackend) CheckHealth() error {
	if b.isHung.Load() {
		return errors.New("the disk hangs")
	}
	return nil
}

func (b *memoryBackend) OpenFile(manifest.Digest, int) (io.ReaderAt, error) {
	return bytes.NewReader(b.file), nil
}

func (b *memoryBackend) OpenUpload(request OpenRequest) (Upload, error) {
	b.openCount.Add(1)
	return memoryUpload{b, request.Draft}, nil
}

func (u memoryUpload) LearnHashes(start int) (missing []int, err error) {
	if u.hasAllHashes != nil && start > 0 && u.draft.GetKnownSegmentCount() == u.draft.GetSegmentCount() {
		close(u.hasAllHashes)
	}
	for index, piece := range u.draft.GetKnownPieces()[start:] {
		hash := piece.Hash
		if _, isHeld := u.hashes.Load(hash); !isHeld {
			missing = append(missing, start+index)
		}
	}
	return missing, nil
}

func (u memoryUpload) WritePiece(piece manifest.VerifiedPiece, _ Payload) error {
	if u.onWrite != nil {
		if err := u.onWrite(piece.GetIndex()); err != nil {
			return err
		}
	}
	u.hashes.Store(piece.GetHash(), true)
	return nil
}

func (u memoryUpload) Finish() error {
	if missing, _ := u.LearnHashes(0); len(missing) > 0 {
		return errors.New("pieces are missing")
	}
	_, err := u.draft.GetManifest()
	return err
}

func (u memoryUpload) Close() { u.openCount.Add(-1) }

// testOrigin is a Server on a loopback port.
type testOrigin struct {
	*Server

	fleet   *credentialstest.Fleet
	backend *memoryBackend
	address string
}

func startOrigin(tb testing.TB, backend *memoryBackend, stateDirectory string) *testOrigin {
	tb.Helper()
	origin := &testOrigin{fleet: credentialstest.NewFleet(tb), backend: backend}
	logger := slog.New(slog.DiscardHandler)
	ledger, err := record.OpenLedger(tb.TempDir(), origin.fleet.Node)
	require.NoError(tb, err)
	origin.Server = NewServer(ServerConfig{Ledger: ledger, Backend: backend, StateDirectory: stateDirectory, Logger: logger})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(tb, err)
	origin.address = listener.Addr().String()
	dispatcher := transport.NewServer(origin.fleet.Node, logger)
	origin.Register(dispatcher)

	var group errgroup.Group
	ctx := tb.Context()
	group.Go(func() error { return dispatcher.Serve(ctx, listener) })
	tb.Cleanup(func() {
		require.NoError(tb, group.Wait())
		require.Zero(tb, origin.backend.openCount.Load(), "every upload is closed")
	})
	return origin
}

func (o *testOrigin) dialClient(tb testing.TB) *Client {
	tb.Helper()
	client, err := Dial(tb.Context(), transport.NewDialer(o.fleet.Operator, transport.Options{}), o.address)
	require.NoError(tb, err)
	tb.Cleanup(client.Close)
	return client
}

// writeSource returns a source of one file, with a piece for each of seeds.
func writeSource(tb testing.TB, pieceSize int, seeds []int, options chunking.ListOptions) *chunking.Source {
	tb.Helper()
	directory, content := tb.TempDir(), make([]byte, len(seeds)*pieceSize)
	for index, seed := range seeds {
		// The other half of each piece is compressible.
		_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(content[index*pieceSize:][:pieceSize/2])
	}
	require.NoError(tb, os.WriteFile(filepath.Join(directory, "weights"), content, 0o600))
	listing, err := chunking.ListDirectory(tb.Context(), directory, options)
	require.NoError(tb, err)
	source, err := listing.OpenSource(tb.Context(), chunking.CutOptions{PieceSize: pieceSize}, nil)
	require.NoError(tb, err)
	return source
}

func listSeeds(count int) []int {
	seeds := make([]int, count)
	for index := range seeds {
		seeds[index] = index
	}
	return seeds
}

// startTransfer returns a transfer whose reader runs until the test ends.
func startTransfer(tb testing.TB, source *chunking.Source) *Transfer {
	tb.Helper()
	transfer, err := NewTransfer(source)
	require.NoError(tb, err)
	var reading sync.WaitGroup
	ctx := tb.Context()
	reading.Go(func() { _ = transfer.Reader.Run(ctx) })
	tb.Cleanup(reading.Wait)
	return transfer
}

// uploadRelease sends the missing pieces and waits until they are durable.
func uploadRelease(ctx context.Context, client *Client, transfer *Transfer) error {
	if err := client.SendRelease(ctx, transfer); err != nil {
		return err
	}
	return client.FinishUpload(ctx)
}
