package cli

import (
	"context"
	"math"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

func TestStaleRecordsConfirmNoDeployment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := record.TrackerGroup{ID: 1, Addresses: []string{"tracker"}}
		history := []*record.Record{
			{State: record.State{Position: record.Position{Sequence: 1}, Trackers: group}},
			{State: record.State{Position: record.Position{Sequence: 2}, Trackers: group}},
		}
		for staleCount, expectedCount := range map[int]int{0: 2, 3: 2, math.MaxInt: 1} {
			records, isConfirmed, err := listConfirmedRecords(t.Context(), func(context.Context) ([]*record.Record, error) {
				if staleCount--; staleCount >= 0 {
					return history[:1], nil
				}
				return history, nil
			}, &trackerclient.Head{Newest: history[1]})
			require.NoError(t, err)
			require.Len(t, records, expectedCount)
			require.Equal(t, expectedCount == len(history), isConfirmed)
		}
	})
}
