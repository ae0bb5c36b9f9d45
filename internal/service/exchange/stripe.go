package exchange

import (
	"context"
	"time"

	"rackswarm/internal/core/flowcontrol"
)

// rackLimitDuration is how long after an import has waited for its rack no stripe counts as a limit.
const rackLimitDuration = 500 * time.Millisecond

// stripeKey identifies a data connection in one direction. Where loss, a policer or the
// socket buffers limit one connection, the requests to a peer spread over several, called stripes.
type stripeKey struct {
	peer  string
	index int
}

// peerPath is what the downloaders of one peer share. It is guarded by Exchange.mutex.
type peerPath struct {
	prober          prober
	stripes         flowcontrol.StripeController
	receivedBytes   int64 // of fetches with a queue budget
	downloaderCount int
}

// The functions of this file are called under Exchange.mutex.

// selectStripe returns the stripe to peer that has the fewest unanswered requests, and dials it
// if needed. The lowest index wins a tie, so the low stripes keep their congestion windows.
func (e *Exchange) selectStripe(now time.Time, peer string) *downloader {
	path := e.paths[peer]
	if path == nil {
		path = new(peerPath)
		e.paths[peer] = path
	}
	path.stripes.UpdateStripeCount(now, e.ensureSite(peer), e.measureStripeUsage(peer, path))
	var leastLoaded *downloader
	for index := range path.stripes.GetStripeCount() {
		switch d := e.downloaders[stripeKey{peer, index}]; {
		case d == nil:
			return e.startDownloader(stripeKey{peer, index}, path)
		case d.countUnanswered() == 0:
			return d
		case leastLoaded == nil || d.countUnanswered() < leastLoaded.countUnanswered():
			leastLoaded = d
		}
	}
	return leastLoaded
}

// bypassQueue returns d, or the last stripe if fetch would wait there behind many pieces of a far larger content.
// Those leases would run out before the hashes or the manifest that the next ones need had arrived.
func (d *downloader) bypassQueue(fetch *fetch) *downloader {
	const minQueueLength, minSizeRatio = 16, 100
	if len(d.sent) < minQueueLength || d.sent[0].content.sizeBytes < minSizeRatio*fetch.content.sizeBytes {
		return d
	}
	key := stripeKey{d.peer, flowcontrol.MaxStripeCount - 1}
	if last := d.exchange.downloaders[key]; last != nil {
		return last
	}
	return d.exchange.startDownloader(key, d.path)
}

// ensureSite returns the state that peer shares with the others in its site.
func (e *Exchange) ensureSite(peer string) *flowcontrol.Site {
	member, _ := e.fleet.FindMember(peer)
	if e.sites[member.Site] == nil {
		e.sites[member.Site] = new(flowcontrol.Site)
	}
	return e.sites[member.Site]
}

func (e *Exchange) measureStripeUsage(peer string, path *peerPath) flowcontrol.StripeUsage {
	usage := flowcontrol.StripeUsage{ReceivedBytes: path.receivedBytes, BaseRoundTrip: path.prober.GetDelay().BaseRoundTrip}
	isRackTheLimit := time.Since(e.unforwarded.fullAt) < rackLimitDuration
	for index := range path.stripes.GetStripeCount() {
		if d := e.downloaders[stripeKey{peer, index}]; d != nil && d.countUnanswered() > 0 {
			usage.BusyCount++
			if d.window.IsSaturated() && !isRackTheLimit {
				usage.SaturatedCount++
			}
		}
	}
	return usage
}

func (e *Exchange) startDownloader(key stripeKey, path *peerPath) *downloader {
	ctx, cancel := context.WithCancel(e.lifetime)
	d := &downloader{exchange: e, stripeKey: key, path: path, cancel: cancel, outbox: newOutbox()}
	e.downloaders[key] = d
	path.downloaderCount++
	e.scheduleMaintenance()
	e.goroutines.Go(func() { d.runConnection(ctx) })
	return d
}

// removeDownloader closes the connection of d, and the peer's probe connection with its last stripe.
func (e *Exchange) removeDownloader(d *downloader) {
	delete(e.downloaders, d.stripeKey)
	d.cancel()
	if d.path.downloaderCount--; d.path.downloaderCount > 0 {
		return
	}
	delete(e.paths, d.peer)
	if cancel := d.path.prober.cancel; cancel != nil {
		cancel()
	}
}

func (d *downloader) countUnanswered() int { return len(d.sent) + len(d.waiting) }
