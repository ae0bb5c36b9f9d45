package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"rackswarm/internal/format/record"
	"rackswarm/internal/format/trackerpb"
	"rackswarm/internal/service/trackerclient"
)

// AddTracker makes the running tracker at address a member of the group, and returns the members.
func (o *Operator) AddTracker(ctx context.Context, address string) ([]string, error) {
	return o.changeMembers(ctx, record.ActionAddTracker, address, func(found *trackerDiscovery, members []string) ([]string, error) {
		if found.findMember(members, address) != "" {
			return members, nil
		}
		added := found.findAnswered(address)
		if added == nil {
			return nil, fmt.Errorf("start the tracker before adding it: %w", found.joinConnectionErrors())
		}
		if index := slices.IndexFunc(members, trackerpb.IsLoopbackAddress); index >= 0 && !trackerpb.IsLoopbackAddress(address) {
			return nil, fmt.Errorf("member %s has a loopback address, which other hosts cannot dial; "+
				"run `rackswarm trackers recover` with its network address as --tracker first", members[index])
		}
		if trackerpb.IsLoopbackAddress(address) && !slices.ContainsFunc(members, trackerpb.IsLoopbackAddress) {
			return nil, fmt.Errorf("%s is a loopback address, which the other members cannot dial", address)
		}
		if slices.ContainsFunc(found.answered, func(other *trackerclient.DiscoveredTracker) bool {
			return other.Head.Newest.ConflictsWith(added.Head.Newest)
		}) {
			return nil, fmt.Errorf("tracker %s has another history; empty its data directory, or run `rackswarm trackers recover` with every tracker", address)
		}
		members = record.MergeNames(members, []string{address})
		return members, found.checkConnections(ctx, members, []string{address})
	})
}

// RemoveTracker takes the tracker at address, which may be down, out of the group, and returns the members.
func (o *Operator) RemoveTracker(ctx context.Context, address string) ([]string, error) {
	return o.changeMembers(ctx, record.ActionRemoveTracker, address, func(found *trackerDiscovery, members []string) ([]string, error) {
		switch removed := found.findMember(members, address); {
		case removed == "":
			return nil, fmt.Errorf("%s is not a member of the group, whose members are %s", address, strings.Join(members, ", "))
		case len(members) == 1:
			return nil, fmt.Errorf("%s is the last member of the group; add another first", address)
		default:
			return slices.DeleteFunc(slices.Clone(members), func(member string) bool { return member == removed }), nil
		}
	})
}

// changeMembers commits the members that edit returns, unless they would have no majority.
func (o *Operator) changeMembers(ctx context.Context, action record.Action, address string,
	edit func(found *trackerDiscovery, members []string) ([]string, error),
) ([]string, error) {
	getDiscovery := sync.OnceValues(func() (*trackerDiscovery, error) {
		return discoverTrackers(ctx, trackerclient.NewClient(append(slices.Clone(o.trackerAddresses), address), o.dialer))
	})
	committed, err := o.issueRecord(ctx, func(next *record.State) error {
		found, err := getDiscovery()
		if err != nil {
			return err
		}
		previous := next.Trackers.Addresses
		if next.Trackers.Addresses, err = edit(found, previous); err != nil {
			return err
		}
		next.Action = action
		return found.checkMajority(previous, next.Trackers.Addresses)
	})
	return committed.GetState().Trackers.Addresses, err
}

// checkMajority returns an error unless a majority of members are running, and one of previous among them has answered.
func (d *trackerDiscovery) checkMajority(previous, members []string) error {
	absent := slices.DeleteFunc(slices.Clone(members), func(member string) bool {
		return d.findAnswered(member) != nil || slices.Contains(d.listUnlistedMembers(), member)
	})
	if 2*len(absent) >= len(members) {
		return fmt.Errorf("the group would have no majority, since %s cannot be reached", strings.Join(absent, ", "))
	}
	if !slices.ContainsFunc(previous, func(member string) bool { return slices.Contains(members, member) && d.findAnswered(member) != nil }) {
		return errors.New("--tracker must list a running member that stays in the group")
	}
	return nil
}

// findMember returns the one of members that is address, or leads to the same tracker, or "".
func (d *trackerDiscovery) findMember(members []string, address string) string {
	if slices.Contains(members, address) {
		return address
	}
	if tracker := d.findAnswered(address); tracker != nil {
		if index := slices.IndexFunc(members, tracker.HasAddress); index >= 0 {
			return members[index]
		}
	}
	return ""
}

// RemoveNode removes an unreachable node from the fleet. Its record needs no quorum,
// since removing the servers that are gone is a way to regain one.
func (o *Operator) RemoveNode(ctx context.Context, name string) error {
	head, err := o.readHead(ctx, time.Now().Add(commandTimeout), trackerclient.HeadOptions{})
	if err == nil && head.HasGroup() {
		_, err = o.extendHistory(ctx, trackerclient.HeadOptions{NeedsGroup: true}, func(head *trackerclient.Head) (*submission, error) {
			child, err := o.signChange(ctx, head.Newest, keepState)
			return &submission{parent: head.Newest, child: child, submit: o.trackers.SubmitWithoutQuorum}, err
		})
	}
	if err != nil {
		return fmt.Errorf("remove node %q: %w", name, err)
	}
	return o.trackers.RemoveNode(ctx, name)
}
