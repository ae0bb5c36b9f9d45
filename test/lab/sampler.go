package lab

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/testbed"
)

const (
	samplesPerFloor   = 80
	minSampleInterval = 100 * time.Millisecond
)

// sampler records the time series, and the latency of a competing flow on the last rack's uplink.
type sampler struct {
	start  time.Time
	cancel context.CancelFunc
	group  errgroup.Group
	series Series

	mutex  sync.Mutex
	probes []latencyProbe
}

type latencyProbe struct {
	end       time.Time
	roundTrip time.Duration
}

func newSampler(bed *testbed.Testbed, start time.Time) *sampler {
	s := &sampler{start: start, series: Series{Start: start, ServerBytes: map[string][]int64{}, Links: map[string]*LinkSeries{}}}
	for _, link := range bed.Network.ListLinks() {
		s.series.Links[link.Name] = &LinkSeries{BitsPerSecond: link.BitsPerSecond}
	}
	return s
}

func startSampler(ctx context.Context, bed *testbed.Testbed, start *snapshot, floor time.Duration) *sampler {
	s := newSampler(bed, start.time)
	ctx, s.cancel = context.WithCancel(ctx)
	s.group.Go(func() error {
		for isLast := false; !isLast; {
			isLast = ctx.Err() != nil
			counters, err := bed.Network.ReadCounters()
			if err != nil {
				return err
			}
			s.appendSample(bed, time.Now(), counters.Subtract(start.counters))
			_ = sleep(ctx, max(floor/samplesPerFloor, minSampleInterval)) // Cancellation leads to one more sample.
		}
		return nil
	})
	s.group.Go(func() error {
		return bed.Network.Racks[len(bed.Network.Racks)-1].Uplink.ProbeLatency(ctx, func(roundTrip time.Duration) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.probes = append(s.probes, latencyProbe{time.Now(), roundTrip})
		})
	})
	return s
}

func (s *sampler) appendSample(bed *testbed.Testbed, now time.Time, traffic network.Counters) {
	s.series.Seconds = append(s.series.Seconds, now.Sub(s.start).Seconds())
	for _, server := range bed.Servers {
		s.series.ServerBytes[server.Name] = append(s.series.ServerBytes[server.Name], traffic[server.Name].Forward.PayloadBytes)
	}
	for name, link := range s.series.Links {
		link.ForwardBytes = append(link.ForwardBytes, traffic[name].Forward.PayloadBytes)
		link.ReverseBytes = append(link.ReverseBytes, traffic[name].Reverse.PayloadBytes)
	}
}

// listLatencies returns the round-trip times since start, in milliseconds.
func (s *sampler) listLatencies(start time.Time) []float64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var milliseconds []float64
	for _, probe := range s.probes {
		if probe.end.After(start) {
			milliseconds = append(milliseconds, 1000*probe.roundTrip.Seconds())
		}
	}
	return milliseconds
}

func (s *sampler) stop() (*Series, error) {
	s.cancel()
	return &s.series, s.group.Wait()
}
