package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

var (
	benchmarkChannelCount = flag.Int("channel-count", 1000, "channels of BenchmarkChannels")
	benchmarkReleaseCount = flag.Int("release-count", 3, "releases in each channel of BenchmarkChannels")
)

const benchmarkReleaseSize = 4096

// printUsage prints the resources of each node, with its CPU time during action divided by count.
func printUsage(b *testing.B, fleet *Fleet, title string, count int, action func(index int)) {
	b.Helper()
	nodes := slices.Concat(fleet.Trackers, fleet.Origins, fleet.Agents)
	readStatus := func(node *Node) (status procfs.ProcStat, descriptorCount int) {
		process, err := procfs.NewProc(node.GetPID())
		require.NoError(b, err)
		status, err = process.Stat()
		require.NoError(b, err)
		descriptorCount, err = process.FileDescriptorsLen()
		require.NoError(b, err)
		return status, descriptorCount
	}
	initial, startedAt := map[*Node]procfs.ProcStat{}, time.Now()
	for _, node := range nodes {
		initial[node], _ = readStatus(node)
	}
	for index := range count {
		action(index)
	}
	fmt.Fprintf(b.Output(), "%s: %s each\n", title, (time.Since(startedAt) / time.Duration(count)).Round(time.Millisecond))
	for _, node := range nodes {
		status, descriptorCount := readStatus(node)
		fmt.Fprintf(b.Output(), "  %-9s %4.0f ms of CPU each, %4d MiB of memory, %6d KiB of disk, %3d descriptors\n",
			node.Name, 1000*(status.CPUTime()-initial[node].CPUTime())/float64(count), status.ResidentMemory()>>20, measureDiskBytes(node.DataDirectory)>>10, descriptorCount)
	}
}

// measureDiskBytes skips the files that a running node removes meanwhile.
func measureDiskBytes(directory string) (sizeBytes int64) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		var status syscall.Stat_t
		if syscall.Lstat(path, &status) == nil {
			sizeBytes += status.Blocks * 512
		}
		return nil
	})
	return sizeBytes
}

func writeBenchmarkRelease(b *testing.B, identity string) string {
	b.Helper()
	return WriteFiles(b, map[string][]byte{"weights": append([]byte(identity), GenerateBytes(1, benchmarkReleaseSize)...)})
}

// BenchmarkPublications shows what grows over 3,000 publications in one channel. Run it with -benchtime 1x.
func BenchmarkPublications(b *testing.B) {
	fleet, publishedCount := StartFleet(b, 1), 0
	for _, count := range []int{10, 100, 500, 1000, 3000} {
		printUsage(b, fleet, fmt.Sprint("publications up to ", count), count-publishedCount, func(index int) {
			name := fmt.Sprint("v", publishedCount+index)
			fleet.MustRun("publish", writeBenchmarkRelease(b, name), "--name", name, "--wait")
		})
		publishedCount = count
	}
}

// BenchmarkChannels shows the cost of many channels, each with its own publisher. agent-1
// subscribes to one of them, and agent-2 to all. Run it with -benchtime 1x.
func BenchmarkChannels(b *testing.B) {
	fleet, certificates := StartFleet(b, 1, "--channel", "adapter-0"), b.TempDir()
	fleet.MustRun("resume")
	publishRelease := func(channelIndex int, name string, args ...string) {
		channel, publisher := fmt.Sprint("adapter-", channelIndex), *fleet
		publisher.OperatorCredentials = filepath.Join(certificates, channel)
		publisher.MustRun(append([]string{"publish", writeBenchmarkRelease(b, channel+name), "--channel", channel, "--name", name}, args...)...)
	}
	for index := range *benchmarkChannelCount {
		channel := fmt.Sprint("adapter-", index)
		fleet.MustRun("certificate", "issue", channel, "--publisher", "--channel", channel, "--output-dir", certificates)
		for version := range *benchmarkReleaseCount {
			publishRelease(index, fmt.Sprint("v", version), "--copies", "1")
		}
	}
	fleet.StartAgent("ams", "r1", "--channel", "adapter-*")
	fleet.WaitUntilRegistered()
	for _, title := range []string{"seconds after the start of agent-2", "idle seconds"} {
		printUsage(b, fleet, title, 30, func(int) { time.Sleep(time.Second) })
	}
	for channelIndex, title := range []string{"publications to the channel of agent-1", "publications to another channel"} {
		printUsage(b, fleet, title, 20, func(index int) { publishRelease(channelIndex, fmt.Sprint("timed-", index), "--wait") })
	}
}
