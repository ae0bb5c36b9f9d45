package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/chunking"
)

// streamedSize exceeds what publish keeps in memory, so a suspended upload suspends the reading too.
const streamedSize = chunking.WindowSize + 16<<20

// The test does not run in parallel, because its writes would delay the syncs of the others.
func TestServersDownloadWhileSourceIsRead(t *testing.T) {
	if testing.Short() {
		t.Skip("writes 2 GB")
	}
	fleet, openGate := startGatedFleet(t)
	source := WriteRelease(t, 1, streamedSize)
	killed := startGatedPublish(fleet, source, "v1")
	require.NotContains(t, killed.ReadStderr(), "Hashed")
	require.NoFileExists(t, filepath.Join(fleet.Agents[0].DataDirectory, "current"))

	// The draft outlasts a restart of a server, and a later draft takes it over.
	fleet.Agents[0].Kill()
	fleet.Agents[0].Start()
	fleet.Agents[0].WaitForStderr("draft opened")
	killed.Kill()
	fleet.Origins[0].Kill()
	fleet.Origins[0].Start()
	openGate()
	resumed := mustPublish(t, fleet, source, "--name", "v1", "--upload-rate", "1Gbit", "--wait")
	require.Less(t, resumed.UploadBytes, int64(streamedSize), "the origin keeps the draft's pieces across a restart")
	fleet.RequireActive(source)
	for _, server := range fleet.GetStatus().Servers {
		require.Less(t, server.DownloadedBytes, int64(streamedSize*11/10), "%s keeps the draft's pieces", server.Name)
	}

	// Only the changed piece of a streamed fix is uploaded or downloaded.
	downloadedBytes := fleet.GetStatus().Servers[0].DownloadedBytes
	model, err := os.OpenFile(filepath.Join(source, "model.bin"), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = model.WriteAt([]byte("fix"), streamedSize/2)
	require.NoError(t, err)
	require.NoError(t, model.Close())
	require.EqualValues(t, 64<<10, mustPublish(t, fleet, source, "--name", "v2", "--wait").UploadBytes)
	fleet.RequireActive(source)
	require.Less(t, fleet.GetStatus().Servers[0].DownloadedBytes-downloadedBytes, int64(1<<20))
}
