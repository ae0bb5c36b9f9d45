package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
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
	fleet.MustRun("rollback", "v1")
}

func TestVariantsEvictIfTheirDistinctNewPiecesFit(t *testing.T) {
	t.Parallel()
	const releaseSize = 6 << 20
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 26<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 3, releaseSize)
	held, repeated := GenerateBytes(7, releaseSize), GenerateBytes(8, 2*releaseSize)
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"a/held.bin": held, "b/config.txt": []byte("b")}), "--name", "v4", "--variant", "gpu=a:a", "--variant", "gpu=b:b")
	// The files have 40 MiB, of which 16 MiB are distinct and new.
	source := WriteFiles(t, map[string][]byte{
		"a/held.bin": held, "a/model.bin": repeated, "a/adapter.bin": GenerateBytes(9, 2<<20),
		"b/held.bin": held, "b/model.bin": repeated, "b/adapter.bin": GenerateBytes(10, 2<<20),
	})
	fleet.MustRun("publish", source, "--name", "v5", "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction")
	require.Equal(t, "v5", fleet.GetStatus().TargetRelease)
}

func TestVariantsOnABaseEvictIfTheirDistinctNewPiecesFit(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 26<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 4, 6<<20)
	adapter := GenerateBytes(8, 12<<20)
	source := WriteFiles(t, map[string][]byte{"a/adapter.bin": adapter, "b/adapter.bin": adapter})
	fleet.MustRun("publish", source, "--name", "v5", "--base", "v4", "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction")
	require.Equal(t, "v5", fleet.GetStatus().TargetRelease)
}

func TestVariantsThatFitOnlyWithoutTheirBaseEvictNoRelease(t *testing.T) {
	t.Parallel()
	const variantSize = 8 << 20
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 26<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 4, 6<<20)
	source := WriteFiles(t, map[string][]byte{"a/adapter.bin": GenerateBytes(8, variantSize), "b/adapter.bin": GenerateBytes(9, variantSize)})
	fleet.Run("publish", source, "--name", "v5", "--base", "v3", "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction").RequireFailure(t, 1, "disk is full")
	fleet.MustRun("rollback", "v1")
}
