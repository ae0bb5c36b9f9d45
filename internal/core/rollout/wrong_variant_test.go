package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportOfAWrongVariantFailsNoServer(t *testing.T) {
	fleet, servers := newLargeFleet()
	servers = servers[:3]
	servers[0].Report = Report{RunningName: "v2", IsLoaded: true, MaxReloadPercent: 25}
	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": servers}})
	require.Empty(t, state.ListFailures(fleet, "llm", fleet.Position))
}
