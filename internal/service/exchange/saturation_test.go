package exchange

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaturationNeedsARunQueueAndCPUTime(t *testing.T) {
	for name, test := range map[string]struct {
		queuedPercent        int
		cpuShare, spareShare float64
		expected             bool
	}{
		"saturated":                    {100, 1, 0, true},
		"another process shares cores": {95, 0.75, 1, true},
		"bursts of a full link":        {95, 0.85, 0, false},
		"busy without a queue":         {40, 0.9, 1, false},
		"bursts":                       {90, 0.4, 1, false},
	} {
		load := processLoad{test.cpuShare, float64(test.queuedPercent) / 100}
		require.Equal(t, test.expected, load.isSaturated(test.spareShare), name)
	}
}

func TestMoreBusyGoroutinesThanThreadsAreARunQueue(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isStopped.Store(true)
	for range 4 {
		workers.Go(func() {
			for !isStopped.Load() {
				runtime.Gosched()
			}
		})
	}
	waitUntil(t, hasRunQueue)
}
