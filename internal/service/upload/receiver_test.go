package upload

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/format/credentials"
	"rackswarm/internal/service/piecelink"
	"rackswarm/internal/service/transport"
)

// buildPayload leaves piece unchanged.
func buildPayload(t *testing.T, piece []byte, level effort.Level) piecelink.Payload {
	t.Helper()
	if level != effort.Raw {
		piece, _ = codec.Encode(make([]byte, len(piece)), piece)
	}
	payload, err := encryptPiece(0, piece, level, new([]byte))
	require.NoError(t, err)
	return payload
}

func TestOriginAcceptsEachFormOfAPiece(t *testing.T) {
	for _, level := range []effort.Level{effort.Raw, effort.Smallest} {
		client, sender, piece := openSender(t)
		require.NoError(t, sendAndConfirm(t, sender, buildPayload(t, piece, level)))
		require.NoError(t, client.FinishUpload(t.Context()))
	}
}

func TestInvalidPayloadIsReported(t *testing.T) {
	changeCiphertext := func(payload *piecelink.Payload) { payload.Ciphertext[0]++ }
	for _, test := range []struct {
		expected  string
		level     effort.Level
		change    func(*piecelink.Payload)
		isRefused bool
	}{
		{"hash mismatch", effort.Raw, changeCiphertext, false},
		{"authentication failed", effort.Smallest, changeCiphertext, false},
		{"payload key has 0 bytes", effort.Raw, func(payload *piecelink.Payload) { payload.Header = nil }, true},
		{"encoded payload has 3 bytes", effort.Smallest, func(payload *piecelink.Payload) { payload.Ciphertext = payload.Ciphertext[:3] }, true},
		{"send pieces", effort.Raw, func(payload *piecelink.Payload) { payload.ID = 1 }, false},
	} {
		_, sender, piece := openSender(t)
		payload := buildPayload(t, piece, test.level)
		test.change(&payload)
		err := sendAndConfirm(t, sender, payload)
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, test.isRefused, errors.As(err, new(*RefusedError)), test.expected)
	}
}

func TestOnlyTheCertificateThatOpenedAnUploadSendsItsPieces(t *testing.T) {
	origin := startOrigin(t, &memoryBackend{}, t.TempDir())
	client, sender, piece := openSenderAt(t, origin)
	client.dialer = transport.NewDialer(origin.fleet.Issue(t, credentials.Identity{Role: credentials.RoleOperator, Name: "other", Generation: 1}), transport.Options{})
	require.ErrorContains(t, sendAndConfirm(t, sender, buildPayload(t, piece, effort.Raw)), "send pieces")
	require.ErrorContains(t, client.FinishUpload(t.Context()), "pieces are missing")
}

func TestEachRawPieceHasItsOwnKeyStream(t *testing.T) {
	// The ciphertext of zeros is the key stream.
	keyStreams := [][]byte{make([]byte, testPieceSize)}
	for range 4 {
		keyStream := buildPayload(t, bytes.Clone(keyStreams[0]), effort.Raw).Ciphertext
		require.NotContains(t, keyStreams, keyStream)
		keyStreams = append(keyStreams, keyStream)
	}
}

func FuzzDecryptPayload(f *testing.F) {
	payload, err := encryptPiece(0, []byte("encoded piece"), effort.Fast, new([]byte))
	require.NoError(f, err)
	f.Add(payload.Header, payload.Ciphertext)
	f.Fuzz(func(t *testing.T, header, ciphertext []byte) {
		if decrypted, err := decryptPayload(header, bytes.Clone(ciphertext)); err == nil && decrypted.Encoded != nil {
			require.Len(t, decrypted.Encoded, len(ciphertext)-transport.PayloadOverhead)
		}
	})
}
