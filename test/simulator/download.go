package simulator

import (
	"slices"
	"time"

	"rackswarm/internal/core/swarm"
)

const (
	frameHeaderBytes = 20
	// A segment occupies the slowest link of its path for segmentDuration.
	segmentDuration = 3 * time.Millisecond
	minSegmentBytes = 1448
	// The congestion window counts segments, and follows CUBIC's decrease.
	initialWindow  = 2
	windowDecrease = 0.7
	minWindow      = 0.05 // below 1, the one segment in flight is shorter
	// abandonTimeout closes a connection on which every request is cancelled.
	abandonTimeout = 1500 * time.Millisecond
)

// A download is a data connection: pipelined requests from the dialler, and
// pieces from the acceptor in request order, under a congestion window.
type download struct {
	*connection

	requests      []*request // unanswered
	unsent        []*request // received by the source, and not yet sent whole
	receivedBytes int        // since the last BytesReceived

	window      float64
	inFlight    int
	decreasedAt time.Duration // zero during slow start
}

type request struct {
	swarm.Transfer

	outcome       swarm.Outcome
	payloadBytes  int
	sentBytes     int
	receivedBytes int
	isCancelled   bool
}

func (s *server) openDownload(source *server) *download {
	if index := slices.IndexFunc(s.downloads, func(d *download) bool { return d.ends[1] == source && !d.isClosed }); index >= 0 {
		return s.downloads[index]
	}
	d, node := &download{window: initialWindow}, s.node
	d.connection = s.dial(s, source, 0, func() {
		s.execute(func() {
			s.downloads = slices.DeleteFunc(s.downloads, func(other *download) bool { return other == d })
			for _, r := range d.requests {
				if !r.isCancelled && s.node == node {
					r.isCancelled = true
					s.finishFetch(swarm.FetchFinished{Transfer: r.Transfer, Outcome: swarm.OutcomeUnreachable})
				}
			}
		})
	})
	s.downloads = append(s.downloads, d)
	return d
}

func (d *download) requestPiece(transfer swarm.Transfer) {
	r := &request{Transfer: transfer}
	d.requests = append(d.requests, r)
	d.send(d.ends[0], frameHeaderBytes, func() {
		r.outcome, r.payloadBytes = d.ends[1].readPiece(transfer, d.ends[0])
		d.unsent = append(d.unsent, r)
		d.sendSegments()
	})
}

// cancelRequest reports whether it found transfer. A piece that the source has
// started on is still sent.
func (d *download) cancelRequest(transfer swarm.Transfer) bool {
	index := slices.IndexFunc(d.requests, func(r *request) bool { return r.Transfer == transfer && !r.isCancelled })
	if index < 0 {
		return false
	}
	r := d.requests[index]
	r.isCancelled = true
	d.send(d.ends[0], frameHeaderBytes, func() {
		if r.sentBytes == 0 {
			r.payloadBytes = 0
		}
	})
	d.runAfter(abandonTimeout, func() {
		if slices.Contains(d.requests, r) && !slices.ContainsFunc(d.requests, func(other *request) bool { return !other.isCancelled }) {
			d.close()
		}
	})
	return true
}

func (d *download) hasRoom() bool { return d.inFlight < max(int(d.window), 1) }

func (d *download) computeSegmentBytes() int {
	bitsPerSecond := d.paths[1][0].bitsPerSecond
	for _, l := range d.paths[1] {
		bitsPerSecond = min(bitsPerSecond, l.bitsPerSecond*l.share)
	}
	return max(int(min(d.window, 1)*bitsPerSecond/8*segmentDuration.Seconds()), minSegmentBytes)
}

func (d *download) sendSegments() {
	for !d.isClosed && len(d.unsent) > 0 && d.hasRoom() {
		r, sentAt := d.unsent[0], d.now
		byteCount := min(frameHeaderBytes+r.payloadBytes-r.sentBytes, d.computeSegmentBytes())
		if d.ends[1].misbehavior == misbehaviorStall && r.sentBytes+byteCount > r.payloadBytes/2 {
			return
		}
		if r.sentBytes += byteCount; r.sentBytes == frameHeaderBytes+r.payloadBytes {
			d.unsent = d.unsent[1:]
		}
		d.inFlight++
		d.forwardPacket(&packet{path: d.paths[1], byteCount: byteCount, onTimeout: d.close, onArrival: func(isCongested bool) {
			d.ends[0].execute(func() { d.receiveSegment(r, byteCount, isCongested, sentAt) })
		}})
	}
}

func (d *download) receiveSegment(r *request, byteCount int, isCongested bool, sentAt time.Duration) {
	if d.isClosed {
		return
	}
	// The acknowledgement waits in the queues of the reverse path.
	var delay time.Duration
	for _, l := range d.paths[0] {
		delay += l.delay + max(l.busyUntil-d.now, 0)
	}
	d.runAfter(delay, func() { d.ends[1].execute(func() { d.acknowledgeSegment(isCongested, sentAt) }) })

	d.receivedBytes += byteCount
	r.receivedBytes += byteCount
	for len(d.requests) > 0 && d.requests[0].receivedBytes == frameHeaderBytes+d.requests[0].payloadBytes {
		answered := d.requests[0]
		d.requests = d.requests[1:]
		if !answered.isCancelled {
			d.ends[0].finishFetch(swarm.FetchFinished{Transfer: answered.Transfer, Outcome: answered.outcome, WireBytes: answered.payloadBytes})
		}
	}
}

func (d *download) acknowledgeSegment(isCongested bool, sentAt time.Duration) {
	switch {
	case isCongested && sentAt > d.decreasedAt:
		d.window, d.decreasedAt = max(d.window*windowDecrease, minWindow), d.now
	case isCongested || d.hasRoom():
	case d.decreasedAt == 0:
		d.window++
	default:
		d.window += min(1/d.window, d.window)
	}
	d.inFlight--
	d.sendSegments()
}
