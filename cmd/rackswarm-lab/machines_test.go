package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/test/lab"
	"rackswarm/test/lab/network"
)

const machinesScenario = `
[topology]
sites = 3
racks_per_site = 2
servers_per_rack = 2
site_graph = "chain"
uplink_rate = "20Mbit"

[release]
size = "4MB"

[[steps]]
action = "publish"
release = "v1"

[[steps]]
action = "kill"
nodes = ["s2-r1-02"]

[[steps]]
action = "set-rate"
links = ["s2:s3"]
share = 0

[[steps]]
after = "2s"
action = "set-rate"
links = ["s2:s3"]
share = 1

[[steps]]
action = "wait"
release = "v1"
except = ["s2-r1-02"]

[[steps]]
after = "1s"
action = "hold"
`

func buildLabCommand(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], args...)
	command.Env = append(os.Environ(), labModeVariable+"=1")
	return command
}

// runMachines runs each machine of machinesScenario in a namespace of its own, with a start
// time that is startDelay from now. It returns the scenario's path and the records' directory.
func runMachines(t *testing.T, startDelay time.Duration) (scenarioPath, directory string) {
	t.Helper()
	directory = t.TempDir()
	scenarioPath = filepath.Join(directory, "machines.toml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(machinesScenario), 0o600))
	plan, err := buildLabCommand(t, "machines", "plan", scenarioPath).Output()
	require.NoError(t, err)
	underlay := network.New(network.Config{})
	defer func() { require.NoError(t, underlay.Close()) }()
	site, err := underlay.AddSite("underlay")
	require.NoError(t, err)
	var addresses []string
	for index := range bytes.Count(plan, []byte("\n")) {
		host, err := underlay.AddHost(site, fmt.Sprintf("machine%d", index), 0, false)
		require.NoError(t, err)
		addresses = append(addresses, host.Address.String())
	}
	require.NoError(t, underlay.InstallNeighbors())
	// Separate machines get a copy, with which a first command does not form the tracker group.
	original, credentials := filepath.Join(t.TempDir(), "fleet"), filepath.Join(t.TempDir(), "fleet")
	require.NoError(t, exec.CommandContext(t.Context(), productPath, "init", original).Run())
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", original, credentials).Run())

	startTime := strconv.FormatInt(time.Now().Add(startDelay).Unix(), 10)
	var commands []*exec.Cmd
	for index, host := range site.Hosts {
		command := buildLabCommand(t, "machines", "run", scenarioPath, "--index", strconv.Itoa(index), "--hosts", strings.Join(addresses, ","),
			"--start-at", startTime, "--wait-floors", "12", "--binary", productPath, "--credentials", credentials, "--output-dir", directory)
		command.Stderr = new(bytes.Buffer)
		require.NoError(t, host.Run(command.Start))
		commands = append(commands, command)
	}
	for _, command := range commands {
		require.NoError(t, command.Wait(), "%s", command.Stderr)
	}
	return scenarioPath, directory
}

func TestSeparateMachinesReportLateness(t *testing.T) {
	reserveLab(t)
	scenarioPath, directory := runMachines(t, -time.Second)
	output, err := buildLabCommand(t, "machines", "merge", scenarioPath, "--records", directory).CombinedOutput()
	require.Error(t, err)
	require.Regexp(t, `FAIL  s2-r1 was ready \S+ after the start time`, string(output))
	require.NotContains(t, string(output), "has no record")
}

func TestSeparateMachines(t *testing.T) {
	reserveLab(t)
	scenarioPath, directory := runMachines(t, 15*time.Second)
	mergeRecords := func(args ...string) ([]byte, error) {
		return buildLabCommand(t, slices.Concat([]string{"machines", "merge", scenarioPath, "--records", directory}, args)...).CombinedOutput()
	}
	requireMergeFailure := func(expectedTexts ...string) {
		t.Helper()
		output, err := mergeRecords()
		require.Error(t, err)
		for _, expected := range expectedTexts {
			require.Contains(t, string(output), expected)
		}
	}
	editRecord := func(name string, edit func(*lab.MachineRecord)) {
		record, err := readRecord(filepath.Join(directory, name+recordSuffix))
		require.NoError(t, err)
		edit(record)
		require.NoError(t, writeRecord(directory, record))
	}

	output, err := mergeRecords("--json")
	require.NoError(t, err, "%s", output)
	var result labResult
	require.NoError(t, json.Unmarshal(output, &result))
	require.Len(t, result.Measurements, 2)
	rollout, hold := result.Measurements[0], result.Measurements[1]
	require.Equal(t, 11, rollout.NodeCount)
	require.Greater(t, rollout.Metrics["seconds"], 3.0, "the cut link and the uplink must delay site s3")
	for _, link := range rollout.Links {
		require.Greater(t, link.ForwardCopies, 0.99, link.Name)
		require.Positive(t, link.ReverseCopies, link.Name)
	}
	require.InDelta(t, 1, hold.Metrics["seconds"], 0.21)

	output, err = mergeRecords("--size", "5MB")
	require.Error(t, err)
	require.Contains(t, string(output), "ran another scenario")

	editRecord("s3-r1-01", func(record *lab.MachineRecord) {
		file := record.Trees["v1"]["config.json"]
		file.ContentsHash[0]++
		record.Trees["v1"]["config.json"] = file
	})
	requireMergeFailure("s3-r1-01 has wrong bytes")

	require.NoError(t, os.Remove(filepath.Join(directory, "s3-r1-01"+recordSuffix)))
	requireMergeFailure("s3-r1-01 has no record", "(10 nodes")

	editRecord("s3-r1-02", func(record *lab.MachineRecord) {
		record.History.Activations["s3-r1-02"][0].Time = record.Start.Add(19500 * time.Millisecond) // The wait ends at 19.2 s.
	})
	requireMergeFailure("v1 not activated by s3-r1-02", "(9 nodes", `s3-r1-02 switched to "v1"`)

	require.NoError(t, os.Remove(filepath.Join(directory, "operator-1"+recordSuffix)))
	requireMergeFailure("records is of operator-1")
}
