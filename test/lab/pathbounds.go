package lab

import (
	"time"

	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// A pathMeter times each server against the rate of its own path, from its own start.
type pathMeter struct {
	epoch     time.Time
	shares    map[string]float64 // of the links that a step has changed
	rates     scenario.RateHistory
	startedAt map[*testbed.Node]time.Time // of the first process
}

func newPathMeter(topology scenario.Topology) *pathMeter {
	m := &pathMeter{epoch: time.Now(), shares: map[string]float64{}, startedAt: map[*testbed.Node]time.Time{}}
	m.startPeriod(topology)
	return m
}

// startPeriod is called once a step has changed shares.
func (m *pathMeter) startPeriod(topology scenario.Topology) {
	m.rates.AddPeriod(topology, time.Since(m.epoch), func(name string) float64 {
		if share, isChanged := m.shares[name]; isChanged {
			return share
		}
		return 1
	})
}

func (m *pathMeter) recordStart(node *testbed.Node) {
	if m.startedAt[node].IsZero() {
		m.startedAt[node] = time.Now()
	}
}

// addPathBounds measures each of servers from the start of the clock, or from its own if that is later.
func (r *run) addPathBounds(measurement *Measurement, servers []*testbed.Node) {
	m := r.pathMeter
	measurement.PathBounds = map[string]float64{}
	var values []float64
	for _, server := range servers {
		startedAt := max(r.clock.time.Sub(m.epoch), m.startedAt[server].Sub(m.epoch))
		value := m.rates.ComputePathBounds(server.Name, startedAt, r.recorder.GetActive(server.Name).Time.Sub(m.epoch), measurement.ReleaseBytes)
		measurement.PathBounds[server.Name], values = value, append(values, value)
	}
	measurement.Metrics["path_bounds"], measurement.Metrics["p50_path_bounds"] = computePercentile(values, 1), computePercentile(values, 0.5)
}
