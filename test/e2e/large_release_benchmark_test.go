package e2e

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var (
	largeReleaseBytes  = flag.Int64("release-bytes", 1e9, "size of the release of BenchmarkLargeRelease")
	storageDirectories = flag.String("storage", ",,",
		"comma-separated parents of the data directories of BenchmarkLargeRelease: the origin's, then each server's; empty is the temporary directory")
)

// generatedFile has incompressible bytes at every offset, and needs no storage.
type generatedFile struct{ block cipher.Block }

func (f generatedFile) ReadAt(data []byte, offset int64) (int, error) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(f.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	clear(data)
	stream.XORKeyStream(data, data)
	return len(data), nil
}

func computeDigest(b *testing.B, content io.Reader) string {
	b.Helper()
	hash := sha256.New()
	_, err := io.Copy(hash, content)
	require.NoError(b, err)
	return hex.EncodeToString(hash.Sum(nil))
}

// BenchmarkLargeRelease times the rollout of one file that an https:// server generates, to servers in different racks.
// Run it with -benchtime 1x.
func BenchmarkLargeRelease(b *testing.B) {
	block, err := aes.NewCipher(GenerateBytes(1, aes.BlockSize))
	require.NoError(b, err)
	openSource := func() io.ReadSeeker { return io.NewSectionReader(generatedFile{block}, 0, *largeReleaseBytes) }
	digest := computeDigest(b, openSource())
	endpoint, environment := startHTTPSServer(b, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.ServeContent(writer, request, "model.bin", time.Time{}, openSource())
	}))

	fleet := NewFleet(b)
	fleet.StartTracker()
	for index, parent := range strings.Split(*storageDirectories, ",") {
		directory, err := os.MkdirTemp(parent, "rackswarm") //nolint:usetesting // TempDir has no parameter for the parent
		require.NoError(b, err)
		b.Cleanup(func() { RemoveTree(b, directory) })
		if index == 0 {
			fleet.StartOrigin("ams", "--data-dir", directory)
		} else {
			fleet.StartAgent("ams", fmt.Sprint("r", index), "--data-dir", directory).DataDirectory = directory
		}
	}
	fleet.WaitUntilRegistered()

	startTime, inactiveAgents := time.Now(), slices.Clone(fleet.Agents)
	command := startPublishWith(b, fleet, environment, endpoint+"/model.bin", "--sha256", digest, "--name", "v1", "--wait")
	for isRunning := true; isRunning; time.Sleep(100 * time.Millisecond) {
		isRunning = command.IsRunning()
		inactiveAgents = slices.DeleteFunc(inactiveAgents, func(agent *Node) bool {
			_, err := os.Stat(filepath.Join(agent.DataDirectory, "current"))
			if err == nil {
				b.ReportMetric(time.Since(startTime).Seconds(), agent.Name+"-s")
			}
			return err == nil
		})
	}
	b.Log(command.Wait().RequireSuccess(b).Stderr)
	b.ReportMetric(time.Since(startTime).Seconds(), "total-s")
	b.ReportMetric(0, "ns/op")
	for _, node := range slices.Concat(fleet.Origins, fleet.Agents) {
		peakBytes, cpuSeconds := readProcessUsage(node.Process)
		b.ReportMetric(float64(peakBytes>>20), node.Name+"-MiB")
		b.ReportMetric(cpuSeconds, node.Name+"-cpu-s")
	}
	for _, agent := range fleet.Agents {
		file, err := os.Open(filepath.Join(agent.DataDirectory, "current", "model.bin"))
		require.NoError(b, err)
		require.Equal(b, digest, computeDigest(b, file), "active release of %s", agent.Name)
		require.NoError(b, file.Close())
	}
}
