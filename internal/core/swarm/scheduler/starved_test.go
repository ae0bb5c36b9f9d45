package scheduler

import (
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

// The cost is compared with that of one starved content in the same scheduler, so it does not depend on the machine.
func TestCostOfADirectiveIsLinearInTheStarvedContents(t *testing.T) {
	const contentCount = 1000
	s := startScheduler(Limits{}, "a2")
	held, missing := &swarmpb.Have{IsSnapshot: true}, &swarmpb.Have{IsSnapshot: true}
	var ids []uint64
	for id := range uint64(contentCount) {
		holding := &pieceset.Holding{Pieces: bitset.New(1), SizeBytes: 1, KnownCount: 1, IsDownloading: true}
		missing.Holdings = append(missing.Holdings, pieceset.EncodeHolding(id+2, holding))
		holding.Pieces.SetAll()
		held.Holdings, ids = append(held.Holdings, pieceset.EncodeHolding(id+2, holding)), append(ids, id+2)
	}
	s.HandleReport(s.clock, "a1", &swarmpb.Report{Have: held})
	s.HandleReport(s.clock, "a2", &swarmpb.Report{Have: missing})
	s.advanceTime(tickInterval, func(Envelope) {})
	measureDirective := func(starvedIDs []uint64) time.Duration {
		fastest := time.Hour
		for range 30 {
			s.members["a2"].starvedContents, s.outbox = starvedIDs, nil
			s.getDirective(s.members["a2"])
			startedAt := time.Now()
			s.flushDirectives()
			fastest = min(fastest, time.Since(startedAt))
			require.Equal(t, starvedIDs, s.outbox[0].Message.GetDirective().GetAvailableContents())
		}
		return fastest
	}
	require.Less(t, measureDirective(ids), contentCount/5*measureDirective(ids[:1]))
}
