package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/effort"
)

func TestOnlyALinkSlowerThanTheOriginsCodecEnablesCompression(t *testing.T) {
	for maxBytesPerSecond, expected := range map[float64]effort.Level{0: effort.Raw, 3e9: effort.Raw, 1e9: effort.Fast} {
		client, sender, piece := openSender(t)
		sender.meter.maxBytesPerSecond = maxBytesPerSecond
		buffer := new([]byte)
		data, level := sender.encodePiece(t.Context(), 0, piece, buffer)
		require.Equal(t, expected, level)
		require.Equal(t, level == effort.Fast, len(data) < len(piece))
		payload, err := encryptPiece(0, data, level, buffer)
		require.NoError(t, err)
		require.NoError(t, sendAndConfirm(t, sender, payload))
		require.NoError(t, client.FinishUpload(t.Context()))
	}
}
