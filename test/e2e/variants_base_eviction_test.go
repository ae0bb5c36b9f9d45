package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/knownissue"
)

func TestUploadOfAVariantEvictsNoOtherVariantOfItsBase(t *testing.T) {
	t.Parallel()
	const variantSize = 4 << 20
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 26<<20)
	fleet.WaitUntilRegistered()
	for index := range byte(3) {
		source := WriteFiles(t, map[string][]byte{"a/model.bin": GenerateBytes(2*index, variantSize), "b/model.bin": GenerateBytes(2*index+1, variantSize)})
		fleet.MustRun("publish", source, "--name", fmt.Sprint("v", 1+index), "--variant", "gpu=a:a", "--variant", "gpu=b:b")
	}
	fix := WriteFiles(t, map[string][]byte{"a/adapter.bin": GenerateBytes(9, 3<<20)})
	fleet.MustRun("publish", fix, "--name", "fix", "--base", "v1", "--variant", "gpu=a:a", "--allow-eviction")
	require.Equal(t, "fix", fleet.GetStatus().TargetRelease)
}

func TestVariantsThatCanNeverFitEvictNoRelease(t *testing.T) {
	t.Parallel()
	const variantSize = 16 << 20
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 26<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 4, 6<<20)
	source := WriteFiles(t, map[string][]byte{"a/model.bin": GenerateBytes(8, variantSize), "b/model.bin": GenerateBytes(9, variantSize)})
	fleet.Run("publish", source, "--name", "v5", "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction").RequireFailure(t, 1, "disk is full")
	rollback := fleet.Run("rollback", "v1")
	if rollback.ExitCode != 0 {
		rollback.RequireFailure(t, 1, `cannot roll back to release "v1"`)
	}
	knownissue.ExpectFailure(t, "the first variant evicts rollback releases, although the second cannot fit", rollback.ExitCode != 0)
}
