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

	"rackswarm/internal/lab/network"
)

const machinesScenario = `
[topology]
sites = 3
racks_per_site = 1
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
`

func buildLabCommand(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	command := exec.CommandContext(t.Context(), os.Args[0], args...)
	command.Env = append(os.Environ(), labModeVariable+"=1")
	return command
}

// runMachines runs each machine of a scenario in a namespace of its own, and writes the records to directory.
func runMachines(t *testing.T, scenarioPath, directory string) {
	t.Helper()
	plan, err := buildLabCommand(t, "machines", "plan", scenarioPath).Output()
	require.NoError(t, err)
	underlay := network.New(network.Config{})
	defer func() { require.NoError(t, underlay.Close()) }()
	site, err := underlay.AddSite("underlay")
	require.NoError(t, err)
	var addresses []string
	for index := range bytes.Count(plan, []byte("\n")) {
		host, err := underlay.AddHost(site, fmt.Sprintf("machine%d", index))
		require.NoError(t, err)
		addresses = append(addresses, host.Address.String())
	}
	require.NoError(t, underlay.InstallNeighbors())
	credentials := filepath.Join(t.TempDir(), "fleet")
	require.NoError(t, exec.CommandContext(t.Context(), productPath, "init", credentials).Run())

	startTime := strconv.FormatInt(time.Now().Add(15*time.Second).Unix(), 10)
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
}

func TestSeparateMachines(t *testing.T) {
	reserveLab(t)
	directory := t.TempDir()
	scenarioPath := filepath.Join(directory, "machines.toml")
	require.NoError(t, os.WriteFile(scenarioPath, []byte(machinesScenario), 0o600))
	runMachines(t, scenarioPath, directory)
	mergeRecords := func(args ...string) ([]byte, error) {
		return buildLabCommand(t, slices.Concat([]string{"machines", "merge", scenarioPath, "--records", directory}, args)...).CombinedOutput()
	}

	output, err := mergeRecords("--json")
	require.NoError(t, err, "%s", output)
	var result labResult
	require.NoError(t, json.Unmarshal(output, &result))
	measurement := result.Measurements[0]
	require.Equal(t, 5, measurement.NodeCount)
	require.Greater(t, measurement.Metrics["seconds"], 3.0, "the cut link and the uplink must delay site s3")
	for _, link := range measurement.Links {
		require.Greater(t, link.ForwardCopies, 0.99, link.Name)
	}

	output, err = mergeRecords("--size", "5MB")
	require.Error(t, err)
	require.Contains(t, string(output), "ran another scenario")

	recordPath := filepath.Join(directory, "s3-r1-01"+recordSuffix)
	record, err := readRecord(recordPath)
	require.NoError(t, err)
	file := record.Trees["v1"]["config.json"]
	file.ContentsHash[0]++
	record.Trees["v1"]["config.json"] = file
	require.NoError(t, writeRecord(directory, record))
	output, err = mergeRecords()
	require.Error(t, err)
	require.Contains(t, string(output), "s3-r1-01 has wrong bytes")

	require.NoError(t, os.Remove(recordPath))
	output, err = mergeRecords()
	require.Error(t, err)
	require.Contains(t, string(output), `missing: ["s3-r1-01"]`)
}
