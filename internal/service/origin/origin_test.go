package origin

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/core/storage"
	"rackswarm/internal/format/credentials/credentialstest"
	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/delta"
	"rackswarm/internal/service/replica"
	"rackswarm/internal/service/upload"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// startOrigin returns an origin that has caught up with a fleet without records.
func startOrigin(t *testing.T, directory string, hangError error) (o *Origin, stop func()) {
	t.Helper()
	store, err := storage.Open(directory, storage.Options{})
	require.NoError(t, err)
	ledger, err := record.OpenLedger(t.TempDir(), credentialstest.NewFleet(t).Node)
	require.NoError(t, err)
	logger, caughtUp := slog.New(slog.DiscardHandler), make(chan struct{})
	close(caughtUp)
	o = New(Config{
		DataDirectory: directory, Store: store, CheckDiskHang: func() error { return hangError },
		HasDownloader: func(context.Context, string, manifest.Digest) (bool, error) { return false, nil },
		Config: replica.Config{
			ListPeers: func() []topology.Member { return nil }, HasUnusableDisk: func() bool { return hangError != nil },
			StateDirectory: store.GetStateDirectory(), Ledger: ledger, CaughtUp: caughtUp, OnChange: func() {}, Logger: logger, RetainedReleaseCount: 2,
			Deltas: delta.New(delta.Config{StateDirectory: store.GetStateDirectory(), Logger: logger}),
		},
	})
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, o.Run(ctx)) })
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		require.NoError(t, store.Close())
	})
	t.Cleanup(stop)
	return o, stop
}

// isIndexRequested reports whether a replica of release, whose pieces are all written, requests its tensor index.
func isIndexRequested(t *testing.T, o *Origin, release *manifest.Manifest) (isRequested bool) {
	t.Helper()
	require.NoError(t, o.engine.Sync())
	engine := &pieceEngine{Store: o.engine.Store, onComplete: func(manifest.Digest) { isRequested = true }}
	pieces, err := engine.OpenRelease(t.Context(), manifest.ComputeDigest(release.Marshal()), release, func() {})
	require.NoError(t, err)
	require.NoError(t, pieces.Persist(release))
	require.NoError(t, pieces.Close())
	return isRequested
}

// openTestUpload returns an upload that lacks its only piece.
func openTestUpload(t *testing.T, o *Origin) (upload.Upload, *manifest.Manifest, manifest.VerifiedPiece) {
	t.Helper()
	data := []byte("weights")
	expected := &manifest.Manifest{
		Files:  []manifest.File{{Path: "model.bin", Size: int64(len(data)), Pieces: []int32{0}}},
		Pieces: []manifest.Piece{{Hash: manifest.ComputeDigest(data), Size: len(data)}},
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	draft, err := manifest.ParseDraft(manifest.MarshalDraft(expected.BuildLayout(), []int{1}, publicKey))
	require.NoError(t, err)
	require.NoError(t, draft.AddSegment(0, draft.SignSegment(privateKey, 0, expected.ListExtentHashes())))
	piece, err := draft.VerifyPiece(0, data)
	require.NoError(t, err)

	require.NoError(t, o.WaitReady(t.Context()))
	opened, err := o.OpenUpload(upload.OpenRequest{Draft: draft, EncodedDraft: draft.Marshal()})
	require.NoError(t, err)
	return opened, expected, piece
}

func TestCompleteUploadIsIndexedOnlyOnceItIsFinished(t *testing.T) {
	o, _ := startOrigin(t, t.TempDir(), nil)
	opened, release, piece := openTestUpload(t, o)
	defer opened.Close()
	require.NoError(t, opened.WritePiece(piece, upload.Payload{}))
	require.False(t, isIndexRequested(t, o, release))
	require.NoError(t, opened.Finish())
	require.True(t, isIndexRequested(t, o, release))
}

func TestFinishedUploadSurvivesARestartWithoutItsRecord(t *testing.T) {
	directory := t.TempDir()
	o, stop := startOrigin(t, directory, nil)
	opened, expected, piece := openTestUpload(t, o)
	require.ErrorContains(t, opened.Finish(), "0 of 7 bytes")
	require.NoError(t, opened.WritePiece(piece, upload.Payload{}))
	require.NoError(t, opened.Finish())
	opened.Close()
	stop()

	o, _ = startOrigin(t, directory, nil)
	require.NoError(t, o.WaitReady(t.Context()))
	require.NoError(t, o.engine.Collect(t.Context()))
	var report fleetstatus.Report
	o.FillReport(&report)
	require.Equal(t, []manifest.Digest{manifest.ComputeDigest(expected.Marshal())}, report.HeldDigests)
}

func TestOriginWithAHungDiskRefusesUploads(t *testing.T) {
	o, _ := startOrigin(t, t.TempDir(), os.ErrDeadlineExceeded)
	require.ErrorIs(t, o.WaitReady(t.Context()), os.ErrDeadlineExceeded)
	report := fleetstatus.Report{IsReady: true}
	o.FillReport(&report)
	require.False(t, report.IsReady)
}
