package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// startFleetWithDamagedOrigin returns a fleet without servers, whose only copy of v1 has a wrong bit in model.bin.
func startFleetWithDamagedOrigin(t *testing.T, model []byte) *Fleet {
	t.Helper()
	fleet := NewFleet(t)
	fleet.StartTracker()
	fleet.StartOrigin("ams", "--scrub-rate", "0")
	fleet.WaitUntilRegistered()
	disk := restartOnVolume(t, fleet.Origins[0], "ext4")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.bin": model}), "--name", "v1")
	disk.flipBit(model[len(model)/2:][:64])
	return fleet
}

func TestPublishReplacesADamagedPieceThatOnlyTheOriginHolds(t *testing.T) {
	t.Parallel()
	model := GenerateBytes(1, largeSize)
	fleet := startFleetWithDamagedOrigin(t, model)
	source := WriteFiles(t, map[string][]byte{"model.bin": model, "config.json": []byte("{}")})
	fleet.MustRun("publish", source, "--name", "v2")
	require.Contains(t, fleet.Origins[0].ReadStderr(), "stored piece is damaged")

	agent := fleet.StartAgent("ams", "r1")
	fleet.WaitUntilServers("v2 is active", func(server ServerStatus) bool { return server.ActiveRelease == "v2" })
	agent.RequireActive(source)
}

func TestPublishRefusesADamagedBaseThatOnlyTheOriginHolds(t *testing.T) {
	t.Parallel()
	fleet := startFleetWithDamagedOrigin(t, GenerateBytes(1, largeSize))
	fleet.Run("publish", WriteFiles(t, map[string][]byte{"config.json": []byte("{}")}), "--name", "fix", "--base", "v1").RequireFailure(t, 1, "model.bin")
	require.NotContains(t, fleet.MustRun("releases").Stdout, "fix")
}
