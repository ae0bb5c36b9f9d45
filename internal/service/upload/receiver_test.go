package upload

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec"
	"rackswarm/internal/service/transport"
	"rackswarm/internal/service/upload/uploadpb"
)

func TestOriginAcceptsEachFormOfAPiece(t *testing.T) {
	for _, isDetached := range []bool{false, true} {
		for _, isEncoded := range []bool{false, true} {
			for _, maxBitsPerSecond := range []int64{0, 1e9} {
				client, sender, data := joinUpload(t, isDetached)
				if sender.limiter = newLimiter(maxBitsPerSecond); isEncoded {
					data, _ = codec.Encode(make([]byte, len(data)), data)
				}
				require.NoError(t, sender.sendPiece(t.Context(), 0, data, effort.Smallest))
				require.NoError(t, client.data[0].flushPieces(t.Context()))
				require.NoError(t, client.FinishUpload(t.Context()))
			}
		}
	}
}

func TestInvalidDetachedPayloadIsReported(t *testing.T) {
	for _, test := range []struct {
		expected             string
		keySize, encodedSize int
		isRefused            bool
	}{
		{"hash mismatch", transport.PayloadKeySize, 0, false},
		{"authentication failed", transport.PayloadKeySize, testPieceSize / 2, false},
		{"payload key has 3 bytes", 3, 0, true},
	} {
		client, _, data := joinUpload(t, true)
		connection, key := client.data[0], transport.NewPayloadKey()
		require.NoError(t, connection.waitForJoin())
		if test.encodedSize > 0 {
			data = key.AppendCiphertext(nil, data[:test.encodedSize])
		} else {
			key.XORKeyStream(data, data)
		}
		data[0]++
		header := &uploadpb.Piece{PayloadKey: key[:test.keySize], EncodedSize: uint32(test.encodedSize)}
		message, err := transport.AppendMessage(nil, &uploadpb.Request{Kind: &uploadpb.Request_Piece{Piece: header}})
		require.NoError(t, err)
		// More ciphertext follows the invalid payload, until the client has read the report and closed the connection.
		for err == nil {
			err = connection.conn.WriteDetached(message, data)
		}
		err = connection.explainFailure(t.Context())
		require.ErrorContains(t, err, test.expected)
		require.Equal(t, test.isRefused, errors.As(err, new(*RefusedError)))
		require.ErrorContains(t, client.FinishUpload(t.Context()), "pieces are missing")
	}
}

func TestEachRawPieceHasItsOwnKeyStream(t *testing.T) {
	client, sender, piece := joinUpload(t, true)
	// The second half of piece is zero, so that of each ciphertext is its key stream.
	keyStreams := [][]byte{make([]byte, testPieceSize/2)}
	for _, connection := range client.data {
		require.NoError(t, sender.sendPiece(t.Context(), 0, piece, effort.Raw))
		keyStream := connection.ciphertext[testPieceSize/2:]
		require.NotContains(t, keyStreams, keyStream)
		keyStreams = append(keyStreams, keyStream)
	}
}
