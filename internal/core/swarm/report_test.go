package swarm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/swarmpb"
)

func buildLeases(source string, piece uint32) []*swarmpb.Lease {
	return []*swarmpb.Lease{{Content: uint64(testContent), Piece: piece, Source: source}}
}

// takeStatuses returns the lease results that the node reports next.
func (n *testNode) takeStatuses() []swarmpb.Status {
	n.advanceTime(100 * time.Millisecond)
	var statuses []swarmpb.Status
	for _, sent := range takeActions[SendMessage](n) {
		for _, result := range sent.Message.GetReport().GetResults() {
			statuses = append(statuses, result.GetStatus())
		}
	}
	return statuses
}

func TestLeaseIsExecutedAndItsOutcomeReported(t *testing.T) {
	for outcome, expected := range map[Outcome]swarmpb.Status{
		OutcomeStored:      swarmpb.Status_STATUS_STORED,
		OutcomeBusy:        swarmpb.Status_STATUS_BUSY,
		OutcomeMissing:     swarmpb.Status_STATUS_SOURCE_FAILED,
		OutcomeCorrupt:     swarmpb.Status_STATUS_SOURCE_FAILED,
		OutcomeUnreachable: swarmpb.Status_STATUS_INTERRUPTED,
		OutcomeLocalError:  swarmpb.Status_STATUS_DECLINED,
	} {
		n := startDownload("a2-scheduler", "b1-x")
		n.receiveDirective("a2-scheduler", &swarmpb.Directive{Leases: buildLeases("b1-x", 5)})
		require.Equal(t, []FetchPiece{{Transfer: buildTransfer("b1-x", 5), IsCrossRack: true}}, takeActions[FetchPiece](n))
		n.finishFetch(buildTransfer("b1-x", 5), outcome)
		require.Equal(t, []swarmpb.Status{expected}, n.takeStatuses(), "outcome %d", outcome)
	}
}

func TestImpossibleLeaseIsRefused(t *testing.T) {
	for name, test := range map[string]struct {
		leases   []*swarmpb.Lease
		event    Event
		expected swarmpb.Status
	}{
		"held piece":         {buildLeases("b1-x", 5), PiecesAcquired{Content: testContent, Pieces: []int{5}}, swarmpb.Status_STATUS_DECLINED},
		"unknown content":    {buildLeases("b1-x", 5), ContentRemoved{Content: testContent}, swarmpb.Status_STATUS_DECLINED},
		"suspended download": {buildLeases("b1-x", 5), DownloadingChanged{Content: testContent}, swarmpb.Status_STATUS_DECLINED},
		"piece out of range": {buildLeases("b1-x", testPieceCount), TimerFired{}, swarmpb.Status_STATUS_DECLINED},
		"unknown source":     {buildLeases("c1-x", 5), TimerFired{}, swarmpb.Status_STATUS_INTERRUPTED},
		"itself as source":   {buildLeases("a1-self", 5), TimerFired{}, swarmpb.Status_STATUS_INTERRUPTED},
	} {
		t.Run(name, func(t *testing.T) {
			n := startDownload("a2-scheduler", "b1-x")
			n.deliverEvent(test.event)
			n.receiveDirective("a2-scheduler", &swarmpb.Directive{Leases: test.leases})
			require.Empty(t, n.takeFetches())
			require.Equal(t, []swarmpb.Status{test.expected}, n.takeStatuses())
		})
	}
}

func TestOnlyTheFollowedSchedulerGrantsLeases(t *testing.T) {
	n := startDownload("a2-scheduler", "a2-competitor", "b1-x")
	for _, sender := range []string{"b1-x", "a3-unlisted"} {
		n.receiveDirective(sender, &swarmpb.Directive{Leases: buildLeases("b1-x", 5)})
	}
	n.receiveDirective("a2-scheduler", &swarmpb.Directive{})
	n.receiveDirective("a2-competitor", &swarmpb.Directive{Leases: buildLeases("b1-x", 5)})
	require.Empty(t, n.takeFetches())
}

func TestCancelledLeaseEndsWithoutAResult(t *testing.T) {
	n := startDownload("a2-scheduler", "b1-x")
	n.receiveDirective("a2-scheduler", &swarmpb.Directive{Leases: buildLeases("b1-x", 5)})
	n.receiveDirective("a2-scheduler", &swarmpb.Directive{CancelledLeases: buildLeases("b1-x", 5)})
	require.Equal(t, []CancelFetch{{buildTransfer("b1-x", 5)}}, takeActions[CancelFetch](n))
	n.finishFetch(buildTransfer("b1-x", 5), OutcomeCancelled)
	require.Empty(t, n.takeStatuses())
}

func TestSuccessorLearnsOfRunningLeases(t *testing.T) {
	n := startDownload("a2-scheduler", "a2-successor", "b1-x")
	n.receiveDirective("a2-scheduler", &swarmpb.Directive{Leases: buildLeases("b1-x", 5)})
	takeActions[SendMessage](n)
	n.receiveDirective("a2-successor", &swarmpb.Directive{Predecessor: "a2-scheduler", NeedsSnapshot: true})
	sent := takeActions[SendMessage](n)
	require.Len(t, sent, 1)
	require.Equal(t, "a2-successor", sent[0].Peer)
	require.Equal(t, buildLeases("b1-x", 5), sent[0].Message.GetReport().GetLeases())
}

func TestUplinkCapacityReachesTheNextScheduler(t *testing.T) {
	n := startDownload("a1-old", "a2-new")
	n.receiveDirective("a1-old", &swarmpb.Directive{CapacityBytesPerSecond: 1000})
	n.actions = nil
	n.receiveDirective("a2-new", &swarmpb.Directive{NeedsSnapshot: true, Predecessor: "a1-old"})
	sent := takeActions[SendMessage](n)
	require.Len(t, sent, 1)
	require.Equal(t, uint64(1000), sent[0].Message.GetReport().GetCapacityBytesPerSecond())
}

func TestStallUnderACapNamesTheCapUntilItCannotBeTheCause(t *testing.T) {
	n := startDownload("a1-x")
	n.deliverEvent(LimitsChanged{Limits: Limits{RackIngressBitsPerSecond: 8 * testPieceBytes / 4}})
	n.receiveDirective("a1-x", &swarmpb.Directive{})
	require.Contains(t, n.node.ExplainStall(n.now.Add(5*time.Second), testContent), "bandwidth cap")
	require.Contains(t, n.node.ExplainStall(n.now.Add(time.Minute), testContent), "no reachable peer")
}

// The scheduler grants no lease for the pieces that a rack peer holds, and so never sees that the origin is unreachable too.
func TestStallWithoutAReachableHolderIsNoQueue(t *testing.T) {
	for name, test := range map[string]struct {
		answeringPeer, expected string
	}{
		"no holder answers":    {"", "no reachable peer"},
		"the origin answers":   {"a-origin", "behind other transfers"},
		"the neighbor answers": {"a1-x", "behind other transfers"},
	} {
		t.Run(name, func(t *testing.T) {
			n := startDownload("a1-x", "a2-scheduler", "a-origin")
			n.deliverEvent(LimitsChanged{Limits: Limits{RackIngressBitsPerSecond: 1 << 30}}) // A direct fetch then needs a permit.
			for range 600 {
				n.receiveDirective("a2-scheduler", &swarmpb.Directive{AvailableContents: []uint64{uint64(testContent)}, HasMemberCaps: true})
				n.advanceTime(100 * time.Millisecond)
				switch test.answeringPeer {
				case "a-origin":
					n.receiveHave(test.answeringPeer, 5)
				case "a1-x":
					n.receiveHave(test.answeringPeer)
				}
			}
			require.Contains(t, n.node.ExplainStall(n.now, testContent), test.expected)
		})
	}
}
