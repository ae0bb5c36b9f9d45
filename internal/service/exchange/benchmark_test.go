package exchange

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm"
)

// measureCPU runs the benchmark loop and reports the CPU time of both nodes per iteration.
func measureCPU(b *testing.B, runIteration func()) {
	b.Helper()
	getCPUTime := func() time.Duration {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	b.ReportAllocs()
	runIteration() // Connects.
	start := getCPUTime()
	for b.Loop() {
		runIteration()
	}
	b.ReportMetric(float64((getCPUTime()-start).Microseconds())/float64(b.N), "cpu-µs/op")
}

// BenchmarkFetchPiece fetches one cached piece at a time, so nothing is batched.
func BenchmarkFetchPiece(b *testing.B) {
	for _, sizeBytes := range []int{64 << 10, 1 << 20} {
		b.Run(fmt.Sprintf("%dKiB", sizeBytes>>10), func(b *testing.B) {
			fleet := newTestFleet(b)
			source, sink := fleet.startNode("source"), fleet.startNode("sink")
			pieces := generatePieces(1, sizeBytes, 0xff)
			source.shareContent(pieces, true)
			sink.shareContent(pieces, false)
			b.SetBytes(int64(sizeBytes))
			measureCPU(b, func() {
				sink.injectActions(buildFetch("source", 0, false))
				if outcome := (<-sink.fetches).Outcome; outcome != swarm.OutcomeStored {
					b.Fatalf("outcome is %v", outcome)
				}
			})
		})
	}
}

func BenchmarkControlMessage(b *testing.B) {
	fleet := newTestFleet(b)
	sender, receiver := fleet.startNode("sender"), fleet.startNode("receiver")
	action := swarm.SendMessage{Peer: "receiver", Message: buildMessage("32 bytes, as a batched have has")}
	measureCPU(b, func() {
		sender.injectActions(action)
		<-receiver.control
	})
}
