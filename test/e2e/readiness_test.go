package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitAndTheProbeAgreeOnDamage(t *testing.T) {
	t.Parallel()
	for name, damageFile := range map[string]func(path string) error{
		"deleted": os.Remove,
		"overwritten": func(path string) error {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			content[0]++
			_ = os.Chmod(path, 0o644) // WriteFile reports a failure.
			return os.WriteFile(path, content, 0o644)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address := ReserveAddress(t)
			fleet := StartFleet(t, 1, "--metrics-listen", address)
			agent, source := fleet.Agents[0], WriteRelease(t, 1, smallSize)
			fleet.MustRun("publish", source, "--name", "v1", "--wait")
			fleet.Origins[0].Stop()
			require.NoError(t, damageFile(filepath.Join(agent.DataDirectory, "current", "model.bin")))
			WaitUntil(t, "the probe fails", func() bool {
				status, _ := fetchPage(t, address, "/readyz/release")
				return status == http.StatusServiceUnavailable
			})
			Run(t, "wait", "--data-dir", agent.DataDirectory, "--timeout", "100ms").RequireFailure(t, 3, "incomplete")
			fleet.WaitUntilServers("is not active", func(server ServerStatus) bool { return server.State != "active" })
			agent.Stop()
			Run(t, "wait", "--data-dir", agent.DataDirectory, "--timeout", "100ms").RequireFailure(t, 3, "incomplete")

			agent.Start()
			fleet.Origins[0].Start()
			Run(t, "wait", "--data-dir", agent.DataDirectory).RequireSuccess(t)
			agent.RequireActive(source)
		})
	}
}

func TestWaitIgnoresUnlistedPrivateEntries(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	current := filepath.Join(fleet.Agents[0].DataDirectory, "current")
	require.NoError(t, os.WriteFile(filepath.Join(current, "cache"), nil, 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(current, ".private"), 0))
	Run(t, "wait", "--data-dir", fleet.Agents[0].DataDirectory, "--timeout", "10s").RequireSuccess(t)
}

func TestWaitRefusesTheVariantOfEarlierLabels(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	agent := fleet.Agents[0]
	fleet.MustRun(writeVariants(t, 1).buildArgs("publish", "v1", "--wait")...)
	agent.Stop()
	Run(t, "wait", "--data-dir", agent.DataDirectory, "--label", "gpu=h100,unrelated=1").RequireSuccess(t)
	Run(t, "wait", "--data-dir", agent.DataDirectory, "--label", "gpu=a100", "--timeout", "100ms").RequireFailure(t, 3, "for the server's labels")

	// Neither a history nor a record names the variant.
	fleet.Trackers[0].Stop()
	fleet.Origins[0].Stop()
	fleet.Agents[1].Stop()
	RemoveTree(t, filepath.Join(agent.DataDirectory, "state"))
	agent.restartWithLabels("gpu=a100")
	agent.WaitForStderr("node started")
	Run(t, "wait", "--data-dir", agent.DataDirectory, "--timeout", "100ms").RequireFailure(t, 3, "for the server's labels")
}

func TestWaitFollowsTheDamageOfAReleaseThatAnUnsubscribedChannelShares(t *testing.T) {
	t.Parallel()
	for name, isDamagedFirst := range map[string]bool{"damage before unsubscribing": true, "damage after unsubscribing": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, source := StartFleet(t, 1, "--channel", "default,asr"), WriteRelease(t, 1, smallSize)
			agent := fleet.Agents[0]
			fleet.MustRun("publish", source, "--name", "v1", "--wait")
			fleet.MustRun("publish", source, "--name", "v1", "--channel", "asr", "--wait")
			fleet.Origins[0].Stop()
			runWait := func(channel, timeout string) Result {
				return Run(t, "wait", "--data-dir", agent.DataDirectory, "--channel", channel, "--timeout", timeout)
			}
			unsubscribe := func() {
				agent.Stop()
				agent.Args[slices.Index(agent.Args, "default,asr")] = "default"
				agent.Start()
				agent.WaitForStderr("node started")
			}
			if !isDamagedFirst {
				unsubscribe()
			}
			path := filepath.Join(agent.DataDirectory, "current", "model.bin")
			require.NoError(t, os.Chmod(path, 0o644))
			require.NoError(t, os.WriteFile(path, make([]byte, smallSize), 0o644))
			for _, channel := range []string{"default", "asr"} {
				WaitUntil(t, "wait blocks on channel "+channel, func() bool { return strings.Contains(runWait(channel, "100ms").Stderr, "incomplete") })
			}
			if isDamagedFirst {
				unsubscribe()
			}
			fleet.Origins[0].Start()
			runWait("default", "1m").RequireSuccess(t)
			runWait("asr", "20s").RequireSuccess(t)
			requireSameTree(t, source, filepath.Join(agent.DataDirectory, "channels/asr/current"))
		})
	}
}

func TestWaitBlocksOnAnUnsubscribedChannelWhoseFileIsMissingAtTheStart(t *testing.T) {
	t.Parallel()
	fleet, source := StartFleet(t, 1, "--channel", "default,asr"), WriteRelease(t, 1, smallSize)
	agent := fleet.Agents[0]
	fleet.MustRun("publish", source, "--name", "v1", "--wait")
	fleet.MustRun("publish", source, "--name", "v1", "--channel", "asr", "--wait")
	fleet.Origins[0].Stop()
	agent.Stop()
	require.NoError(t, os.Remove(filepath.Join(agent.DataDirectory, "current", "model.bin")))
	agent.Args[slices.Index(agent.Args, "default,asr")] = "default"
	agent.Start()
	runWait := func(channel string) Result {
		return Run(t, "wait", "--data-dir", agent.DataDirectory, "--channel", channel, "--timeout", "1s")
	}
	WaitUntil(t, "wait blocks on the default channel", func() bool { return strings.Contains(runWait("default").Stderr, "incomplete") })
	WaitUntil(t, "wait blocks on the unsubscribed channel", func() bool { return strings.Contains(runWait("asr").Stderr, "incomplete") })
	fleet.Origins[0].Start()
	WaitUntil(t, "wait succeeds after the repair", func() bool { return runWait("asr").ExitCode == 0 })
	requireSameTree(t, source, filepath.Join(agent.DataDirectory, "channels/asr/current"))
}
