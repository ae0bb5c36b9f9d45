package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"rackswarm/test/lab/network"
	"rackswarm/test/lab/scenario"
	"rackswarm/test/lab/testbed"
)

// busiestDivisor sizes the group @busiest: a tenth of each rack, rounded up.
const busiestDivisor = 10

// selectNodes resolves the nodes and except keys of step. The default is every server.
func (r *run) selectNodes(ctx context.Context, step scenario.Step) ([]*testbed.Node, error) {
	candidates := slices.DeleteFunc(slices.Clone(r.bed.Nodes), func(node *testbed.Node) bool { return r.matchNode(step.Except, node) })
	selectors := step.Nodes
	if len(selectors) == 0 {
		selectors = []string{"s*"}
	}
	var err error
	if slices.Contains(selectors, "@busiest") {
		r.groups["busiest"], err = r.findBusiestSenders(candidates)
	}
	if err == nil && slices.Contains(selectors, "@schedulers") {
		r.groups["schedulers"], err = r.findSchedulers(ctx, candidates)
	}
	if err != nil {
		return nil, err
	}
	selected := slices.DeleteFunc(candidates, func(node *testbed.Node) bool { return !r.matchNode(selectors, node) })
	if len(selected) == 0 {
		return nil, fmt.Errorf("nodes %q except %q select no node", selectors, step.Except)
	}
	if step.Label != "" {
		r.groups[step.Label] = append(r.groups[step.Label], selected...)
	}
	return selected, nil
}

// matchNode reports whether node matches a name pattern or is in an @group among selectors.
func (r *run) matchNode(selectors []string, node *testbed.Node) bool {
	return testbed.MatchName(selectors, node.Name) || slices.ContainsFunc(selectors, func(selector string) bool {
		label, isGroup := strings.CutPrefix(selector, "@")
		return isGroup && slices.Contains(r.groups[label], node)
	})
}

// findBusiestSenders returns the servers of each rack that have sent most since
// the clock started. It leaves at least one candidate in every rack.
func (r *run) findBusiestSenders(candidates []*testbed.Node) ([]*testbed.Node, error) {
	traffic, err := r.readTrafficSince(r.clock)
	if err != nil {
		return nil, err
	}
	var busiest []*testbed.Node
	for _, rack := range r.bed.Network.Racks {
		servers := slices.DeleteFunc(slices.Clone(candidates), func(node *testbed.Node) bool {
			return node.Switch != rack || node.Role != testbed.RoleServer
		})
		slices.SortFunc(servers, func(a, b *testbed.Node) int {
			return cmp.Compare(traffic[b.Name].Reverse.PayloadBytes, traffic[a.Name].Reverse.PayloadBytes)
		})
		if len(servers) > 1 {
			busiest = append(busiest, servers[:(len(servers)+busiestDivisor-1)/busiestDivisor]...)
		}
	}
	return busiest, nil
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
	links := slices.DeleteFunc(r.bed.Network.ListLinks(), func(link *network.Link) bool { return !testbed.MatchName(step.Links, link.Name) })
	if len(links) == 0 {
		return nil, fmt.Errorf("links %q select no link", step.Links)
	}
	return links, nil
}
