package lab

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
	"rackswarm/test/lab/workload"
)

// serviceWarmUp is the start of a run, in which the service's connections open. The baseline omits it.
const serviceWarmUp = 500 * time.Millisecond

// serviceTraffic is the state of a scenario's [service] section.
type serviceTraffic struct {
	recorder workload.Recorder
	// ignoreErrorsAfter, if set, is when other machines may begin to close their ends of the connections.
	ignoreErrorsAfter time.Time

	ctx     context.Context // of the loads, which outlive the step that starts them
	workers sync.WaitGroup
}

// startService starts the receivers on this machine's hosts. The times of samples count from epoch.
// The caller must call stop, which also ends every load.
func (r *run) startService(ctx context.Context, epoch time.Time) (stop func(), err error) {
	service := &r.service
	ctx, cancel := context.WithCancel(ctx)
	service.ctx, service.recorder.Epoch = ctx, epoch
	stop = func() {
		cancel()
		service.workers.Wait()
	}
	isListening := map[*network.Host]bool{}
	for _, path := range r.bed.ServicePaths {
		if path.Receiver.Namespace == nil || isListening[path.Receiver] {
			continue
		}
		listener, err := path.Receiver.Listen(netip.AddrPortFrom(path.Receiver.Address, workload.Port))
		if err != nil {
			stop()
			return nil, err
		}
		isListening[path.Receiver] = true
		r.startServiceWorker(func() error { return workload.ServeRequests(ctx, listener) })
	}
	return stop, nil
}

func (r *run) startServiceWorker(work func() error) {
	r.service.workers.Go(func() {
		if err := work(); err != nil && (r.service.ignoreErrorsAfter.IsZero() || time.Now().Before(r.service.ignoreErrorsAfter)) {
			r.abort(err)
		}
	})
}

// startLoads makes this machine's hosts send the scenario's service traffic, on top of what they send already.
func (r *run) startLoads() {
	description := r.scenario.Service
	for _, path := range r.bed.ServicePaths {
		if path.Sender.Namespace == nil {
			continue
		}
		uplinkRate := float64(path.Application.Switch.Uplink.BitsPerSecond)
		load := workload.Load{
			Dial: func(ctx context.Context) (net.Conn, error) {
				return path.Sender.Dial(ctx, netip.AddrPortFrom(path.Receiver.Address, workload.Port))
			},
			StreamBitsPerSecond: description.StreamShare * uplinkRate,
			UploadBitsPerSecond: description.UploadShare * uplinkRate,
			GreedyFlowCount:     description.GreedyFlows,
		}
		r.startServiceWorker(func() error { return load.SendRequests(r.service.ctx, &r.service.recorder) })
	}
}

func (r *run) addLoad(context.Context, scenario.Step, []*testbed.Node) error {
	if !r.scenario.Service.IsEnabled() {
		return errors.New("the scenario has no [service] traffic to add")
	}
	r.startLoads()
	return nil
}

// subtractServiceTraffic removes the service's bytes from the counters of the uplinks, and of the site
// links that directly join a rack's site and its client's.
func (r *run) subtractServiceTraffic(traffic network.Counters) {
	for _, path := range r.bed.ServicePaths {
		rack, clientSite, carried := path.Application.Switch, path.Client.Switch, traffic[path.Application.Name]
		traffic[rack.Name] = traffic[rack.Name].Subtract(carried)
		for _, link := range r.bed.Network.SiteLinks {
			if link.A == clientSite && link.B == rack.Site {
				traffic[link.Name] = traffic[link.Name].Subtract(carried)
			} else if link.B == clientSite && link.A == rack.Site {
				traffic[link.Name] = traffic[link.Name].Subtract(network.Traffic{Forward: carried.Reverse, Reverse: carried.Forward})
			}
		}
	}
}

// addServiceMetrics compares the requests from start to end with those of the run's first measurement.
func (r *run) addServiceMetrics(measurement *Measurement, start, end *snapshot, traffic network.Counters) {
	metrics := measurement.Metrics
	for _, path := range r.bed.ServicePaths {
		carried := traffic[path.Application.Name]
		wireBits := 8 * network.WireOverhead * float64(max(carried.Forward.PayloadBytes, carried.Reverse.PayloadBytes))
		metrics["service_share"] += wireBits / metrics["seconds"] / float64(path.Application.Switch.Uplink.BitsPerSecond) / float64(len(r.bed.ServicePaths))
	}
	baseline := metrics
	if len(r.result.Measurements) > 0 {
		baseline = r.result.Measurements[0].Metrics
	}
	recorded, first, last := r.service.recorder.GetSamples(), max(start.time.Sub(r.sampler.start), serviceWarmUp), end.time.Sub(r.sampler.start)
	if latencies := workload.ListLatencies(recorded.Frames, first, last); len(latencies) > 0 {
		metrics["stream_p99_ms"] = computePercentile(latencies, 0.99)
		metrics["stream_added_p99_ms"] = metrics["stream_p99_ms"] - baseline["stream_p99_ms"]
	}
	if latencies := workload.ListLatencies(recorded.Uploads, first, last); len(latencies) > 0 {
		metrics["upload_p50_ms"], metrics["upload_p90_ms"] = computePercentile(latencies, 0.5), computePercentile(latencies, 0.9)
		if baseline["upload_p50_ms"] > 0 {
			metrics["upload_slowdown"] = metrics["upload_p50_ms"] / baseline["upload_p50_ms"]
		}
	}
}
