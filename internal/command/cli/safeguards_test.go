package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEmptySelectorIsRefused(t *testing.T) {
	for _, setting := range []string{`site = ""`, `server = " "`, `server = []`, `percent = ""`, "site = 'ams'\nrack = []"} {
		_, err := parseWithConfig(t, sampleConfig+"[activate]\n"+setting, "activate", "v2")
		require.ErrorContains(t, err, "is empty", setting)
	}
	t.Setenv("RACKSWARM_ACTIVATE_SERVER", "")
	_, err := parseWithConfig(t, sampleConfig, "activate", "v2")
	require.ErrorContains(t, err, "RACKSWARM_ACTIVATE_SERVER is empty")

	t.Setenv("RACKSWARM_ACTIVATE_SERVER", "")
	_, err = parseWithConfig(t, sampleConfig+"[activate]\nserver = []", "activate", "v2", "--server", "a")
	require.NoError(t, err, "a flag overrides both")
}

func TestEmptyTrackerListIsRefused(t *testing.T) {
	for _, args := range [][]string{{"status"}, {"pause", "--tracker", ""}, {"agent", "--data-dir", "d", "--site", "s", "--rack", "r"}} {
		_, err := parseWithConfig(t, "credentials = 'c'\ntracker = []", args...)
		require.ErrorContains(t, err, "--tracker is empty", args)
	}
}

func TestArgumentsKeepBytesThatAreNotUTF8(t *testing.T) {
	root, err := parseWithConfig(t, sampleConfig, "publish", "caf\xe9", "--name", "v2", "--base", "v1", "--delete", "\xff")
	require.NoError(t, err)
	require.Equal(t, "caf\xe9", root.Publish.Source)
	require.Equal(t, []string{"\xff"}, root.Publish.Delete)
	_, err = parseWithConfig(t, sampleConfig, "publish", "source", "--name", "v\xe9")
	require.ErrorContains(t, err, "--name")
}

func TestDryRunListIsNotIgnored(t *testing.T) {
	_, err := parseWithConfig(t, "dry-run = [true]\n"+sampleConfig, "pause")
	require.ErrorContains(t, err, "requests a dry run")
}

func TestUsageErrorPrintsTheRequestedDocument(t *testing.T) {
	for variable, flag := range map[string]string{"": "--json=true", "true": "--log-level=info"} {
		t.Setenv("RACKSWARM_JSON", variable)
		var stdout, stderr strings.Builder
		require.Equal(t, exitUsage, runCommand(t.Context(), []string{"pause", flag}, &stdout, &stderr))
		require.Contains(t, stdout.String(), `"outcome"`)
	}
}

func TestVersionFlagDoesNotConfirmACommand(t *testing.T) {
	var output strings.Builder
	require.Equal(t, exitUsage, runCommand(t.Context(), []string{"rollback", "--version", "v1"}, &output, &output))
	require.Equal(t, exitSuccess, runCommand(t.Context(), []string{"--version"}, &output, &output))
}

func TestRepeatedPublisherChannelIsRefused(t *testing.T) {
	_, err := parseWithConfig(t, sampleConfig, "certificate", "issue", "ci", "--publisher", "--channel", "llm", "--channel", "asr", "--output-dir", "keys")
	require.ErrorContains(t, err, "--channel is repeated")
}

func TestRepeatedVerifyChannelIsRefused(t *testing.T) {
	_, err := parseWithConfig(t, sampleConfig, "verify", "--data-dir", "data", "--channel", "llm", "--channel", "asr")
	require.ErrorContains(t, err, "--channel is repeated")
}

func TestRepeatedDataDirectoryOrAdvertisedAddressIsRefused(t *testing.T) {
	for flag, values := range map[string][2]string{"--data-dir": {"a", "b"}, "--advertise": {"a:7071", "b:7071"}} {
		_, err := parseWithConfig(t, sampleConfig, "agent", flag, values[0], flag, values[1])
		require.ErrorContains(t, err, flag+" is repeated")
	}
}
