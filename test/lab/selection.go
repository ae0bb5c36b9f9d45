package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

func newSelector(bed *testbed.Testbed) *scenario.Selector[*testbed.Node] {
	return &scenario.Selector[*testbed.Node]{Nodes: bed.Nodes, GetName: func(node *testbed.Node) string { return node.Name }}
}

// selectNodes resolves the nodes and except keys of step, which must leave a node.
// The exception is @schedulers, for which findSchedulers decides whether none is valid.
func (r *run) selectNodes(ctx context.Context, step scenario.Step) ([]*testbed.Node, error) {
	selected, err := r.selector.SelectNodes(step, scenario.Probes[*testbed.Node]{
		ReadSentBytes:  r.readSentBytes,
		FindSchedulers: func(candidates []*testbed.Node) ([]*testbed.Node, error) { return r.findSchedulers(ctx, candidates) },
	})
	if err == nil && len(selected) == 0 && !slices.Contains(step.Nodes, "@schedulers") {
		err = fmt.Errorf("nodes %q except %q select no node", step.Nodes, step.Except)
	}
	return selected, err
}

func (r *run) readSentBytes() (map[*testbed.Node]int64, error) {
	traffic, err := r.readTrafficSince(r.clock)
	sentBytes := map[*testbed.Node]int64{}
	for _, server := range r.bed.Servers {
		sentBytes[server] = traffic[server.Name].Reverse.PayloadBytes
	}
	return sentBytes, err
}

// findSchedulers polls the status until selectSchedulers accepts it.
func (r *run) findSchedulers(ctx context.Context, candidates []*testbed.Node) (schedulers []*testbed.Node, err error) {
	product, err := r.getProduct()
	if err != nil {
		return nil, err
	}
	err = product.waitForStatus(ctx, func(status *fleetStatus) (err error) {
		observations := make([]serverObservation, len(r.bed.Servers))
		for index, server := range r.bed.Servers {
			observations[index] = serverObservation{
				server:      server,
				isCandidate: slices.Contains(candidates, server),
				isScheduler: status.findServer(server.Name).IsScheduler,
				isRunning:   server.IsRunning() && !server.IsPaused(),
				hasTarget:   r.target != nil && r.recorder.GetActive(server.Name).Release == r.target.Name,
			}
		}
		schedulers, err = selectSchedulers(observations)
		return err
	})
	return schedulers, err
}

// serverObservation is the state of one server at one poll of the status.
type serverObservation struct {
	server      *testbed.Node
	isCandidate bool // not in the step's except
	isScheduler bool // according to the status, which can be stale
	isRunning   bool // neither killed nor paused
	hasTarget   bool // has activated the target release
}

// selectSchedulers returns the schedulers among the candidates, or an error while a failover is required.
// A throttled scheduler can answer a small or idle site in time and keep its role, so the result is empty
// if every candidate has activated the target release and a scheduler in except is still running.
func selectSchedulers(observations []serverObservation) ([]*testbed.Node, error) {
	var schedulers, incomplete []*testbed.Node
	hasRunningScheduler := false
	for _, observed := range observations {
		if observed.isCandidate && observed.isScheduler {
			schedulers = append(schedulers, observed.server)
		}
		if observed.isCandidate && !observed.hasTarget {
			incomplete = append(incomplete, observed.server)
		}
		hasRunningScheduler = hasRunningScheduler || (observed.isScheduler && observed.isRunning)
	}
	switch {
	case len(schedulers) > 0:
		return schedulers, nil
	case !hasRunningScheduler:
		return nil, errors.New("the status names no running scheduler")
	case len(incomplete) > 0:
		return nil, fmt.Errorf("every scheduler is in except, and the target release is not active on %s", summarizeNodes(incomplete))
	default:
		return nil, nil
	}
}

// selectLinks returns the uplinks and site links that step names, or else the ports of nodes.
func (r *run) selectLinks(step scenario.Step, nodes []*testbed.Node) ([]*network.Link, error) {
	if len(step.Links) == 0 {
		ports := make([]*network.Link, len(nodes))
		for index, node := range nodes {
			ports[index] = node.Port
		}
		return ports, nil
	}
	links := slices.DeleteFunc(r.bed.Network.ListLinks(), func(link *network.Link) bool { return !scenario.MatchName(step.Links, link.Name) })
	if len(links) == 0 {
		return nil, fmt.Errorf("links %q select no link", step.Links)
	}
	return links, nil
}
