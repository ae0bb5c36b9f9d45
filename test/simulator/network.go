package simulator

import (
	"slices"
	"time"
)

const (
	// wireOverhead converts payload bytes to bytes on a link with a 1500-byte MTU.
	wireOverhead = 1.047
	// messageOverhead is the headers of a small TLS record and its acknowledgement.
	messageOverhead = 160
	// hopDelay is the latency of a server's port, its process included.
	hopDelay = 100 * time.Microsecond

	// A packet that meets a full queue is lost with lossProbability. The loss of
	// a small message costs one retransmissionTimeout.
	lossProbability       = 0.01
	retransmissionTimeout = 200 * time.Millisecond
	// connectionTimeout is how long a packet is retransmitted over a cut link.
	connectionTimeout = 4 * time.Second
)

// A link is one direction of a port, uplink or site link: a FIFO queue.
type link struct {
	bitsPerSecond float64
	share         float64 // of bitsPerSecond; 0 drops every packet
	delay         time.Duration
	busyUntil     time.Duration
	payloadBytes  int64

	isPolicer bool // drops instead of queueing, so a receiver sees no delay
	competingLoad
}

func (l *link) getSpareRate() float64 { return l.bitsPerSecond * l.share * (1 - l.streamShare) }

func (l *link) getQueueDelay(now time.Duration) time.Duration { return max(l.busyUntil-now, 0) }

// A duplex is both directions of a link. For a port or an uplink, in is toward the servers.
type duplex struct{ in, out *link }

func newDuplex(bitsPerSecond float64, delay time.Duration) duplex {
	return duplex{
		in:  &link{bitsPerSecond: bitsPerSecond, share: 1, delay: delay},
		out: &link{bitsPerSecond: bitsPerSecond, share: 1, delay: delay},
	}
}

func (d duplex) setShare(share float64) { d.in.share, d.out.share = share, share }

// A rack is the servers behind one uplink. A core has no uplink.
type rack struct {
	name   string
	site   *site
	uplink duplex
	pool   *link // shared by everything that its servers send, or nil
}

type site struct {
	name    string
	ingress []*link
	routes  map[*site][]*link // static shortest paths
}

// buildRoutes extends each site's direct links to shortest paths.
func buildRoutes(sites []*site) {
	for range sites {
		for _, from := range sites {
			for _, via := range sites {
				for _, to := range sites {
					first, second, current := from.routes[via], via.routes[to], from.routes[to]
					if from != to && first != nil && second != nil && (current == nil || len(first)+len(second) < len(current)) {
						from.routes[to] = slices.Concat(first, second)
					}
				}
			}
		}
	}
}

func findPath(from, to *server) []*link {
	path := []*link{from.port.out, from.rack.pool}
	if from.rack != to.rack {
		path = append(path, from.rack.uplink.out)
		path = append(path, from.rack.site.routes[to.rack.site]...)
		path = append(path, from.getPairLimit(to), to.rack.uplink.in)
	}
	return slices.DeleteFunc(append(path, to.port.in), func(l *link) bool { return l == nil })
}

// getPairLimit returns the link that limits what s sends to receiver, or nil.
func (s *server) getPairLimit(receiver *server) *link {
	pair := [2]*server{s, receiver}
	if s.Topology.HostPairShare > 0 && s.pairLimits[pair] == nil {
		s.pairLimits[pair] = &link{bitsPerSecond: s.Topology.HostPairShare * float64(s.Topology.UplinkRate), share: 1, isPolicer: !s.options.HasPairQueues}
	}
	return s.pairLimits[pair]
}

// A packet is a message or a segment of a piece, on its way along a path.
type packet struct {
	path      []*link
	byteCount int
	isMessage bool
	onArrival func(*packet)
	onTimeout func()

	isCongested bool
	queueDelay  time.Duration // of a segment, times queueScale
	stalledFor  time.Duration
}

func (s *simulation) forwardPacket(p *packet) {
	if len(p.path) == 0 {
		p.onArrival(p)
		return
	}
	l := p.path[0]
	if l.share == 0 {
		if p.stalledFor += retransmissionTimeout; p.stalledFor > connectionTimeout {
			p.onTimeout()
		} else {
			s.runAfter(retransmissionTimeout, func() { s.forwardPacket(p) })
		}
		return
	}
	wireBytes, delay := float64(p.byteCount)*wireOverhead, l.delay
	if p.isMessage {
		wireBytes, delay = wireBytes+messageOverhead, delay+l.competingDelay
	} else if !l.isPolicer {
		delay += queueScale * l.competingDelay
		p.queueDelay += l.getQueueDelay(s.now) + queueScale*l.competingDelay
	}
	if l.getQueueDelay(s.now) > s.Topology.Queue.Duration {
		p.isCongested = true
		if p.isMessage && s.random.Float64() < lossProbability {
			delay += retransmissionTimeout
		}
	}
	l.busyUntil = max(l.busyUntil, s.now) + time.Duration(8*wireBytes/l.getSpareRate()*float64(time.Second))
	l.payloadBytes += int64(p.byteCount)
	p.path = p.path[1:]
	s.runAfter(l.busyUntil-s.now+delay, func() { s.forwardPacket(p) })
}
