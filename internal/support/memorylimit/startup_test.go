package memorylimit

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayedCollectionRestoresTheGCPercent(t *testing.T) {
	t.Setenv("GOGC", "")
	const growthBytes = 1 << 30
	readMetric := func(name string) int {
		samples := []metrics.Sample{{Name: name}}
		metrics.Read(samples)
		return int(samples[0].Value.Uint64())
	}
	runtime.GC()
	defer DelayCollection(growthBytes)()
	require.InEpsilon(t, growthBytes, readMetric("/gc/heap/goal:bytes"), 0.2)
	runtime.GC()
	require.Eventually(t, func() bool { return readMetric("/gc/gogc:percent") == defaultGCPercent }, time.Minute, time.Millisecond)
}
