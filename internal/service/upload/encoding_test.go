package upload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/codec"
)

func TestOnlyALinkSlowerThanTheOriginsCodecEnablesCompression(t *testing.T) {
	sendRaw := func(_, piece []byte) ([]byte, bool) { return piece, true }
	for _, test := range []struct {
		maxBytesPerSecond float64
		isEarlierOrigin   bool
		encodeExpected    func(dst, piece []byte) ([]byte, bool)
	}{
		{0, false, sendRaw},
		{3e9, false, sendRaw},
		{1e9, false, codec.EncodeFast},
		{1e9, true, sendRaw},
		{1e6, true, codec.Encode},
	} {
		client, sender, piece := openSender(t)
		if sender.link.maxBytesPerSecond = test.maxBytesPerSecond; test.isEarlierOrigin {
			sender.transfer.originRevision = 0
		}
		expected, isSmaller := test.encodeExpected(nil, piece)
		require.True(t, isSmaller)
		actual, level := sender.encodePiece(t.Context(), 0, piece, new([]byte))
		require.Equal(t, expected, actual)
		require.NoError(t, sender.sendPiece(t.Context(), 0, actual, level))
		require.NoError(t, client.FinishUpload(t.Context()))
	}
}
