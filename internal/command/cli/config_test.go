package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const sampleConfig = `# Shared by every command.
credentials = "/etc/rackswarm/operator"
tracker = ["a:7070", "b:7070"]
timeout = "5m"
site-link = ["ams:fra"]

[tracker-command]
listen = "0.0.0.0:7070"

[publish]
timeout = "40m"
piece-size = "64KiB"
wait = true
`

var publishArgs = []string{"publish", "source", "--name", "v1"}

// parseWithConfig parses args with a configuration file that holds content.
func parseWithConfig(t *testing.T, content string, args ...string) (*rootCommand, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rackswarm.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	root := &rootCommand{}
	_, err := newParser(root, io.Discard, io.Discard, func() {}).Parse(append([]string{"--config", path}, args...))
	return root, err
}

func TestConfigReadsEverySavedForm(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleConfig)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"clean":           sampleConfig,
		"CRLF":            strings.ReplaceAll(sampleConfig, "\n", "\r\n"),
		"byte order mark": "\ufeff" + sampleConfig,
		"UTF-16":          utf16,
		"stray spaces":    strings.NewReplacer("\n", " \t\n ", `"a:7070"`, `" a:7070 "`, "64KiB", "64 KiB").Replace(sampleConfig),
		"list as text":    strings.ReplaceAll(sampleConfig, `["a:7070", "b:7070"]`, `"a:7070, b:7070"`),
		"unit case":       strings.NewReplacer("40m", "40M", "KiB", "kib").Replace(sampleConfig),
		"keyword case":    "log-format = 'JSON'\n" + sampleConfig,
		"empty values":    "log-format = ''\nlog-level = ''\nupload-rate = ''\nexclude = ''\n" + sampleConfig,
		"key spelling":    strings.NewReplacer("piece-size", "Piece_Size", "[publish]", "[Publish]").Replace(sampleConfig),
	} {
		t.Run(name, func(t *testing.T) {
			root, err := parseWithConfig(t, content, publishArgs...)
			require.NoError(t, err)
			require.Equal(t, addressList{"a:7070", "b:7070"}, root.Publish.Tracker)
			require.Equal(t, duration(40*time.Minute), root.Publish.Timeout)
			require.Equal(t, byteSize(64<<10), root.Publish.PieceSize)
			require.True(t, root.Publish.Wait)
		})
	}
}

func TestConfigPrecedence(t *testing.T) {
	root, err := parseWithConfig(t, sampleConfig, "rollback", "v1")
	require.NoError(t, err)
	require.Equal(t, duration(5*time.Minute), root.Rollback.Timeout, "a top-level key applies without a table")

	t.Setenv("RACKSWARM_TIMEOUT", "3m")
	root, err = parseWithConfig(t, sampleConfig, publishArgs...)
	require.NoError(t, err)
	require.Equal(t, duration(3*time.Minute), root.Publish.Timeout, "the environment overrides the file")

	root, err = parseWithConfig(t, sampleConfig, append(publishArgs, "--timeout", "2m", "--tracker", "c:1")...)
	require.NoError(t, err)
	require.Equal(t, duration(2*time.Minute), root.Publish.Timeout, "a flag overrides the environment")
	require.Equal(t, addressList{"c:1"}, root.Publish.Tracker)
}

func TestNodeSettingsDoNotSelectCanariesOrLimits(t *testing.T) {
	t.Setenv("RACKSWARM_SITE", "ams")
	t.Setenv("RACKSWARM_SITE_LINK", "ams:fra")
	content := "site = 'ams'\nrack = 'r1'\n" + sampleConfig
	root, err := parseWithConfig(t, content, "activate", "v1")
	require.NoError(t, err)
	require.Empty(t, root.Activate.listSelectors())

	root, err = parseWithConfig(t, content+"[limit]\nrack-uplink = '500Mbit'\n", "limit")
	require.NoError(t, err)
	require.Nil(t, root.Limit.SiteLink)
	require.Equal(t, new(bitRate(500e6)), root.Limit.RackUplink)
}

func TestConfigErrorsNameTheCause(t *testing.T) {
	for name, test := range map[string]struct{ content, expected string }{
		"unknown key":              {"trackers = 'a:1'", `unknown key "trackers" with value "a:1"`},
		"unknown table":            {"[publsh]\nwait = true", "unknown table [publsh]"},
		"key of other command":     {"[rollback]\npiece-size = '1MiB'", `table [rollback]: unknown key "piece-size"`},
		"key outside table":        {"percent = 5", `only table [activate] accepts key "percent"`},
		"two spellings":            {"piece-size = 1024\npiece_size = 2048", `key "piece-size" is set twice`},
		"key and table":            {"tracker = 'a:1'\n[tracker]", "[tracker-command]"},
		"no-break space":           {"wait\u00a0= true", `in "wait\u00a0= true"`},
		"syntax":                   {"wait = true\ntimeout = 40m", "line 2"},
		"missing unit":             {"timeout = 40", `--timeout: invalid duration "40"`},
		"address without port":     {"tracker = 'a'\ncredentials = 'c'", `address "a": expected HOST:PORT`},
		"decimal number":           {"name = 1.10", `key "name" has a decimal number`},
		"decimal number in a list": {"channel = [1.10]", `key "channel" has a decimal number`},
		"time":                     {"name = 2026-01-02T03:04:05Z", `key "name" has a time`},
		"list for one value":       {"timeout = ['1m']", `--timeout: the configuration file has the list ["1m"]`},
		"oversized":                {strings.Repeat("#", maxConfigSize+1), "exceeds the limit"},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := parseWithConfig(t, test.content, publishArgs...)
			require.ErrorContains(t, err, test.expected)
		})
	}
}

func TestMultilineHookHasNoCarriageReturn(t *testing.T) {
	root, err := parseWithConfig(t, strings.ReplaceAll(agentConfig+"activation-hook = '''\nunload\nload\n'''\n", "\n", "\r\n"), "agent")
	require.NoError(t, err)
	require.Equal(t, "unload\nload", root.Agent.ActivationHook)
}

func TestCommandRefusesSafeguardThatItWouldIgnore(t *testing.T) {
	requireRefusals := func(content string) {
		for _, command := range []string{"activate v1", "rollback v1", "clear-halt", "pause", "cordon a", "retry-hook", "trackers remove a:1"} {
			_, err := parseWithConfig(t, content, strings.Fields(command)...)
			require.ErrorContains(t, err, "requests a dry run", command)
		}
		for _, command := range []string{"publish source --name v1", "status", "releases", "trackers"} {
			_, err := parseWithConfig(t, content, strings.Fields(command)...)
			require.NoError(t, err, command)
		}
	}
	requireRefusals("dry-run = true\n" + sampleConfig)
	t.Setenv("RACKSWARM_DRY_RUN", "true")
	requireRefusals(sampleConfig)

	t.Setenv("RACKSWARM_DRY_RUN", "false")
	t.Setenv("RACKSWARM_PERCENT", "5")
	_, err := parseWithConfig(t, "dry-run = true\n"+sampleConfig, "activate", "v1")
	require.ErrorContains(t, err, "only from RACKSWARM_ACTIVATE_PERCENT")
}

func FuzzConfig(f *testing.F) {
	f.Add(sampleConfig)
	f.Add(sampleConfig + "name = [[1], {a = 2}]\nstage = 1979-05-27")
	f.Fuzz(func(t *testing.T, content string) {
		if root, err := parseWithConfig(t, content, publishArgs...); err == nil {
			require.NoError(t, root.Publish.Tracker.Validate())
			require.Equal(t, releaseName("v1"), root.Publish.Name)
		}
	})
}

func TestUnquotedNameIsNeverRespelled(t *testing.T) {
	for _, line := range []string{"name = 2027_01_08", "Name = 0x10", "name = +5", "name = 'v1'\nexclude = ['a', 1_0]"} {
		_, err := parseWithConfig(t, sampleConfig+line, "publish", "source")
		require.ErrorContains(t, err, "put it in quotes", line)
	}
	for _, content := range []string{"agent.rack = 1_2", "agent = {node_name = 0o17}"} {
		_, err := parseWithConfig(t, content, "agent")
		require.ErrorContains(t, err, "put it in quotes", content)
	}
	root, err := parseWithConfig(t, sampleConfig+"name = 20270108\ncopies = 1_0", "publish", "source")
	require.NoError(t, err)
	require.Equal(t, releaseName("20270108"), root.Publish.Name)
	require.Equal(t, new(10), root.Publish.Copies)
}

func TestConfiguredJSONCoversUsageErrors(t *testing.T) {
	for _, test := range []struct {
		content, command string
		hasDocument      bool
	}{
		{"json = true", "status", true},
		{"json = true", "status --unknown", true},
		{"json = true", "unknown", true},
		{"json = true\ncredential = 'a'", "status", true},
		{"[publish]\njson = true", "publish source --timeout 5", true},
		{"[publish]\njson = true", "status", false},
		{"json = true\n[status]\njson = false", "status", false},
		{"json = true", "status --json=false", false},
		{"json = true", "agent", false},
	} {
		path := filepath.Join(t.TempDir(), "rackswarm.toml")
		require.NoError(t, os.WriteFile(path, []byte(test.content), 0o600))
		var stdout strings.Builder
		require.Equal(t, exitUsage, runCommand(t.Context(), append(strings.Fields(test.command), "--config", path), &stdout, io.Discard), test)
		require.Equal(t, test.hasDocument, strings.Contains(stdout.String(), `"outcome": "failed"`), test)
	}
}

func TestAgentSharesNoDataByDefault(t *testing.T) {
	root, err := parseWithConfig(t, sampleConfig, "agent", "--data-dir", "data", "--site", "ams", "--rack", "r1")
	require.NoError(t, err)
	require.Zero(t, root.Agent.SharingThreshold)
}
