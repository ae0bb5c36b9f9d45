package upload

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

const testPieceSize = 64 << 10

func requireRefusal(t *testing.T, err error, expected string) {
	t.Helper()
	var refusal *RefusedError
	require.ErrorAs(t, err, &refusal)
	require.Contains(t, refusal.Message, expected)
}

func TestUploadSendsOnlyMissingPieces(t *testing.T) {
	origin := startOrigin(t)
	for _, test := range []struct{ pieceCount, expectedCount int }{{20, 20}, {23, 3}, {23, 0}} {
		sentBytes, err := uploadRelease(t.Context(), origin.dialClient(t), generateRelease(test.pieceCount, testPieceSize))
		require.NoError(t, err)
		require.EqualValues(t, test.expectedCount*testPieceSize, sentBytes)
	}
}

func TestSlowLinkEnablesCompression(t *testing.T) {
	client, release := startOrigin(t).dialClient(t), generateRelease(1, testPieceSize)
	_, err := client.OpenUpload(t.Context(), release.encoded, release.manifest)
	require.NoError(t, err)
	sender := &pieceSender{client: client, connection: client.data[0], writeDuration: time.Minute}
	require.NoError(t, client.joinUpload(sender.connection))
	require.NoError(t, sender.sendPiece(t.Context(), 0, release.pieces[0]))
	require.Less(t, sender.writtenBytes, testPieceSize)
	require.NoError(t, client.WaitDurable(t.Context()))
}

func TestOriginFailuresReachTheSender(t *testing.T) {
	t.Run("wrong bytes", func(t *testing.T) {
		release := generateRelease(200, testPieceSize)
		release.pieces[3][0]++
		_, err := uploadRelease(t.Context(), startOrigin(t).dialClient(t), release)
		requireRefusal(t, err, "piece 3: hash mismatch")
	})
	t.Run("full disk", func(t *testing.T) {
		origin := startOrigin(t)
		origin.backend.writeError.Store(new(errors.New("no space left on device")))
		_, err := uploadRelease(t.Context(), origin.dialClient(t), generateRelease(200, testPieceSize))
		requireRefusal(t, err, "no space left on device")
	})
}

func TestUnsafeManifestPathsAreRefused(t *testing.T) {
	origin := startOrigin(t)
	for _, paths := range [][]string{{"/absolute"}, {"../outside"}, {"twice", "twice"}} {
		unsafe := &manifest.Manifest{}
		for _, path := range paths {
			unsafe.Files = append(unsafe.Files, manifest.File{Path: path})
		}
		_, err := origin.dialClient(t).OpenUpload(t.Context(), unsafe.Marshal(), unsafe)
		requireRefusal(t, err, paths[0])
	}
}

func TestNodeCredentialsAreRefused(t *testing.T) {
	origin := startOrigin(t)
	client, err := Dial(t.Context(), transport.NewDialer(origin.fleet.Node, transport.Options{}), origin.address, 0)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.FindRelease(t.Context(), "v1")
	requireRefusal(t, err, "node credentials cannot publish")
}

func TestPublicationRequiresDurableRelease(t *testing.T) {
	origin, release := startOrigin(t), generateRelease(2, testPieceSize)
	next := origin.signRecord(t, nil, record.ActionPublish, "v1", release)
	client := origin.dialClient(t)
	_, err := client.OpenUpload(t.Context(), release.encoded, release.manifest)
	require.NoError(t, err)
	_, err = client.CommitRecord(t.Context(), nil, next)
	requireRefusal(t, err, "not durable")

	client = origin.dialClient(t)
	_, err = uploadRelease(t.Context(), client, release)
	require.NoError(t, err)
	isCommitted, err := client.CommitRecord(t.Context(), nil, next)
	require.NoError(t, err)
	require.True(t, isCommitted)
}

func TestOneOfConcurrentCommitsWins(t *testing.T) {
	origin, release := startOrigin(t), generateRelease(1, testPieceSize)
	var committedCount atomic.Int32
	var group errgroup.Group
	var clients []*Client
	for index := range 6 {
		client, next := origin.dialClient(t), origin.signRecord(t, nil, record.ActionRollback, fmt.Sprint("v", index), release)
		clients = append(clients, client)
		group.Go(func() error {
			isCommitted, err := client.CommitRecord(t.Context(), nil, next)
			if isCommitted {
				committedCount.Add(1)
			}
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.EqualValues(t, 1, committedCount.Load())
	for _, client := range clients {
		require.Equal(t, origin.getNewestEnvelope(), client.GetNewest().Envelope)
	}
}

func TestOriginAdoptsParentThatItMissed(t *testing.T) {
	origin, release := startOrigin(t), generateRelease(1, testPieceSize)
	missed := origin.signRecord(t, nil, record.ActionRollback, "v1", release)
	isCommitted, err := origin.dialClient(t).CommitRecord(t.Context(), missed, origin.signRecord(t, missed, record.ActionRollback, "v2", release))
	require.NoError(t, err)
	require.True(t, isCommitted)
}

func TestNamesOutlastTheLedger(t *testing.T) {
	origin := startOrigin(t)
	first := origin.signRecord(t, nil, record.ActionPublish, "v1", generateRelease(1, testPieceSize))
	_, err := origin.config.Ledger.Accept(first.Envelope)
	require.NoError(t, err)
	require.NoError(t, origin.names.saveFile())

	config := origin.config
	config.Ledger, err = record.OpenLedger(t.TempDir(), origin.fleet.Node)
	require.NoError(t, err)
	restarted, err := NewServer(config)
	require.NoError(t, err)
	other := origin.signRecord(t, nil, record.ActionRollback, "v1", generateRelease(2, testPieceSize))
	_, err = restarted.commitRecord(nil, other.Envelope, nil)
	require.ErrorContains(t, err, `"v1" already exists with different content`)

	require.NoError(t, os.WriteFile(origin.names.path, []byte("\xff damaged"), 0o600))
	restarted, err = NewServer(origin.config)
	require.NoError(t, err)
	require.Equal(t, first.State.GetChannel(record.DefaultChannel).Active, restarted.names.findRelease("v1"), "a damaged index is rebuilt from the ledger")
}

// FuzzSession sends arbitrary bytes after a valid Open. The origin must end the
// session and still accept an upload.
func FuzzSession(f *testing.F) {
	origin, release := startOrigin(f), generateRelease(2, 1024)
	dialer := transport.NewDialer(origin.fleet.Operator, transport.Options{})
	for _, request := range []*uploadpb.Request{
		{Kind: &uploadpb.Request_Piece{Piece: &uploadpb.Piece{Index: 1}}},
		{Kind: &uploadpb.Request_Piece{Piece: &uploadpb.Piece{Index: 2}}},
		{Kind: &uploadpb.Request_Piece{Piece: &uploadpb.Piece{CompressedSize: 9}}},
		{Kind: &uploadpb.Request_Open{Open: &uploadpb.Open{ManifestSize: 1 << 31}}},
		{Kind: &uploadpb.Request_Join{Join: &uploadpb.Join{UploadId: 1 << 40}}},
		{Kind: &uploadpb.Request_Commit{Commit: &uploadpb.Commit{Envelope: []byte("{}")}}},
	} {
		encoded, err := transport.AppendMessage(nil, request)
		require.NoError(f, err)
		f.Add(append(encoded, release.pieces[1]...))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		conn, err := dialer.DialStream(t.Context(), origin.address, protocolName)
		require.NoError(t, err)
		defer conn.Close()
		open := &uploadpb.Request{Kind: &uploadpb.Request_Open{Open: &uploadpb.Open{ManifestSize: uint32(len(release.encoded))}}}
		require.NoError(t, conn.WriteMessage(open))
		require.NoError(t, conn.WriteBuffers(release.encoded, input))
		require.NoError(t, conn.GetSocket().(interface{ CloseWrite() error }).CloseWrite())
		_, _ = io.Copy(io.Discard, conn) // until the origin ends the session

		require.Nil(t, origin.config.Ledger.GetNewest())
		_, err = uploadRelease(t.Context(), origin.dialClient(t), release)
		require.NoError(t, err)
	})
}

// BenchmarkUpload measures TLS, framing and verification, without a disk.
func BenchmarkUpload(b *testing.B) {
	for _, pieceSize := range []int{64 << 10, 1 << 20} {
		for _, connectionCount := range []int{1, DataConnectionCount} {
			b.Run(fmt.Sprintf("piece=%dKiB/connections=%d", pieceSize>>10, connectionCount), func(b *testing.B) {
				origin, release := startOrigin(b), generateRelease(256<<20/pieceSize, pieceSize)
				b.SetBytes(release.manifest.GetSizeBytes())
				for b.Loop() {
					origin.backend.hashes.Clear()
					client, err := Dial(b.Context(), transport.NewDialer(origin.fleet.Operator, transport.Options{}), origin.address, connectionCount)
					require.NoError(b, err)
					_, err = uploadRelease(b.Context(), client, release)
					require.NoError(b, err)
					client.Close()
				}
			})
		}
	}
}
