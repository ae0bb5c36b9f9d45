package operator

import (
	"context"
	"fmt"
	"slices"

	"rackswarm/internal/format/topology"
)

// SelectServerNames returns the known servers that have labels and, unless names is empty, one of names. Without labels it returns names.
func (o *Operator) SelectServerNames(ctx context.Context, names []string, labels topology.Labels) (selected []string, err error) {
	if labels == "" {
		return names, nil
	}
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: cannot list the servers: %w", ErrUnchanged, err)
	}
	for index := range snapshot.Nodes {
		if node := &snapshot.Nodes[index]; !node.IsDuplicate && node.Labels.Includes(labels) && (len(names) == 0 || slices.Contains(names, node.Name)) {
			selected = append(selected, node.Name)
		}
	}
	if len(selected) == 0 {
		return nil, fmt.Errorf("no selected server matches --label %q; status --all lists the labels", labels)
	}
	return selected, nil
}
