package simulator

import (
	"cmp"
	"math"
	"slices"
	"time"

	"rackswarm/internal/core/swarm"
	"rackswarm/internal/core/swarm/tuning"
)

const (
	frameHeaderBytes = 20
	// A segment occupies the slowest link of its path for segmentDuration.
	segmentDuration = 3 * time.Millisecond
	minSegmentBytes = 1448
	// A receive window divides a scaled piece into at most scaledBurstCount segments.
	scaledBurstCount = 32
	// The congestion window counts segments, and follows CUBIC's decrease.
	initialWindow  = 2
	windowDecrease = 0.7
	minWindow      = 0.05 // below 1, the one segment in flight is shorter
	// queueScale enlarges the queue budgets, since a segment is about that many times
	// longer than a real burst. Receivers report their queueing delay divided by it.
	queueScale = 10
	// minQueueBudgetBytes is the least receive window: two real segments.
	minQueueBudgetBytes = 2 * minSegmentBytes
	// minDistantRoundTrip is the round trip from which a receive window needs a gain to grow.
	minDistantRoundTrip = 10 * time.Millisecond
	// abandonTimeout closes a connection on which every request is cancelled.
	abandonTimeout = 1500 * time.Millisecond
)

// A download is a data connection: pipelined requests from the dialler, and
// pieces from the acceptor in request order, under a congestion window and,
// between racks, a receive window.
type download struct {
	*connection

	requests      []*request // unanswered
	unsent        []*request // received by the source, and not yet sent whole
	receivedBytes int        // since the last BytesReceived

	window      float64
	inFlight    int
	decreasedAt time.Duration // zero during slow start

	bitsPerSecond      float64 // of the slowest link, as of rateVersion
	rateVersion        int
	baseRoundTrip      time.Duration
	isInRack           bool
	budgetBytes        int // sum of the queue budgets of requests
	requestWindowBytes int // what one request within a rack may have in flight, or zero without a limit
	inFlightBytes      int
	transitBytes       int // the part of the receive window that covers the round trip without queues
}

// A segment is a part of one response.
type segment struct {
	download      *download
	request       *request
	sentAt        time.Duration
	inFlightBytes int // of the connection when the segment was sent, itself included
}

type request struct {
	swarm.FetchPiece

	outcome       swarm.Outcome
	payloadBytes  int
	burstBytes    int // the segment size that any receive window admits
	sentBytes     int
	receivedBytes int
	isCancelled   bool
}

// isAnswered reads payloadBytes only after the first segment, since the source's shard writes it until then.
func (r *request) isAnswered() bool {
	return r.receivedBytes > 0 && r.receivedBytes == frameHeaderBytes+r.payloadBytes
}

func (s *server) openDownload(source *server) *download {
	if index := slices.IndexFunc(s.downloads, func(d *download) bool { return d.ends[1] == source && !d.isClosed }); index >= 0 {
		return s.downloads[index]
	}
	d, node := &download{window: initialWindow, isInRack: source.rack == s.rack}, s.node
	d.connection = s.dial(source, 0, func(end int) {
		if end != 0 {
			return
		}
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
	for _, l := range d.paths[0] {
		d.baseRoundTrip += 2 * l.delay
	}
	if s.options.PieceScale > 1 { // MinRequestCount scaled pieces may be far more than a real node requests
		d.requestWindowBytes = int(s.options.Tuning.MaxRequestedBytes) / s.options.Tuning.MinRequestCount
	}
	s.downloads = append(s.downloads, d)
	return d
}

func (d *download) requestPiece(action swarm.FetchPiece) {
	r := &request{FetchPiece: action}
	d.ends[0].jitterTolerance = action.JitterTolerance
	d.requests = append(d.requests, r)
	d.addBudget(r.QueueBudgetBytes)
	c := d.ends[0].findShared(r.Content)
	hasBase := c != nil && d.ends[0].hasBase(c)
	d.send(d.ends[0], envelope{messageBytes: frameHeaderBytes, deliver: func() {
		r.outcome, r.payloadBytes = d.ends[1].readPiece(r.Transfer, hasBase)
		if d.simulation.options.PieceScale > 1 {
			r.burstBytes = frameHeaderBytes + r.payloadBytes/scaledBurstCount
		}
		d.countCrossSiteBytes(1, r)
		d.unsent = append(d.unsent, r)
		d.sendSegments()
	}})
}

func (d *download) countCrossSiteBytes(end int, r *request) {
	if !d.isInRack && d.ends[0].rack.site != d.ends[1].rack.site {
		d.ends[end].crossSiteBytes += int64(r.payloadBytes)
	}
}

func (d *download) addBudget(byteCount int) {
	if byteCount != 0 {
		d.runExclusively(d.shards[0], func() { d.budgetBytes += byteCount })
	}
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
	d.send(d.ends[0], envelope{messageBytes: frameHeaderBytes, deliver: func() {
		if r.sentBytes == 0 {
			r.payloadBytes = 0
		}
	}})
	d.shards[0].runAfter(abandonTimeout, func() {
		if slices.Contains(d.requests, r) && !slices.ContainsFunc(d.requests, func(other *request) bool { return !other.isCancelled }) {
			d.close(d.shards[0])
		}
	})
	return true
}

func (d *download) hasCongestionRoom() bool { return d.inFlight < max(int(d.window), 1) }

// computeReceiveWindow returns the bytes that may be in flight.
func (d *download) computeReceiveWindow() int {
	if d.isInRack {
		return cmp.Or(len(d.requests)*d.requestWindowBytes, math.MaxInt)
	}
	return d.transitBytes + queueScale*max(d.budgetBytes, minQueueBudgetBytes)
}

func (d *download) computeSegmentBytes() int {
	if d.rateVersion != d.simulation.rateVersion {
		d.rateVersion, d.bitsPerSecond = d.simulation.rateVersion, d.paths[1][0].bitsPerSecond
		for _, l := range d.paths[1] {
			d.bitsPerSecond = min(d.bitsPerSecond, l.getSpareRate())
		}
	}
	return max(int(min(d.window, 1)*d.bitsPerSecond/8*segmentDuration.Seconds()), minSegmentBytes)
}

func (d *download) sendSegments() {
	for receiveWindow := d.computeReceiveWindow(); !d.isClosed && len(d.unsent) > 0 && d.hasCongestionRoom(); {
		r := d.unsent[0]
		byteCount := min(frameHeaderBytes+r.payloadBytes-r.sentBytes, d.computeSegmentBytes(), max(receiveWindow/2, r.burstBytes))
		isStalled := d.ends[1].misbehavior == misbehaviorStall && r.sentBytes+byteCount > r.payloadBytes/2
		if isStalled || (d.inFlight > 0 && d.inFlightBytes+byteCount/2 > receiveWindow) {
			return
		}
		if r.sentBytes += byteCount; r.sentBytes == frameHeaderBytes+r.payloadBytes {
			d.unsent = slices.Delete(d.unsent, 0, 1)
		}
		d.inFlight, d.inFlightBytes = d.inFlight+1, d.inFlightBytes+byteCount
		p := d.newPacket(packetSegment, 1, byteCount)
		p.segment = segment{download: d, request: r, sentAt: p.shard.now, inFlightBytes: d.inFlightBytes}
		p.enterLink()
	}
}

func (d *download) receiveSegment(arrived *packet) {
	if d.isClosed {
		return
	}
	// A receive window covers the queues of the reverse path, so between racks they cost no rate.
	now, delay := arrived.shard.now, d.baseRoundTrip/2
	if !arrived.request.IsCrossRack {
		for _, l := range d.paths[0] {
			delay += l.getQueueDelay(now)
		}
	}
	queueDelay := d.computePerceivedQueue(arrived)
	arrived.kind, arrived.senderEnd, arrived.queueDelay = packetAcknowledgement, 0, queueDelay
	arrived.moveToShard(d.shards[1], now+delay)

	d.receivedBytes += arrived.byteCount
	arrived.request.receivedBytes += arrived.byteCount
	for len(d.requests) > 0 && d.requests[0].isAnswered() {
		answered := d.requests[0]
		d.requests = slices.Delete(d.requests, 0, 1)
		d.countCrossSiteBytes(0, answered)
		d.addBudget(-answered.QueueBudgetBytes)
		if !answered.isCancelled {
			d.ends[0].decodePiece(answered, queueDelay/queueScale)
		}
	}
}

// decodePiece finishes the fetch of r, once an import has had its turn in the decoder.
func (s *server) decodePiece(r *request, queueDelay time.Duration) {
	event := swarm.FetchFinished{Transfer: r.Transfer, Outcome: r.outcome, WireBytes: r.payloadBytes, QueueDelay: queueDelay}
	c, node := s.findShared(r.Content), s.node
	if c == nil || !r.IsCrossRack || s.options.DecodeBytesPerSecond == 0 {
		s.finishFetch(event)
		return
	}
	s.decoderBusyUntil = max(s.decoderBusyUntil, s.now) + tuning.ScaleDuration(time.Second, float64(c.pieceBytes)/s.options.DecodeBytesPerSecond)
	s.runAfter(s.decoderBusyUntil-s.now, func() {
		if s.node == node {
			s.execute(func() { s.finishFetch(event) })
		}
	})
}

func (d *download) acknowledgeSegment(acknowledged *packet) {
	now := acknowledged.shard.now
	switch {
	case acknowledged.isCongested && acknowledged.sentAt > d.decreasedAt:
		d.window, d.decreasedAt = max(d.window*windowDecrease, minWindow), now
	case acknowledged.isCongested || d.hasCongestionRoom():
	case d.decreasedAt == 0:
		d.window++
	default:
		d.window += min(1/d.window, d.window)
	}
	roundTrip, transitTime := now-acknowledged.sentAt, float64(d.baseRoundTrip)
	if d.baseRoundTrip >= minDistantRoundTrip { // the window doubles while the segments meet no queue
		gain := max(2-float64(acknowledged.queueDelay)/float64(queueScale*d.simulation.options.Tuning.QueueDelayTarget), 1)
		transitTime = gain * float64(max(roundTrip-acknowledged.queueDelay, 0))
	}
	d.transitBytes = int(float64(acknowledged.inFlightBytes) * transitTime / float64(roundTrip))
	d.inFlight, d.inFlightBytes = d.inFlight-1, d.inFlightBytes-acknowledged.byteCount
	acknowledged.releasePacket()
	d.sendSegments()
}
