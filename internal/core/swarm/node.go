// Package swarm decides which piece each node fetches from which peer.
//
// Inside a rack, every node subscribes to a few neighbors and fetches from
// them rarest first, with no coordinator. A piece enters a rack under a
// lease from the site's scheduler (package scheduler). One node per site, or per group of a large site, is the
// leader that runs it, and a standby takes over when that node fails.
// A node that this supplies too slowly imports directly (direct.go).
//
// A Node is a pure state machine: it does no I/O, reads no clock, starts no
// goroutine and iterates in a defined order. The agent drives it with sockets
// and the simulator in virtual time. It decides speed and traffic only: the
// caller verifies every piece, whatever the Node was told.
package swarm

import (
	"math"
	"math/rand/v2"
	"time"

	"rackswarm/internal/core/swarm/scheduler"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/core/swarm/tuning"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/topology"
)

// distantFuture is the timer interval when nothing is due.
const distantFuture = time.Hour

// Config configures a Node.
type Config struct {
	Self   topology.Member
	Random *rand.Rand
	Tuning *tuning.Parameters // the defaults if nil
	// IsGuest is set for a node that the real fleet does not know; see guest.go.
	IsGuest bool
}

// Node is the swarm state of one agent or origin. It is not safe for concurrent use.
type Node struct {
	Config

	now      time.Time
	deadline time.Time
	checkAt  time.Time
	actions  []Action
	loopback []*swarmpb.Message // sent by this node to itself

	// peakDelay is the longest recent stall of this process or round trip to the scheduler, as of peakDelayAt.
	peakDelay   time.Duration
	peakDelayAt time.Time

	fleet          *topology.Fleet
	groupRacks     []topology.Location // that share a scheduler with this node
	routes         map[string]route    // by peer
	workingRelay   string              // of the latest relayed message
	limits         Limits
	limitsPosition record.Position
	contents       []*content // in order of addition
	contentsByID   map[ContentID]*content
	draftAddedAt   time.Time   // of the latest content that was added with unknown hashes
	downloads      []*content  // the incomplete contents, smallest first
	fetches        []*fetch    // in order of issue
	fetchCounts    map[int]int // by piece index, of any content
	silenceCount   int         // checks that found a silent source since a lease last completed

	reportingHolders []string // of a guest: those whose Have its scheduler has received

	neighborhood
	picker
	follower
	direct    directImport
	scheduler *scheduler.Scheduler // nil unless this node is the leader
}

// NewNode returns a node that knows no peer and shares no content yet.
func NewNode(config Config) *Node {
	if config.Tuning == nil {
		config.Tuning = tuning.GetDefaults()
	}
	if config.IsGuest { // A group of only holders would have no scheduler.
		config.Tuning = new(*config.Tuning)
		config.Tuning.MaxGroupRackCount = math.MaxInt
	}
	return &Node{Config: config, fleet: topology.NewFleet(nil, nil), routes: map[string]route{}, contentsByID: map[ContentID]*content{}, fetchCounts: map[int]int{}}
}

// HandleEvent applies event. The returned slice is valid until the next call.
func (n *Node) HandleEvent(now time.Time, event Event) []Action {
	n.now, n.actions = now, n.actions[:0]
	if stall := now.Sub(n.deadline); !n.deadline.IsZero() && stall > n.Tuning.CheckInterval {
		n.extendDeadlines(stall)
	}
	n.applyEvent(event)
	for n.runDueWork(); len(n.loopback) > 0; n.runDueWork() {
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

// IsScheduler reports whether this node runs its group's scheduler.
func (n *Node) IsScheduler() bool { return n.scheduler != nil }

// ListYieldingLinks returns the links into this node's site and its racks on which
// transfers yield to other traffic. It returns none unless the node is the scheduler.
func (n *Node) ListYieldingLinks() []YieldingLink {
	if n.scheduler == nil {
		return nil
	}
	return n.scheduler.ListYieldingLinks()
}

// HasPiece reports whether the node holds piece of the content id.
func (n *Node) HasPiece(id ContentID, piece int) bool {
	c := n.contentsByID[id]
	return c != nil && c.containsPiece(piece) && c.Pieces.Test(uint(piece))
}

func (n *Node) applyEvent(event Event) {
	switch event := event.(type) {
	case FleetChanged:
		n.setFleet(event.Fleet)
	case LimitsChanged:
		n.setLimits(event)
	case ContentAdded:
		n.addContent(event)
	case ContentRemoved:
		n.removeContent(event.Content)
	case DownloadingChanged:
		n.setDownloading(event.Content, event.IsDownloading)
	case RequestChanged:
		n.changeRequest(event)
	case HashesLearned:
		n.learnHashes(event.Content, event.KnownPieceCount)
	case BaseChanged:
		n.setBaseRank(event.Content, event.BaseRank)
	case PiecesAcquired:
		n.acquirePieces(event.Content, event.Pieces)
	case PiecesLost:
		n.losePieces(event.Content, event.Pieces)
	case MessageReceived:
		if isSchedulingMessage(event.Message) {
			n.useDirectRoute(event.Peer)
		}
		n.handleMessage(event.Peer, event.Message)
	case PeerDisconnected:
		n.handleNeighborDisconnect(event.Peer)
		n.handleRouteDisconnect(event.Peer)
	case BytesReceived:
		n.recordProgress(event.Peer, false)
		n.countReceivedBytes(event.Peer, event.ByteCount)
	case ReceiveBlocked:
		n.recordProgress(event.Peer, true)
	case FetchFinished:
		n.finishFetch(event)
	case TimerFired:
		// Byte counters are current only now, so only now can a fetch count as silent.
		if !n.now.Before(n.checkAt) {
			n.checkAt = n.now.Add(n.Tuning.HeartbeatInterval)
			n.sendHolderHeartbeats()
			n.checkFetches()
			n.checkStarvation()
			n.updateNeighborCount()
			n.checkDirectImport()
			n.updateSubscriptions()
		}
	}
}

func (n *Node) setLimits(event LimitsChanged) {
	isNewRecord := event.Position != n.limitsPosition
	if n.hasUnreportedCaps = n.hasUnreportedCaps || isNewRecord; isNewRecord && event.Limits != n.limits {
		n.requestReport()
	}
	n.limits, n.limitsPosition = event.Limits, event.Position
	if n.scheduler != nil {
		n.scheduler.SetLimits(event.Limits, event.Position)
	}
}

func (n *Node) setFleet(fleet *topology.Fleet) {
	n.fleet = fleet.ApplyMeasurements()
	n.updateLocation()
	n.dropUnlistedRoutes()
	n.updateSubscriptions()
	n.updateGroup()
	n.updateGuestScheduler()
	n.rankCandidacy()
	if n.scheduler != nil {
		n.scheduler.SetFleet(n.now, n.fleet)
	}
}

func (n *Node) handleMessage(sender string, message *swarmpb.Message) {
	switch kind := message.GetKind().(type) {
	case *swarmpb.Message_Subscribe:
		n.handleSubscribe(sender, kind.Subscribe)
	case *swarmpb.Message_Have:
		n.handleHave(sender, kind.Have)
		n.forwardHolderHave(sender, kind.Have)
	case *swarmpb.Message_Directive:
		n.handleDirective(sender, kind.Directive)
	case *swarmpb.Message_Redirect:
		n.handleRedirect(sender, kind.Redirect.GetScheduler())
	case *swarmpb.Message_Relayed:
		n.handleRelayed(sender, kind.Relayed)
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

// runDueWork does the work that the last event, or the passage of time, made due.
func (n *Node) runDueWork() {
	n.pickPieces()
	n.flushHaves()
	n.checkElection()
	n.flushReport()
	if n.scheduler != nil {
		for _, envelope := range n.scheduler.Advance(n.now, n.computeTimeout()) {
			if envelope.IsProbe {
				n.probeRoutes(envelope.Peer, envelope.Message)
			} else {
				n.sendMessage(envelope.Peer, envelope.Message)
			}
		}
	}
}

func (n *Node) computeDeadline() time.Time {
	deadline := n.now.Add(distantFuture)
	considerDeadline := func(dueAt time.Time) {
		if dueAt.Before(deadline) {
			deadline = dueAt
		}
	}
	if len(n.fetches) > 0 || len(n.downloads) > 0 || n.direct.isActive {
		considerDeadline(n.checkAt)
	}
	if n.forSubscribers.isPending() {
		// A Have usually leaves during another event, which saves a timer's wake-up.
		considerDeadline(n.haveAt.Add(n.limitBatchInterval(n.Tuning.HaveInterval) / 2))
	}
	if n.schedulerName != "" {
		considerDeadline(n.reportAt)
	}
	if !n.unansweredSince.IsZero() {
		considerDeadline(n.computeTakeoverTime())
	}
	if n.scheduler != nil {
		considerDeadline(n.scheduler.GetDeadline())
	}
	if deadline.Before(n.now) {
		return n.now
	}
	return deadline
}

// computeTimeout returns how long this node waits for a peer, and how late its own heartbeat
// may be. It follows the delays that the node has seen, so a busy server or link is not taken for a dead one.
func (n *Node) computeTimeout() time.Duration {
	return max(n.Tuning.MinTimeout, tuning.ScaleDuration(n.peakDelay, n.Tuning.DelayFactor))
}

func (n *Node) observeDelay(delay time.Duration) {
	decay := math.Exp(-n.now.Sub(n.peakDelayAt).Seconds() / n.Tuning.DelayTimeConstant.Seconds())
	n.peakDelay, n.peakDelayAt = max(tuning.ScaleDuration(n.peakDelay, decay), min(delay, n.Tuning.MaxDelay)), n.now
}

// extendDeadlines discounts a period in which this process did not run, when the silence of other nodes means nothing.
func (n *Node) extendDeadlines(stall time.Duration) {
	n.observeDelay(stall)
	for _, f := range n.fetches {
		f.startedAt, f.waitingSince, f.progressAt = f.startedAt.Add(stall), f.waitingSince.Add(stall), n.now
	}
	for _, c := range n.downloads {
		c.suppliedAt = c.suppliedAt.Add(stall)
	}
	for _, current := range n.neighbors {
		current.heardAt, current.unansweredSince = current.heardAt.Add(stall), current.unansweredSince.Add(stall)
	}
	for _, source := range n.direct.sources {
		source.usedAt = source.usedAt.Add(stall)
	}
	if !n.direct.periodStartedAt.IsZero() {
		n.direct.periodStartedAt = n.direct.periodStartedAt.Add(stall)
	}
	if !n.unansweredSince.IsZero() {
		n.unansweredSince = n.unansweredSince.Add(stall)
	}
	if n.scheduler != nil {
		n.scheduler.ExtendDeadlines(stall)
	}
}
