package rollout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

func TestLimitOfAChannelHoldsForServersWithAGrantInAnother(t *testing.T) {
	// The rack has 8 servers and 2 slots. Its 4 subscribers of llm have 1 slot. Servers 0 and 1 request v2, and the others run it.
	fleet, servers := newLargeFleet()
	fleet.Channels["other"] = fleet.Channels["llm"]
	other := servers[:8]
	for index := 2; index < len(other); index++ {
		report := &other[index].Report
		report.RunningName, report.RunningPosition, report.AwaitedPosition = "v2", fleet.Position, record.Position{}
	}
	own := slices.Clone(other[:4])
	require.Equal(t, []int{0}, listGrantedIndexes(Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own}}), fleet, own))

	state := Advance(State{}, Input{Fleet: fleet, Servers: map[string][]Server{"other": other}})
	state = Advance(state, Input{Fleet: fleet, Servers: map[string][]Server{"llm": own, "other": other}})
	knownissue.ExpectFailure(t, "two servers with a grant in another channel both get a grant in a channel with one slot", len(listGrantedIndexes(state, fleet, own)) > 1)
}
