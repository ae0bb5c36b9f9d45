package operator

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/format/record"
)

func computeSuccessor(parent record.Position, adjustPosition positionAdjustment) record.Position {
	return adjustPosition(parent, record.Position{Generation: parent.Generation, Sequence: parent.Sequence + 1})
}

func TestLaterReleaseWinsAcrossAPartition(t *testing.T) {
	for _, isFirstInQuorum := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			parent := computeSuccessor(record.Position{Generation: 1}, followClock(time.Now()))
			first := computeSuccessor(parent, newReleaseRule(time.Now()).selectOriginAdjustment(isFirstInQuorum))
			time.Sleep(time.Second)
			second := computeSuccessor(parent, newReleaseRule(time.Now()).selectOriginAdjustment(!isFirstInQuorum))
			require.Positive(t, second.Compare(first))
		})
	}
}

func TestEveryAdjustmentStaysAboveTheParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, parent := range []record.Position{
			{Generation: 1, Sequence: 7}, {Generation: 1, Sequence: 7, Nonce: math.MaxUint64}, {Generation: 1, Sequence: math.MaxUint64 - 1},
		} {
			for _, adjustPosition := range []positionAdjustment{keepPosition, followClock(time.Time{}), outrankRecordsBefore(time.Time{}), yieldToUnseenRecords} {
				require.Positive(t, computeSuccessor(parent, adjustPosition).Compare(parent))
			}
		}
	})
}
