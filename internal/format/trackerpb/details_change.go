package trackerpb

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
)

// maxWholeChannelCount is the number of channels up to which a node sends whole Details. Earlier trackers admit no more.
const maxWholeChannelCount = 64

// NewDetailsChange returns nil if next must be sent whole. Both have their held digests in ascending order.
// No other goroutine may use next during the call.
func NewDetailsChange(previous, next *Details) *DetailsChange {
	hasEqualName := func(a, b *ChannelDetails) bool { return a.GetName() == b.GetName() }
	channels, digests := next.GetChannels(), next.GetHeldDigests()
	if len(channels) <= maxWholeChannelCount || !slices.EqualFunc(previous.GetChannels(), channels, hasEqualName) {
		return nil
	}
	next.Channels, next.HeldDigests = nil, nil
	changed := proto.CloneOf(next)
	next.Channels, next.HeldDigests = channels, digests
	for index, channel := range channels {
		if !proto.Equal(channel, previous.GetChannels()[index]) {
			changed.Channels = append(changed.Channels, channel)
		}
	}
	changed.HeldDigests = subtractDigests(digests, previous.GetHeldDigests())
	return &DetailsChange{Details: changed, RemovedDigests: subtractDigests(previous.GetHeldDigests(), digests)}
}

// subtractDigests requires excluded in ascending order.
func subtractDigests(digests, excluded [][]byte) [][]byte {
	return slices.DeleteFunc(slices.Clone(digests), func(digest []byte) bool {
		_, isExcluded := slices.BinarySearchFunc(excluded, digest, bytes.Compare)
		return isExcluded
	})
}

// ApplyTo is the inverse of NewDetailsChange. It consumes x, and shares the unchanged channels with previous.
func (x *DetailsChange) ApplyTo(previous *Details) *Details {
	next, changed := cmp.Or(x.GetDetails(), &Details{}), map[string]*ChannelDetails{}
	for _, channel := range next.GetChannels() {
		changed[channel.GetName()] = channel
	}
	next.Channels = slices.Clone(previous.GetChannels())
	for index, channel := range next.GetChannels() {
		next.Channels[index] = cmp.Or(changed[channel.GetName()], channel)
	}
	next.HeldDigests = append(next.HeldDigests, subtractDigests(previous.GetHeldDigests(), x.GetRemovedDigests())...)
	slices.SortFunc(next.GetHeldDigests(), bytes.Compare)
	return next
}
