package e2e

import (
	"fmt"
	"io"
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

// startRemoteStore is startObjectStore behind a link of 1 Gbit/s, with 30 ms to the first byte of a response.
func startRemoteStore(b *testing.B, directory string, readBytes *atomic.Int64) (environment []string, endpoint string) {
	b.Helper()
	environment, link := startObjectStore(b, directory, "--etag-hash", "", "--buffer-size", "0"), rate.NewLimiter(125e6, 1<<20)
	target, err := url.Parse(strings.TrimPrefix(environment[0], "AWS_ENDPOINT_URL="))
	require.NoError(b, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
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
	})
	b.Cleanup(proxy.Close)
	return append(environment, "AWS_ENDPOINT_URL="+proxy.URL), proxy.URL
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

// BenchmarkSource times the rollout of 2 GB to one server behind a cap of 1 Gbit/s. Run it with -benchtime 1x.
func BenchmarkSource(b *testing.B) {
	directory := b.TempDir()
	require.NoError(b, os.Rename(writeSyncedFiles(b, 4, 500e6, true), filepath.Join(directory, "models")))
	for _, kind := range []string{"directory", "s3", "mount"} {
		b.Run(kind, func(b *testing.B) {
			var readBytes atomic.Int64
			environment, endpoint := startRemoteStore(b, directory, &readBytes)
			source := map[string]string{"directory": filepath.Join(directory, "models"), "s3": "s3://models"}[kind]
			if kind == "mount" {
				source = filepath.Join(mountStore(b, environment, endpoint), "models")
			}
			fleet := StartFleet(b, 1)
			fleet.MustRun("limit", "--rack-uplink", "1Gbit")
			startTime := time.Now()
			b.Log(startPublishWith(b, fleet, environment, source, "--name", "v1", "--wait").Wait().RequireSuccess(b).Stderr)
			b.ReportMetric(time.Since(startTime).Seconds(), "total-s")
			b.ReportMetric(float64(readBytes.Load())/1e6, "store-MB")
			b.ReportMetric(0, "ns/op")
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
