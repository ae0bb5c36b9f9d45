package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
)

// ListUnreachableNodes returns the servers and origins that no tracker has reached for minDuration, while one was running.
func (o *Operator) ListUnreachableNodes(ctx context.Context, minDuration time.Duration) (names []string, err error) {
	snapshot, err := o.trackers.GetSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	if snapshot.Uptime < minDuration {
		o.progress.warnf("no tracker has run for %s, and silence counts only while one does; the longest uptime is %s", minDuration, snapshot.Uptime.Round(time.Second))
		return nil, nil
	}
	for _, node := range snapshot.Nodes {
		if !node.IsReachable && node.SilentTime >= minDuration {
			names = append(names, node.Name)
		}
	}
	return names, nil
}

// RemoveNodes removes unreachable nodes from the membership, and then names them in a record for the audit log.
func (o *Operator) RemoveNodes(ctx context.Context, names []string) error {
	head, err := o.readConfirmedHead(ctx)
	if err != nil {
		return fmt.Errorf("remove nodes: %w", err)
	}
	if head.HasGroup() {
		if err := o.checkTrackersOnce(ctx, head); err != nil {
			return err
		}
	}
	if err := o.trackers.RemoveNodes(ctx, names, head.Newest.GetState().Trackers.Addresses...); err != nil || !head.HasGroup() {
		return err
	}
	for batch := range slices.Chunk(names, record.MaxRemovedCount) {
		if err := o.commitRemoval(ctx, batch); errors.Is(err, ErrUnchanged) { // The membership has changed.
			return fmt.Errorf("remove nodes: %w: %s", ErrOutcomeUnknown, strings.TrimPrefix(err.Error(), ErrUnchanged.Error()+": "))
		} else if err != nil {
			return fmt.Errorf("remove nodes: %w", err)
		}
	}
	return nil
}

// commitRemoval commits a record that states names.
func (o *Operator) commitRemoval(ctx context.Context, names []string) error {
	_, err := o.issueRecord(ctx, func(next *record.State) error {
		next.Action, next.RemovedNames = record.ActionRemoveNode, names
		return nil
	})
	return err
}
