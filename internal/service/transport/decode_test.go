package transport

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/trackerpb"
)

func encodeEmptyMembers(tb testing.TB, count int) []byte {
	tb.Helper()
	encoded, err := proto.Marshal(&trackerpb.NodeMessage{Membership: &trackerpb.Membership{Members: slices.Repeat([]*trackerpb.Member{{}}, count)}})
	require.NoError(tb, err)
	return encoded
}

func TestMessageOfEmptyElementsIsRefusedBeforeItIsDecoded(t *testing.T) {
	var message trackerpb.NodeMessage
	require.ErrorContains(t, DecodeMessage(encodeEmptyMembers(t, 4_000_000), &message), "list elements")
	require.Nil(t, message.GetMembership())

	require.NoError(t, DecodeMessage(encodeEmptyMembers(t, MaxElementCount), &message))
	require.Len(t, message.GetMembership().GetMembers(), MaxElementCount)
}

func FuzzCountElements(f *testing.F) {
	f.Add(encodeEmptyMembers(f, 3))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message trackerpb.NodeMessage
		if count := countElements(encoded, message.ProtoReflect().Descriptor(), 0); proto.Unmarshal(encoded, &message) == nil {
			require.GreaterOrEqual(t, count, len(message.GetMembership().GetMembers())+len(message.GetEnvelopes()))
		}
	})
}
