package memorylimit

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstCollectionRestoresTheGCPercent(t *testing.T) {
	t.Setenv("GOGC", "")
	readGCPercent := func() int {
		samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(samples)
		return int(samples[0].Value.Uint64())
	}
	runtime.GC()
	defer DelayFirstCollection()()
	require.Equal(t, startupGCPercent, readGCPercent())
	runtime.GC()
	require.Eventually(t, func() bool { return readGCPercent() == defaultGCPercent }, time.Minute, time.Millisecond)
}
