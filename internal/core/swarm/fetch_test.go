package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
)

func TestRarestPiecesAreFetchedFirst(t *testing.T) {
	n := startDownload("a1-x", "a1-y")
	n.deliverEvent(DownloadingChanged{Content: testContent})
	n.receiveHave("a1-x", 0, 1, 2, 3, 8)
	n.receiveHave("a1-y", 0, 1, 2, 3, 9)
	require.Empty(t, n.takeFetches(), "fetches while paused")

	n.deliverEvent(DownloadingChanged{Content: testContent, IsDownloading: true})
	require.ElementsMatch(t, []Transfer{buildTransfer("a1-x", 8), buildTransfer("a1-y", 9)}, n.takeFetches()[:2])
}

func TestNoPieceCrossesAnUplinkWithoutALease(t *testing.T) {
	n := startDownload("a1-x", "a2-x", "b1-x")
	n.receiveHave("a2-x", 0)
	n.receiveHave("b1-x", 0)
	n.advanceTime(5 * time.Second)
	require.Empty(t, n.takeFetches())
}

// startContestedFetch returns a node that fetches piece 5 from "a1-x", which "a1-y" holds too.
func startContestedFetch(t *testing.T) *testNode {
	t.Helper()
	n := startDownload("a1-x", "a1-y")
	n.receiveHave("a1-x", 5)
	n.receiveHave("a1-y", 5)
	require.Equal(t, []Transfer{buildTransfer("a1-x", 5)}, n.takeFetches())
	return n
}

func TestLateFetchIsDuplicatedAndLoserCancelled(t *testing.T) {
	n := startContestedFetch(t)
	n.advanceTime(9*time.Second, "a1-x", "a1-y")
	require.Equal(t, []Transfer{buildTransfer("a1-y", 5)}, n.takeFetches())
	require.Empty(t, takeActions[CancelFetch](n), "a fetch that makes progress continues")

	n.finishFetch(buildTransfer("a1-y", 5), OutcomeStored)
	require.Equal(t, []CancelFetch{{buildTransfer("a1-x", 5)}}, takeActions[CancelFetch](n))
	n.finishFetch(buildTransfer("a1-x", 5), OutcomeCancelled)
	n.advanceTime(3 * time.Second)
	require.Empty(t, n.takeFetches())
}

func TestFetchFromSilentPeerIsDuplicatedEarly(t *testing.T) {
	n := startContestedFetch(t)
	n.advanceTime(1500*time.Millisecond, "a1-y")
	require.Equal(t, []Transfer{buildTransfer("a1-y", 5)}, n.takeFetches())
}

func TestOwnStallIsNotBlamedOnPeer(t *testing.T) {
	n := startContestedFetch(t)
	n.now = n.now.Add(time.Minute)
	n.deliverEvent(TimerFired{})
	require.Empty(t, n.takeFetches())
}

func TestFailedFetchMovesToAnotherHolder(t *testing.T) {
	for name, outcome := range map[string]Outcome{
		"busy": OutcomeBusy, "missing": OutcomeMissing, "corrupt": OutcomeCorrupt, "unreachable": OutcomeUnreachable,
	} {
		t.Run(name, func(t *testing.T) {
			n := startContestedFetch(t)
			n.finishFetch(buildTransfer("a1-x", 5), outcome)
			require.Equal(t, []Transfer{buildTransfer("a1-y", 5)}, n.takeFetches())
		})
	}
}

func TestSenderOfCorruptPiecesIsBackedOff(t *testing.T) {
	n := startDownload("a1-x")
	n.receiveHave("a1-x", 5)
	fetchCount := 0
	for range 20 * time.Second / tickInterval {
		for _, transfer := range n.takeFetches() {
			fetchCount++
			n.finishFetch(transfer, OutcomeCorrupt)
		}
		n.advanceTime(tickInterval)
	}
	require.InDelta(t, 9, fetchCount, 2, "the backoff doubles up to MaxBackoff")
}

func TestRemovingContentCancelsItsFetches(t *testing.T) {
	n := startContestedFetch(t)
	n.deliverEvent(ContentRemoved{Content: testContent})
	require.Equal(t, []CancelFetch{{buildTransfer("a1-x", 5)}}, takeActions[CancelFetch](n))
}

func TestSubscriberLearnsOfStoredAndLostPieces(t *testing.T) {
	n := startContestedFetch(t)
	announced := map[uint]bool{}
	collectAnnouncements := func() map[uint]bool {
		n.advanceTime(time.Second, "a1-x")
		for _, sent := range takeActions[SendMessage](n) {
			for _, holdings := range sent.Message.GetHave().GetHoldings() {
				if holdings.GetPieceCount() > 0 {
					clear(announced)
				}
				for piece := range pieceset.EachPiece(holdings.GetRuns()) {
					announced[piece] = true
				}
			}
		}
		return announced
	}
	n.deliverEvent(MessageReceived{Peer: "a1-y", Message: &swarmpb.Message{Kind: &swarmpb.Message_Subscribe{}}})
	require.Empty(t, collectAnnouncements())
	n.finishFetch(buildTransfer("a1-x", 5), OutcomeStored)
	require.Equal(t, map[uint]bool{5: true}, collectAnnouncements())
	n.deliverEvent(PiecesLost{Content: testContent, Pieces: []int{5}})
	require.Empty(t, collectAnnouncements())
}

func TestOwnDiskIsNotBlamedOnPeer(t *testing.T) {
	n := startContestedFetch(t)
	for range time.Minute / tickInterval {
		n.deliverEvent(ReceiveBlocked{Peer: "a1-x"})
		n.advanceTime(tickInterval, "a1-y")
	}
	require.Empty(t, n.takeFetches())
}

func TestAcquiredPieceCancelsItsFetch(t *testing.T) {
	n := startContestedFetch(t)
	n.deliverEvent(PiecesAcquired{Content: testContent, Pieces: []int{5}})
	require.Equal(t, []CancelFetch{{buildTransfer("a1-x", 5)}}, takeActions[CancelFetch](n))
}

func TestSoleSupplierMayTakeLongerThanEarlierPieces(t *testing.T) {
	n := startDownload("a1-x")
	n.receiveHave("a1-x", 5, 6)
	n.advanceTime(tickInterval)
	n.finishFetch(buildTransfer("a1-x", 5), OutcomeStored)
	n.advanceTime(1500*time.Millisecond, "a1-x")
	require.Zero(t, n.node.findNeighbor("a1-x").failureCount)
	n.advanceTime(time.Second, "a1-x")
	require.Positive(t, n.node.findNeighbor("a1-x").failureCount)
}

func TestLeaseBudgetCoversOnlyALongQueueAtThePorts(t *testing.T) {
	const leaseBudgetBytes = 1000
	measureBudget := func(portDelay time.Duration) int {
		n := startDownload("a1-x", "a2-x")
		n.receiveHave("a1-x", 0, 1, 2, 3)
		for range 4 {
			n.deliverEvent(FetchFinished{Transfer: n.node.fetches[0].Transfer, WireBytes: testPieceBytes, QueueDelay: portDelay})
		}
		n.takeFetches()
		lease := encodeLease(buildTransfer("a2-x", 9))
		lease.QueueBudgetBytes = leaseBudgetBytes
		n.node.executeLease(lease)
		return n.node.actions[len(n.node.actions)-1].(FetchPiece).QueueBudgetBytes //nolint:forcetypeassert // A panic fails the test.
	}
	require.Equal(t, leaseBudgetBytes, measureBudget(time.Millisecond))
	require.Greater(t, measureBudget(50*time.Millisecond), 4*leaseBudgetBytes)
}

func TestStarvedNodeRenewsTheSubscriptionOfASilentNeighbor(t *testing.T) {
	n := startDownload("a1-x", "a2-x")
	n.receiveHave("a1-x")
	takeActions[SendMessage](n)
	n.advanceTime(10 * time.Second)
	require.True(t, slices.ContainsFunc(takeActions[SendMessage](n), func(sent SendMessage) bool {
		return sent.Peer == "a1-x" && sent.Message.GetSubscribe() != nil && !sent.Message.GetSubscribe().GetIsCancelled()
	}))
}
