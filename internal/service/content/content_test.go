package content

import (
	"crypto/ed25519"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/manifest"
	"rackswarm/internal/format/topology"
	"rackswarm/internal/service/exchange"
)

func newExchange() *exchange.Exchange {
	return exchange.New(exchange.Config{Self: topology.Member{Name: "self"}, Logger: slog.New(slog.DiscardHandler)})
}

func TestDocumentAcceptsOnlyTheSignedBytes(t *testing.T) {
	encoded := []byte("signed manifest")
	document := ShareDocument(newExchange(), manifest.ComputeDigest(encoded), len(encoded), []byte("damaged manifest"))
	defer document.Close()
	require.ErrorIs(t, document.WritePiece(0, []byte("forged manifest")), manifest.ErrHashMismatch)
	document.Supply([]byte("other manifest"))
	_, err := document.ReadPiece(0, nil)
	require.Error(t, err)

	require.NoError(t, document.WritePiece(0, encoded))
	require.NoError(t, document.WritePiece(0, encoded), "the endgame may deliver a piece twice")
	<-document.WatchReceipt()
	actual, err := document.ReadPiece(0, make([]byte, len(encoded)))
	require.NoError(t, err)
	require.Equal(t, encoded, actual)
}

func TestHashesServeOnlySignedSegments(t *testing.T) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	layout := &manifest.Manifest{Files: []manifest.File{{Path: "file", Size: 2, Pieces: []int32{0, 1}}}, Pieces: []manifest.Piece{{Size: 1}, {Size: 1}}}
	var drafts [2]*manifest.Draft
	for index := range drafts {
		drafts[index], err = manifest.ParseDraft(manifest.MarshalDraft(layout, []int{1, 1}, publicKey))
		require.NoError(t, err)
	}
	uploaded, shared, addedCount := drafts[0], drafts[1], 0
	hashes := ShareHashes(newExchange(), shared, func() { addedCount++ })
	defer hashes.Close()
	segment := uploaded.SignSegment(privateKey, 0, []manifest.Digest{{1}})
	require.NoError(t, uploaded.AddSegment(0, segment))

	hashes.Supply(uploaded)
	require.ErrorIs(t, hashes.WritePiece(1, segment), manifest.ErrHashMismatch)
	require.Equal(t, 1, addedCount)
	actual, err := hashes.ReadPiece(0, nil)
	require.NoError(t, err)
	require.Equal(t, segment, actual)
	_, err = hashes.ReadPiece(1, nil)
	require.Error(t, err)
}
