package operator

import (
	"context"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/fleetstatus"
)

func TestRollbackAsksHoldersUntilOneIsIntact(t *testing.T) {
	const holderCount = 5 * maxAskedServerCount
	holders := slices.Repeat([]*fleetstatus.NodeStatus{{}}, holderCount)
	runRereads := func(isIntact bool, err error) (damagedCount, requestCount int) {
		var count atomic.Int64
		damagedCount = countDamagedCopies(t.Context(), holders, func(context.Context, *fleetstatus.NodeStatus) (bool, error) {
			count.Add(1)
			return isIntact, err
		})
		return damagedCount, int(count.Load())
	}
	damagedCount, _ := runRereads(false, nil)
	require.Equal(t, holderCount, damagedCount)
	damagedCount, requestCount := runRereads(true, nil)
	require.Zero(t, damagedCount)
	require.LessOrEqual(t, requestCount, maxAskedServerCount)
	damagedCount, _ = runRereads(false, syscall.ECONNREFUSED)
	require.Zero(t, damagedCount)
}
