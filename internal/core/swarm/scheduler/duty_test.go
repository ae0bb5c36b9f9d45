package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSchedulerWithoutFollowersAwaitsRivalOnlyUnderACap(t *testing.T) {
	capped := Limits{RackIngressBitsPerSecond: 10 * 8 * testPieceBytes}
	for name, testCase := range map[string]struct {
		limits                        Limits
		isMateStopped, isWaitExpected bool
	}{
		"capped and alone":       {capped, true, true},
		"capped with a follower": {capped, false, false},
		"uncapped and alone":     {Limits{}, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFleet(testCase.limits, nil, "a-origin", "b1-x", "b1-y")
			f.members["b1-y"].isStopped = testCase.isMateStopped
			f.advanceTime(rivalTimeout - 100*time.Millisecond)
			require.Equal(t, testCase.isWaitExpected, len(f.grants) == 0)

			f.advanceTime(time.Second)
			require.NotEmpty(t, f.grants, "the last server of a site still downloads")
		})
	}
}
