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
func (r *run) selectNodes(ctx context.Context, step scenario.Step) ([]*testbed.Node, error) {
	selected, err := r.selector.SelectNodes(step, scenario.Probes[*testbed.Node]{
		ReadSentBytes:  r.readSentBytes,
		FindSchedulers: func(candidates []*testbed.Node) ([]*testbed.Node, error) { return r.findSchedulers(ctx, candidates) },
	})
	if err == nil && len(selected) == 0 {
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

// findSchedulers waits until the status names a scheduler among candidates, and returns all that it names.
func (r *run) findSchedulers(ctx context.Context, candidates []*testbed.Node) (schedulers []*testbed.Node, err error) {
	product, err := r.getProduct()
	if err != nil {
		return nil, err
	}
	err = product.waitForStatus(ctx, func(status *fleetStatus) error {
		schedulers = slices.DeleteFunc(slices.Clone(candidates), func(node *testbed.Node) bool { return !status.findServer(node.Name).IsScheduler })
		if len(schedulers) == 0 {
			return errors.New("the status names no scheduler")
		}
		return nil
	})
	return schedulers, err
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
