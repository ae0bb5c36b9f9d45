package trackerpb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/record"
)

func TestDecompressEnvelopeRefusesOversizedOutput(t *testing.T) {
	compressed, err := CompressEnvelope(make([]byte, record.MaxEnvelopeSize+1))
	require.NoError(t, err)
	_, err = DecompressEnvelope(compressed)
	require.ErrorContains(t, err, "exceeds the limit")
}

func FuzzEnvelopeCompression(f *testing.F) {
	f.Add([]byte("envelope"))
	f.Fuzz(func(t *testing.T, envelope []byte) {
		decoded, _ := DecompressEnvelope(envelope)
		require.LessOrEqual(t, len(decoded), record.MaxEnvelopeSize)
		if len(envelope) > record.MaxEnvelopeSize {
			return
		}
		compressed, err := CompressEnvelope(envelope)
		require.NoError(t, err)
		actual, err := DecompressEnvelope(compressed)
		require.NoError(t, err)
		require.Equal(t, string(envelope), string(actual))
	})
}

func FuzzDecodeMembership(f *testing.F) {
	seed, err := CompressMembership([]*Member{{Name: "a", Generation: 2}, {Name: "b", IsRemoved: true}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, compressed []byte) {
		expected, err := (&TrackerMessage{CompressedMembership: compressed}).DecodeMembership(proto.Unmarshal)
		if err != nil {
			return
		}
		compressed, err = CompressMembership(expected.GetMembers())
		require.NoError(t, err)
		actual, err := (&TrackerMessage{CompressedMembership: compressed}).DecodeMembership(proto.Unmarshal)
		require.NoError(t, err)
		require.True(t, proto.Equal(&Membership{Members: expected.GetMembers()}, &Membership{Members: actual.GetMembers()}))
	})
}
