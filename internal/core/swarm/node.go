// Package swarm decides which piece each node fetches from which peer.
//
// Inside a rack, every node subscribes to a few neighbours and fetches from
// them rarest first, with no coordinator. A piece enters a rack only under a
// lease from the site's scheduler (package scheduler), a duty that one node per
// site holds and that passes to a standby when that node fails.
//
// A Node is a pure state machine: it does no I/O, reads no clock, starts no
// goroutine and iterates in a defined order. The agent drives it with sockets
// and the simulator in virtual time. It decides speed and traffic only: the
// caller verifies every piece, whatever the Node was told.
package swarm

import (
	"math/rand/v2"
	"time"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

const (
	// checkInterval spaces the checks for stalls while a download is incomplete.
	checkInterval = 200 * time.Millisecond
	// pauseThreshold is how late an event must be to show that this process was
	// stopped, in which case the silence of other nodes means nothing.
	pauseThreshold = 200 * time.Millisecond
	// distantFuture is the timer interval when nothing is due.
	distantFuture = time.Hour
)

// Config configures a Node.
type Config struct {
	Self   topology.Member
	Random *rand.Rand
}

// Node is the swarm state of one agent or origin. It is not safe for concurrent use.
type Node struct {
	Config

	now      time.Time
	deadline time.Time
	checkAt  time.Time
	actions  []Action
	loopback []*swarmpb.Message // sent by this node to itself

	fleet    *topology.Fleet
	limits   Limits
	contents []*content
	fetches  []*fetch // in order of issue
	peers    map[string]*peer

	neighborhood
	follower
	scheduler *scheduler.Scheduler // nil unless this node holds the duty
}

// NewNode returns a node that knows no peer and shares no content yet.
func NewNode(config Config) *Node {
	return &Node{Config: config, fleet: topology.NewFleet(nil, nil), peers: map[string]*peer{}}
}

// HandleEvent applies event. The returned slice is valid until the next call.
func (n *Node) HandleEvent(now time.Time, event Event) []Action {
	n.now, n.actions = now, n.actions[:0]
	if pause := now.Sub(n.deadline); !n.deadline.IsZero() && pause > pauseThreshold {
		n.extendDeadlines(pause)
	}
	n.applyEvent(event)
	for n.advance(); len(n.loopback) > 0; n.advance() {
		messages := n.loopback
		n.loopback = nil
		for _, message := range messages {
			n.handleMessage(n.Self.Name, message)
		}
	}
	n.deadline = n.computeDeadline()
	return n.actions
}

// NextDeadline returns when the caller must deliver the next TimerFired. It is
// zero before the first event.
func (n *Node) NextDeadline() time.Time { return n.deadline }

// IsScheduler reports whether this node holds its site's scheduler duty.
func (n *Node) IsScheduler() bool { return n.scheduler != nil }

// HasPiece reports whether the node holds piece of the content id.
func (n *Node) HasPiece(id ContentID, piece int) bool {
	c := n.findContent(id)
	return c != nil && c.containsPiece(piece) && c.held.Test(uint(piece))
}

func (n *Node) applyEvent(event Event) {
	switch event := event.(type) {
	case FleetChanged:
		n.setFleet(event.Fleet)
	case LimitsChanged:
		n.limits, n.needsPick = event.Limits, true
		if n.scheduler != nil {
			n.scheduler.SetLimits(event.Limits)
		}
	case ContentAdded:
		n.addContent(event)
	case ContentRemoved:
		n.removeContent(event.Content)
	case DownloadingChanged:
		n.setDownloading(event.Content, event.IsDownloading)
	case HashesLearned:
		n.learnHashes(event.Content, event.KnownPieceCount)
	case BaseChanged:
		n.setBase(event.Content, event.HasBase)
	case PiecesAcquired:
		n.acquirePieces(event.Content, event.Pieces)
	case PiecesLost:
		n.losePieces(event.Content, event.Pieces)
	case MessageReceived:
		n.handleMessage(event.Peer, event.Message)
	case PeerDisconnected:
		n.dropNeighbor(event.Peer)
		n.handleSchedulerDisconnect(event.Peer)
	case BytesReceived:
		n.getPeer(event.Peer).progressAt = n.now
	case FetchFinished:
		n.finishFetch(event)
	case TimerFired:
		// Byte counters are current only now, so only now can a fetch count as silent.
		if !n.now.Before(n.checkAt) {
			n.checkAt = n.now.Add(checkInterval)
			n.checkFetches()
			n.checkNeighbors()
		}
	}
}

func (n *Node) setFleet(fleet *topology.Fleet) {
	n.fleet = fleet
	n.regroup()
	n.rankCandidacy()
	if n.scheduler != nil {
		n.scheduler.SetFleet(n.now, fleet)
	}
}

func (n *Node) handleMessage(sender string, message *swarmpb.Message) {
	switch kind := message.GetKind().(type) {
	case *swarmpb.Message_Subscribe:
		n.handleSubscribe(sender, kind.Subscribe)
	case *swarmpb.Message_Have:
		n.handleHave(sender, kind.Have)
	case *swarmpb.Message_Directive:
		n.handleDirective(sender, kind.Directive)
	case *swarmpb.Message_Redirect:
		n.handleRedirect(sender, kind.Redirect.GetScheduler())
	case *swarmpb.Message_Query:
		n.sendRedirect(sender)
	case *swarmpb.Message_Report:
		if n.scheduler == nil {
			n.sendRedirect(sender)
		} else {
			n.scheduler.HandleReport(n.now, sender, kind.Report)
		}
	case *swarmpb.Message_SiteUpdate:
		if n.scheduler == nil {
			n.sendRedirect(sender)
		} else {
			n.scheduler.HandleSiteUpdate(n.now, sender, kind.SiteUpdate)
		}
	}
}

// advance does the work that the last event, or the passage of time, made due.
func (n *Node) advance() {
	n.pickPieces()
	n.flushHaves()
	n.checkElection()
	n.flushReport()
	if n.scheduler != nil {
		n.scheduler.Advance(n.now)
	}
}

func (n *Node) computeDeadline() time.Time {
	deadline := n.now.Add(distantFuture)
	consider := func(due time.Time) {
		if due.Before(deadline) {
			deadline = due
		}
	}
	if len(n.fetches) > 0 || n.isDownloading() || n.needsNeighborCheck() {
		consider(n.checkAt)
	}
	if n.forSubscribers.isPending() {
		consider(n.haveAt.Add(haveSlack))
	}
	if n.schedulerName != "" {
		consider(n.reportAt)
	}
	if !n.unansweredSince.IsZero() {
		consider(n.computeTakeoverTime())
	}
	if n.scheduler != nil {
		consider(n.scheduler.NextDeadline())
	}
	if deadline.Before(n.now) {
		return n.now
	}
	return deadline
}

func (n *Node) extendDeadlines(pause time.Duration) {
	for _, f := range n.fetches {
		f.startedAt = f.startedAt.Add(pause)
		f.peer.progressAt = n.now
	}
	if !n.unansweredSince.IsZero() {
		n.unansweredSince = n.now
	}
	if n.scheduler != nil {
		n.scheduler.ExtendDeadlines(pause)
	}
}

func (n *Node) send(receiver string, message *swarmpb.Message) {
	if receiver == n.Self.Name {
		n.loopback = append(n.loopback, message)
	} else {
		n.actions = append(n.actions, SendMessage{Peer: receiver, Message: message})
	}
}
