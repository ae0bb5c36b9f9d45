package upload

import (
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
	for expected, keySize := range map[string]int{"authentication failed": transport.PayloadKeySize, "payload key has 3 bytes": 3} {
		client, _, piece := joinUpload(t, true)
		connection := client.data[0]
		require.NoError(t, connection.waitForJoin())
		key, ciphertext := transport.EncryptPayload(piece)
		ciphertext[0]++
		header, err := transport.AppendMessage(nil, &uploadpb.Request{Kind: &uploadpb.Request_Piece{Piece: &uploadpb.Piece{PayloadKey: key[:keySize]}}})
		require.NoError(t, err)
		// More ciphertext follows the invalid payload, until the client has read the report and closed the connection.
		for err == nil {
			err = connection.conn.WriteDetached(header, ciphertext)
		}
		err = connection.explainFailure(t.Context())
		if require.ErrorContains(t, err, expected); keySize == transport.PayloadKeySize {
			require.NotErrorAs(t, err, new(*RefusedError))
		}
		require.ErrorContains(t, client.FinishUpload(t.Context()), "pieces are missing")
	}
}
