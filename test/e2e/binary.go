// Package e2e runs fleets of real rackswarm processes on loopback for tests. It
// needs no root and observes only what users can: exit codes, output and files.
//
// Each Fleet has its own credentials, ports and directories, so tests may run in
// parallel. A test package that uses it calls Main from TestMain.
package e2e

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const minParallelTestCount = 8

// buildDirectory is created by Main and holds the binary.
var buildDirectory string

// buildBinary builds rackswarm once, with the race detector if the test has it.
var buildBinary = sync.OnceValues(func() (string, error) {
	if err := TrackSources(); err != nil {
		return "", err
	}
	path := filepath.Join(buildDirectory, "rackswarm")
	args := []string{"build", "-buildvcs=false", "-o", path}
	if hasRaceDetector() {
		args = append(args, "-race")
	}
	if output, err := exec.Command("go", append(args, "rackswarm/cmd/rackswarm")...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build rackswarm: %w\n%s", err, output)
	}
	return path, nil
})

func hasRaceDetector() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// TrackSources makes go test discard the cached result of the running test when a file
// of the product changes. go test tracks the directories that a test opens, but
// not those that a child process compiles.
func TrackSources() error {
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return fmt.Errorf("find the module directory: %w", err)
	}
	return filepath.WalkDir(filepath.Join(strings.TrimSpace(string(root)), "internal"), func(_ string, _ fs.DirEntry, err error) error { return err })
}

// Main runs the tests of a package, and removes the binary afterwards.
func Main(m *testing.M) {
	// The tests mostly wait for timeouts, so more of them run at once than there are cores.
	err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelTestCount)))
	if err != nil {
		panic(err)
	}
	// A child inherits an ignored signal, such as SIGHUP under nohup, but not a handler.
	for _, inherited := range []os.Signal{syscall.SIGHUP, syscall.SIGINT} {
		if signal.Ignored(inherited) {
			signal.Notify(make(chan os.Signal, 1), inherited)
		}
	}
	if buildDirectory, err = os.MkdirTemp("", "rackswarm-e2e-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// GetBinaryPath returns the path of the rackswarm binary, building it on first use.
func GetBinaryPath(tb testing.TB) string {
	tb.Helper()
	require.NotEmpty(tb, buildDirectory, "TestMain must call e2e.Main")
	path, err := buildBinary()
	require.NoError(tb, err)
	return path
}
