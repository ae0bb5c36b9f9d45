package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDryRunSumsTheVariantsOnAnotherOrigin(t *testing.T) {
	t.Parallel()
	const variantSize = 2 * largeSize
	fleet := StartFleet(t, 0)
	fleet.StartOrigin("fra")
	fleet.WaitUntilRegistered()
	for _, origin := range fleet.Origins {
		restartOnSmallDisk(t, origin, variantSize*3/2)
	}
	fleet.WaitUntilRegistered()
	countFullOrigins := func(secondSeed byte) int {
		source := WriteFiles(t, map[string][]byte{"a/model.bin": GenerateBytes(1, variantSize), "b/model.bin": GenerateBytes(secondSeed, variantSize)})
		return len(mustPublish(t, fleet, source, "--name", "v1", "--variant", "gpu=a:a", "--variant", "default:b", "--dry-run").NodesLackingSpace)
	}
	WaitUntil(t, "both origins are named", func() bool { return countFullOrigins(2) == 2 })
	require.Zero(t, countFullOrigins(1), "the variants have equal pieces")
}
