package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleaseThatSharesAFileWithAnotherChannelDrainsOnce(t *testing.T) {
	t.Parallel()
	log, weights := newHookLog(t), GenerateBytes(1, largeSize)
	fleet := StartFleet(t, 1, "--channel", "default", "--channel", "aux", "--sharing-threshold", "1MiB",
		"--pre-activation-hook", log.buildCommand("drain-$1"), "--activation-hook", log.buildCommand("load-$1"))
	restartOnVolume(t, fleet.Agents[0], "ext4")
	fleet.WaitUntilRegistered()
	for _, channel := range []string{"default", "aux"} {
		source := WriteFiles(t, map[string][]byte{"weights.dat": weights, "adapter.dat": []byte(channel)})
		fleet.MustRun("publish", source, "--name", channel, "--channel", channel, "--wait")
	}
	require.Equal(t, []string{"drain-default", "load-default", "drain-aux", "load-aux"}, log.readLines())
}
