package simulator

import "time"

// maxFreePacketCount bounds the free list of a shard that receives more packets than it sends.
const maxFreePacketCount = 4096

// A packet is a message, or a segment of a piece and then its acknowledgement, on its way along a path.
type packet struct {
	shard       *shard // that fires its timer
	path        []*link
	byteCount   int
	queueDelay  time.Duration // of a segment, times queueScale
	jitter      time.Duration
	maxDelay    time.Duration // of a queue that is not congested
	kind        packetKind
	senderEnd   uint8
	isCongested bool

	connection *connection
	stalledFor time.Duration
	envelope
	segment
}

type packetKind uint8

const (
	packetHandshake packetKind = iota
	packetMessage
	packetSegment
	packetAcknowledgement
)

// newPacket returns a packet from end. Its path is a cut link if the packet filter drops it.
func (c *connection) newPacket(kind packetKind, end, byteCount int) (p *packet) {
	sender := c.shards[end]
	if last := len(sender.freePackets) - 1; last >= 0 {
		p, sender.freePackets = sender.freePackets[last], sender.freePackets[:last]
	} else {
		p = &packet{}
	}
	p.shard, p.connection, p.path, p.maxDelay = sender, c, c.paths[end], c.simulation.Topology.Queue.Duration
	p.kind, p.senderEnd, p.byteCount, p.queueDelay, p.stalledFor, p.isCongested = kind, uint8(end), byteCount, 0, 0, false
	p.jitter = 0
	if isDropped := c.simulation.isDropped; isDropped != nil && isDropped(c, byteCount) {
		p.path = []*link{{shard: sender}}
	}
	return p
}

// releasePacket makes p available for reuse.
func (p *packet) releasePacket() {
	if len(p.shard.freePackets) < maxFreePacketCount {
		p.shard.freePackets = append(p.shard.freePackets, p)
	}
}

func (p *packet) moveToShard(receiver *shard, dueAt time.Duration) {
	sender := p.shard
	p.shard = receiver
	sender.sendTimer(receiver, dueAt, p)
}

func (p *packet) handleTimer() {
	if len(p.path) > 0 {
		p.enterLink()
		return
	}
	switch receiver := p.connection.ends[1-p.senderEnd]; {
	case receiver.isPaused:
		receiver.execute(p.handleTimer)
	case receiver.node == nil && p.kind <= packetMessage:
		p.connection.close(p.shard)
	case receiver.node == nil:
	case p.kind == packetSegment:
		p.download.receiveSegment(p)
	case p.kind == packetAcknowledgement:
		p.download.acknowledgeSegment(p)
	default:
		p.connection.receiveMessage(p)
	}
}

// enterLink queues p at the first link of its remaining path.
func (p *packet) enterLink() {
	l, now := p.path[0], p.shard.now
	if l.share == 0 {
		if p.stalledFor += retransmissionTimeout; p.stalledFor > connectionTimeout {
			p.connection.close(p.shard)
		} else {
			p.shard.addTimer(now+retransmissionTimeout, p)
		}
		return
	}
	wireBytes, delay, isMessage := float64(p.byteCount)*wireOverhead/(1-l.lossShare), l.delay+p.applyImpairment(l), p.kind != packetSegment
	if isMessage {
		wireBytes, delay = wireBytes+messageOverhead, delay+l.competingDelay
	} else if !l.isPolicer {
		delay += queueScale * l.competingDelay
		p.queueDelay += l.getQueueDelay(now) + queueScale*l.competingDelay
	}
	if l.getQueueDelay(now) > p.maxDelay {
		p.isCongested = true
		if isMessage && p.shard.random.Float64() < lossProbability {
			delay += retransmissionTimeout
		}
	}
	l.busyUntil = max(l.busyUntil, now) + time.Duration(8*wireBytes/l.getSpareRate()*float64(time.Second))
	l.payloadBytes += int64(p.byteCount)
	next := p.shard // the last link is a port, which shares the shard of its server
	if p.path = p.path[1:]; len(p.path) > 0 {
		next = p.path[0].shard
	}
	p.moveToShard(next, l.busyUntil+delay)
}
