package rolloutreport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailureIsUnconfirmedIfTheTrackerMissedTheEnd(t *testing.T) {
	for _, isEndUnobserved := range []bool{false, true} {
		reports := []Report{{Position: v2.Position, State: StateFailed, ServerCount: 2, FailedCount: 1, IsEndUnobserved: isEndUnobserved}}
		require.Equal(t, isEndUnobserved, NewOutcomeFinder(reports)(v2).IsFailureUnconfirmed)
	}
}
