package operator

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/service/trackerclient"
)

func newTrackerGroup(addresses []string) record.TrackerGroup {
	return record.TrackerGroup{ID: 1 + rand.Uint64N(math.MaxUint64), Addresses: addresses}
}

// formGroup returns once the fleet has a tracker group. The command must list every
// tracker that a node lists, so that no other command can form a second group from the rest.
func (o *Operator) formGroup(ctx context.Context, deadline time.Time) error {
	found, err := discoverTrackers(ctx, o.trackers)
	if err != nil || found.newest.HasGroup() {
		return err
	}
	if abandoned := found.listAbandonedStrays(ctx); len(abandoned) > 0 {
		return fmt.Errorf("a node has the history of the trackers %q, which do not answer; if that is this fleet's, run `rackswarm trackers recover`, "+
			"and otherwise correct the node's --tracker flags", abandoned[0].State.Trackers.Addresses)
	}
	if unlisted := found.listUnlisted(func(tracker *trackerclient.DiscoveredTracker) []string { return tracker.ConfiguredAddresses }); len(unlisted) > 0 {
		return fmt.Errorf("the nodes also list other trackers, and the first command needs them all; add `--tracker %s`, or correct the nodes' --tracker flags",
			strings.Join(unlisted, " --tracker "))
	}
	addresses := found.selectAddresses(slices.Concat(found.answered, found.unreachable)...)
	// Without a server, only an unreachable tracker could tell a new fleet from one that has lost the other disks.
	requiredCount := len(addresses)
	hasServers := slices.ContainsFunc(found.answered, func(tracker *trackerclient.DiscoveredTracker) bool { return tracker.Head.ServerCount > 0 })
	if hasServers {
		requiredCount = len(addresses)/2 + 1
	}
	if len(found.answered) < requiredCount {
		return fmt.Errorf("--tracker names %d trackers, of which %d must answer: %w", len(addresses), requiredCount, found.joinConnectionErrors())
	}
	child, err := o.signChange(ctx, found.newest, func(next *record.State) error {
		next.Action, next.Trackers = record.ActionFormGroup, newTrackerGroup(addresses)
		return nil
	})
	if err != nil {
		return err
	}
	receipt, err := o.trackers.SubmitWithoutQuorum(ctx, found.newest, child, time.Until(deadline)) // the command's own record needs one
	if err != nil || !receipt.IsCommitted {
		return err
	}
	o.progress.printLinef("Formed the tracker group: %s.", strings.Join(addresses, ", "))
	if !hasServers && found.newest == nil {
		o.progress.warnf("no server has registered, so this starts a new history; if the fleet has one, start its servers and run `rackswarm trackers recover`")
	}
	return nil
}

// upgradeState completes next, the state of a child of parent, from the trackers' history: with the
// names that a version 1 parent lacks, and with the ancestors that a version 2 parent does not name.
func (o *Operator) upgradeState(ctx context.Context, parent *record.Record, next *record.State) error {
	if parent == nil || len(parent.State.Lineage) > 0 || parent.State.Action == record.ActionFormGroup {
		return nil
	}
	history, err := o.trackers.ListRecords(ctx)
	ancestors := []*record.Record{parent}
	for _, stored := range slices.Backward(history) {
		if ancestors[len(ancestors)-1].Includes(stored) {
			ancestors = append(ancestors, stored)
		}
	}
	next.Lineage = record.NewLineage(ancestors...)
	for _, ancestor := range slices.DeleteFunc(ancestors, (*record.Record).HasGroup) {
		for _, release := range ancestor.State.GetChannel(record.DefaultChannel).Recent {
			next.Names = next.Names.Bind(record.DefaultChannel, release)
		}
	}
	return err
}
