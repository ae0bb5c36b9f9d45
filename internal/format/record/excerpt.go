package record

import "strings"

// BuildExcerpt returns a copy of r that describes only its command, the fleet's settings and channel, for a caller
// that holds many records at once. It has no envelope and no names, and so cannot be stored, sent or extended.
func (r *Record) BuildExcerpt(channel string) *Record {
	excerpt := *r
	excerpt.Envelope, excerpt.parts, excerpt.provenance.channelPositions = nil, nil, nil
	excerpt.State.Names, excerpt.State.Channels = nil, map[string]Channel{}
	if state, isListed := r.State.Channels[channel]; isListed {
		excerpt.State.Channels[channel] = state
	}
	return &excerpt
}

// ListChangedChannels returns the names of the channels that may differ between r and other, which may be nil, in ascending order.
func (r *Record) ListChangedChannels(other *Record) (names []string) {
	if other == nil || len(r.parts) == 0 || len(other.parts) == 0 {
		return MergeNames(r.State.ListChannelNames(), other.GetState().ListChannelNames())
	}
	for _, pair := range [][2]*Record{{r, other}, {other, r}} {
		for _, own := range pair[0].parts {
			if known, isFound := pair[1].findPart(own.key); own.channel != nil && (!isFound || known.digest != own.digest) {
				names = append(names, strings.TrimPrefix(own.key, channelKeyPrefix))
			}
		}
	}
	return MergeNames(names)
}
