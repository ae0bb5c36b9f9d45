package operator

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/topology"
)

// SelectServerNames returns the known servers that have labels and, unless names is empty, one of names. Without labels it returns names.
func (o *Operator) SelectServerNames(ctx context.Context, names []string, labels topology.Labels) ([]string, error) {
	return o.selectNames(ctx, names, labels, func(*fleetstatus.NodeStatus, bool) bool { return true })
}

// SelectSubscriberNames is SelectServerNames for the subscribers of the operator's channel. It omits a cordoned one that names lacks.
func (o *Operator) SelectSubscriberNames(ctx context.Context, names []string, labels topology.Labels) ([]string, error) {
	return o.selectNames(ctx, names, labels, func(node *fleetstatus.NodeStatus, isCordoned bool) bool {
		return node.IsSubscribed(o.channel) && (!isCordoned || len(names) > 0)
	})
}

func (o *Operator) selectNames(ctx context.Context, names []string, labels topology.Labels, isEligible func(node *fleetstatus.NodeStatus, isCordoned bool) bool,
) (selected []string, err error) {
	if labels == "" {
		return names, nil
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: cannot list the servers: %w", ErrUnchanged, err)
	}
	for _, name := range names {
		if !snapshot.State.IsCordoned(name) && !slices.ContainsFunc(snapshot.Nodes, func(node fleetstatus.NodeStatus) bool { return node.Name == name }) {
			return nil, fmt.Errorf("no known server is called %q; status --all lists them", name)
		}
	}
	for index := range snapshot.Nodes {
		node := &snapshot.Nodes[index]
		if !node.IsDuplicate && isEligible(node, snapshot.State.IsCordoned(node.Name)) && node.Labels.Includes(labels) && (len(names) == 0 || slices.Contains(names, node.Name)) {
			selected = append(selected, node.Name)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("no selected server matches --label %q; status --all lists the labels", labels)
	}
	return selected, nil
}
