package trackerclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"rackswarm/internal/core/fleetstatus"
	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
)

// CheckSameFleet returns an error if the newest records of two trackers belong to two fleets. Either may be nil.
func CheckSameFleet(a, b *record.Record) error {
	if a.HasGroup() && b.HasGroup() && !a.CompetesWith(b) {
		return fmt.Errorf("the trackers belong to two fleets: %s, and %s; list only those of one", a.State.DescribeFleet(), b.State.DescribeFleet())
	}
	return nil
}

// checkSnapshotsOfSameFleet is CheckSameFleet for two snapshots. Either may be nil.
func checkSnapshotsOfSameFleet(a, b *fleetstatus.Snapshot) error {
	if a == nil || b == nil {
		return nil
	}
	return CheckSameFleet(&record.Record{State: a.State}, &record.Record{State: b.State})
}

// selectGracePeriod returns how long a read waits for the other trackers after an answer with state.
// Every address is outside the group of a tracker without a record, which may have lost its disk.
func (c *Client) selectGracePeriod(state record.State) time.Duration {
	if c.listsOutsider(state.Trackers) && !c.hasAwaitedOutsiders.Load() {
		return outsiderTimeout
	}
	return answerGracePeriod
}

func (c *Client) listsOutsider(group record.TrackerGroup) bool {
	return slices.ContainsFunc(c.addresses, func(address string) bool { return !group.HasMember(address) })
}

// CheckSingleHistory returns an error if another of the client's trackers would apply a command to
// another history than that of first. It makes no call if all are members of a group without a fork.
func (c *Client) CheckSingleHistory(ctx context.Context, first *Head) error {
	state := &first.Newest.State
	isOutsider := func(address string) bool { return !slices.Contains(state.Trackers.Addresses, address) }
	if len(c.addresses) == 1 || len(first.Forks) == 0 && !c.listsOutsider(state.Trackers) {
		return nil
	}
	callContext, cancel := context.WithTimeout(ctx, outsiderTimeout)
	defer cancel()
	heads, isSilent := make([]*Head, len(c.addresses)), make([]bool, len(c.addresses))
	var calls sync.WaitGroup
	for index, address := range c.addresses {
		calls.Go(func() {
			heads[index], _ = c.requestHead(callContext, address, trackerpb.HeadRequest_CONSISTENCY_LOCAL)
			isSilent[index] = heads[index] == nil && callContext.Err() != nil
		})
	}
	calls.Wait()
	c.hasAwaitedOutsiders.Store(true)
	var silentAddresses []string
	var err error
	for index, address := range c.addresses {
		switch other := heads[index]; {
		case isSilent[index]:
			silentAddresses = append(silentAddresses, address)
		case other == nil:
		case other.Newest == nil && other.ReachableServerCount > 0 && isOutsider(address) && state.Action != record.ActionFormGroup:
			return fmt.Errorf("the trackers belong to two fleets: %s has servers that have no record of the group %q; list only those of one", address, state.Trackers.Addresses)
		case other.GroupProblem == "":
			err = cmp.Or(err, CheckSameFleet(first.Newest, other.Newest), record.CheckConflict(first.Newest, other.Newest))
		default:
			err = cmp.Or(err, CheckSameFleet(first.Newest, other.Newest))
		}
	}
	if err != nil {
		return err
	}
	return c.checkSilentOutsiders(ctx, state.Trackers, silentAddresses)
}

// checkSilentOutsiders returns an error if one of silentAddresses, which have not answered within outsiderTimeout, may be a tracker of another fleet.
// It accepts a present or former member, an address at which one has been called, and one that resolves to the same.
func (c *Client) checkSilentOutsiders(ctx context.Context, group record.TrackerGroup, silentAddresses []string) error {
	outsiders := slices.DeleteFunc(slices.Clone(silentAddresses), group.HasMember)
	if len(outsiders) > 0 && !c.areOutsidersChecked.Load() {
		known, err := c.listGroupAddresses(ctx, record.SubtractNames(record.MergeNames(c.addresses), record.MergeNames(silentAddresses)))
		if err != nil {
			return err
		}
		known = append(known, c.resolveAddresses(ctx, group.Addresses...)...)
		for _, address := range outsiders {
			if !slices.Contains(known, address) && !slices.ContainsFunc(c.resolveAddresses(ctx, address), func(resolved string) bool { return slices.Contains(known, resolved) }) {
				return fmt.Errorf("tracker %s is not a member of the group %q and has not answered within %s, so it may belong to another fleet; list only the trackers of one",
					address, group.Addresses, outsiderTimeout)
			}
		}
	}
	c.areOutsidersChecked.Store(true)
	return nil
}

// listGroupAddresses returns the aliases that the trackers at addresses know, and the members of their records.
func (c *Client) listGroupAddresses(ctx context.Context, addresses []string) ([]string, error) {
	lists, err := callTrackers(ctx, addresses, func(ctx context.Context, address string) ([]string, error) {
		var history trackerpb.Records
		if err := c.call(ctx, address, trackerpb.PathRecords, &trackerpb.Empty{}, &history); err != nil {
			return nil, err
		}
		known := history.GetTrackerAliases()
		records, err := c.verifyRecords(history.GetEnvelopes())
		for _, stored := range records {
			known = record.MergeNames(known, stored.State.Trackers.Addresses)
		}
		return known, err
	})
	return slices.Concat(lists...), err
}

// resolveAddresses omits those whose lookup fails.
func (c *Client) resolveAddresses(ctx context.Context, addresses ...string) []string {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerTimeout)
	defer cancel()
	return slices.Concat(callEach(addresses, func(address string) []string {
		resolved, _ := c.dialer.ResolveAddress(ctx, address)
		return resolved
	})...)
}

// HasUnlistedMember reports whether the first of listed reaches a member of the group of head that is not one of listed.
func (c *Client) HasUnlistedMember(ctx context.Context, listed []*DiscoveredTracker, head *record.Record) bool {
	return slices.Contains(callEach(head.State.Trackers.Addresses, func(address string) bool {
		processID, err := c.probeAddress(ctx, listed[0], address)
		return err == nil && !slices.ContainsFunc(listed, func(tracker *DiscoveredTracker) bool { return tracker.processID == processID })
	}), true)
}

// AdoptRecord makes tracker store a committed record.
func (c *Client) AdoptRecord(ctx context.Context, tracker *DiscoveredTracker, committed *record.Record) error {
	return retryCall(ctx, tracker.Addresses[0], func(ctx context.Context) error {
		return c.call(ctx, tracker.Addresses[0], trackerpb.PathAdopt, &trackerpb.Records{Envelopes: [][]byte{committed.Envelope}}, &trackerpb.Empty{})
	})
}
