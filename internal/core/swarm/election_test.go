package swarm

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/record"
)

// A testSite passes control messages between downloading nodes, one tick after they are sent.
type testSite struct {
	names []string
	nodes map[string]*testNode
	// isCut selects the messages that are lost. A broken connection is reported to the sender.
	isCut    func(sender, receiver string) bool
	isBroken bool
}

func startSite() *testSite {
	site := &testSite{names: []string{"a-origin", "a1-x", "a1-y", "a1-z", "a2-x", "a2-y", "a2-z"}, nodes: map[string]*testNode{}}
	for _, name := range site.names {
		site.nodes[name] = startNode(name, buildFleet(site.names...), testEpoch)
		site.nodes[name].addContent()
	}
	site.advanceTime(5 * time.Second)
	return site
}

func (site *testSite) advanceTime(duration time.Duration) {
	for range duration / tickInterval {
		outboxes := map[string][]SendMessage{}
		for name, n := range site.nodes {
			n.advanceTime(tickInterval)
			outboxes[name] = takeActions[SendMessage](n)
		}
		for _, sender := range site.names {
			for _, sent := range outboxes[sender] {
				if site.isCut == nil || !site.isCut(sender, sent.Peer) {
					site.nodes[sent.Peer].deliverEvent(MessageReceived{Peer: sender, Message: sent.Message})
				} else if site.isBroken {
					site.nodes[sender].deliverEvent(PeerDisconnected{Peer: sent.Peer})
				}
			}
		}
	}
}

// requireOneScheduler checks that names follow one of them, the only
// leader, and returns it.
func (site *testSite) requireOneScheduler(t *testing.T, names []string) string {
	t.Helper()
	expected := site.nodes[names[0]].node.schedulerName
	require.Contains(t, names, expected)
	for _, name := range names {
		require.Equal(t, expected, site.nodes[name].node.schedulerName, "scheduler of %s", name)
		require.Equal(t, name == expected, site.nodes[name].node.IsScheduler(), "leadership of %s", name)
	}
	return expected
}

func TestSiteElectsOneAgentAndKeepsIt(t *testing.T) {
	site := startSite()
	elected := site.requireOneScheduler(t, site.names)
	require.NotEqual(t, "a-origin", elected)
	site.advanceTime(30 * time.Second)
	require.Equal(t, elected, site.requireOneScheduler(t, site.names))
}

func TestStandbyTakesOverFromUnreachableScheduler(t *testing.T) {
	for name, isBroken := range map[string]bool{"silent": false, "disconnected": true} {
		t.Run(name, func(t *testing.T) {
			site := startSite()
			failed := site.requireOneScheduler(t, site.names)
			site.isBroken, site.isCut = isBroken, func(sender, receiver string) bool { return sender == failed || receiver == failed }
			site.advanceTime(2 * time.Second)
			successor := site.requireOneScheduler(t, slices.DeleteFunc(slices.Clone(site.names), func(name string) bool { return name == failed }))

			site.isCut = nil
			site.advanceTime(10 * time.Second)
			require.Equal(t, successor, site.requireOneScheduler(t, site.names), "a returning scheduler without followers yields")
		})
	}
}

func TestTwoSchedulersMergeAfterPartition(t *testing.T) {
	site := startSite()
	site.isCut = func(sender, receiver string) bool {
		return strings.HasPrefix(sender, "a2") != strings.HasPrefix(receiver, "a2")
	}
	site.advanceTime(10 * time.Second)
	site.requireOneScheduler(t, site.names[:4])
	site.requireOneScheduler(t, site.names[4:])

	site.isCut = nil
	site.advanceTime(5 * time.Second)
	site.requireOneScheduler(t, site.names)
}

func TestAgentTakesOverFromSchedulerThatIgnoresItsCaps(t *testing.T) {
	for _, hasMemberCaps := range []bool{false, true} {
		n := startDownload("a1-x")
		n.deliverEvent(LimitsChanged{Position: record.Position{Generation: 1, Sequence: 2}})
		for range 20 {
			n.receiveDirective("a1-x", &swarmpb.Directive{HasMemberCaps: hasMemberCaps})
			n.advanceTime(500 * time.Millisecond)
		}
		require.Equal(t, !hasMemberCaps, n.node.IsScheduler())
	}
}

func TestNewRecordsCauseNoElection(t *testing.T) {
	site := startSite()
	elected := site.requireOneScheduler(t, site.names)
	for sequence := range uint64(3) {
		for _, n := range site.nodes {
			n.deliverEvent(LimitsChanged{Position: record.Position{Generation: 1, Sequence: sequence + 1}})
		}
		site.advanceTime(15 * time.Second)
		require.Equal(t, elected, site.requireOneScheduler(t, site.names))
	}
}

func TestSecondStandbyTakesOverBeforeLeasesRunOut(t *testing.T) {
	n := startDownload("a1-x")
	n.receiveDirective("a1-x", &swarmpb.Directive{StandbyOrder: 2})
	n.deliverEvent(PeerDisconnected{Peer: "a1-x"})
	require.False(t, n.node.IsScheduler(), "the first standby has had no time to claim")
	n.advanceTime(n.node.Tuning.MinQueueTime)
	require.True(t, n.node.IsScheduler())
}
