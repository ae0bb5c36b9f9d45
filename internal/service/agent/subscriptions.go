package agent

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/activation"
)

// subscriptions are the keys of Config.ChannelHooks.
type subscriptions struct {
	hooks    map[string]activation.Hook
	names    []string // in ascending order
	patterns []string // the longest first
}

func newSubscriptions(hooks map[string]activation.Hook) subscriptions {
	s := subscriptions{hooks: hooks}
	for _, key := range slices.Sorted(maps.Keys(hooks)) {
		if record.IsChannelPattern(key) {
			s.patterns = append(s.patterns, key)
		} else {
			s.names = append(s.names, key)
		}
	}
	slices.SortStableFunc(s.patterns, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	return s
}

// findHook returns the hook of channel's own name, or else of the longest pattern that matches it.
func (s subscriptions) findHook(channel string) (hook activation.Hook, isSubscribed bool) {
	if hook, isNamed := s.hooks[channel]; isNamed {
		return hook, true
	}
	for index, pattern := range s.patterns {
		if record.MatchesChannel(s.patterns[index:index+1], channel) {
			return s.hooks[pattern], true
		}
	}
	return activation.Hook{}, false
}

func (s subscriptions) hasChannel(channel string) bool {
	_, isSubscribed := s.findHook(channel)
	return isSubscribed
}
