package tracker

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"rackswarm/internal/format/trackerpb"
)

func TestStatusEncoderFollowsReplacedDetails(t *testing.T) {
	var encoder statusEncoder
	member, first := &trackerpb.Member{Name: "node"}, &trackerpb.Details{Reason: "first"}
	for index, details := range []*trackerpb.Details{first, first, {Reason: "second"}, nil, {}} {
		status := &trackerpb.NodeStatus{Member: member, Details: details, SilentMilliseconds: int64(index)}
		expected, actual := proto.CloneOf(status), &trackerpb.NodeStatus{}
		require.NoError(t, encoder.encodeParts([]*trackerpb.NodeStatus{status}))
		encoded, err := proto.Marshal(status)
		require.NoError(t, err)
		require.NoError(t, proto.Unmarshal(encoded, actual))
		require.True(t, proto.Equal(expected, actual), "snapshot %d", index)
	}
}
