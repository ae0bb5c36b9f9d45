package trackerpb

import (
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestCompressedMembershipAboveTheLimitIsRefused(t *testing.T) {
	message := &TrackerMessage{CompressedMembership: getMembershipEncoder().EncodeAll(make([]byte, MaxMembershipSize+1), nil)}
	_, err := message.DecodeMembership(proto.Unmarshal)
	require.ErrorIs(t, err, zstd.ErrDecoderSizeExceeded)
}
