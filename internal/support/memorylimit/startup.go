package memorylimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
)

const (
	// StartupBytes is the garbage for which a command needs no collection. Those of a smaller heap would take a quarter of its start.
	StartupBytes = 32 << 20

	defaultGCPercent = 100
	// minHeapBytes is the heap size at which the runtime first collects, at defaultGCPercent.
	minHeapBytes = 4 << 20
)

// DelayCollection lets the heap exceed its last live size by about growthBytes before the next garbage collection.
// The default returns after that collection, or with restore. It does nothing if GOGC is set.
func DelayCollection(growthBytes int64) (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	liveBytes := max(int64(samples[0].Value.Uint64()), minHeapBytes)
	debug.SetGCPercent(int(max(100*growthBytes/liveBytes, defaultGCPercent)))
	restore = sync.OnceFunc(func() { debug.SetGCPercent(defaultGCPercent) })
	runtime.AddCleanup(new(*byte), func(call func()) { call() }, restore)
	return restore
}
