package trackerclient

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/test/e2e"
)

func TestListAllRecordsExceedsOneMessage(t *testing.T) {
	t.Parallel()
	const recordCount, recordSize = 16, 600_000
	f, address := newFixture(t), e2e.ReserveAddress(t)
	f.startTracker(address)
	client := f.newClient(address)
	for index := range uint64(recordCount) {
		signed, err := record.Sign(f.Operator, record.State{Position: record.Position{Sequence: index + 1}, Action: record.ActionPause, Names: make(record.NameTable, recordSize)})
		require.NoError(t, err)
		require.NoError(t, f.relayRecord(client, signed))
	}
	// Under CPU load, a page can time out.
	e2e.WaitUntil(t, "every record is listed", func() bool {
		records, _ := client.ListAllRecords(t.Context())
		return len(records) == recordCount && slices.IsSortedFunc(records, record.ComparePositions)
	})
}
