package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/e2e"
	"rackswarm/test/lab"
	"rackswarm/test/lab/scenario"
)

// labModeVariable makes the test binary act as rackswarm-lab.
const labModeVariable = "LAB_TEST_RUNS_MAIN"

// A quick lab mostly waits for its links, so even a small machine runs several at once.
const minParallelLabCount, coresPerLab = 4, 2

var (
	productPath  string
	buildProduct = sync.OnceValue(func() error {
		return errors.Join(e2e.TrackSources(), lab.BuildProduct(context.Background(), productPath, false))
	})
)

func TestMain(m *testing.M) {
	if os.Getenv(labModeVariable) != "" {
		main()
	}
	directory, err := os.MkdirTemp("", "rackswarm-lab-test-")
	if err == nil {
		// This replaces the default only: m.Run parses the command line afterwards.
		err = flag.Set("test.parallel", strconv.Itoa(max(minParallelLabCount, runtime.GOMAXPROCS(0)/coresPerLab)))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	defer os.RemoveAll(directory)
	productPath = filepath.Join(directory, "rackswarm")
	m.Run()
}

// reserveLab skips the test if it cannot run a lab, and otherwise waits for its share of the machine.
func reserveLab(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("the lab needs root to create network namespaces")
	}
	if testing.Short() {
		t.Skip("the lab starts a fleet of processes")
	}
	t.Parallel()
	require.NoError(t, buildProduct())
}

// prepareLab returns a command that runs a scenario on the quick profile, and the directory of its data.
func prepareLab(t *testing.T, name string, args ...string) (command *exec.Cmd, dataDirectory string) {
	t.Helper()
	reserveLab(t)
	dataDirectory = t.TempDir()
	args = append([]string{"run", name, "--profile", "quick", "--safety-only", "--binary", productPath, "--data-dir", dataDirectory}, args...)
	return buildLabCommand(t, args...), dataDirectory
}

// labResult is the part of the JSON output that the tests read.
type labResult struct {
	Measurements []lab.Measurement `json:"measurements"`
	Violations   []string          `json:"violations"`
}

func runLab(t *testing.T, name string, args ...string) *labResult {
	t.Helper()
	command, _ := prepareLab(t, name, append(args, "--json")...)
	var stderr bytes.Buffer
	command.Stderr = &stderr
	output, runErr := command.Output()
	var result labResult
	require.NoError(t, json.Unmarshal(output, &result), stderr.String())
	require.Empty(t, result.Violations, stderr.String())
	require.NoError(t, runErr, stderr.String())
	return &result
}

// TestScenarioKeepsPromises checks safety and completion. Limits on time are for benchmarks.
func TestScenarioKeepsPromises(t *testing.T) {
	t.Parallel()
	names, err := scenario.ListNames()
	require.NoError(t, err)
	for _, name := range names {
		loaded, err := scenario.Load(name, "")
		require.NoError(t, err)
		require.NoError(t, lab.Validate(loaded), name)
		if loaded.Profile == "" { // It is a profile itself.
			continue
		}
		t.Run(name, func(t *testing.T) {
			require.NotEmpty(t, runLab(t, name).Measurements)
		})
	}
}

func TestDeltaReleaseKeepsPromisesUnderFaults(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"faults/combined", "faults/origin-lost", "faults/peer-wrong-bytes"} {
		t.Run(name, func(t *testing.T) {
			require.NotEmpty(t, runLab(t, name, "--set", "release.delta=true", "--size", "16MB").Measurements)
		})
	}
}

func TestInterruptRemovesProcessesAndFiles(t *testing.T) {
	command, dataDirectory := prepareLab(t, "quick", "--uplink-rate", "1Mbit")
	stderr, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(stderr); lines.Scan() && !strings.Contains(lines.Text(), "publish v1"); {
		t.Log(lines.Text())
	}
	require.NotEmpty(t, listProcesses(t, dataDirectory+"/"))

	require.NoError(t, command.Process.Signal(syscall.SIGINT))
	_, err = io.Copy(io.Discard, stderr)
	require.NoError(t, err)
	require.Error(t, command.Wait())
	require.Equal(t, exitInterrupted, command.ProcessState.ExitCode())
	require.Empty(t, listProcesses(t, dataDirectory+"/"))
	entries, err := os.ReadDir(dataDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// listProcesses returns the command lines that contain text.
func listProcesses(t *testing.T, text string) []string {
	t.Helper()
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	var matches []string
	for _, path := range paths {
		if commandLine, err := os.ReadFile(path); err == nil && bytes.Contains(commandLine, []byte(text)) {
			matches = append(matches, string(commandLine))
		}
	}
	return matches
}
