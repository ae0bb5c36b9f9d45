package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func TestVerifyNeedsNoLedgerAndCreatesNone(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 2)
	agent, stateDirectory := fleet.Agents[0], filepath.Join(fleet.Agents[0].DataDirectory, "state")
	fleet.MustRun("publish", WriteRelease(t, 1, smallSize), "--name", "v1", "--wait")
	fleet.MustRun("cordon", agent.Name)
	for index := range record.MaxPastRolloutCount + 2 { // The newest record then omits v1.
		fleet.MustRun("publish", WriteRelease(t, byte(2+index), smallSize), "--name", fmt.Sprint("v", 2+index), "--wait")
	}
	WaitUntil(t, "the agent has preserved a record of v1", func() bool {
		paths, _ := filepath.Glob(filepath.Join(stateDirectory, "active-*.record"))
		return len(paths) > 0
	})
	agent.Stop()
	// The effect is that of more commands than the ledger retains.
	require.NoError(t, os.RemoveAll(filepath.Join(stateDirectory, "records")))
	require.Contains(t, runVerify(t, agent, fleet.NodeCredentials).RequireSuccess(t).Stdout, `"v1" matches`)
	runVerify(t, agent, NewFleet(t).NodeCredentials).RequireFailure(t, 1, "no signed record")

	require.NoError(t, os.RemoveAll(stateDirectory))
	runVerify(t, agent, fleet.NodeCredentials).RequireFailure(t, 1, "no signed record")
	require.NoDirExists(t, stateDirectory)
}
