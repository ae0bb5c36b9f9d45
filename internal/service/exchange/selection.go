package exchange

import (
	"runtime"
	"syscall"
	"time"

	"rackswarm/internal/core/effort"
	"rackswarm/internal/format/codec/wavelet"
)

// This file selects the encoding of each request and response. Either end of a path simplifies
// it while that end limits the transfer. Its functions are called under Exchange.mutex.

const (
	// A receiver is the limit if its process uses saturatedCoreShare of its cores, or if it decodes saturatedDecoderCount
	// pieces at a time on average, because its disk is slow or other processes use its cores.
	saturatedCoreShare    = 0.85
	saturatedDecoderCount = 8

	// A node whose imports have recently exceeded effort.FastPathRate starts the next content at
	// effort.Fast. That peak rate keeps the share importRateDecay after each interval.
	importRateDecay = 0.99
	// The rate is a mean over importRatePeriod, so that a backlog of writes does not pass for a fast link.
	importRatePeriod = time.Second

	// A sender is the limit if its link to a peer spends stalledTimeShare of its time waiting for a frame while
	// further requests wait for a coder, and stalledIdleRatio times as long as without any request, which a cap causes.
	stalledTimeShare = 0.15
	stalledIdleRatio = 2
	// minStallTime exceeds the time to get a frame that is ready.
	minStallTime = 20 * time.Microsecond
)

// requestSelector selects the effort.Level of a content's imports. Rack peers forward what the importer received.
type requestSelector struct {
	effort.Controller

	startCPUTime, decodingTime   time.Duration // of the current interval
	receivedBytes, importedBytes int           // in the current interval, as transferred
	importRate                   float64       // bytes per second
	saturatedUntil               time.Time     // one interval after the last one in which the cores were the limit
}

// responseSelector selects the effort.Level of a content's pieces for one peer.
type responseSelector struct {
	effort.Controller

	times writerTimes // of the current interval
}

// writerTimes divides the time of a link's writer.
type writerTimes struct{ idle, stalled, writing, total time.Duration }

// selectRequestEncodings makes fetch, whose request has its kind, accept a delta against the closest
// base that this node has for the piece, and against the farthest for a sender that lacks that one.
func (e *Exchange) selectRequestEncodings(now time.Time, fetch *fetch) {
	request, level := &fetch.request, effort.Smallest
	if request.kind == kindRequestCrossRack {
		level = fetch.content.requests.SelectLevel(fetch.Piece)
	}
	request.encoding, request.payloadBytes, fetch.base = encodingRaw, 0, nil
	if level == effort.Raw || e.config.IsCompressionDisabled {
		return
	}
	if request.encoding = encodingPlain; wavelet.IsVectorized() { // Both variants are equally small.
		request.encoding |= encodingFastFlag
	}
	for base := range e.deltaBases[fetch.Content].iterateUsable(fetch.Piece) {
		switch {
		case request.kind == kindRequestInRack && now.Before(base.congestion.inRackPlainUntil):
			return
		case fetch.base == nil:
			request.encoding, fetch.base = base.encoding.withLevel(level), base
		default:
			request.payloadBytes = int(base.encoding) // See getFallbackEncoding.
		}
	}
}

// newRequestSelector returns the selector of a new content.
func (e *Exchange) newRequestSelector() requestSelector {
	if e.peakImportRate > effort.FastPathRate {
		return requestSelector{Controller: effort.NewController(effort.Fast)}
	}
	return requestSelector{}
}

// recordDecoding accounts for the stored piece of fetch.
func (e *Exchange) recordDecoding(fetch *fetch, response header) {
	s := &fetch.content.requests
	s.receivedBytes += response.payloadBytes
	if s.decodingTime += fetch.decodingTime; fetch.request.kind == kindRequestCrossRack {
		s.importedBytes += response.payloadBytes
	}
	if s.startCPUTime == 0 {
		s.startCPUTime = readProcessCPUTime()
	}
	piece := effort.Piece{Level: response.encoding.getLevel(), SizeBytes: fetch.sizeBytes, WireBytes: response.payloadBytes, CodingTime: fetch.decodingTime}
	if elapsed, isComplete := s.AddPiece(time.Now(), piece); isComplete {
		cpuTime := readProcessCPUTime()
		usedCoreCount := (cpuTime - s.startCPUTime).Seconds() / elapsed.Seconds()
		isSaturated := usedCoreCount > saturatedCoreShare*float64(runtime.GOMAXPROCS(0))
		if isSaturated {
			s.saturatedUntil = time.Now().Add(elapsed)
		}
		s.importRate += min(elapsed.Seconds()/importRatePeriod.Seconds(), 1) * (float64(s.importedBytes)/elapsed.Seconds() - s.importRate)
		e.peakImportRate = max(importRateDecay*e.peakImportRate, s.importRate)
		var spareShare float64
		if e.peakImportRate > effort.FastPathRate { // What rack peers forward has crossed the same uplink.
			spareShare = max(e.peakImportRate*elapsed.Seconds()/float64(s.receivedBytes)-1, 0)
		}
		s.AdjustLevel(isSaturated || s.decodingTime > saturatedDecoderCount*elapsed, spareShare)
		s.startCPUTime, s.decodingTime, s.receivedBytes, s.importedBytes = cpuTime, 0, 0, 0
	}
}

func readProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// selectResponseEncoding returns the encoding that answers request, and its base if that is a delta. It prefers a cached
// frame that is no larger than the path needs. Inside a rack any cached frame will do, so a rack encodes no piece again.
func (u *uploader) selectResponseEncoding(content *sharedContent, request header) (encoding, *deltaBase) {
	e := u.exchange
	switch {
	case request.encoding == encodingRaw || e.config.IsCompressionDisabled:
		return encodingRaw, nil
	case request.encoding == encodingPlain:
		return encodingPlain, nil
	}
	smallest, minCachedLevel, level := encodingPlain, effort.Smallest, effort.Fast
	var base *deltaBase
	for usable := range e.deltaBases[content.id].iterateUsable(request.key.index) {
		if request.acceptsEncoding(usable.encoding) {
			smallest, level, base = usable.encoding, request.encoding.getLevel(), usable
			minCachedLevel = level
			break
		}
	}
	level = max(level, content.ensureResponseSelector(u.peer).SelectLevel(request.key.index))
	maxCachedLevel := level
	if request.kind == kindRequestInRack {
		level, maxCachedLevel = max(level, min(content.requests.SelectLevel(request.key.index), effort.Fast)), effort.Raw
	}
	for cached := minCachedLevel; cached <= maxCachedLevel; cached++ {
		if e.cache.findPiece(cacheKey{request.key, smallest.withLevel(cached)}) != nil {
			return smallest.withLevel(cached), base
		}
	}
	return smallest.withLevel(level), base
}

// ensureResponseSelector returns the selector of peer. All are forgotten once the peers are too many to be connected.
func (c *sharedContent) ensureResponseSelector(peer string) *responseSelector {
	if c.responses[peer] == nil {
		if c.responses == nil || len(c.responses) >= defaultLimits.maxUploadLinks {
			c.responses = map[string]*responseSelector{}
		}
		c.responses[peer] = new(responseSelector)
	}
	return c.responses[peer]
}

// hasCoderBacklog reports whether requests of u wait for their turn to be encoded.
func (u *uploader) hasCoderBacklog() bool {
	slots := u.exchange.loadSlots
	return len(u.queue) >= cap(slots) || len(u.queue) > 0 && len(slots) == cap(slots)
}

// measureStall returns waitTime, for which the writer has just waited for a frame, if its
// socket has run out of data. It does not need Exchange.mutex.
func (u *uploader) measureStall(waitTime time.Duration) time.Duration {
	if waitTime < minStallTime || u.link.HasUnsentBytes() {
		return 0
	}
	return waitTime
}

// recordResponse accounts for a piece that has been sent. Its first upload is charged with its encoding.
func (u *uploader) recordResponse(piece *cachedPiece, wireBytes int, times writerTimes) {
	s := piece.shared.ensureResponseSelector(u.peer)
	if s.times.total == 0 { // The connection may have been idle since an earlier content.
		times.idle, times.total = 0, times.total-times.idle
	}
	s.times = writerTimes{s.times.idle + times.idle, s.times.stalled + times.stalled, s.times.writing + times.writing, s.times.total + times.total}
	sent := effort.Piece{Level: piece.encoding.getLevel(), SizeBytes: piece.sizeBytes, WireBytes: wireBytes, CodingTime: piece.encodingTime}
	piece.encodingTime = 0
	if _, isComplete := s.AddPiece(time.Now(), sent); isComplete {
		isStalled := s.times.stalled.Seconds() > stalledTimeShare*s.times.total.Seconds() && s.times.stalled > stalledIdleRatio*s.times.idle
		// Encoding also delays this node's own download, while that lacks cores and this path has spare capacity.
		delaysDownload := time.Now().Before(piece.shared.requests.saturatedUntil) && u.exchange.peakImportRate > effort.FastPathRate && 2*s.times.writing < s.times.total
		s.AdjustLevel(isStalled || delaysDownload, 0)
		s.times = writerTimes{}
	}
}
