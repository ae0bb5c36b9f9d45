package supersession

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/knownissue"
)

// countActivations commits a release every 3 ticks for 60 ticks, to a server that downloads one in 8.
func countActivations(hasPlan bool) (activationCount int) {
	const commitIntervalTickCount, transferTickCount, totalTickCount = 3, 8, 60
	s, receivedCounts := newTestServer(0), map[string]int{}
	for tick := range totalTickCount {
		if tick%commitIntervalTickCount == 0 {
			if s.commitRelease(); hasPlan {
				s.input.Channel.Plan = &record.Plan{ReleasePosition: s.input.Channel.Active.Position}
			}
		}
		s.listPinned()
		assigned := cmp.Or(s.backlog.FindActivation(s.input.Channel), s.input.Channel.Active)
		if receivedCounts[assigned.Name]++; receivedCounts[assigned.Name] == transferTickCount {
			s.input.FinishedPosition = assigned.Position
			activationCount++
		}
	}
	return activationCount
}

func TestStreamOfPlansStarvesNoServer(t *testing.T) {
	require.Positive(t, countActivations(false), "the same stream without plans")
	knownissue.ExpectFailure(t, "a server pins no release that has a plan, so it finishes no download", countActivations(true) == 0)
}
