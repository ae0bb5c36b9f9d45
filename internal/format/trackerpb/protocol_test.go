package trackerpb

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestPreviousEnvelopeRemovesSharedBytes(t *testing.T) {
	previous := make([]byte, 1000)
	rand.Read(previous)
	envelope := append([]byte("changed"), previous...)
	compressed, err := CompressEnvelope(envelope, previous)
	require.NoError(t, err)
	require.Less(t, len(compressed), 50)
	actual, err := DecompressEnvelope(compressed, previous)
	require.NoError(t, err)
	require.Equal(t, envelope, actual)
}

func TestDecompressEnvelopeRefusesOversizedOutput(t *testing.T) {
	compressed, err := CompressEnvelope(make([]byte, record.MaxEnvelopeSize+1), nil)
	require.NoError(t, err)
	_, err = DecompressEnvelope(compressed, nil)
	require.ErrorContains(t, err, "exceeds the limit")
}

func FuzzEnvelopeCompression(f *testing.F) {
	f.Add([]byte("second envelope"), []byte("first envelope"))
	f.Fuzz(func(t *testing.T, envelope, previous []byte) {
		decoded, _ := DecompressEnvelope(envelope, previous)
		require.LessOrEqual(t, len(decoded), record.MaxEnvelopeSize)
		if len(envelope) > record.MaxEnvelopeSize {
			return
		}
		compressed, err := CompressEnvelope(envelope, previous)
		require.NoError(t, err)
		actual, err := DecompressEnvelope(compressed, previous)
		require.NoError(t, err)
		require.Equal(t, string(envelope), string(actual))
	})
}
