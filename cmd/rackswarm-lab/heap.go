package main

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// At the default of 100, garbage collection takes a fifth of a simulation.
	simulationGCPercent    = 300
	simulationBytesPerRack = 4 << 20
)

// prepareSimulationHeap trades memory for time. It requests huge pages for an untouched
// allocation and frees it, so that the heap grows into addresses that cause few TLB misses.
func prepareSimulationHeap(rackCount int) {
	debug.SetGCPercent(simulationGCPercent)
	_ = unix.Madvise(make([]byte, rackCount*simulationBytesPerRack), unix.MADV_HUGEPAGE) // a failure costs only time
	runtime.GC()
}
