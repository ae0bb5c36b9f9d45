package cli

import (
	"io"
	"reflect"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

const agentConfig = "data-dir = 'd'\ncredentials = 'c'\ntracker = 'a:1'\nsite = 'ams'\nrack = 'r1'\n"

func listCommands() []*kong.Node {
	return newParser(&rootCommand{}, io.Discard, io.Discard, func() {}).Model.Leaves(false)
}

func TestIntegersAreNeverOctal(t *testing.T) {
	for text, expected := range map[string]int{"010": 10, "0100": 100, "08": 8, "0x2E": 46} {
		root, err := parseWithConfig(t, agentConfig, "agent", "--dscp", text)
		require.NoError(t, err)
		require.Equal(t, expected, root.Agent.DSCP, text)
	}
	_, err := parseWithConfig(t, agentConfig+"dscp = 'cs1'", "agent")
	require.ErrorContains(t, err, `--dscp: invalid number "cs1"`)

	for _, command := range listCommands() {
		for _, flag := range command.Flags {
			target := reflect.New(flag.Target.Type()).Elem()
			if flag.Parse(kong.Scan("010"), target) == nil && (target.CanInt() || target.CanUint()) {
				require.False(t, target.CanInt() && target.Int() == 8 || target.CanUint() && target.Uint() == 8, "%s --%s", command.Name, flag.Name)
			}
		}
	}
}

func TestEmptyVariablesAreUnset(t *testing.T) {
	for _, args := range [][]string{{"agent"}, {"origin"}, {"tracker"}, publishArgs, {"activate", "v1"}, {"limit"}, {"status"}} {
		t.Run(args[0], func(t *testing.T) {
			expected, err := parseWithConfig(t, agentConfig, args...)
			require.NoError(t, err)
			for _, command := range listCommands() {
				for _, flags := range command.AllFlags(false) {
					for _, flag := range flags {
						for _, name := range flag.Envs {
							if !flag.Tag.Has(nonemptyTag) || args[0] != "activate" { // See TestEmptySelectorIsRefused.
								t.Setenv(name, "")
							}
						}
					}
				}
			}
			actual, err := parseWithConfig(t, agentConfig, args...)
			require.NoError(t, err)
			actual.Config = expected.Config
			require.Equal(t, expected, actual)
		})
	}
}

func TestVariablesFromCRLFFileAreTrimmed(t *testing.T) {
	t.Setenv("RACKSWARM_SITE", "fra\r")
	t.Setenv("RACKSWARM_LOG_FORMAT", " json\r")
	t.Setenv("RACKSWARM_RACK", "\r")
	root, err := parseWithConfig(t, agentConfig, "agent")
	require.NoError(t, err)
	require.Equal(t, []string{"fra", "json", "r1"}, []string{root.Agent.Site, root.LogFormat, root.Agent.Rack})
}

func TestHelpShowsEveryDefault(t *testing.T) {
	for _, command := range listCommands() {
		var stdout strings.Builder
		require.Zero(t, runCommand(t.Context(), append(strings.Fields(command.Path()), "--help"), &stdout, io.Discard))
		_, help, _ := strings.Cut(strings.Join(strings.Fields(stdout.String()), " "), "Flags:")
		for _, flags := range command.AllFlags(true) {
			for _, flag := range flags {
				if flag.Default != "" {
					_, description, _ := strings.Cut(help, "--"+flag.Name+map[bool]string{false: "=", true: " "}[flag.IsBool()])
					description, _, _ = strings.Cut(description, "($"+variablePrefix)
					require.Regexp(t, `^"?\Q`+flag.Default+`\E|Default: `, description, "%s --%s", command.Path(), flag.Name)
				}
			}
		}
	}
}

func TestVariablesAreValidatedLikeFlags(t *testing.T) {
	for _, test := range []struct {
		name, value string
		args        []string
	}{
		{"RACKSWARM_ACTIVATE_LABEL", "gpu=", []string{"activate", "v2"}},
		{"RACKSWARM_CORDON_LABEL", "junk", []string{"cordon"}},
		{"RACKSWARM_RETRY_HOOK_LABEL", ",", []string{"retry-hook"}},
		{"RACKSWARM_LABEL", "gpu=h100,driver=550.54+cuda12", []string{"agent"}},
		{"RACKSWARM_FLEET", "Prod Fleet", []string{"agent"}},
		{"RACKSWARM_LIFETIME_DAYS", "0", []string{"rotate-key"}},
		{"RACKSWARM_TRACKER", "a:1,b", []string{"status"}},
		{"RACKSWARM_TIMEOUT", "soon", publishArgs},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Setenv(test.name, test.value)
			_, err := parseWithConfig(t, agentConfig, test.args...)
			require.ErrorContains(t, err, test.name)
		})
	}
}

func TestTrackerVariableMayHaveSpaces(t *testing.T) {
	t.Setenv("RACKSWARM_TRACKER", "a:1, b:2 ,c:3")
	root, err := parseWithConfig(t, agentConfig, "status")
	require.NoError(t, err)
	require.Equal(t, addressList{"a:1", "b:2", "c:3"}, root.Status.Tracker)
}
