package simulator

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/swarmpb"
)

// A TCP and TLS handshake is handshakeFlightCount flights of handshakeBytes each.
const (
	handshakeFlightCount = 4
	handshakeBytes       = 900
)

// A connection delivers small messages in order, in both directions, after a handshake.
// Its ends may be in different shards, so isEstablished and isClosed change only in runExclusively.
type connection struct {
	simulation *simulation

	ends          [2]*server // the dialler, then the acceptor
	shards        [2]*shard  // of each end
	isEstablished bool
	isClosed      bool
	paths         [2][]*link // from each end
	streams       [2]stream  // from each end
	onClose       func(end int)
}

// A stream is one direction of a connection.
type stream struct {
	sentCount, deliveredCount int
	unsent                    []envelope // until the connection is established
	reordered                 []envelope // that have arrived before an earlier message
}

// An envelope is a control message, or a callback for the receiving process.
type envelope struct {
	sequence     int
	messageBytes int
	message      *swarmpb.Message
	deliver      func()
}

// dial opens a connection after delay. Each end calls onClose with its index.
func (s *server) dial(acceptor *server, delay time.Duration, onClose func(end int)) *connection {
	c := &connection{
		simulation: s.simulation, ends: [2]*server{s, acceptor}, shards: [2]*shard{s.shard, acceptor.shard}, onClose: onClose,
		paths: [2][]*link{findPath(s, acceptor), findPath(acceptor, s)},
	}
	s.addConnection(c)
	c.runExclusively(s.shard, func() { acceptor.addConnection(c) })
	s.runAfter(delay, func() { c.sendHandshake(0) })
	s.runAfter(delay+connectionTimeout, func() {
		if !c.isEstablished {
			c.close(s.shard)
		}
	})
	return c
}

// runExclusively runs callback once it may access both ends. caller is the running shard.
func (c *connection) runExclusively(caller *shard, callback func()) {
	caller.runExclusively(c.shards[0], c.shards[1], callback)
}

func (c *connection) sendHandshake(flightIndex int) {
	if flightIndex < handshakeFlightCount {
		c.transmitEnvelope(packetHandshake, flightIndex%2, envelope{messageBytes: handshakeBytes, deliver: func() { c.sendHandshake(flightIndex + 1) }})
		return
	}
	c.runExclusively(c.shards[flightIndex%2], func() {
		c.isEstablished = true
		for end := range c.streams {
			for _, queued := range c.streams[end].unsent {
				c.transmitEnvelope(packetMessage, end, queued)
			}
			c.streams[end].unsent = nil
		}
	})
}

// A packetFilter reports whether the network drops a packet of byteCount bytes on c.
type packetFilter func(c *connection, byteCount int) bool

func (c *connection) send(sender *server, sent envelope) {
	end := 0
	if sender == c.ends[1] {
		end = 1
	}
	outgoing := &c.streams[end]
	sent.sequence = outgoing.sentCount
	if outgoing.sentCount++; c.isEstablished {
		c.transmitEnvelope(packetMessage, end, sent)
	} else {
		outgoing.unsent = append(outgoing.unsent, sent)
	}
}

func (c *connection) transmitEnvelope(kind packetKind, end int, sent envelope) {
	p := c.newPacket(kind, end, sent.messageBytes)
	p.envelope = sent
	p.enterLink()
}

func (c *connection) receiveMessage(arrived *packet) {
	received, end, kind := arrived.envelope, arrived.senderEnd, arrived.kind
	arrived.releasePacket()
	switch incoming := &c.streams[end]; {
	case c.isClosed:
	case kind == packetHandshake:
		received.deliver()
	case received.sequence > incoming.deliveredCount:
		index, _ := slices.BinarySearchFunc(incoming.reordered, received.sequence, func(other envelope, sequence int) int { return other.sequence - sequence })
		incoming.reordered = slices.Insert(incoming.reordered, index, received)
	default:
		c.deliverEnvelope(end, received)
		for len(incoming.reordered) > 0 && incoming.reordered[0].sequence == incoming.deliveredCount {
			received, incoming.reordered = incoming.reordered[0], incoming.reordered[1:]
			c.deliverEnvelope(end, received)
		}
	}
}

func (c *connection) deliverEnvelope(senderEnd uint8, received envelope) {
	if c.streams[senderEnd].deliveredCount++; received.message == nil {
		received.deliver()
		return
	}
	receiver := c.ends[1-senderEnd]
	receiver.controlByteCount += received.messageBytes
	receiver.handleEvent(swarm.MessageReceived{Peer: c.ends[senderEnd].Name, Message: received.message})
}

// close ends c. caller is the running shard.
func (c *connection) close(caller *shard) {
	c.runExclusively(caller, func() {
		if !c.isClosed {
			c.isClosed = true
			for end, owner := range c.shards {
				owner.runAfter(hopDelay, func() { c.onClose(end) })
			}
		}
	})
}
