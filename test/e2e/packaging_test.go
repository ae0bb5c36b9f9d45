package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// enableExampleConfig writes the packaged configuration with every setting uncommented.
func enableExampleConfig(t *testing.T) string {
	t.Helper()
	example, err := os.ReadFile("../../packaging/rackswarm.toml")
	require.NoError(t, err)
	enabled := regexp.MustCompile(`(?m)^#([a-z-]+ = )`).ReplaceAll(example, []byte("$1"))
	return filepath.Join(WriteFiles(t, map[string][]byte{"rackswarm.toml": enabled}), "rackswarm.toml")
}

func TestPackagedConfigAndAlertRulesMatchTheProduct(t *testing.T) {
	t.Parallel()
	fleet, config, metricsAddress := NewFleet(t), enableExampleConfig(t), ReserveAddress(t)
	// Flags override every address and path of the example.
	fleet.StartTracker("--config", config, "--metrics-listen", metricsAddress, "--dashboard-listen", "off", "--webhook=", "--webhook-token-file=")
	fleet.StartOrigin("ams", "--config", config, "--metrics-listen", ReserveAddress(t))
	fleet.StartAgent("ams", "r2", "--config", config, "--metrics-listen", ReserveAddress(t), "--advertise=",
		"--activation-hook", "true", "--pre-activation-hook", "true", "--health-check", "true")
	fleet.WaitUntilRegistered()
	publishEverywhere(t, fleet, "v1", 1)

	metrics := fetchText(t, "http://"+metricsAddress+"/metrics")
	rules, err := os.ReadFile("../../packaging/prometheus/alerts.yml")
	require.NoError(t, err)
	names := regexp.MustCompile(`rackswarm_\w+`).FindAllString(string(rules), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, metrics, "# TYPE "+name+" ")
	}
}

// runMaintainerScript returns the output of a script, for which configDirectory is /etc/rackswarm and each systemctl fails.
func runMaintainerScript(t *testing.T, name, action, configDirectory string) string {
	t.Helper()
	script, err := os.ReadFile("../../packaging/debian/" + name)
	require.NoError(t, err)
	// Functions stand in for the programs. Their names cannot have hyphens.
	text := strings.NewReplacer("/run/systemd/system", "/", "deb-systemd-invoke", "systemctl", "systemd-sysusers", "true",
		"/etc/rackswarm", configDirectory, "/usr/share/rackswarm", "../../packaging").Replace(string(script))
	command := exec.CommandContext(t.Context(), "/bin/sh", "-c", `systemctl() { echo "$@"; return 1; }`+"\n"+text, name, action)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s: %s", name, output)
	return string(output)
}

func TestMaintainerScriptsSucceedWhenUnitsFail(t *testing.T) {
	t.Parallel()
	for name, action := range map[string]string{"postinst": "configure", "prerm": "remove"} {
		output := runMaintainerScript(t, name, action, t.TempDir())
		for _, role := range []string{"tracker", "origin", "agent"} {
			require.Regexp(t, "(try-restart|stop) rackswarm-"+role, output)
		}
	}
}

func TestPackageKeepsAnEditedConfigurationUntilItsPurge(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	path := filepath.Join(directory, "rackswarm.toml")
	runMaintainerScript(t, "postinst", "configure", directory)
	require.FileExists(t, path)
	require.NoError(t, os.WriteFile(path, []byte("edited"), 0o600))
	runMaintainerScript(t, "postrm", "upgrade", directory)
	runMaintainerScript(t, "postinst", "configure", directory)
	runMaintainerScript(t, "postrm", "remove", directory)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "edited", string(content))
	runMaintainerScript(t, "postrm", "purge", directory)
	require.NoFileExists(t, path)
}

func TestUnitsAllowWhatNodesAndHooksNeed(t *testing.T) {
	t.Parallel()
	readUnit := func(role string) string {
		unit, err := os.ReadFile("../../packaging/systemd/rackswarm-" + role + ".service")
		require.NoError(t, err)
		return string(unit)
	}
	for _, role := range []string{"agent", "origin"} {
		require.Regexp(t, `(?m)^SystemCallFilter=.* mincore\b`, readUnit(role))
	}
	require.NotContains(t, readUnit("agent"), "PrivateTmp=", "a server that a hook has started outlives a private /tmp")
}
