package e2e

import (
	"fmt"
	"io"
	"io/fs"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"rackswarm/internal/service/remotesource/hubtest"
)

// throttledBody is a response that shares a link with others.
type throttledBody struct {
	io.ReadCloser

	link      *rate.Limiter
	readBytes *atomic.Int64
}

func (b throttledBody) Read(data []byte) (int, error) {
	readCount, err := b.ReadCloser.Read(data)
	b.readBytes.Add(int64(readCount))
	time.Sleep(b.link.ReserveN(time.Now(), readCount).Delay())
	return readCount, err
}

// newRemoteLink returns a proxy for a link of 1 Gbit/s, with 30 ms to the first byte of a response.
func newRemoteLink(b *testing.B, endpoint string, readBytes *atomic.Int64) http.Handler {
	b.Helper()
	link := rate.NewLimiter(125e6, 1<<20)
	target, err := url.Parse(endpoint)
	require.NoError(b, err)
	return &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			time.Sleep(30 * time.Millisecond)
			request.Out.URL.Scheme, request.Out.URL.Host = target.Scheme, target.Host
		},
		ModifyResponse: func(response *http.Response) error {
			response.Body = throttledBody{response.Body, link, readBytes}
			return nil
		},
		Transport: &http.Transport{MaxIdleConnsPerHost: 128, DisableCompression: true},
		ErrorLog:  log.New(io.Discard, "", 0),
	}
}

// serveSource returns the arguments and variables of publish for the files in directory/models.
// If readBytes is nil, the server is reached without newRemoteLink.
func serveSource(b *testing.B, kind, directory string, readBytes *atomic.Int64) (args, environment []string) {
	b.Helper()
	startServer := func(handler http.Handler) string {
		server := httptest.NewServer(handler)
		b.Cleanup(server.Close)
		return server.URL
	}
	addLink := func(handler http.Handler) http.Handler { return newRemoteLink(b, startServer(handler), readBytes) }
	startLink := func(endpoint string) string { return startServer(newRemoteLink(b, endpoint, readBytes)) }
	if readBytes == nil {
		addLink, startLink = func(handler http.Handler) http.Handler { return handler }, func(endpoint string) string { return endpoint }
	}
	models := filepath.Join(directory, "models")
	names, err := fs.Glob(os.DirFS(models), "*")
	require.NoError(b, err)
	switch kind {
	case "directory":
		return []string{models}, nil
	case "file":
		return []string{filepath.Join(models, names[0])}, nil
	case "hf":
		return []string{"hf://" + hubtest.Repository}, listHubVariables(hubtest.StartHub(b, models, addLink))
	case "oci":
		address := startRegistry(b)
		runClient(b, models, logInToRegistry(b, address), "oras", append([]string{"push", "--plain-http", address + "/models:v1"}, names...)...)
		address = strings.TrimPrefix(startLink("http://"+address), "http://")
		return []string{"oci://" + address + "/models:v1"}, logInToRegistry(b, address)
	case "https":
		endpoint, environment := startHTTPSServer(b, addLink(http.FileServer(http.Dir(models))))
		return []string{endpoint + "/" + names[0], "--sha256", strings.Fields(runClient(b, models, nil, "sha256sum", names[0]))[0]}, environment
	}
	for _, name := range names { // Without entity tags, a recent object is read twice.
		require.NoError(b, os.Chtimes(filepath.Join(models, name), time.Time{}, time.Now().Add(-time.Hour)))
	}
	environment = startObjectStore(b, directory, "--etag-hash", "", "--buffer-size", "0")
	endpoint := startLink(strings.TrimPrefix(environment[0], "AWS_ENDPOINT_URL="))
	if environment = append(environment, "AWS_ENDPOINT_URL="+endpoint); kind == "mount" {
		return []string{filepath.Join(mountStore(b, environment, endpoint), "models")}, environment
	}
	return []string{"s3://models"}, environment
}

// mountStore returns an rclone mount of every bucket at endpoint.
func mountStore(b *testing.B, environment []string, endpoint string) string {
	b.Helper()
	if _, err := exec.LookPath("fusermount3"); err != nil {
		b.Skip(err)
	}
	mountPoint := b.TempDir()
	mount := exec.Command("rclone", "mount", ":s3:", mountPoint, "--config", "", "--read-only", "--s3-provider", "Rclone", "--s3-env-auth", "--s3-endpoint", endpoint)
	mount.Env, mount.SysProcAttr = append([]string{"PATH=" + os.Getenv("PATH")}, environment...), &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	require.NoError(b, mount.Start())
	b.Cleanup(func() {
		require.NoError(b, mount.Process.Signal(syscall.SIGTERM))
		_ = mount.Wait() // It reports the signal.
	})
	WaitUntil(b, "the store is mounted", func() bool {
		buckets, _ := os.ReadDir(mountPoint)
		return len(buckets) > 0
	})
	return mountPoint
}

// writeSourceFiles writes 1.5 GB to models, which is in directory.
func writeSourceFiles(b *testing.B, kind string) (directory, models string) {
	b.Helper()
	directory, fileCount := b.TempDir(), 4
	if kind == "file" || kind == "https" {
		fileCount = 1
	}
	models = filepath.Join(directory, "models")
	require.NoError(b, os.Rename(filepath.Join(writeSyncedFiles(b, fileCount, 1.5e9/fileCount, true), "0"), models))
	return directory, models
}

// BenchmarkUnlimitedSource is BenchmarkSource without a cap, a slow link or a delay.
func BenchmarkUnlimitedSource(b *testing.B) {
	for _, kind := range []string{"directory", "s3", "hf", "oci", "file", "https"} {
		b.Run(kind, func(b *testing.B) {
			directory, models := writeSourceFiles(b, kind)
			args, environment := serveSource(b, kind, directory, nil)
			measurePublication(b, StartFleet(b, 1), models, args, environment)
		})
	}
}

func measurePublication(b *testing.B, fleet *Fleet, models string, args, environment []string) {
	b.Helper()
	startTime := time.Now()
	b.Log(startPublishWith(b, fleet, environment, append(args, "--name", "v1", "--wait")...).Wait().RequireSuccess(b).Stderr)
	b.ReportMetric(time.Since(startTime).Seconds(), "total-s")
	b.ReportMetric(0, "ns/op")
	fleet.RequireActive(models)
}

// BenchmarkSource times the rollout of 1.5 GB to one server behind a cap of 1 Gbit/s. Run it with -benchtime 1x.
func BenchmarkSource(b *testing.B) {
	for _, kind := range []string{"directory", "s3", "hf", "oci", "mount", "file", "https"} {
		b.Run(kind, func(b *testing.B) {
			directory, models := writeSourceFiles(b, kind)
			var readBytes atomic.Int64
			args, environment := serveSource(b, kind, directory, &readBytes)
			fleet := StartFleet(b, 1)
			fleet.MustRun("limit", "--rack-uplink", "1Gbit")
			measurePublication(b, fleet, models, args, environment)
			b.ReportMetric(float64(readBytes.Load())/1e6, "store-MB")
		})
	}
}

// BenchmarkIdenticalFiles times the rollout of 66,000 identical files to one server. Run it with -benchtime 1x.
func BenchmarkIdenticalFiles(b *testing.B) {
	for _, fileSize := range []int{100, 8 << 10} {
		b.Run(fmt.Sprint(fileSize, "B"), func(b *testing.B) {
			files, content := map[string][]byte{}, GenerateBytes(1, fileSize)
			for index := range 66_000 {
				files[fmt.Sprint(index/1000, "/", index)] = content
			}
			source, fleet := WriteFiles(b, files), StartFleet(b, 1)
			startTime := time.Now()
			b.Log(fleet.MustRun("publish", source, "--name", "v1", "--wait").Stderr)
			b.ReportMetric(time.Since(startTime).Seconds(), "total-s")
			b.ReportMetric(0, "ns/op")
		})
	}
}
