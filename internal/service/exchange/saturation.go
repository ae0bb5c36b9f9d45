package exchange

import (
	"runtime"
	"runtime/metrics"
	"syscall"
	"time"
)

const (
	// A process is saturated if goroutines wait for a thread in saturatedSampleShare of the samples. CPU time alone
	// does not show that where other processes take a part of its cores. minSaturatedCPUShare excludes mere bursts.
	saturatedSampleShare = 0.7
	minSaturatedCPUShare = 0.7
	// minFullLinkCPUShare replaces it unless the link is known to have minSpareShare of spare
	// capacity. A full link delivers bursts too, and larger pieces would then leave the cores idle.
	minFullLinkCPUShare = 0.93
	minSpareShare       = 0.2
	// runQueueSampleInterval bounds the cost of the samples, each of which takes the lock of Go's scheduler.
	runQueueSampleInterval = time.Millisecond
)

// saturationMeter tells, for consecutive intervals, whether this process has lacked CPU time.
type saturationMeter struct {
	startCPUTime             time.Duration
	sampledAt                time.Time
	sampleCount, queuedCount int
}

func (m *saturationMeter) sampleRunQueue(now time.Time) {
	if m.sampledAt.IsZero() {
		m.startCPUTime = readProcessCPUTime()
	}
	if now.Sub(m.sampledAt) < runQueueSampleInterval {
		return
	}
	if m.sampledAt, m.sampleCount = now, m.sampleCount+1; hasRunQueue() {
		m.queuedCount++
	}
}

// finishInterval ends an interval that has lasted elapsed, and starts the next.
func (m *saturationMeter) finishInterval(elapsed time.Duration) processLoad {
	cpuTime := readProcessCPUTime()
	load := processLoad{
		cpuShare:    (cpuTime - m.startCPUTime).Seconds() / elapsed.Seconds() / float64(runtime.GOMAXPROCS(0)),
		queuedShare: float64(m.queuedCount) / float64(max(m.sampleCount, 1)),
	}
	m.startCPUTime, m.sampleCount, m.queuedCount = cpuTime, 0, 0
	return load
}

// processLoad has the share of its threads' time that a process has used, and that of the samples with a run queue.
type processLoad struct{ cpuShare, queuedShare float64 }

func (l processLoad) isBusy() bool {
	return l.cpuShare > minSaturatedCPUShare && l.queuedShare > saturatedSampleShare
}

// isSaturated takes the spareShare of effort.Controller.AdjustLevel.
func (l processLoad) isSaturated(spareShare float64) bool {
	return l.isBusy() && (spareShare > minSpareShare || l.cpuShare > minFullLinkCPUShare)
}

// hasRunQueue reports whether a goroutine is runnable while GOMAXPROCS others run or are in system calls.
func hasRunQueue() bool {
	samples := [...]metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"},
		{Name: "/sched/goroutines/running:goroutines"},
		{Name: "/sched/goroutines/not-in-go:goroutines"},
		{Name: "/sched/gomaxprocs:threads"},
	}
	metrics.Read(samples[:])
	return samples[0].Value.Uint64() > 0 && samples[1].Value.Uint64()+samples[2].Value.Uint64() >= samples[3].Value.Uint64()
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
