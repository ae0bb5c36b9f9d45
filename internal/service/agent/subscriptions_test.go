package agent

import (
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/activation/runner"
)

func TestChannelTakesTheCommandOfItsNameOrLongestPattern(t *testing.T) {
	common, hooks := runner.Hook{PreActivationCommand: "drain", Command: "common"}, map[string]runner.Hook{}
	for _, subscription := range []string{"default", "vocabulary", "adapter-*", "adapter-legal", "adapter-medical-*"} {
		hooks[subscription] = common
	}
	subscribed := newSubscriptions(hooks, map[string]string{"vocabulary": "", "adapter-*": "adapter", "adapter-x*": "special", "adapter-x1": "own"})
	for channel, expected := range map[string]string{
		"default": "common", "adapter-1": "adapter", "adapter-legal": "adapter", "adapter-medical-1": "adapter", "adapter-x2": "special", "adapter-x1": "own",
	} {
		require.Equal(t, runner.Hook{PreActivationCommand: "drain", Command: expected}, subscribed.getHook(channel), channel)
	}
	require.Zero(t, subscribed.getHook("vocabulary"), "no command would end the drain")
}
