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

// Only the tracker's address differs from the page. The list of hosts is empty, so rsync does not run.
func TestCertificateProceduresOfTheManual(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/security.md")
	require.NoError(t, err)
	fleet, directory := StartFleet(t, 1), t.TempDir()
	publishEverywhere(t, fleet, "v1", 1)
	require.NoError(t, os.Symlink(filepath.Dir(fleet.OperatorCredentials), directory+"/fleet"))
	require.NoError(t, os.Symlink(WriteRelease(t, 5, smallSize), directory+"/v5"))
	require.NoError(t, os.WriteFile(directory+"/hosts", nil, 0o600))
	earlierSerial := readSerial(t, fleet.NodeCredentials)
	fleet.StartAgent("ams", "r1", "--channel", "llm")
	fleet.WaitUntilRegistered()

	for _, heading := range []string{"Credentials for CI", "Renew certificates"} {
		script := regexp.MustCompile("(?s)### " + heading + "\n.*?```sh\n(.*?)```").FindStringSubmatch(string(page))[1]
		command := exec.CommandContext(t.Context(), "sh", "-ec", strings.ReplaceAll(script, "tracker-1:7070", fleet.Trackers[0].Address))
		command.Dir, command.Env = directory, append(buildEnvironment(t), "PATH="+filepath.Dir(GetBinaryPath(t))+":"+os.Getenv("PATH"))
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", heading, output)
	}
	runWithCredentials(t, fleet, directory+"/certificates/ci", "status").RequireFailure(t, 1)
	require.Contains(t, fleet.MustRun("releases", "--channel", "llm").Stdout, "v5")
	require.NotEqual(t, earlierSerial, readSerial(t, fleet.NodeCredentials))
}
