package tracker

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

// startFleetWithHistory returns nodes that each hold the same chain of recordCount records.
func (f *fixture) startFleetWithHistory(nodeCount, recordCount int) []*fakeNode {
	nodes := f.startFleet(nodeCount)
	for range recordCount {
		f.submit(record.State{Action: record.ActionLimit, ParentDigest: f.ledger.GetNewest().GetDigest()})
		f.advance(reconcileInterval)
	}
	return nodes
}

func countRecordUploads(nodes []*fakeNode) int {
	return sumOver(nodes, func(peer *fakeNode) int { return peer.recordUploadCount })
}

func TestEmptyTrackerMergesPartialHistories(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleetWithHistory(3, 6)
		nodes[0].records = nodes[0].records[5:]
		nodes[1].records = slices.Delete(nodes[1].records, 2, 4)
		nodes[2].records = nodes[2].records[2:]

		f.restart(t.TempDir())
		f.connect(nodes...)
		f.advance(time.Minute)
		require.Len(t, f.ledger.ListEntries(), 6)
	})
}

func TestCompleteHistoryIsUploadedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleetWithHistory(20, 3)
		f.restart(t.TempDir())
		f.connect(nodes...)
		f.advance(time.Minute)
		require.Equal(t, 1, countRecordUploads(nodes))
	})
}

func TestPermanentGapCostsBoundedUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		nodes := f.startFleetWithHistory(3*maxHistorySourceCount, 3)
		for _, peer := range nodes {
			peer.records = slices.Delete(peer.records, 1, 2)
		}
		f.restart(t.TempDir())
		f.connect(nodes...)
		f.advance(5 * time.Minute)
		require.Equal(t, 1+maxHistorySourceCount, countRecordUploads(nodes))
	})
}
