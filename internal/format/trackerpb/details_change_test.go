package trackerpb

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestDetailsChangeHasOnlyTheChangedChannel(t *testing.T) {
	previous := &Details{Reason: "starting"}
	for index := range 1000 {
		previous.Channels = append(previous.Channels, &ChannelDetails{Name: fmt.Sprint("c", index), ActiveRelease: "v1"})
		previous.HeldDigests = append(previous.HeldDigests, fmt.Appendf(nil, "%032d", 2*index))
	}
	expected := proto.CloneOf(previous)
	expected.Reason, expected.IsReady, expected.Channels[500].ActiveRelease, expected.HeldDigests[7] = "", true, "v2", fmt.Appendf(nil, "%032d", 15)
	change := NewDetailsChange(previous, expected)
	require.Less(t, proto.Size(change), 100)
	require.True(t, proto.Equal(expected, change.ApplyTo(previous)))
	require.Equal(t, "v1", previous.GetChannels()[500].GetActiveRelease())

	expected.Channels = expected.GetChannels()[1:]
	require.Nil(t, NewDetailsChange(previous, expected))
	require.Nil(t, NewDetailsChange(nil, expected))
}

func FuzzApplyDetailsChange(f *testing.F) {
	previous := &Details{Channels: []*ChannelDetails{{Name: "a"}, {Name: "b"}}, HeldDigests: [][]byte{{1}, {2}}}
	seed, err := proto.Marshal(&DetailsChange{Details: &Details{Channels: previous.GetChannels()[1:], HeldDigests: [][]byte{{3}}}, RemovedDigests: [][]byte{{1}}})
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		change, base := &DetailsChange{}, proto.CloneOf(previous)
		if proto.Unmarshal(encoded, change) == nil {
			require.Len(t, change.ApplyTo(base).GetChannels(), len(previous.GetChannels()))
			require.True(t, proto.Equal(previous, base), "ApplyTo has modified its argument")
		}
	})
}
