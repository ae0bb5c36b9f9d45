package memorylimit

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const budgetBytes = 64 << 20

func waitForLimit(t *testing.T, isExpected func(limitBytes int64) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		runtime.GC()
		return isExpected(debug.SetMemoryLimit(-1))
	}, time.Minute, time.Millisecond)
}

func TestLimitIsTheBudgetUnlessTheProcessNeedsMore(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "")
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { Run(ctx, budgetBytes) })
	waitForLimit(t, func(limitBytes int64) bool { return limitBytes == budgetBytes })

	needed := make([]byte, 2*budgetBytes)
	waitForLimit(t, func(limitBytes int64) bool { return float64(limitBytes) > (1+minHeadroomShare)*2*budgetBytes })
	runtime.KeepAlive(needed)
	waitForLimit(t, func(limitBytes int64) bool { return limitBytes == budgetBytes })

	cancel()
	running.Wait()
}

func TestEnvironmentOverridesTheBudget(t *testing.T) {
	t.Setenv("GOMEMLIMIT", "off")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	Run(t.Context(), budgetBytes)
	require.EqualValues(t, math.MaxInt64, debug.SetMemoryLimit(-1))
}
