package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPublishNamesTheDiskOfAnOriginThatCannotStoreRecords(t *testing.T) {
	t.Parallel()
	fleet := StartFleet(t, 1)
	publishEverywhere(t, fleet, "v1", 1)
	// Unlike a mode, this fails the writes of root too.
	records := filepath.Join(fleet.Origins[0].DataDirectory, "state", "records")
	require.NoError(t, os.Rename(records, records+".moved"))
	require.NoError(t, os.WriteFile(records, nil, 0o600))
	fleet.Run("publish", WriteRelease(t, 2, smallSize), "--name", "v2").RequireFailure(t, 1, "cannot store the publication's record on its disk")
}
