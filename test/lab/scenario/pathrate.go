package scenario

import (
	"math"
	"slices"
	"time"
)

// A RateHistory holds the rate of each server's path through a run. That rate is the lowest on the
// widest path from the origin, and so the server's own limit, whatever the other servers do.
type RateHistory struct{ periods []ratePeriod }

// A ratePeriod lasts until the next one starts.
type ratePeriod struct {
	startedAt     time.Duration
	bitsPerSecond map[string]float64 // by server
}

// AddPeriod records the rates of t from startedAt on. getShare returns the
// share of its nominal rate that the port, uplink or site link called name has.
func (h *RateHistory) AddPeriod(t Topology, startedAt time.Duration, getShare func(name string) float64) {
	getPortRate := func(name string) float64 {
		rate, _ := t.GetPortRate(name)
		return float64(rate) * getShare(name)
	}
	layout := t.BuildLayout()
	siteRates := make([]float64, len(layout.Sites))
	if index := slices.Index(layout.Sites, t.Origin); index >= 0 {
		siteRates[index] = math.Inf(1)
	} else if index := slices.IndexFunc(layout.Racks, func(rack Rack) bool { return rack.Name == t.Origin }); index >= 0 {
		siteRates[layout.Racks[index].SiteIndex] = float64(layout.Racks[index].UplinkRate) * getShare(t.Origin)
	}
	for range layout.Sites {
		for _, link := range layout.SiteLinks {
			rate := min(max(siteRates[link.A], siteRates[link.B]), float64(link.Rate)*getShare(link.Name))
			siteRates[link.A], siteRates[link.B] = max(siteRates[link.A], rate), max(siteRates[link.B], rate)
		}
	}
	period := ratePeriod{startedAt: startedAt, bitsPerSecond: map[string]float64{}}
	for _, rack := range layout.Racks {
		rate := getPortRate(OriginName)
		if rack.Name != t.Origin {
			rate = min(rate, siteRates[rack.SiteIndex], float64(rack.UplinkRate)*getShare(rack.Name))
		}
		for _, server := range rack.Servers {
			period.bitsPerSecond[server] = min(rate, getPortRate(server))
		}
	}
	h.periods = append(h.periods, period)
}

// GetInitialRate returns the bits per second of server's path in the first period.
func (h *RateHistory) GetInitialRate(server string) float64 {
	if len(h.periods) == 0 {
		return 0
	}
	return h.periods[0].bitsPerSecond[server]
}

// ComputePathBounds returns how many times the path of server could have carried sizeBytes between startedAt and
// completedAt. At a constant rate, that is the server's time divided by its limit.
func (h *RateHistory) ComputePathBounds(server string, startedAt, completedAt time.Duration, sizeBytes int64) float64 {
	bitCount := 0.0
	for _, period := range slices.Backward(h.periods) {
		if from := max(period.startedAt, startedAt); from < completedAt {
			bitCount, completedAt = bitCount+period.bitsPerSecond[server]*(completedAt-from).Seconds(), from
		}
	}
	return bitCount / 8 / float64(sizeBytes)
}
