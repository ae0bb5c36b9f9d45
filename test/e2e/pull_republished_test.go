package e2e

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// tunedStream inverts one bit in every 200 bytes of weights.
type tunedStream struct {
	weights io.Reader
	offset  int
}

func (s *tunedStream) Read(buffer []byte) (int, error) {
	const stride = 200
	count, err := s.weights.Read(buffer)
	for index := (stride - s.offset%stride) % stride; index < count; index += stride {
		buffer[index] ^= 1
	}
	s.offset += count
	return count, err
}

// writeStreamedModels returns a directory with a safetensors file that publish streams, and one that differs from it by a small delta.
func writeStreamedModels(t *testing.T) (model, tuned string) {
	t.Helper()
	const sizeBytes, headerSize = 270 << 20, 248
	header := fmt.Appendf(binary.LittleEndian.AppendUint64(nil, headerSize), "%-*s", headerSize, fmt.Sprintf(`{"weight":{"dtype":"BF16","shape":[%d],"data_offsets":[0,%d]}}`, sizeBytes/2, sizeBytes))
	model, tuned = t.TempDir(), t.TempDir()
	for directory, weights := range map[string]io.Reader{model: generateStream(1, sizeBytes), tuned: &tunedStream{weights: generateStream(1, sizeBytes)}} {
		writeStream(t, filepath.Join(directory, "model.safetensors"), io.MultiReader(bytes.NewReader(header), weights))
	}
	return model, tuned
}

func TestPullGetsAnOldStreamedReleaseFromItsRepublishedDeltaBase(t *testing.T) {
	t.Parallel()
	source, tuned := writeStreamedModels(t)
	fleet := StartFleet(t, 1)
	fleet.MustRun("publish", source, "--name", "old", "--wait")
	publishSequence(t, fleet, 1, 12, 1000, "--wait")
	fleet.Agents[0].Stop()
	fleet.WaitUntilServers("is unreachable", func(server ServerStatus) bool { return server.State == "unreachable" })
	fleet.MustRun("remove-node", fleet.Agents[0].Name)
	fleet.StartAgent("ams", "r1")
	WaitUntil(t, "the new server is registered", func() bool { return len(fleet.GetStatus().Servers) == 1 })
	fleet.MustRun("publish", source, "--name", "republished", "--stage", "--wait")
	fleet.MustRun("publish", tuned, "--name", "tuned", "--wait")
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
