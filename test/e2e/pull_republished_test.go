package e2e

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateStreamedModel returns a safetensors file that publish streams, and one that differs from it by a small delta.
func generateStreamedModel() (model, tuned []byte) {
	const sizeBytes, headerSize = 270 << 20, 248
	header := fmt.Sprintf("%-*s", headerSize, fmt.Sprintf(`{"weight":{"dtype":"BF16","shape":[%d],"data_offsets":[0,%d]}}`, sizeBytes/2, sizeBytes))
	model = slices.Concat(binary.LittleEndian.AppendUint64(nil, headerSize), []byte(header), GenerateBytes(1, sizeBytes))
	tuned = slices.Clone(model)
	for offset := 8 + headerSize; offset < len(tuned); offset += 200 {
		tuned[offset] ^= 1
	}
	return model, tuned
}

func TestPullGetsAnOldStreamedReleaseFromItsRepublishedDeltaBase(t *testing.T) {
	t.Parallel()
	model, tuned := generateStreamedModel()
	fleet, source := StartFleet(t, 1), WriteFiles(t, map[string][]byte{"model.safetensors": model})
	fleet.MustRun("publish", source, "--name", "old", "--wait")
	publishSequence(t, fleet, 1, 12, 1000, "--wait")
	fleet.Agents[0].Stop()
	fleet.WaitUntilServers("is unreachable", func(server ServerStatus) bool { return server.State == "unreachable" })
	fleet.MustRun("remove-node", fleet.Agents[0].Name)
	fleet.StartAgent("ams", "r1")
	WaitUntil(t, "the new server is registered", func() bool { return len(fleet.GetStatus().Servers) == 1 })
	fleet.MustRun("publish", source, "--name", "republished", "--stage", "--wait")
	fleet.MustRun("publish", WriteFiles(t, map[string][]byte{"model.safetensors": tuned}), "--name", "tuned", "--wait")
	fleet.Origins[0].Stop()

	expected, err := DescribeTree(source)
	require.NoError(t, err)
	for _, name := range []string{"old", "republished"} {
		output := t.TempDir()
		require.Contains(t, fleet.MustRun("pull", name, "--output-dir", output, "--timeout", "60s", "--json").Stdout, fmt.Sprintf("%q", name))
		actual, err := DescribeTree(output)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
