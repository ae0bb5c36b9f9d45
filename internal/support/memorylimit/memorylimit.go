// Package memorylimit keeps the garbage and the pooled buffers of a process within a budget.
package memorylimit

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
)

const (
	// sampleCount exceeds the two collections that empty a sync.Pool, so the least of that many live sizes omits idle buffers.
	sampleCount = 4
	// Garbage may always take minHeadroomShare of the needed memory, and scannedHeadroomShare of the part that a
	// collection scans. Otherwise a process that needs more than its budget would collect continuously.
	minHeadroomShare     = 0.1
	scannedHeadroomShare = 0.25
)

// Run sets the runtime's soft memory limit to budgetBytes until ctx ends, and raises it while
// the process needs more. It does nothing if GOMEMLIMIT is set.
func Run(ctx context.Context, budgetBytes int64) {
	if os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(budgetBytes))
	var neededBytes [sampleCount]int64
	for index := 0; waitForCollection(ctx); index++ {
		neededBytes[index%sampleCount] = readNeededBytes()
		debug.SetMemoryLimit(max(budgetBytes, slices.Min(neededBytes[:])))
	}
}

// waitForCollection returns true after the next garbage collection, and false once ctx ends.
func waitForCollection(ctx context.Context) bool {
	collected := make(chan struct{})
	runtime.AddCleanup(new(*byte), func(done chan struct{}) { close(done) }, collected)
	select {
	case <-collected:
		return true
	case <-ctx.Done():
		return false
	}
}

// readNeededBytes returns the live heap of the last collection, plus the memory that no collection frees, plus the headroom.
func readNeededBytes() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/scan/total:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	neededBytes := samples[1].Value.Uint64() + samples[2].Value.Uint64()
	for _, sample := range samples[3:] {
		neededBytes -= sample.Value.Uint64()
	}
	return int64(neededBytes) + int64(max(minHeadroomShare*float64(neededBytes), scannedHeadroomShare*float64(samples[0].Value.Uint64())))
}
