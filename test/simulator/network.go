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
	shard         *shard // of its sending end
	bitsPerSecond float64
	share         float64 // of bitsPerSecond; 0 drops every packet
	delay         time.Duration
	busyUntil     time.Duration
	payloadBytes  int64

	isPolicer bool // drops instead of queueing, so a receiver sees no delay
	competingLoad
	impairment
}

func (l *link) getSpareRate() float64 { return l.bitsPerSecond * l.share * (1 - l.streamShare) }

func (l *link) getQueueDelay(now time.Duration) time.Duration { return max(l.busyUntil-now, 0) }

// A duplex is both directions of a link. For a port or an uplink, in is toward the servers.
type duplex struct{ in, out *link }

func newDuplex(owner *shard, bitsPerSecond float64, delay time.Duration) duplex {
	return duplex{
		in:  &link{shard: owner, bitsPerSecond: bitsPerSecond, share: 1, delay: delay},
		out: &link{shard: owner, bitsPerSecond: bitsPerSecond, share: 1, delay: delay},
	}
}

func (d duplex) setShare(share float64) { d.in.share, d.out.share = share, share }

// A rack is the servers behind one uplink. A core has no uplink.
type rack struct {
	name   string
	site   *site
	shard  *shard
	uplink duplex
	pool   *link // shared by everything that its servers send, or nil
}

type site struct {
	name    string
	shard   *shard // of its core and its outgoing links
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
	if s.Topology.HostPairShare == 0 {
		return nil
	}
	stored, _ := s.pairLimits.LoadOrStore([2]*server{s, receiver}, &link{
		shard: receiver.shard, bitsPerSecond: s.Topology.HostPairShare * float64(s.Topology.UplinkRate), share: 1, isPolicer: !s.options.HasPairQueues,
	})
	limit, _ := stored.(*link)
	return limit
}
