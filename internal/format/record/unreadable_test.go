package record

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/credentials/credentialstest"
)

func TestOpenLedgerSkipsAnUnreadableFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fleet, directory := credentialstest.NewFleet(t), t.TempDir()
		ledger := openLedger(t, directory, fleet.Node)
		older, newer := signAt(t, fleet.Operator, 1), signAt(t, fleet.Operator, 2)
		requireAccept(t, ledger, older, true)
		requireAccept(t, ledger, newer, true)
		path := ledger.buildPath(newer.State.Position)
		require.NoError(t, errors.Join(os.Remove(path), os.Symlink("/proc/self/mem", path))) // A read at offset 0 fails with EIO.

		reopened := openLedger(t, directory, fleet.Node)
		require.Equal(t, older, reopened.GetNewest())
		requireAccept(t, reopened, newer, true)
	})
}
