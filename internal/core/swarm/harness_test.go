package swarm

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/bits-and-blooms/bitset"

	"rackswarm/internal/core/swarm/pieceset"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

const (
	testContent    ContentID = 7
	testPieceCount           = 100
	testPieceBytes           = 64 << 10
	tickInterval             = 10 * time.Millisecond
)

var testEpoch = time.Unix(1_000_000, 0)

// buildFleet locates each node by its name: "a1-x" is in rack 1 of site a, and
// "a-origin" is an origin at that site's core.
func buildFleet(names ...string) *topology.Fleet {
	var members []topology.Member
	for _, name := range names {
		location, role, _ := strings.Cut(name, "-")
		members = append(members, topology.Member{
			Name: name, Location: topology.Location{Site: location[:1], Rack: location[1:]}, IsOrigin: role == "origin",
		})
	}
	return topology.NewFleet(members, nil)
}

// A testNode drives a Node in virtual time and collects its actions.
type testNode struct {
	node    *Node
	now     time.Time
	actions []Action
}

func startNode(name string, fleet *topology.Fleet, now time.Time) *testNode {
	self, _ := fleet.FindMember(name)
	n := &testNode{node: NewNode(Config{Self: self, Random: rand.New(rand.NewPCG(1, 2))}), now: now}
	n.deliverEvent(FleetChanged{Fleet: fleet})
	return n
}

// startDownload returns the node "a1-self", which needs every piece of testContent.
func startDownload(peers ...string) *testNode {
	n := startNode("a1-self", buildFleet(append(peers, "a1-self")...), testEpoch)
	n.addContent()
	return n
}

func (n *testNode) addContent() {
	held := bitset.New(testPieceCount)
	n.deliverEvent(ContentAdded{
		Content: testContent, PieceCount: testPieceCount, SizeBytes: testPieceCount * testPieceBytes, Held: held, IsDownloading: true,
	})
}

func (n *testNode) deliverEvent(event Event) {
	n.actions = append(n.actions, n.node.HandleEvent(n.now, event)...)
}

// advanceTime fires the timers that are due, while bytes keep arriving from activePeers.
func (n *testNode) advanceTime(duration time.Duration, activePeers ...string) {
	for end := n.now.Add(duration); n.now.Before(end); {
		if n.now = n.now.Add(tickInterval); !n.now.Before(n.node.NextDeadline()) {
			for _, name := range activePeers {
				n.deliverEvent(BytesReceived{Peer: name, ByteCount: 1})
			}
			n.deliverEvent(TimerFired{})
		}
	}
}

func buildHave(pieces ...int) *swarmpb.Have {
	return &swarmpb.Have{IsSnapshot: true, Holdings: []*swarmpb.Holdings{{
		Content: uint64(testContent), Runs: pieceset.Encode(slices.Values(pieces)),
		PieceCount: testPieceCount, SizeBytes: testPieceCount * testPieceBytes, IsDownloading: true,
	}}}
}

func (n *testNode) receiveHave(sender string, pieces ...int) {
	n.deliverEvent(MessageReceived{Peer: sender, Message: &swarmpb.Message{Kind: &swarmpb.Message_Have{Have: buildHave(pieces...)}}})
}

func (n *testNode) receiveDirective(sender string, directive *swarmpb.Directive) {
	n.deliverEvent(MessageReceived{Peer: sender, Message: &swarmpb.Message{Kind: &swarmpb.Message_Directive{Directive: directive}}})
}

func (n *testNode) finishFetch(transfer Transfer, outcome Outcome) {
	n.deliverEvent(FetchFinished{Transfer: transfer, Outcome: outcome, WireBytes: testPieceBytes})
}

func buildTransfer(source string, piece int) Transfer {
	return Transfer{Peer: source, Content: testContent, Piece: piece}
}

// takeActions removes and returns the collected actions of one type.
func takeActions[Kind Action](n *testNode) []Kind {
	var taken []Kind
	n.actions = slices.DeleteFunc(n.actions, func(action Action) bool {
		typed, isMatch := action.(Kind)
		if isMatch {
			taken = append(taken, typed)
		}
		return isMatch
	})
	return taken
}

func (n *testNode) takeFetches() []Transfer {
	var transfers []Transfer
	for _, action := range takeActions[FetchPiece](n) {
		transfers = append(transfers, action.Transfer)
	}
	return transfers
}
