package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/core/witness"
	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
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

// RemoveNodes removes unreachable nodes from the membership, and then from the voters by a record that names
// them. A node stores the membership that precedes a record, so the copies of that record confirm both.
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
		if err := o.commitRemoval(ctx, batch, names); errors.Is(err, ErrUnchanged) { // The membership has changed.
			return fmt.Errorf("remove nodes: %w: %s", ErrOutcomeUnknown, strings.TrimPrefix(err.Error(), ErrUnchanged.Error()+": "))
		} else if err != nil {
			return fmt.Errorf("remove nodes: %w", err)
		}
	}
	return nil
}

// commitRemoval commits a record that states batch, which is part of names. The operator's word that they are gone replaces their votes.
func (o *Operator) commitRemoval(ctx context.Context, batch, names []string) error {
	committed, err := o.extendHistory(ctx, trackerclient.HeadOptions{NeedsGroup: true}, func(head *trackerclient.Head) (*submission, error) {
		child, err := o.signChange(ctx, head.Newest, func(next *record.State) error {
			next.Action, next.RemovedNames = record.ActionRemoveNode, batch
			witness.RestoreVoters(next, head.DroppedVoters)
			if next.Voters = next.Voters.OmitNames(names); next.Voters.IsEmpty() || head.CanReplaceVoters {
				witness.ReplaceVoters(next, head.Voters.OmitNames(names))
			}
			next.PreviousVoters = next.PreviousVoters.OmitNames(names)
			return nil
		})
		prepared := &submission{parent: head.Newest, child: child, submit: o.trackers.SubmitRecord}
		if head.ServerCount+len(head.Origins) == 0 { // The last node can be removed too.
			prepared.submit = o.trackers.SubmitWithoutQuorum
		}
		return prepared, err
	})
	if err == nil {
		o.clearPreviousVoters(ctx, committed)
	}
	return err
}
