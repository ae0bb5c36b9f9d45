package e2e

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// startObjectStore serves each subdirectory of directory as a bucket, or skips the test. It
// returns the variables that lead a client to it, and to no other endpoint or credentials.
func startObjectStore(tb testing.TB, directory string, args ...string) (environment []string) {
	tb.Helper()
	if help, _ := exec.CommandContext(tb.Context(), "rclone", "serve", "s3", "--help").Output(); !strings.Contains(string(help), "--auth-key") {
		tb.Skip("needs rclone 1.65 or later")
	}
	address := ReserveAddress(tb)
	server := exec.CommandContext(tb.Context(), "rclone", "serve", "s3", directory, "--addr", address, "--auth-key", "test-key,test-secret",
		"--config", "", "--dir-cache-time", "0", "--cache-dir", tb.TempDir())
	server.Args = append(server.Args, args...)
	startListener(tb, server, address)
	return []string{
		"AWS_ENDPOINT_URL=http://" + address, "AWS_ENDPOINT_URL_S3=", "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=", "AWS_EC2_METADATA_DISABLED=true",
		"AWS_ACCESS_KEY_ID=test-key", "AWS_SECRET_ACCESS_KEY=test-secret", "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
		"AWS_CONFIG_FILE=" + os.DevNull, "AWS_SHARED_CREDENTIALS_FILE=" + os.DevNull,
	}
}

// startListener starts server, whose context is that of tb, and waits until it listens on address.
func startListener(tb testing.TB, server *exec.Cmd, address string) {
	tb.Helper()
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(tb, server.Start())
	tb.Cleanup(func() { _ = server.Wait() }) // The test's context has killed it.
	WaitUntil(tb, server.Args[0]+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
}

func startPublishWith(tb testing.TB, fleet *Fleet, environment []string, args ...string) *Process {
	tb.Helper()
	return StartWith(tb, StartOptions{BinaryPath: GetBinaryPath(tb), Environment: environment},
		slices.Concat([]string{"publish", "--credentials", fleet.OperatorCredentials}, fleet.listTrackerArgs(), args)...)
}

func TestPublishFromObjectStore(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{
		"models/run 1/model.bin": GenerateBytes(1, 3*largeSize+1), "models/run 1/é/a+b %20&?.json": []byte("{}"), "models/run 1/empty": nil,
		"models/run 10/other": nil, "models/fix/config": []byte("new"), "models/leak/.env": []byte("AWS_SECRET_ACCESS_KEY=wJalrXUtnFEMIK7MDENGbPxRfiCY\n"),
	}
	for index := range 1001 { // more than one page of a listing
		files[fmt.Sprint("models/run 1/logs/", index)] = nil
	}
	files["models/run 1/z-after-the-logs"] = []byte("z")
	directory := WriteFiles(t, files)
	environment, fleet, local := startObjectStore(t, directory), StartFleet(t, 1), filepath.Join(directory, "models", "run 1")
	runPublish := func(args ...string) Result { return startPublishWith(t, fleet, environment, args...).Wait() }

	result := runPublish("s3://models/run 1", "--name", "v1", "--exclude", "logs/", "--wait").RequireSuccess(t)
	require.Contains(t, result.Stderr, "Excluded 1 path matching logs/")
	require.NoError(t, os.RemoveAll(filepath.Join(local, "logs")))
	fleet.RequireActive(local)
	require.Contains(t, result.Stdout, mustPublish(t, fleet, local, "--name", "v1").ManifestDigest, "a download has the same manifest")

	runPublish("s3://models/fix/", "--name", "v2", "--base", "v1", "--wait").RequireSuccess(t)
	require.NoError(t, os.WriteFile(filepath.Join(local, "config"), []byte("new"), 0o644))
	fleet.RequireActive(local)

	runPublish("s3://models/absent", "--name", "v3").RequireFailure(t, 1, `"s3://models/absent/" is empty`)
	runPublish("s3://models/absent", "--name", "v3", "--base", "v2").RequireFailure(t, 1, `"s3://models/absent/" is empty`)
	runPublish("s3://absent/v1", "--name", "v3").RequireFailure(t, 1, "s3://absent/v1", "NoSuchBucket")
	runPublish("s3://models/leak", "--name", "v3").RequireFailure(t, 1, `".env"`, "--allow-secret")
	environment = append(environment, "AWS_SECRET_ACCESS_KEY=wrong")
	runPublish("s3://models/fix", "--name", "v3").RequireFailure(t, 1, "SignatureDoesNotMatch")
}

func TestPrefixWithinAnUncommittedOrbaxCheckpointIsRefused(t *testing.T) {
	t.Parallel()
	files := map[string][]byte{"models/1002/commit_success.txt": []byte("done")}
	for step, timestamp := range map[string]string{"1000": "null", "1001": "1", "1002": "null"} {
		files["models/"+step+"/params/d/chunk"], files["models/"+step+"/_CHECKPOINT_METADATA"] = []byte(step), []byte(`{"commit_timestamp_nsecs": `+timestamp+`}`)
	}
	environment, fleet := startObjectStore(t, WriteFiles(t, files)), StartFleet(t, 1)
	for index, args := range [][]string{{""}, {"/params"}, {"/params/d"}, {"", "--exclude", "_*"}} {
		for step, isCommitted := range map[string]bool{"1000": false, "1001": true, "1002": true} {
			result := startPublishWith(t, fleet, environment, append([]string{"s3://models/" + step + args[0], "--name", fmt.Sprint(step, "-", index)}, args[1:]...)...).Wait()
			if isCommitted {
				result.RequireSuccess(t)
			} else {
				result.RequireFailure(t, 1, "Orbax has not finished", "--allow-incomplete")
			}
		}
	}
}

func TestObjectReplacedDuringPublishIsRefused(t *testing.T) {
	t.Parallel()
	directory := WriteFiles(t, map[string][]byte{"models/model.bin": GenerateBytes(1, largeSize)})
	environment := startObjectStore(t, directory)
	fleet, openGate := startGatedFleet(t)
	publish := startPublishWith(t, fleet, environment, "s3://models", "--name", "v1")
	publish.WaitForStderr("Hashed")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "models", "model.bin"), GenerateBytes(2, largeSize), 0o644))
	openGate()
	publish.Wait().RequireFailure(t, 1, `"model.bin" changed during publication`)
	require.Empty(t, fleet.GetStatus().TargetRelease)
}
