package e2e

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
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

func TestVariantsThatMightNotFitNeedAnExplicitDeletion(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 26<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 4, 6<<20)
	adapter := GenerateBytes(8, 12<<20)
	source := WriteFiles(t, map[string][]byte{"a/adapter.bin": adapter, "b/adapter.bin": adapter})
	args := []string{"publish", source, "--name", "v5", "--base", "v4", "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction"}
	fleet.Run(args...).RequireFailure(t, 1, "releases delete v1", "later variants might not fit")
	require.Len(t, listRetainedNames(t, fleet), 4)
	fleet.MustRun("releases", "delete", "v1")
	fleet.MustRun("releases", "delete", "v2")
	fleet.MustRun(args...)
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

func TestVariantsThatFitOnlyWithoutTheirLaterBasesEvictNoRelease(t *testing.T) {
	t.Parallel()
	requireRefusalBesideLaterBases(t, 10<<20, 0)
}

func TestLaterBasesCountBeyondTheRecentReleases(t *testing.T) {
	t.Parallel()
	requireRefusalBesideLaterBases(t, 8<<20, record.MaxRecentCount, "--retain-releases", "16")
}

// requireRefusalBesideLaterBases publishes variants of 14 MiB that fit only without their base, which smallReleaseCount tiny releases and three others follow.
func requireRefusalBesideLaterBases(t *testing.T, firstVariantSize, smallReleaseCount int, originArgs ...string) {
	t.Helper()
	fleet := StartFleet(t, 0)
	origin := fleet.Origins[0]
	origin.Args = append(origin.Args, originArgs...)
	restartOnSmallDisk(t, origin, 26<<20)
	fleet.WaitUntilRegistered()
	publishVariants := func(seed byte, commonSize, engineSize int, args ...string) Result {
		source := WriteFiles(t, map[string][]byte{
			"common.bin": GenerateBytes(seed, commonSize), "a/engine.bin": {1, seed}, "b/engine.bin": GenerateBytes(10+seed, engineSize), "c/engine.bin": {3, seed},
		})
		return fleet.Run(append([]string{"publish", source, "--name", fmt.Sprint("v", seed), "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--variant", "gpu=c:c"}, args...)...)
	}
	publishVariants(1, 10<<20, 100).RequireSuccess(t)
	for index := range smallReleaseCount {
		publishVariants(byte(100+index), 100, 100).RequireSuccess(t)
	}
	for index := range byte(3) {
		publishVariants(2+index, 4<<20, 100).RequireSuccess(t)
	}
	publishVariants(5, firstVariantSize, 14<<20-firstVariantSize, "--base", "v1", "--allow-eviction").RequireFailure(t, 1, "disk is full")
	fleet.MustRun("rollback", "v2")
}

func TestVariantsEvictOnceAKilledPublicationHasLapsed(t *testing.T) {
	t.Parallel()
	const variantSize = 12 << 20
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 36<<20)
	fleet.WaitUntilRegistered()
	publishSequence(t, fleet, 1, 5, 4<<20)
	buildArgs := func(seed byte, args ...string) []string {
		source := WriteFiles(t, map[string][]byte{"a/model.bin": GenerateBytes(2*seed, variantSize), "b/model.bin": GenerateBytes(2*seed+1, variantSize)})
		return append([]string{"publish", source, "--name", fmt.Sprint("v", seed), "--variant", "gpu=a:a", "--variant", "gpu=b:b", "--allow-eviction"}, args...)
	}
	killed := fleet.StartCommand(buildArgs(6, "--upload-rate", "20Mbit")...)
	killed.WaitForStderr("(2 of 2)")
	killed.Kill()
	fleet.MustRun(buildArgs(7)...)
}

func TestVariantsThatReuseTheFallbackOfAPlanEvict(t *testing.T) {
	t.Parallel()
	fleet := startMixedFleet(t)
	origin := fleet.Origins[0]
	origin.Args[slices.Index(origin.Args, "--retain-releases")+1] = "5"
	restartOnSmallDisk(t, origin, 30<<20)
	fleet.WaitUntilRegistered()
	buildArgs := func(command string, seed byte, weights []byte, engineSize int, args ...string) []string {
		source := WriteFiles(t, map[string][]byte{"model.bin": weights, "a/engine.bin": GenerateBytes(10+seed, engineSize), "b/engine.bin": GenerateBytes(20+seed, engineSize)})
		return append([]string{command, source, "--name", fmt.Sprint("v", seed), "--variant", "gpu=h100:a", "--variant", "gpu=a100:b"}, args...)
	}
	goodWeights := GenerateBytes(2, 10<<20)
	fleet.MustRun(buildArgs("publish", 1, GenerateBytes(1, 8<<20), 100, "--wait")...)
	fleet.MustRun(buildArgs("publish", 2, goodWeights, 100, "--wait")...)
	deploy := fleet.StartCommand(buildArgs("deploy", 3, GenerateBytes(3, 10<<20), 100, "--step", "server=agent-1", "--step", "all", "--bake", "10m")...)
	fleet.WaitUntilServers("of the first step runs v3", func(server ServerStatus) bool { return server.Name != "agent-1" || server.ActiveRelease == "v3" })
	deploy.Kill()
	fleet.MustRun(buildArgs("publish", 4, goodWeights, 2<<20, "--allow-eviction")...)
}

// publishOnEvictableBase publishes two variants on the base v2, to an origin of 40 MiB that has three releases. The second adds engineSize bytes.
func publishOnEvictableBase(t *testing.T, engineSize int) (*Fleet, Result) {
	t.Helper()
	fleet := StartFleet(t, 0)
	restartOnSmallDisk(t, fleet.Origins[0], 40<<20)
	fleet.WaitUntilRegistered()
	publishVariants := func(seed byte, commonSize, engineSize int, args ...string) Result {
		source := WriteFiles(t, map[string][]byte{"common.bin": GenerateBytes(seed, commonSize), "a/engine.bin": {1, seed}, "b/engine.bin": GenerateBytes(10+seed, engineSize)})
		return fleet.Run(append([]string{"publish", source, "--name", fmt.Sprint("v", seed), "--variant", "gpu=a:a", "--variant", "gpu=b:b"}, args...)...)
	}
	for index, commonSize := range []int{10 << 20, 12 << 20, 10 << 20} {
		publishVariants(byte(1+index), commonSize, 100).RequireSuccess(t)
	}
	return fleet, publishVariants(4, 10<<20, engineSize, "--base", "v2", "--allow-eviction")
}

func TestVariantsThatDoNotFitEvenWithoutTheirBaseEvictNoRelease(t *testing.T) {
	t.Parallel()
	fleet, result := publishOnEvictableBase(t, 22<<20)
	result.RequireFailure(t, 1, "nothing is deleted")
	fleet.MustRun("rollback", "v1")
}
