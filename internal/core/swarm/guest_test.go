package swarm

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/swarmpb"
)

// startGuest returns the guest "a1-self", which needs every piece of testContent.
func startGuest(peers ...string) *testNode {
	fleet := buildFleet(append(peers, "a1-self")...)
	self, _ := fleet.FindMember("a1-self")
	n := &testNode{node: NewNode(Config{Self: self, Random: rand.New(rand.NewPCG(1, 2)), IsGuest: true}), now: testEpoch}
	n.deliverEvent(FleetChanged{Fleet: fleet})
	n.addContent()
	return n
}

func TestSoleGuestLeasesFromAHolderThatReceivesOnlySubscribe(t *testing.T) {
	n := startGuest("a2-origin")
	require.True(t, n.node.IsScheduler())
	n.advanceTime(tickInterval)
	pieces := make([]int, testPieceCount)
	for index := range pieces {
		pieces[index] = index
	}
	n.receiveHave("a2-origin", pieces...)

	// The download outlasts the longest report interval, and the holder sends nothing further.
	storedCount := 0
	for range 100 {
		n.advanceTime(200*time.Millisecond, "a2-origin")
		for _, transfer := range n.takeFetches() {
			n.finishFetch(transfer, OutcomeStored)
			storedCount++
		}
	}
	require.Equal(t, testPieceCount, storedCount)
	sent := takeActions[SendMessage](n)
	require.Len(t, sent, 1)
	require.NotNil(t, sent[0].Message.GetSubscribe())
}

func TestGuestLeadsAtOnceWhenTheOthersHaveLeft(t *testing.T) {
	n := startGuest("a1-other", "a2-origin")
	n.receiveDirective("a1-other", &swarmpb.Directive{NeedsSnapshot: true})
	require.False(t, n.node.IsScheduler())
	n.deliverEvent(FleetChanged{Fleet: buildFleet("a1-self", "a2-origin")})
	require.True(t, n.node.IsScheduler())
}

func TestGuestAnswersASubscriberThatItsFleetDoesNotListYet(t *testing.T) {
	n := startGuest("a2-origin")
	takeActions[SendMessage](n)
	n.deliverEvent(MessageReceived{Peer: "a1-new", Message: &swarmpb.Message{Kind: &swarmpb.Message_Subscribe{Subscribe: &swarmpb.Subscribe{}}}})
	require.True(t, slices.ContainsFunc(takeActions[SendMessage](n), func(sent SendMessage) bool {
		return sent.Peer == "a1-new" && sent.Message.GetHave().GetIsSnapshot()
	}))
}
