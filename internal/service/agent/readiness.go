package agent

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
)

// checkReleaseReadiness returns nil if each of channels, or else each channel that the agent names, has a verified active release.
// It ignores the trackers, whose outage must not take every server out of service.
func (n *node) checkReleaseReadiness(channels []string) error {
	if n.config.Self.IsOrigin {
		return errors.New("an origin activates no release")
	}
	subscribed := slices.Sorted(maps.Keys(n.config.ChannelHooks))
	if len(channels) == 0 {
		channels = slices.DeleteFunc(slices.Clone(subscribed), record.IsChannelPattern) // A new channel must not take every server out of service.
	}
	for _, channel := range channels {
		if record.ValidateChannelName(channel) != nil || !record.MatchesChannel(subscribed, channel) {
			return fmt.Errorf("channel %q is not subscribed, expected one of %q", channel, subscribed)
		}
		if err := n.store.CheckActiveComplete(channel); err != nil {
			return fmt.Errorf("channel %q: %w", channel, err)
		}
	}
	return nil
}
