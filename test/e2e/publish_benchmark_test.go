package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// BenchmarkPublish times publish to an empty origin on the same host. Run it with -benchtime 1x.
func BenchmarkPublish(b *testing.B) {
	for _, shape := range []struct {
		name                string
		fileCount, fileSize int
		isCached            bool
	}{
		{"1kB", 1, 1000, true},
		{"100MB", 10, 10_000_000, true},
		{"4GB", 1, 4_000_000_000, true},
		{"4GB-uncached", 1, 4_000_000_000, false},
		{"100000x2kB", 100_000, 2000, true},
	} {
		b.Run(shape.name, func(b *testing.B) {
			fleet := StartFleet(b, 0)
			source := writeSyncedFiles(b, shape.fileCount, shape.fileSize, shape.isCached)
			start := time.Now()
			publish := fleet.StartCommand("publish", source, "--name", "v1")
			for publish.IsRunning() && len(listPacks(b, fleet.Origins[0])) == 0 {
				time.Sleep(time.Millisecond)
			}
			uploadStart := time.Since(start)
			publish.Wait().RequireSuccess(b)
			b.ReportMetric(uploadStart.Seconds(), "upload-start-s")
			b.ReportMetric(time.Since(start).Seconds(), "total-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// writeSyncedFiles returns a directory of incompressible files, in subdirectories of 1,000.
func writeSyncedFiles(tb testing.TB, fileCount, fileSize int, isCached bool) string {
	tb.Helper()
	directory, random := tb.TempDir(), rand.NewChaCha8([32]byte{})
	for index := range fileCount {
		path := filepath.Join(directory, fmt.Sprint(index/1000), fmt.Sprint(index))
		require.NoError(tb, os.MkdirAll(filepath.Dir(path), 0o755))
		file, err := os.Create(path)
		require.NoError(tb, err)
		_, err = io.CopyN(file, random, int64(fileSize))
		require.NoError(tb, err)
		if !isCached {
			require.NoError(tb, file.Sync())
			require.NoError(tb, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		}
		require.NoError(tb, file.Close())
	}
	root, err := os.Open(directory)
	require.NoError(tb, err)
	defer root.Close()
	require.NoError(tb, unix.Syncfs(int(root.Fd())))
	return directory
}
