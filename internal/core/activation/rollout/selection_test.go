package rollout

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestCordonedServerFollowsOnlyARollbackThatWithdrawsItsRelease(t *testing.T) {
	// The order of publication is v1, v2, v3, v4. The server runs the first of rollouts, in which "<" marks a rollback.
	for rollouts, expected := range map[string]string{
		"v2 v3":            "",
		"v2 <v1":           "v1",
		"v2 <v1 v3":        "v1",
		"v2 <v1 v3 v4":     "v1",
		"v1 v2 v3 <v2":     "",
		"v1 v2 v3 <v2 v4":  "",
		"v2 <v1 <v2 v3 v4": "",
		"v1 v2 <v1 v3 v4":  "",
	} {
		fleet, channel := record.State{CordonedNames: []string{"self"}}, record.Channel{}
		for _, name := range []string{"v1", "v2", "v3", "v4"} {
			fleet.Names = fleet.Names.Bind("llm", record.Release{Name: name})
		}
		var running *record.Release
		for index, field := range strings.Fields(rollouts) {
			if channel.Active != nil {
				channel.AddPastRollout(record.PastRollout{Release: *channel.Active, IsGood: true})
			}
			channel.Active = newTestRelease("", uint64(1+index))
			channel.Active.Name, channel.Active.IsRollback = strings.CutPrefix(field, "<")
			running = cmp.Or(running, channel.Active)
		}
		fleet.Channels = map[string]record.Channel{"llm": channel}
		selected := SelectRelease(fleet, "llm", topology.Member{Name: "self"}, Report{RunningName: running.Name, RunningPosition: running.Position}, Assignment{})
		require.Equal(t, expected, cmp.Or(selected, &record.Release{}).Name, rollouts)
	}
}
