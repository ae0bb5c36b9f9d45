package runner

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpenMigratesEarlierFormats(t *testing.T) {
	formatDigest := func(name string) string { return strings.ReplaceAll(fmt.Sprint([32]byte(computeID(name))), " ", ",") } // an array of numbers
	formatEntry := func(sequence int, hookState string) string {
		name := fmt.Sprint("v", sequence)
		return fmt.Sprintf(`{"name":%q,"manifest_digest":%s,"position":{"sequence":%d},"hook_state":%q}`, name, formatDigest(name), sequence, hookState)
	}
	good, failure := formatEntry(1, "succeeded"), `"failure":{"release_name":"v2","release_position":{"sequence":2},"cause":"exit status 1"}`
	format1, format3 := `"format_version":1,"previous":`+good+`,"latest":`, `"format_version":3,"last_good":`+good+`,"activations":[`
	for name, test := range map[string]struct{ members, linkedName, expected string }{
		"1: success":                 {format1 + formatEntry(2, "succeeded"), "v2", "v2 succeeded good=v2 fallback= failed= retained=2"},
		"1: failure":                 {format1 + formatEntry(2, "failed"), "v2", "v2 failed good=v1 fallback=v1 failed=v2 retained=2"},
		"1: crash before the switch": {format1 + formatEntry(2, "pending"), "v1", "v1 succeeded good=v1 fallback= failed= retained=1"},
		"2: failure": {
			`"format_version":2,"last_good_digest":` + formatDigest("v1") + `,"activations":[` + formatEntry(2, "failed") + "," + good + "]",
			"v2", "v2 failed good=v1 fallback=v1 failed=v2 retained=2",
		},
		"3: success":                 {format3 + good + "]", "v1", "v1 succeeded good=v1 fallback= failed= retained=1"},
		"3: cancelled hook":          {format3 + formatEntry(2, "pending") + "]", "v2", "v2 pending good=v1 fallback=v1 failed= retained=2"},
		"3: revert":                  {format3 + good + "," + formatEntry(2, "failed") + "]," + failure, "v1", "v1 succeeded good=v1 fallback= failed=v2 retained=2"},
		"3: crash before the switch": {format3 + good + `],"next":` + formatEntry(2, "running"), "v1", "v1 succeeded good=v1 fallback= failed= retained=1"},
		"3: crash after the switch":  {format3 + good + `],"next":` + formatEntry(2, "running"), "v2", "v2 pending good=v1 fallback=v1 failed= retained=2"},
	} {
		server := newTestServer(t, "true")
		server.linkedID = computeID(test.linkedName)
		require.NoError(t, os.WriteFile(server.getHistoryPath(), []byte("{"+test.members+"}"), 0o600))
		for range 2 { // The second process reads the new format.
			m := server.openActivator().GetMachine()
			require.False(t, m.IsSymlinkLost(), name)
			require.Equal(t, test.expected, fmt.Sprintf("%s %s good=%s fallback=%s failed=%s retained=%d",
				m.Current.Name, m.HookState, m.LastGood.Name, m.Fallback.Name, m.Failure.ReleaseName, len(m.Retained)), name)
		}
	}
}

func TestFailedHookOfAnEarlierVersionHasLeftItsDrain(t *testing.T) {
	for _, channel := range []string{"default", "unsubscribed"} {
		for _, test := range []struct {
			drainCommand             string
			isUndrainKnown, expected bool
		}{{"true", false, true}, {"true", true, false}, {"", false, false}} {
			server := newTestServer(t, "false")
			server.hook.PreActivationCommand = test.drainCommand
			stored := history{State: server.activateRelease("v1").State, IsUndrainKnown: test.isUndrainKnown}
			stored.State.HasFailedUndrain = false
			require.NoError(t, history{}.write(server.getHistoryPath()))
			require.NoError(t, stored.write(getHistoryPath(server.directory, channel)))
			for _, expected := range []bool{test.expected, false} {
				activator := server.openActivator()
				require.NoError(t, activator.InheritDrains(func(name string) bool { return name == "default" }))
				require.Equal(t, expected, activator.GetMachine().HasFailedUndrain, "%s: %+v", channel, test)
				activator.machine.HasFailedUndrain = false // as after the hook of another channel
				activator.commitChanges()
			}
		}
	}
}
