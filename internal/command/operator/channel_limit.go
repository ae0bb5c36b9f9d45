package operator

import (
	"slices"

	"rackswarm/internal/format/record"
)

// removeAbandonedChannel removes a channel that has only lapsed publications, if next.ActionChannel is
// new and would exceed record.MaxChannelCount. No command lists such a channel. Its publications are superseded.
func removeAbandonedChannel(next *record.State, isLapsed func(record.Publication) bool) {
	if _, isListed := next.Channels[next.ActionChannel]; isListed {
		return
	}
	isLive := func(publication record.Publication) bool { return !isLapsed(publication) }
	for _, name := range next.ListChannelNames() {
		if channel := next.Channels[name]; len(next.Channels) >= record.MaxChannelCount && getTarget(channel) == nil && !slices.ContainsFunc(channel.Publications, isLive) {
			for _, ended := range channel.Publications {
				next.Names = next.Names.MarkSuperseded(name, ended.ReleaseName)
			}
			delete(next.Channels, name)
		}
	}
}
