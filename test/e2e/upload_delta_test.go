package e2e

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/test/synthetic"
)

func TestSlowUploadUsesTheSourceOfTheStagedCheckpoint(t *testing.T) {
	t.Parallel()
	spec := synthetic.Spec{SizeBytes: 24 << 20, Kind: synthetic.KindBF16}
	final := t.TempDir()
	require.NoError(t, synthetic.WriteDerivedRelease(final, spec, synthetic.ChangeCheckpoint))
	for name, test := range map[string]struct {
		causeFault   func(t *testing.T, fleet *Fleet, checkpoint string)
		maxWireShare float64
	}{
		"intact":         {func(*testing.T, *Fleet, string) {}, 0.4},
		"source deleted": {func(t *testing.T, _ *Fleet, checkpoint string) { t.Helper(); RemoveTree(t, checkpoint) }, 1},
		"source overwritten": {func(t *testing.T, _ *Fleet, checkpoint string) {
			t.Helper()
			require.NoError(t, synthetic.WriteRelease(checkpoint+"2", synthetic.Spec{SizeBytes: spec.SizeBytes, Kind: spec.Kind, Seed: 7}))
			CopyTree(t, checkpoint+"2", checkpoint)
		}, 1},
		"base damaged at the origin": {func(t *testing.T, fleet *Fleet, _ string) {
			t.Helper()
			for _, path := range listPacks(t, fleet.Origins[0]) {
				require.NoError(t, os.Truncate(path, smallSize))
			}
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fleet, checkpoint := StartFleet(t, 1), t.TempDir()+"/checkpoint"
			require.NoError(t, synthetic.WriteRelease(checkpoint, spec))
			fleet.MustRun("publish", checkpoint, "--name", "checkpoint", "--stage", "--wait")
			test.causeFault(t, fleet, checkpoint)

			var result struct {
				UploadWireBytes int64 `json:"upload_wire_bytes"`
			}
			require.NoError(t, json.Unmarshal([]byte(fleet.MustRun("publish", final, "--name", "final", "--upload-rate", "10Mbit", "--wait", "--json").Stdout), &result))
			require.Less(t, float64(result.UploadWireBytes)/float64(spec.SizeBytes), test.maxWireShare)
			fleet.RequireActive(final)
		})
	}
}
