package simulator

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/swarmpb"
	"rackswarm/internal/format/topology"
)

// redialDelay is the least time from a failed control connection to the next dial.
const redialDelay = 200 * time.Millisecond

// The modes of the start-mock-peer step.
const (
	misbehaviorWrongBytes    = "wrong-bytes"
	misbehaviorStall         = "stall"
	misbehaviorFalseHoldings = "false-holdings"
)

// A server is one machine, and the process that drives its swarm.Node.
type server struct {
	*simulation
	*shard // of its rack
	topology.Member

	rack *rack
	port duplex
	disk
	eventLoop

	node             *swarm.Node // nil while no process runs
	firstStartedAt   time.Duration
	isUnlisted       bool  // the membership lacks it
	crossSiteBytes   int64 // of the pieces that it has sent to and received from other sites
	misbehavior      string
	isPaused         bool
	backlog          []func() // deferred until the process resumes
	timerAt          time.Duration
	jitterTolerance  time.Duration // of the latest fetch
	decoderBusyUntil time.Duration

	connections []*connection
	sessions    map[string]*connection // by peer
	downloads   []*download
	fetches     map[swarm.Transfer]bool

	lastMessage      *swarmpb.Message // often sent to several peers
	lastMessageBytes int
}

func (s *server) start() {
	if s.node != nil {
		return
	}
	s.firstStartedAt = cmp.Or(s.firstStartedAt, s.now)
	s.node = swarm.NewNode(swarm.Config{
		Self: s.Member, Tuning: s.options.Tuning, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
	})
	s.sessions, s.fetches, s.timerAt, s.shared = map[string]*connection{}, map[swarm.Transfer]bool{}, 0, nil
	s.knownCounts, s.leasedRacks = map[swarm.ContentID]int{}, map[*rack]bool{}
	s.handleEvent(swarm.FleetChanged{Fleet: s.fleet})
	s.applyRecord()
}

func (s *server) kill() {
	s.node, s.isPaused, s.backlog, s.downloads = nil, false, nil, nil
	for _, c := range s.connections {
		c.close(s.shard)
	}
}

func (s *server) resume() {
	backlog := s.backlog
	s.isPaused, s.backlog = false, nil
	for _, callback := range backlog {
		s.execute(callback)
	}
}

// scheduleStall stops and continues the process at random, as a competing load would.
func (s *server) scheduleStall() {
	maxStall := s.Fleet.MaxStall.Duration
	maxRun := float64(maxStall) * (1 - s.Fleet.StallShare) / s.Fleet.StallShare
	s.runAfter(time.Duration(s.random.Float64()*maxRun), func() {
		s.isPaused = s.node != nil
		s.runAfter(time.Duration(s.random.Float64()*float64(maxStall)), func() {
			s.resume()
			s.scheduleStall()
		})
	})
}

// execute runs callback in the server's process: now, on resumption, or never.
func (s *server) execute(callback func()) {
	if s.isPaused {
		s.backlog = append(s.backlog, callback)
	} else if s.node != nil {
		callback()
	}
}

func (s *server) addConnection(c *connection) {
	s.connections = append(slices.DeleteFunc(s.connections, func(other *connection) bool { return other.isClosed }), c)
}

func (s *server) handleEvent(event swarm.Event) {
	var cancelled []swarm.Transfer
	for _, action := range s.node.HandleEvent(epoch.Add(s.now), event) {
		s.checkAction(action)
		s.chargeAction(action)
		switch action := action.(type) {
		case swarm.SendMessage:
			s.queueMessage(action)
		case swarm.FetchPiece:
			s.fetches[action.Transfer] = true
			s.openDownload(s.serversByName[action.Peer]).requestPiece(action)
		case swarm.DisconnectPeer:
			s.disconnectPeer(s.serversByName[action.Peer])
		case swarm.CancelFetch:
			if slices.ContainsFunc(s.downloads, func(d *download) bool { return d.cancelRequest(action.Transfer) }) {
				cancelled = append(cancelled, action.Transfer)
			}
		}
	}
	for _, transfer := range cancelled {
		s.finishFetch(swarm.FetchFinished{Transfer: transfer, Outcome: swarm.OutcomeCancelled})
	}
	if deadline := s.node.NextDeadline().Sub(epoch); s.timerAt == 0 || deadline < s.timerAt {
		s.timerAt = max(deadline, s.now+time.Microsecond)
		dueAt := s.timerAt
		s.runAfter(dueAt-s.now, func() { s.execute(func() { s.fireTimer(dueAt) }) })
	}
}

func (s *server) fireTimer(dueAt time.Duration) {
	if dueAt != s.timerAt {
		return
	}
	for _, d := range s.downloads {
		if byteCount := d.receivedBytes; byteCount > 0 {
			d.receivedBytes = 0
			s.handleEvent(swarm.BytesReceived{Peer: d.ends[1].Name, ByteCount: byteCount})
		}
	}
	s.timerAt = 0
	s.handleEvent(swarm.TimerFired{})
}

func (s *server) sendMessage(action swarm.SendMessage) {
	if action.Message != s.lastMessage {
		s.lastMessage, s.lastMessageBytes = action.Message, s.options.PieceScale*proto.Size(action.Message)
	}
	s.controlByteCount += s.lastMessageBytes
	s.openSession(action.Peer).send(s, envelope{messageBytes: s.lastMessageBytes, message: action.Message})
}

func (s *server) disconnectPeer(peer *server) {
	if session := s.sessions[peer.Name]; session != nil {
		session.close(s.shard)
	}
	for _, d := range s.downloads {
		if d.ends[1] == peer {
			d.close(s.shard)
		}
	}
}

func (s *server) openSession(peerName string) *connection {
	var delay time.Duration
	if session := s.sessions[peerName]; session != nil {
		if !session.isClosed {
			return session
		}
		delay = redialDelay
	}
	var session *connection
	peer := s.serversByName[peerName]
	session = s.dial(peer, delay, func(end int) {
		if notified := session.ends[end]; end == 0 || session.isEstablished || session.streams[1].sentCount > 0 {
			notified.execute(func() { notified.handleEvent(swarm.PeerDisconnected{Peer: session.ends[1-end].Name}) })
		}
	})
	s.sessions[peerName] = session
	session.runExclusively(s.shard, func() {
		// A peer in another shard may have dialled at the same time. It keeps its session, and so the order of its messages.
		hasDialled := peer.shard != s.shard && peer.sessions[s.Name] != nil && !peer.sessions[s.Name].isClosed
		if peer.node != nil && !hasDialled && (s.isDropped == nil || !s.isDropped(session, handshakeBytes)) {
			peer.sessions[s.Name] = session
		}
	})
	return session
}
