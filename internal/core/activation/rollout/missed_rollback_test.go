package rollout

import (
	"cmp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

func TestPausedServerFollowsAMissedRollbackToALaterPublication(t *testing.T) {
	// The order of publication is v1 to v5. The server runs the second of rollouts, in which "<" marks a rollback.
	for _, rollouts := range []string{"v2 v1 <v2 v3 v4", "v2 <v1 <v2 v3 v4"} {
		fleet, channel := record.State{}, record.Channel{}
		fleet.Limits.IsPaused = true
		for _, name := range []string{"v1", "v2", "v3", "v4"} {
			fleet.Names = fleet.Names.Bind("llm", record.Release{Name: name})
		}
		for index, field := range strings.Fields(rollouts) {
			if channel.Active != nil {
				channel.AddPastRollout(record.PastRollout{Release: *channel.Active, IsGood: index != 2})
			}
			channel.Active = newTestRelease("", uint64(1+index))
			channel.Active.Name, channel.Active.IsRollback = strings.CutPrefix(field, "<")
		}
		fleet.Channels = map[string]record.Channel{"llm": channel}
		selected := SelectRelease(fleet, "llm", topology.Member{Name: "self"}, Report{RunningName: "v1", RunningPosition: newTestRelease("v1", 2).Position}, Assignment{})
		assert.Equal(t, "v2", cmp.Or(selected, &record.Release{}).Name, rollouts)
	}
}
