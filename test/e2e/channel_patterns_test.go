package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPatternSubscribesToLaterChannels(t *testing.T) {
	t.Parallel()
	logPath := filepath.Join(t.TempDir(), "hooks")
	fleet := StartFleet(t, 1, "--channel", "adapter-*", "--activation-hook", "echo $RACKSWARM_CHANNEL >> "+logPath, "--channel-hook", "adapter-x*=echo special >> "+logPath)
	agent, source := fleet.Agents[0], WriteRelease(t, 1, smallSize)
	for _, channel := range []string{"adapter-a", "adapter-x1"} {
		fleet.MustRun("publish", source, "--name", "v1", "--channel", channel, "--wait")
		require.DirExists(t, filepath.Join(agent.DataDirectory, "channels", channel, "current")+"/")
	}
	hookLog, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.Equal(t, "adapter-a\nspecial\n", string(hookLog))
	require.Contains(t, fleet.MustRun("publish", source, "--name", "v1", "--channel", "other", "--copies", "1").Stderr, "no server subscribes")
	require.NoDirExists(t, filepath.Join(agent.DataDirectory, "channels", "other"))

	fleet.MustRun("remove-channel", "adapter-a")
	WaitUntil(t, "the agent has left the removed channel", func() bool { return !strings.Contains(fleet.MustRun("status").Stdout, "adapter-a") })
	fleet.MustRun("publish", WriteRelease(t, 2, smallSize), "--name", "v2", "--channel", "adapter-a", "--wait")

	// A server that is down subscribes to a channel of which it has never heard.
	agent.Kill()
	for index := range 8 {
		fleet.MustRun("publish", source, "--name", "v1", "--channel", fmt.Sprint("adapter-", index), "--copies", "1")
	}
	require.Contains(t, fleet.MustRun("status", "--channel", "adapter-7", "--all").Stdout, agent.Name)
	agent.Start()
	fleet.MustRun("publish", source, "--name", "v1", "--channel", "adapter-7", "--wait")
	require.Contains(t, fleet.MustRun("status").Stdout, "--all lists 1 more")
}

func TestRecreatedChannelRepeatsNoHookOfItsRemovedRelease(t *testing.T) {
	t.Parallel()
	logPath := filepath.Join(t.TempDir(), "hooks")
	fleet := StartFleet(t, 1, "--channel", "adapter-*", "--channel-hook", "adapter-a*=echo $RACKSWARM_RELEASE_NAME >> "+logPath)
	first, second := WriteRelease(t, 1, smallSize), WriteRelease(t, 2, smallSize)
	fleet.MustRun("publish", first, "--name", "v1", "--channel", "adapter-a", "--wait")
	fleet.MustRun("remove-channel", "adapter-a")
	fleet.MustRun("publish", first, "--name", "v1", "--channel", "adapter-b", "--wait") // The agent has then processed the removal.
	fleet.MustRun("publish", second, "--name", "v2", "--channel", "adapter-a", "--stage", "--wait")
	require.Contains(t, fleet.MustRun("status", "--channel", "adapter-a", "--all").Stdout, "succeeded")
	fleet.MustRun("activate", "v2", "--channel", "adapter-a", "--wait")
	hookLog, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.Equal(t, "v1\nv2\n", string(hookLog))
}
