package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/constructedfiles"
	"rackswarm/test/knownissue"
)

// startFleetWithOneRetainedRelease returns a fleet without servers.
func startFleetWithOneRetainedRelease(t *testing.T) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--retain-releases", "1")
	fleet.WaitUntilRegistered()
	return fleet
}

// replaceRecentReleases publishes until only the name table describes the earlier releases.
func replaceRecentReleases(t *testing.T, fleet *Fleet) {
	t.Helper()
	for seed := range byte(9) {
		fleet.MustRun("publish", WriteRelease(t, 100+seed, smallSize), "--name", fmt.Sprint("later-", seed))
	}
}

// writeConstructedTrees returns two directories with one fingerprint, which differ only in model.bin.
func writeConstructedTrees(t *testing.T, directory string) (first, second string) {
	t.Helper()
	writeTree := func(model string) string {
		return WriteFiles(t, map[string][]byte{directory + "model.bin": []byte(model), "vocabulary": GenerateBytes(1, 4<<20), "empty": nil})
	}
	firstModel, secondModel := constructedfiles.BuildPair()
	return writeTree(firstModel), writeTree(secondModel)
}

func TestNameRefusesFilesThatWereConstructedToHaveItsFingerprint(t *testing.T) {
	t.Parallel()
	for name, args := range map[string][]string{"one manifest": nil, "variants": {"--variant", "default:weights"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet := startFleetWithOneRetainedRelease(t)
			publish := func(source string, extraArgs ...string) Result {
				return fleet.Run(append(append([]string{"publish", source, "--name", "v1"}, args...), extraArgs...)...)
			}
			first, second := writeConstructedTrees(t, "weights/")
			publish(first, "--piece-size", "7001").RequireSuccess(t)
			replaceRecentReleases(t, fleet)
			publish(second, "--stage").RequireFailure(t, 1, "different content")
			publish(first, "--stage").RequireSuccess(t)
		})
	}
}

func TestNameComparesTheFilesOfABaseByTheirDigests(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithOneRetainedRelease(t)
	first, second := writeConstructedTrees(t, "")
	fleet.MustRun("publish", first, "--name", "v1", "--piece-size", "7001")
	replaceRecentReleases(t, fleet)
	fleet.MustRun("publish", second, "--name", "base")
	firstModel, _ := constructedfiles.BuildPair()
	fleet.Run("publish", WriteFiles(t, map[string][]byte{"empty": nil}), "--name", "v1", "--base", "base", "--stage").RequireFailure(t, 1, "different content")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": []byte(firstModel)}), "--name", "v1", "--base", "base", "--stage")
}

func TestNameFromABaseRefusesFilesThatWereConstructedToHaveItsFingerprint(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithOneRetainedRelease(t)
	firstModel, _ := constructedfiles.BuildPair()
	_, second := writeConstructedTrees(t, "")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"vocabulary": GenerateBytes(1, 4<<20), "empty": nil}), "--name", "base")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": []byte(firstModel)}), "--name", "v1", "--base", "base")
	replaceRecentReleases(t, fleet)
	result := fleet.Run("publish", second, "--name", "v1", "--stage")
	if result.ExitCode != 0 {
		require.Contains(t, result.Stderr, "different content")
	}
	knownissue.ExpectFailure(t, "a name whose release keeps most of its --base has only a fingerprint", result.ExitCode == 0)
}
