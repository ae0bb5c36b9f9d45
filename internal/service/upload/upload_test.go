package upload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/chunking"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/record/recordpb"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

const testPieceSize = 32 << 10

func requireRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	var refusal *RefusedError
	require.ErrorAs(t, err, &refusal)
	require.Contains(t, refusal.Message, expected)
}

func startSimpleTransfer(tb testing.TB, seeds []int) *Transfer {
	tb.Helper()
	return startTransfer(tb, writeSource(tb, testPieceSize, seeds, chunking.ListOptions{}))
}

func TestUploadSendsEachMissingPieceOnce(t *testing.T) {
	origin := startOrigin(t, &memoryBackend{}, t.TempDir())
	for _, test := range []struct {
		seeds         []int
		expectedCount int
	}{{listSeeds(200), 200}, {listSeeds(203), 3}, {listSeeds(203), 0}, {[]int{500, 1, 500, 500, 501}, 2}} {
		transfer := startSimpleTransfer(t, test.seeds)
		require.NoError(t, uploadRelease(t.Context(), origin.dialClient(t), transfer))
		require.EqualValues(t, test.expectedCount*testPieceSize, transfer.Progress.SentBytes.Load())
	}
}

func TestFirstPieceArrivesBeforeSourceIsRead(t *testing.T) {
	const pieceCount = 400
	arrived := make(chan struct{})
	closeArrived := sync.OnceFunc(func() { close(arrived) })
	origin := startOrigin(t, &memoryBackend{onWrite: func(int) error { closeArrived(); return nil }}, t.TempDir())
	var readBytes atomic.Int64
	source := writeSource(t, testPieceSize, listSeeds(pieceCount), chunking.ListOptions{CheckRead: func(_ string, _ io.ReaderAt, offset int64, data []byte) error {
		if readBytes.Add(int64(len(data))); offset+int64(len(data)) == pieceCount*testPieceSize && len(data) >= testPieceSize {
			<-arrived
		}
		return nil
	}})
	readBytes.Store(0)
	require.NoError(t, uploadRelease(t.Context(), origin.dialClient(t), startTransfer(t, source)))
	require.Equal(t, source.ListedBytes, readBytes.Load(), "the source is read once")
}

func TestRepeatedTransferSendsOnlyWhatIsMissing(t *testing.T) {
	var isFull atomic.Bool
	isFull.Store(true)
	origin := startOrigin(t, &memoryBackend{onWrite: func(index int) error {
		if index == 300 && isFull.Load() {
			return errors.New("no space left on device")
		}
		return nil
	}}, t.TempDir())
	transfer := startSimpleTransfer(t, listSeeds(400))
	requireRefusal(t, uploadRelease(t.Context(), origin.dialClient(t), transfer), "no space left on device")

	isFull.Store(false)
	require.NoError(t, uploadRelease(t.Context(), origin.dialClient(t), transfer))
	require.Less(t, transfer.Progress.SentBytes.Load(), int64(400*testPieceSize))

	emptyOrigin := startOrigin(t, &memoryBackend{}, t.TempDir())
	require.NoError(t, uploadRelease(t.Context(), emptyOrigin.dialClient(t), transfer))
	require.EqualValues(t, 400*testPieceSize, transfer.Progress.SentBytes.Load(), "released pieces are read again")
}

func TestHashesContinueWhileTheOriginHoldsPiecesBack(t *testing.T) {
	const pieceSize = 1 << 20
	// Beyond the window the pieces repeat, so that few are sent.
	seeds := append(listSeeds(40), make([]int, chunking.WindowSize/pieceSize)...)
	backend := &memoryBackend{hasAllHashes: make(chan struct{})}
	backend.onWrite = func(index int) error {
		if index > 2 {
			<-backend.hasAllHashes
		}
		return nil
	}
	transfer := startTransfer(t, writeSource(t, pieceSize, seeds, chunking.ListOptions{}))
	require.NoError(t, uploadRelease(t.Context(), startOrigin(t, backend, t.TempDir()).dialClient(t), transfer))
	require.EqualValues(t, 40*pieceSize, transfer.Progress.SentBytes.Load())
}

func TestHungDiskFailsTheUploadWithoutRefusingIt(t *testing.T) {
	backend := &memoryBackend{}
	backend.onWrite = func(int) error {
		backend.isHung.Store(true)
		<-t.Context().Done()
		return nil
	}
	err := uploadRelease(t.Context(), startOrigin(t, backend, t.TempDir()).dialClient(t), startSimpleTransfer(t, listSeeds(2)))
	require.EqualError(t, err, "the disk hangs")
	require.NotErrorAs(t, err, new(*RefusedError))
}

// openSender returns the sender of an open upload of one piece, and that piece.
func openSender(t *testing.T) (*Client, *pieceSender, []byte) {
	t.Helper()
	return openSenderAt(t, startOrigin(t, &memoryBackend{}, t.TempDir()))
}

func openSenderAt(t *testing.T, origin *testOrigin) (*Client, *pieceSender, []byte) {
	t.Helper()
	client, transfer := origin.dialClient(t), startSimpleTransfer(t, listSeeds(1))
	source, err := client.openUpload(t.Context(), transfer)
	require.NoError(t, err)
	require.NoError(t, source.offerSegments(t.Context()))
	piece, release := transfer.Reader.BorrowPiece(0)
	defer release()
	return client, client.newSender(transfer, source.uploadID), bytes.Clone(piece)
}

func sendAndConfirm(t *testing.T, sender *pieceSender, payload piecelink.Payload) error {
	t.Helper()
	return sender.client.preferReportedError(sender.runWithLink(t.Context(), func(ctx context.Context) error {
		if err := sender.sendPayload(ctx, payload); err != nil {
			return err
		}
		return sender.waitForConfirmations(ctx)
	}))
}

func TestBusyHostIsNoSlowLink(t *testing.T) {
	for name, test := range map[string]struct {
		writeTime, networkTime time.Duration
		expected               bool
	}{
		"slow link":                  {time.Second, time.Second, true},
		"slow link behind a proxy":   {10 * time.Second, 0, true},
		"busy origin or publisher":   {time.Second, time.Millisecond, false},
		"slow source on a long path": {time.Millisecond, time.Second, false},
	} {
		meter := linkMeter{}
		meter.addWrite(200e6, test.writeTime, test.networkTime)
		require.Equal(t, test.expected, meter.isSlowerThan(smallestDeltaThreshold), name)
	}
}

func TestWrongBytesAreRefused(t *testing.T) {
	_, sender, piece := openSender(t)
	piece[0]++
	requireRefusal(t, sendAndConfirm(t, sender, buildPayload(t, piece, effort.Smallest)), "piece 0: hash mismatch")
}

func TestFinishFailsWhilePiecesAreMissing(t *testing.T) {
	client, _, _ := openSender(t)
	require.ErrorContains(t, client.FinishUpload(t.Context()), "pieces are missing")
}

func TestUnsafePathsAreRefused(t *testing.T) {
	origin := startOrigin(t, &memoryBackend{}, t.TempDir())
	for _, paths := range [][]string{{"/absolute"}, {"../outside"}, {"twice", "twice"}} {
		unsafe := &manifest.Manifest{}
		for _, path := range paths {
			unsafe.Files = append(unsafe.Files, manifest.File{Path: path})
		}
		_, err := origin.dialClient(t).openUpload(t.Context(), &Transfer{EncodedDraft: manifest.MarshalDraft(unsafe, nil, make([]byte, 32))})
		requireRefusal(t, err, paths[0])
	}
}

func TestNodeCredentialsAreRefused(t *testing.T) {
	origin := startOrigin(t, &memoryBackend{}, t.TempDir())
	_, err := Dial(t.Context(), transport.NewDialer(origin.fleet.Node, transport.Options{}), origin.address)
	requireRefusal(t, err, "node credentials cannot publish")
}

func TestInventoryHoldsOnlyRequestedManifests(t *testing.T) {
	stored := &manifest.Manifest{Files: []manifest.File{{Path: "empty"}}}
	storedDigest, otherDigest := manifest.ComputeDigest(stored.Marshal()), manifest.Digest{1}
	client := startOrigin(t, &memoryBackend{manifest: stored.Marshal()}, t.TempDir()).dialClient(t)
	inventory, err := client.GetInventory(t.Context(), []manifest.Digest{otherDigest}, "")
	require.NoError(t, err)
	require.Empty(t, inventory.Manifests, "the origin has substituted another manifest")
	inventory, err = client.GetInventory(t.Context(), []manifest.Digest{storedDigest}, "")
	require.NoError(t, err)
	require.Equal(t, stored.Files, inventory.Manifests[storedDigest].Files)
}

func TestInventoryFindsNameOfOldIndex(t *testing.T) {
	directory, expected := t.TempDir(), &record.Release{Name: "v1", ManifestDigest: manifest.Digest{1}, PieceSize: 1024}
	encoded, err := proto.Marshal(&uploadpb.NameIndex{FormatVersion: 1, Releases: []*recordpb.Release{record.EncodeRelease(expected)}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, nameIndexFileName), encoded, 0o600))
	inventory, err := startOrigin(t, &memoryBackend{}, directory).dialClient(t).GetInventory(t.Context(), nil, "v1")
	require.NoError(t, err)
	require.Equal(t, expected, inventory.NamedRelease)
}

func TestOpenFileReadsAcrossBatches(t *testing.T) {
	expected := bytes.Repeat([]byte("0123456"), maxBatchSize/3)
	file := startOrigin(t, &memoryBackend{file: expected}, t.TempDir()).dialClient(t).OpenFile(t.Context(), manifest.Digest{}, 0)
	actual := make([]byte, len(expected))
	readCount, err := file.ReadAt(actual, 5)
	require.ErrorIs(t, err, io.EOF)
	require.True(t, bytes.Equal(expected[5:], actual[:readCount]))
}

// FuzzSession sends arbitrary bytes after a valid Open. The origin must end the
// session and still accept an upload.
func FuzzSession(f *testing.F) {
	origin, transfer := startOrigin(f, &memoryBackend{}, f.TempDir()), startSimpleTransfer(f, listSeeds(2))
	dialer := transport.NewDialer(origin.fleet.Operator, transport.Options{})
	for _, request := range []*uploadpb.Request{
		{Kind: &uploadpb.Request_Open{Open: &uploadpb.Open{DraftSize: 1 << 31}}},
		{Kind: &uploadpb.Request_AddHashes{AddHashes: &uploadpb.AddHashes{Segments: [][]byte{{1}, {2}}}}},
		{Kind: &uploadpb.Request_SetDeltaBase{SetDeltaBase: &uploadpb.SetDeltaBase{ManifestDigest: make([]byte, 32), MapSize: 9}}},
		{Kind: &uploadpb.Request_ChecksumFile{ChecksumFile: &uploadpb.ChecksumFile{ManifestDigest: make([]byte, 32)}}},
		{Kind: &uploadpb.Request_ReadFile{ReadFile: &uploadpb.ReadFile{ManifestDigest: make([]byte, 32), Offset: 1 << 63, Size: 1}}},
		{Kind: &uploadpb.Request_GetManifests{GetManifests: &uploadpb.GetManifests{Digests: [][]byte{{1}}}}},
		{Kind: &uploadpb.Request_AddRecord{AddRecord: &uploadpb.AddRecord{Envelope: []byte("{}")}}},
	} {
		encoded, err := transport.AppendMessage(nil, request)
		require.NoError(f, err)
		f.Add(append(encoded, make([]byte, testPieceSize)...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		conn, err := dialer.DialStream(t.Context(), origin.address, protocolName)
		require.NoError(t, err)
		defer conn.Close()
		open := &uploadpb.Request{Kind: &uploadpb.Request_Open{Open: &uploadpb.Open{DraftSize: uint32(len(transfer.EncodedDraft))}}}
		require.NoError(t, conn.WriteMessage(open))
		require.NoError(t, conn.WriteBuffers(transfer.EncodedDraft, input))
		require.NoError(t, conn.GetSocket().(interface{ CloseWrite() error }).CloseWrite())
		_, _ = io.Copy(io.Discard, conn) // until the origin ends the session

		require.Nil(t, origin.config.Ledger.GetNewest())
		require.NoError(t, uploadRelease(t.Context(), origin.dialClient(t), transfer))
	})
}

// BenchmarkUpload measures reading from the page cache, hashing, TLS, framing and verification.
func BenchmarkUpload(b *testing.B) {
	for _, pieceSize := range []int{64 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("piece=%dKiB", pieceSize>>10), func(b *testing.B) {
			origin, source := startOrigin(b, &memoryBackend{}, b.TempDir()), writeSource(b, pieceSize, listSeeds(1<<30/pieceSize), chunking.ListOptions{})
			b.SetBytes(source.ListedBytes)
			for b.Loop() {
				origin.backend.hashes.Clear()
				require.NoError(b, uploadRelease(b.Context(), origin.dialClient(b), startTransfer(b, source)))
			}
		})
	}
}
