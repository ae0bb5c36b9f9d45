package e2e

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

var (
	benchmarkPieceCount     = flag.Int("piece-count", 1_000_000, "pieces in each release of BenchmarkPieceMemory")
	benchmarkRepeatInterval = flag.Int("repeat-interval", 1000, "BenchmarkPieceMemory repeats one in this many pieces")
)

const benchmarkPieceSize, benchmarkShardCount = 1024, 50

// writeShard writes one of the benchmarkShardCount files of a release.
func writeShard(b *testing.B, directory string, shardIndex int, seed byte) {
	b.Helper()
	data := GenerateBytes(seed, *benchmarkPieceCount/benchmarkShardCount*benchmarkPieceSize)
	for offset := 0; offset < len(data); offset += *benchmarkRepeatInterval * benchmarkPieceSize {
		copy(data[offset:], data[:benchmarkPieceSize])
	}
	require.NoError(b, os.WriteFile(filepath.Join(directory, fmt.Sprint("shard-", shardIndex)), data, 0o644))
}

// readProcessUsage returns zeros for a process that has exited.
func readProcessUsage(measured *Process) (peakBytes uint64, cpuSeconds float64) {
	process, err := procfs.NewProc(measured.GetPID())
	if err != nil {
		return 0, 0
	}
	status, _ := process.NewStatus()
	stat, _ := process.Stat()
	return status.VmHWM, stat.CPUTime()
}

// printPeakMemory prints the peak resident size and the CPU time of each node until every server has the release called name.
// Unless publishArgs is empty, it publishes that release.
func printPeakMemory(b *testing.B, fleet *Fleet, title, name string, publishArgs ...string) {
	b.Helper()
	nodes, startSeconds, startedAt := slices.Concat(fleet.Origins, fleet.Agents), map[*Node]float64{}, time.Now()
	for _, node := range nodes {
		require.NoError(b, os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", node.GetPID()), []byte("5"), 0)) // resets VmHWM
		_, startSeconds[node] = readProcessUsage(node.Process)
	}
	usage := ""
	if len(publishArgs) > 0 {
		command := fleet.StartCommand(append([]string{"publish", "--name", name, "--piece-size", "1KiB", "--wait"}, publishArgs...)...)
		for ; command.IsRunning(); time.Sleep(20 * time.Millisecond) {
			if peakBytes, cpuSeconds := readProcessUsage(command); peakBytes > 0 {
				usage = fmt.Sprintf("; publish %4d MiB %5.1f CPU s", peakBytes>>20, cpuSeconds)
			}
		}
		command.Wait().RequireSuccess(b)
	}
	for slices.ContainsFunc(fleet.GetStatus().Servers, func(server ServerStatus) bool { return server.ActiveRelease != name }) {
		time.Sleep(time.Second)
	}
	fmt.Fprintf(b.Output(), "%-10s %5.1f s", title, time.Since(startedAt).Seconds())
	for _, node := range nodes {
		peakBytes, cpuSeconds := readProcessUsage(node.Process)
		fmt.Fprintf(b.Output(), "; %s %4d MiB %5.1f CPU s", node.Name, peakBytes>>20, cpuSeconds-startSeconds[node])
	}
	fmt.Fprintln(b.Output(), usage)
}

// BenchmarkPieceMemory shows the memory that releases of many pieces need. Run it with -benchtime 1x.
func BenchmarkPieceMemory(b *testing.B) {
	fleet, source, fix := StartFleet(b, 1), b.TempDir(), b.TempDir()
	for index := range benchmarkShardCount {
		writeShard(b, source, index, byte(index))
	}
	printPeakMemory(b, fleet, "first", "v1", source)
	fleet.RequireActive(source)

	writeShard(b, source, 0, 255)
	writeShard(b, fix, 0, 255)
	printPeakMemory(b, fleet, "fix", "v2", fix, "--base", "v1")
	fleet.RequireActive(source)

	for index := range benchmarkShardCount {
		writeShard(b, source, index, byte(benchmarkShardCount+index))
	}
	printPeakMemory(b, fleet, "successor", "v3", source)

	fleet.StartAgent("ams", "r1")
	fleet.WaitUntilRegistered()
	printPeakMemory(b, fleet, "new server", "v3")
	fleet.RequireActive(source)
}
