package trackerpb

import (
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"
)

// MaxMembershipSize limits an encoded Membership, in bytes.
const MaxMembershipSize = 4 * MaxMessageSize

// Only invalid options make the constructors fail.
var (
	getMembershipEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getMembershipDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxMembershipSize))
		return decoder
	})
)

// CompressMembership returns TrackerMessage.CompressedMembership.
func CompressMembership(members []*Member) ([]byte, error) {
	encoded, err := proto.Marshal(&Membership{Members: members})
	if err != nil {
		return nil, fmt.Errorf("encode membership: %w", err)
	}
	return getMembershipEncoder().EncodeAll(encoded, nil), nil
}

// DecodeMembership returns the entries of both membership fields. unmarshal must limit the number of list elements.
func (x *TrackerMessage) DecodeMembership(unmarshal func([]byte, proto.Message) error) (*Membership, error) {
	if len(x.GetCompressedMembership()) == 0 {
		return x.GetMembership(), nil
	}
	decoded := &Membership{}
	encoded, err := getMembershipDecoder().DecodeAll(x.GetCompressedMembership(), nil)
	if err == nil {
		err = unmarshal(encoded, decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("decode compressed_membership: %w", err)
	}
	decoded.Members = append(decoded.Members, x.GetMembership().GetMembers()...)
	return decoded, nil
}
