package e2e

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

var rehashSize = flag.Int("rehash-size", 10e9, "bytes of the release of BenchmarkRehash")

// BenchmarkRehash times the commands that make a server reread a release, beside one direct read and one copy of
// its files and a quarter of the time that one core takes to hash them. Run it with -benchtime 1x.
func BenchmarkRehash(b *testing.B) {
	const fileCount = 24
	fleet := StartFleet(b, 1, "--scrub-rate", "0")
	publish := fleet.StartCommand("publish", writeSyncedFiles(b, fileCount, *rehashSize/fileCount, false), "--name", "v1", "--stage", "--wait")
	<-publish.exited // It may take longer than DefaultTimeout.
	publish.Wait().RequireSuccess(b)
	b.ReportMetric(float64(readIOCounter(fleet.Agents[0].Process, "read_bytes")), "download-read-bytes")
	timeCommand := func(unit string, args ...string) {
		start := time.Now()
		fleet.MustRun(append(args, "--wait")...)
		b.ReportMetric(time.Since(start).Seconds(), unit)
	}
	timeCommand("activate-s", "activate", "v1")
	paths, err := filepath.Glob(filepath.Join(fleet.Agents[0].DataDirectory, "current", "*", "*"))
	require.NoError(b, err)
	b.ReportMetric(timeDirectRead(b, paths).Seconds(), "direct-read-s")
	timeCommand("fix-s", "publish", WriteFiles(b, map[string][]byte{"config.json": []byte("2")}), "--name", "v2", "--base", "v1")
	b.ReportMetric(timeDirectCopy(b, paths).Seconds(), "direct-copy-s")
	timeCommand("rollback-s", "rollback", "v1")
	timeCommand("skip-rollback-s", "rollback", "v2", "--skip-rehash")
	timeCommand("skip-fix-s", "publish", WriteFiles(b, map[string][]byte{"config.json": []byte("3")}), "--name", "v3", "--base", "v2", "--skip-rehash")

	data, start := GenerateBytes(1, 1<<20), time.Now()
	for range *rehashSize / 4 / len(data) {
		sha256.Sum256(data)
	}
	b.ReportMetric(time.Since(start).Seconds(), "hash-on-4-cores-s")
	b.ReportMetric(0, "ns/op")
}

// timeDirectRead reads the files at paths in turn, around the page cache.
func timeDirectRead(b *testing.B, paths []string) time.Duration {
	b.Helper()
	buffer, err := unix.Mmap(-1, 0, 16<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	require.NoError(b, err)
	defer func() { require.NoError(b, unix.Munmap(buffer)) }()
	start := time.Now()
	for _, path := range paths {
		file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
		for err == nil {
			_, err = file.Read(buffer)
		}
		require.ErrorIs(b, err, io.EOF)
		require.NoError(b, file.Close())
	}
	return time.Since(start)
}

// timeDirectCopy copies the files at paths with eight dd processes, around the page cache. That is
// the disk's limit for a fix on a file system without clones.
func timeDirectCopy(b *testing.B, paths []string) time.Duration {
	b.Helper()
	var group errgroup.Group
	group.SetLimit(8)
	directory, start := b.TempDir(), time.Now()
	for index, path := range paths {
		output := filepath.Join(directory, fmt.Sprint(index))
		group.Go(exec.CommandContext(b.Context(), "dd", "if="+path, "of="+output, "bs=4M", "iflag=direct", "oflag=direct", "conv=fsync").Run)
	}
	require.NoError(b, group.Wait())
	return time.Since(start)
}

// readIOCounter returns a line of /proc/PID/io, or 0 once process has exited.
func readIOCounter(process *Process, name string) (byteCount int) {
	counters, _ := os.ReadFile(fmt.Sprintf("/proc/%d/io", process.command.Process.Pid))
	_, value, _ := strings.Cut(string(counters), name+":")
	_, _ = fmt.Sscan(value, &byteCount)
	return byteCount
}
