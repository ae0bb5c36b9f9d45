package agent

import (
	"cmp"
	"maps"
	"slices"

	"rackswarm/internal/core/activation/runner"
	"rackswarm/internal/format/record"
)

// subscriptions are the keys of Config.ChannelHooks.
type subscriptions struct {
	hooks           map[string]runner.Hook
	names, patterns []string
	// commands is Config.HookCommands, and commandPatterns has its patterns.
	commands        map[string]string
	commandPatterns []string
}

func newSubscriptions(hooks map[string]runner.Hook, commands map[string]string) subscriptions {
	s := subscriptions{hooks: hooks, commands: commands}
	s.names, s.patterns = splitChannelKeys(hooks)
	_, s.commandPatterns = splitChannelKeys(commands)
	return s
}

// splitChannelKeys returns the names among the keys of values in ascending order, and the patterns with the longest first.
func splitChannelKeys[T any](values map[string]T) (names, patterns []string) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		if record.IsChannelPattern(key) {
			patterns = append(patterns, key)
		} else {
			names = append(names, key)
		}
	}
	slices.SortStableFunc(patterns, func(a, b string) int { return cmp.Compare(len(b), len(a)) })
	return names, patterns
}

// findChannelValue returns the value of channel's own name, or else of the first of patterns that matches it.
func findChannelValue[T any](values map[string]T, patterns []string, channel string) (value T, isFound bool) {
	if value, isFound = values[channel]; isFound {
		return value, true
	}
	for index, pattern := range patterns {
		if record.MatchesChannel(patterns[index:index+1], channel) {
			return values[pattern], true
		}
	}
	return value, false
}

// getHook returns the hook of a subscribed channel. It has no drain without the command that ends one.
func (s subscriptions) getHook(channel string) runner.Hook {
	hook, _ := findChannelValue(s.hooks, s.patterns, channel)
	if command, isReplaced := findChannelValue(s.commands, s.commandPatterns, channel); isReplaced {
		hook.Command = command
	}
	if hook.Command == "" {
		hook.PreActivationCommand = ""
	}
	return hook
}

func (s subscriptions) hasChannel(channel string) bool {
	_, isSubscribed := findChannelValue(s.hooks, s.patterns, channel)
	return isSubscribed
}
