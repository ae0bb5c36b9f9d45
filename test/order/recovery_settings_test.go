package order

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

// recoverAndListDiscarded returns the actions of the commands that `trackers recover` discards, oldest first.
func (f *fleet) recoverAndListDiscarded() (actions []string) {
	f.tb.Helper()
	var document struct {
		Histories []struct {
			Commands []struct {
				Action string `json:"action"`
			} `json:"commands"`
		} `json:"histories"`
	}
	output := f.runCommand(1, "trackers", "recover", "--json").RequireSuccess(f.tb).Stdout
	require.NoError(f.tb, json.Unmarshal([]byte(output), &document))
	for _, history := range document.Histories {
		for _, command := range history.Commands {
			actions = append(actions, command.Action)
		}
	}
	return actions
}

func TestRecoveryKeepsEachSettingOfOneHistoryAndListsThoseOfTheOther(t *testing.T) {
	t.Parallel()
	type settings struct {
		IsPaused        bool     `json:"is_paused"`
		CordonedServers []string `json:"cordoned_servers"`
		Limits          struct {
			SiteLinkBitsPerSecond int64 `json:"site_link_bits_per_second"`
		} `json:"limits"`
	}
	for name, hasFix := range map[string]bool{"the recovered side is idle": false, "the recovered side has a fix": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, isolated := splitFleet(t, func(f *fleet) {
				for _, command := range [][]string{{"cordon", "agent-0"}, {"limit", "--site-link", "500Mbit"}, {"pause"}} {
					f.runCommand(0, command...).RequireSuccess(t)
				}
			})
			expected, expectedActions := settings{IsPaused: true, CordonedServers: []string{"agent-0"}}, []string{"recover-group"}
			expected.Limits.SiteLinkBitsPerSecond = 500e6
			if hasFix {
				f.publish(1, "fix").RequireSuccess(t)
				expected, expectedActions = settings{CordonedServers: []string{}}, []string{"cordon", "limit", "pause"}
			}
			f.reconnectIsolatedSite(isolated)
			f.trackers = append(f.trackers, isolated[0])
			require.Equal(t, expectedActions, f.recoverAndListDiscarded())

			var actual settings
			require.NoError(t, json.Unmarshal([]byte(f.runCommand(1, "status", "--json").RequireSuccess(t).Stdout), &actual))
			require.Equal(t, expected, actual)
		})
	}
}
