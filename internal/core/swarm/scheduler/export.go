package scheduler

import "time"

const (
	// minFastRackRate, in bytes per second, is the capacity from which the bytes of a handshake do not matter to a rack.
	minFastRackRate = 250e6
	// spareRateShare is the share of its capacity below which an uplink is not what limits its transfers.
	spareRateShare = 0.7
)

// An export holds the measurements of the offers from one rack to one group of another site. Such offers
// mostly wait for their site link, so their number says little about the load of the rack.
type export struct {
	window

	completedCount int
}

// getExport returns nil unless r is in another site, and source is fast.
func (s *Scheduler) getExport(source *rack, r *receiver) *export {
	if r.exports == nil || !source.isFast() {
		return nil
	}
	if r.exports[source] == nil {
		r.exports[source] = &export{window: s.newWindow(0, s.Tuning.PathGain)}
	}
	return r.exports[source]
}

// recordExport accounts for the completed transfer t, if it is an offer.
func (s *Scheduler) recordExport(t *transfer, wireBytes float64, targetLatency time.Duration) {
	if t.source == nil {
		return
	}
	if e := s.getExport(t.source.rack, t.receiver); e != nil {
		e.completedCount++
		e.addCompletion(s.now, wireBytes, s.now.Sub(t.startedAt), targetLatency)
	}
}

// computeLoad returns the share of e's window, at its current rate, that transferCount offers fill.
func (e *export) computeLoad(now time.Time, transferCount int) float64 {
	return float64(transferCount) / e.computeSizeAtRate(e.gain*e.getRate(now))
}

func (r *rack) isFast() bool { return r.getCapacity() >= minFastRackRate }

func (r *rack) hasSpareRate(now time.Time) bool {
	return r.egress.getRate(now) < spareRateShare*r.getCapacity() && !r.egress.isAtCap(now)
}

// canExceedQuota reports whether slower receivers than r have filled the egress window or the quota of state's rack.
func (p *pass) canExceedQuota(state *rackContent, r *receiver) bool {
	e := p.getExport(state.rack, r)
	return e != nil && !p.mustYield && state.rack.hasSpareRate(p.now) && e.computeLoad(p.now, state.countTransfersTo(r)) < 1
}

// computeSourceLoad returns the load of state's rack as a source for r. For another site, each offer beyond the number that have
// completed counts as a full quota. So the racks open their connections side by side, and one in slow start does not fill the site link's window.
func (p *pass) computeSourceLoad(state *rackContent, r *receiver) float64 {
	load, e := state.rack.computeExportLoad(), p.getExport(state.rack, r)
	if e == nil {
		return load
	}
	transferCount := state.countTransfersTo(r)
	exportLoad := e.computeLoad(p.now, transferCount)
	if state.rack.hasSpareRate(p.now) {
		load = min(load, exportLoad)
	}
	return load + max(exportLoad-1, 0) + float64(max(transferCount-e.completedCount, 0))
}
