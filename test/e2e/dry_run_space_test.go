package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunCountsNoReusedPieceAsFreeSpace(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithFullOrigin(t, 3*largeSize/8)
	planRelease := func(newBytes int, args ...string) string {
		source := WriteRelease(t, 1, largeSize)
		CopyTree(t, WriteFiles(t, map[string][]byte{"language.dat": GenerateBytes(9, newBytes)}), source+"/new")
		return fleet.MustRun(append([]string{"publish", source, "--name", "v4", "--dry-run"}, args...)...).Stdout
	}
	require.Contains(t, planRelease(3*largeSize/2, "--allow-eviction"), "origin-1 lacks space")
	require.Contains(t, planRelease(largeSize, "--allow-eviction"), "No node lacks space")
	require.Contains(t, planRelease(smallSize), "No node lacks space")
}

func TestDryRunTakesNoOtherOriginForAServersCopy(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithFullOrigin(t, 3*largeSize/8)
	fleet.StartOrigin("ams")
	waitForHolders(t, fleet, 2, "v1", "v2", "v3")
	source := WriteRelease(t, 1, largeSize)
	CopyTree(t, WriteRelease(t, 9, smallSize), source+"/new")
	require.Contains(t, fleet.MustRun("publish", source, "--name", "v4", "--dry-run").Stdout, "No node lacks space")
}
