package memorylimit

import (
	"os"
	"runtime"
	"runtime/debug"
	"sync"
)

// The runtime first collects at 4 MiB times the percentage, so startupGCPercent stands for 32 MiB.
const (
	defaultGCPercent = 100
	startupGCPercent = 800
)

// DelayFirstCollection spares a new process the collections of a small heap, which take a quarter of its start.
// The default returns after the first collection, or with restore. It does nothing if GOGC is set.
func DelayFirstCollection() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	debug.SetGCPercent(startupGCPercent)
	restore = sync.OnceFunc(func() { debug.SetGCPercent(defaultGCPercent) })
	runtime.AddCleanup(new(*byte), func(call func()) { call() }, restore)
	return restore
}
